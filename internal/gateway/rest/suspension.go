package rest

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// suspendOrResume is the direction of a request that can go either way.
type suspendOrResume bool

const suspending, resuming suspendOrResume = false, true

func (resume suspendOrResume) instance(c *call, _ *emptyRequest) *api.Request {
	return &api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: c.path("key"), Resume: bool(resume)}}}
}

type processSuspensionRequest struct {
	ProcessDefinitionID      string `json:"processDefinitionId,omitempty" doc:"Give either this or processDefinitionKey."`
	ProcessDefinitionVersion int32  `json:"processDefinitionVersion,omitempty" doc:"The default is all versions."`
	ProcessDefinitionKey     Key    `json:"processDefinitionKey,omitempty"`
	IncludeProcessInstances  bool   `json:"includeProcessInstances,omitempty" doc:"A batch operation does the same to the instances."`
	TenantID                 string `json:"tenantId,omitempty"`
}

func (resume suspendOrResume) process(_ *call, b *processSuspensionRequest) *api.Request {
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_SuspendProcess{SuspendProcess: &api.SuspendProcess{
		ProcessId: b.ProcessDefinitionID, Version: b.ProcessDefinitionVersion, DefinitionKey: uint64(b.ProcessDefinitionKey),
		Resume: bool(resume), IncludeInstances: b.IncludeProcessInstances,
	}}}
}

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
