package rest

import "github.com/millrace-io/millrace/internal/schema/api"

type variableIndexRequest struct {
	ProcessDefinitionID string `json:"processDefinitionId" doc:"The index covers all its versions, later ones included."`
	Variable            string `json:"variable"`
	TenantID            string `json:"tenantId,omitempty"`
}

func createVariableIndex(_ *call, b *variableIndexRequest) *api.Request {
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_IndexVariable{IndexVariable: &api.IndexVariable{ProcessId: b.ProcessDefinitionID, Variable: b.Variable}}}
}

func dropVariableIndex(c *call, b *variableIndexRequest) *api.Request {
	req := createVariableIndex(c, b)
	req.GetIndexVariable().Drop = true
	return req
}
