package rest

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type suspensionRequest struct {
	HoldBefore []string `json:"holdBefore,omitempty" doc:"The ids of up to 32 elements that no token enters until the resumption. They are added to those of an earlier suspension. Camunda lacks this."`
}

func suspendInstance(c *call, b *suspensionRequest) *api.Request {
	return &api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: c.path("key"), HoldBefore: b.HoldBefore}}}
}

func resumeInstance(c *call, _ *emptyRequest) *api.Request {
	return &api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: c.path("key"), Resume: true}}}
}

type batchSuspensionRequest struct {
	batchRequest
	suspensionRequest
}

func suspendBatch(c *call, b *batchSuspensionRequest) *api.Request {
	plan := b.plan(c, api.BatchPlan_SUSPEND_PROCESS_INSTANCE)
	plan.HoldBefore = b.HoldBefore
	return createBatch(plan)
}

type processResumptionRequest struct {
	ProcessDefinitionID      string `json:"processDefinitionId,omitempty" doc:"Give either this or processDefinitionKey."`
	ProcessDefinitionVersion int32  `json:"processDefinitionVersion,omitempty" doc:"The default is all versions."`
	ProcessDefinitionKey     Key    `json:"processDefinitionKey,omitempty"`
	IncludeProcessInstances  bool   `json:"includeProcessInstances,omitempty" doc:"A batch operation does the same to the instances."`
	TenantID                 string `json:"tenantId,omitempty"`
}

type processSuspensionRequest struct {
	processResumptionRequest
	suspensionRequest
}

func (b *processResumptionRequest) request(resume bool, holdBefore []string) *api.Request {
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_SuspendProcess{SuspendProcess: &api.SuspendProcess{
		ProcessId: b.ProcessDefinitionID, Version: b.ProcessDefinitionVersion, DefinitionKey: uint64(b.ProcessDefinitionKey),
		Resume: resume, IncludeInstances: b.IncludeProcessInstances, HoldBefore: holdBefore,
	}}}
}

func suspendProcess(_ *call, b *processSuspensionRequest) *api.Request {
	return b.request(false, b.HoldBefore)
}

func resumeProcess(_ *call, b *processResumptionRequest) *api.Request { return b.request(true, nil) }

// A ProcessSuspension answers the suspension or the resumption of process definitions.
type ProcessSuspension struct {
	BatchOperationKey  NullableKey         `json:"batchOperationKey" doc:"Null unless the instances were included."`
	ProcessDefinitions []VersionSuspension `json:"processDefinitions"`
}

// A VersionSuspension says what happened to one definition.
type VersionSuspension struct {
	ProcessDefinitionKey     Key    `json:"processDefinitionKey"`
	ProcessDefinitionVersion int32  `json:"processDefinitionVersion"`
	Outcome                  string `json:"outcome" doc:"SUSPENDED or ALREADY_SUSPENDED, or else RESUMED or ALREADY_ACTIVE."`
}

func processSuspensionOf(req *api.Request, resp *api.Response) ProcessSuspension {
	changed := "SUSPENDED"
	unchanged := "ALREADY_SUSPENDED"
	if req.GetSuspendProcess().GetResume() {
		changed = "RESUMED"
		unchanged = "ALREADY_ACTIVE"
	}
	answer := resp.GetDeployment()
	return ProcessSuspension{NullableKey(answer.GetBatchKey()), list(answer.GetDefinitions(), func(d *api.Definition) VersionSuspension {
		if slices.Contains(answer.UnchangedDefinitions, d.Key) {
			return VersionSuspension{Key(d.Key), d.Version, unchanged}
		}
		return VersionSuspension{Key(d.Key), d.Version, changed}
	})}
}
