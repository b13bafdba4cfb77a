package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type conditionalRequest struct {
	ProcessDefinitionKey Key             `json:"processDefinitionKey,omitempty" doc:"Without it, the latest version of every process is evaluated."`
	Variables            json.RawMessage `json:"variables,omitempty"`
	TenantID             string          `json:"tenantId,omitempty"`
}

func evaluateConditions(_ *call, b *conditionalRequest) *api.Request {
	op := &api.EvaluateConditions{DefinitionKey: uint64(b.ProcessDefinitionKey), Variables: b.Variables}
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_EvaluateConditions{EvaluateConditions: op}}
}

// A ConditionalEvaluation lists the instances that conditional start events have started.
type ConditionalEvaluation struct {
	ConditionalEvaluationKey Key                 `json:"conditionalEvaluationKey"`
	TenantID                 string              `json:"tenantId"`
	ProcessInstances         []InstanceReference `json:"processInstances"`
}

// An InstanceReference names an instance and its definition.
type InstanceReference struct {
	ProcessDefinitionKey Key `json:"processDefinitionKey"`
	ProcessInstanceKey   Key `json:"processInstanceKey"`
}

func conditionalEvaluationOf(resp *api.Response) ConditionalEvaluation {
	instances := list(resp.GetStartedInstances().GetInstances(), func(started *api.StartedInstance) InstanceReference {
		return InstanceReference{Key(started.DefinitionKey), Key(started.Key)}
	})
	return ConditionalEvaluation{Key(resp.Key), api.TenantID(resp.Tenant), instances}
}
