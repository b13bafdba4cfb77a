package gateway_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// lastRequest is an engine in which every key is that of a process of acme.
type lastRequest struct{ *api.Request }

func (l *lastRequest) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	l.Request = req
	response := new(api.Response)
	if req.GetGetResource() != nil {
		resource := response.ProtoReflect().Descriptor().Fields().ByName("resource")
		response.ProtoReflect().Mutable(resource)
		response.GetResource().Id = api.Qualify("acme", "p")
	}
	done(response)
}

func TestTheEngineIsToldTheTenantsOfAWideCaller(t *testing.T) {
	pass := func(caller api.Caller, req *api.Request) *api.Request {
		engine := new(lastRequest)
		gateway.Checked(engine).Submit(api.WithCaller(t.Context(), caller), req, func(r *api.Response) { require.Equal(t, api.Code_OK, r.Code, r.Detail) })
		return engine.Request
	}
	poll := func(tenants ...string) *api.Request_ActivateJobs {
		return &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{Type: "a", Timeout: 1, MaxJobs: 1, Tenants: tenants}}
	}
	writer := api.Caller{Role: api.RoleWrite, Grants: api.Grants{Tenants: api.TenantsNamed(api.AllTenants)}}
	require.Equal(t, []string{api.AllTenants}, pass(writer, &api.Request{Op: poll()}).GetActivateJobs().Tenants)
	require.Equal(t, api.Qualify("acme", "a"), pass(writer, &api.Request{Tenant: "acme", Op: poll(api.AllTenants)}).GetActivateJobs().Type)

	require.Equal(t, api.Qualify("acme", "a"), pass(writer, &api.Request{Tenant: "acme", Op: poll("globex", "acme")}).GetActivateJobs().Type)
	var differing *api.Response
	gateway.Checked(new(lastRequest)).Submit(api.WithCaller(t.Context(), writer), &api.Request{Tenant: "acme", Op: poll("globex")}, func(r *api.Response) { differing = r })
	require.Equal(t, api.Code_INVALID_ARGUMENT, differing.Code)

	byKey := &api.Request_EvaluateConditions{EvaluateConditions: &api.EvaluateConditions{DefinitionKey: 7}}
	require.Equal(t, api.Qualify("acme", "id"), pass(writer, &api.Request{RequestId: "id", Op: byKey}).RequestId)

	monitor := api.Caller{Role: api.RoleAnyone, Grants: api.Grants{Held: []api.Grant{{Action: api.MayMonitor, Name: "*"}}}}
	scope := pass(monitor, &api.Request{Tenant: "acme", Op: &api.Request_Count{Count: new(api.Count)}}).GetCount().Scope
	require.True(t, scope.HasProcess(api.Qualify("acme", "p")))
	require.False(t, scope.HasProcess("p"))
}

func TestARequestToADeployedKeyHasOneIDWhetherOrNotItNamesItsTenant(t *testing.T) {
	isActive := []*api.Condition{{Field: api.FieldState, Operands: []*api.Operand{{Text: "ACTIVE"}}}}
	for _, req := range []*api.Request{
		{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: 7}}},
		{Op: &api.Request_SuspendProcess{SuspendProcess: &api.SuspendProcess{DefinitionKey: 7}}},
		{Op: &api.Request_CreateBatch{CreateBatch: &api.BatchPlan{Type: api.BatchPlan_MIGRATE_PROCESS_INSTANCE, DefinitionKey: 7, Conditions: isActive}}},
	} {
		for _, tenant := range []string{"", "acme"} {
			engine := new(lastRequest)
			attempt := &api.Request{RequestId: "id", Tenant: tenant, Op: proto.CloneOf(req).Op}
			gateway.Checked(engine).Submit(t.Context(), attempt, func(r *api.Response) { require.Equal(t, api.Code_OK, r.Code, r.Detail) })
			require.Equal(t, api.Qualify("acme", "id"), engine.RequestId, "%v", attempt)
		}
	}
}

func TestAResultFromAnotherProcessIsWithheld(t *testing.T) {
	caller := api.Caller{Role: api.RoleAnyone, Grants: api.Grants{Held: []api.Grant{{Action: api.MayStart, Name: "shipment"}}}}
	for endedIn, want := range map[string]api.Code{"shipment": api.Code_OK, "fraud": api.Code_UNKNOWN} {
		engine := gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) {
			done(&api.Response{Key: 7, Result: &api.Response_Instance{Instance: &api.Instance{Summary: &api.View{Definition: &api.Definition{ProcessId: endedIn}}}}})
		})
		var got *api.Response
		start := &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "shipment", Await: new(api.Await)}}}
		gateway.Checked(engine).Submit(api.WithCaller(t.Context(), caller), start, func(r *api.Response) { got = r })
		require.Equal(t, want, got.Code)
		require.EqualValues(t, 7, got.Key)
	}
}

func TestAMonitorsInventoryHasOnlyWhatItMayRead(t *testing.T) {
	caller := api.Caller{Role: api.RoleAnyone, Grants: api.Grants{Held: []api.Grant{{Action: api.MayRead, Name: "p"}}}}
	conditions := func() string {
		engine := new(lastRequest)
		req := &api.Request{Op: &api.Request_Search{Search: &api.Search{Kind: api.Search_DEFINITIONS, Inventory: true}}}
		gateway.Checked(engine).Submit(api.WithCaller(t.Context(), caller), req, func(r *api.Response) { require.Equal(t, api.Code_OK, r.Code, r.Detail) })
		return engine.GetSearch().String()
	}
	ofReader := conditions()
	caller.Held = append(caller.Held, api.Grant{Action: api.MayMonitor, Name: "*"})
	require.Equal(t, ofReader, conditions())
}
