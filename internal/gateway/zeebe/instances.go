package zeebe

import (
	"context"
	"slices"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// stockReplyLimit is the largest message that gRPC's libraries accept by default. They report a larger one as
// RESOURCE_EXHAUSTED, on which stock clients send the call again.
const stockReplyLimit = 4 << 20

func startRequest(in *zeebepb.Start) (*api.Request, error) {
	terminateAfter := camunda.List(in.GetRuntimeInstructions(), func(i *zeebepb.RuntimeInstruction) string { return i.GetTerminateAfter().GetId() })
	return &api.Request{Tenant: in.GetTenant(), Op: &api.Request_Start{Start: &api.Start{
		ProcessId: in.GetProcessId(), Version: in.GetVersion(), DefinitionKey: keyOrNone(in.GetDefinitionKey()),
		BusinessId: in.GetBusinessId(), Variables: in.GetVariables(),
		StartBefore: camunda.List(in.GetStartBefore(), (*zeebepb.Element).GetId),
		Tags:        slices.Clone(in.GetTags()), TerminateAfter: terminateAfter,
	}}}, nil
}

func startReply(in *zeebepb.Start, resp *api.Response) *zeebepb.Started {
	d := resp.GetDefinition()
	return &zeebepb.Started{
		DefinitionKey: d.GetKey(), ProcessId: d.GetProcessId(), Version: d.GetVersion(),
		InstanceKey: resp.Key, BusinessId: in.BusinessId, Tags: in.Tags, Tenant: api.TenantID(d.GetTenant()),
	}
}

func (s *server) CreateProcessInstanceWithResult(ctx context.Context, in *zeebepb.AwaitedStart) (*zeebepb.Result, error) {
	// A stopping node must answer before the instance ends. A broken connection would look like
	// UNAVAILABLE, and a stock client would then start a second instance.
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer context.AfterFunc(s.open, giveUp)()
	req, err := startRequest(in.Start)
	if err != nil {
		return nil, err
	}
	req.GetStart().Await = &api.Await{Timeout: fit(ctx, max(in.Timeout, 0)), FetchVariables: in.FetchVariables}
	resp, err := s.ask(ctx, req)
	if err != nil {
		return nil, err
	}
	ended := resp.GetInstance()
	d := ended.GetSummary().GetDefinition()
	result := &zeebepb.Result{
		DefinitionKey: d.GetKey(), ProcessId: d.GetProcessId(), Version: d.GetVersion(), InstanceKey: ended.GetSummary().GetInstanceKey(),
		BusinessId: in.Start.GetBusinessId(), Tags: in.Start.GetTags(), Variables: camunda.Object(ended.GetVariables()), Tenant: api.TenantID(d.GetTenant()),
	}
	if size := result.SizeVT(); size > stockReplyLimit {
		tooLarge := api.Failure(api.Code_UNKNOWN, "instance %d has completed, but its result of %d bytes is more than clients accept: "+
			"repeat this with the same request id and fewer variables to fetch, or read the instance", result.InstanceKey, size)
		tooLarge.Key = result.InstanceKey
		return nil, rpc.StatusOf(tooLarge)
	}
	return result, nil
}

func cancelRequest(in *zeebepb.Key) (*api.Request, error) {
	return &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: in.Key}}}, nil
}

func modifyRequest(in *zeebepb.Modification) (*api.Request, error) {
	if len(in.Moves) > 0 {
		return nil, rpc.NotImplemented("moveInstructions")
	}
	return &api.Request{Op: &api.Request_Modify{Modify: &api.Modify{
		InstanceKey: in.InstanceKey, Activate: camunda.List(in.Activate, activationOf), Terminate: camunda.List(in.Terminate, terminationOf),
	}}}, nil
}

func activationOf(a *zeebepb.Activation) *api.Activation {
	return &api.Activation{
		ElementId: a.ElementId, AncestorKey: keyOrNone(a.AncestorKey),
		Variables: camunda.List(a.Variables, func(v *zeebepb.ScopedVariables) *api.ScopedVariables {
			return &api.ScopedVariables{ScopeId: v.ScopeId, Variables: v.Variables}
		}),
	}
}

func terminationOf(t *zeebepb.Termination) *api.Termination {
	return &api.Termination{ElementInstanceKey: keyOrNone(t.ElementInstanceKey), ElementId: t.ElementId}
}

func migrateRequest(in *zeebepb.Migration) (*api.Request, error) {
	return &api.Request{Op: &api.Request_Migrate{Migrate: &api.Migrate{
		InstanceKey: in.InstanceKey, DefinitionKey: in.Plan.GetDefinitionKey(),
		Mappings: camunda.List(in.Plan.GetMappings(), func(m *zeebepb.Mapping) *api.ElementMapping {
			return &api.ElementMapping{SourceId: m.SourceId, TargetId: m.TargetId}
		}),
	}}}, nil
}

func setVariablesRequest(in *zeebepb.Assignment) (*api.Request, error) {
	return &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: in.ScopeKey, Variables: in.Variables, Local: in.Local}}}, nil
}

// setVariablesReply has the scope's key, since a change has none of its own.
func setVariablesReply(in *zeebepb.Assignment, _ *api.Response) *zeebepb.Key {
	return &zeebepb.Key{Key: in.ScopeKey}
}

func resolveRequest(in *zeebepb.Key) (*api.Request, error) {
	return &api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: in.Key}}}, nil
}
