package gateway

import (
	"context"
	"testing"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// instant answers at once, with names in the request's tenant.
type instant struct{ started, jobs, view, done *api.Response }

func (e instant) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	switch req.Op.(type) {
	case *api.Request_Start:
		done(e.started)
	case *api.Request_ActivateJobs:
		done(e.jobs)
	case *api.Request_GetView:
		done(e.view)
	default:
		done(e.done)
	}
}

// checkShipments takes a start, two polls with their results, a message and a read through all the checks.
func checkShipments(b *testing.B, caller api.Caller, processID string) {
	d := &api.Definition{Key: 1, ProcessId: processID, Version: 1, ResourceName: "shipment.bpmn"}
	backend := Checked(KnowingTenants(instant{
		started: &api.Response{Key: 1, Result: &api.Response_Definition{Definition: d}},
		jobs:    &api.Response{Result: &api.Response_Jobs{Jobs: &api.Jobs{Jobs: []*api.Job{{Key: 2, Type: processID, Definition: d, Variables: make([]byte, 300)}}}}},
		view:    &api.Response{Result: &api.Response_View{View: &api.View{InstanceKey: 1, Definition: d}}},
		done:    new(api.Response),
	}, func(string) bool { return true }))
	ctx := api.WithCaller(b.Context(), caller)
	variables := []byte(`{"trackingNumber":"KP-1","port":"Rotterdam"}`)
	done := func(response *api.Response) {
		if response.Code != api.Code_OK {
			b.Fatal(response.Detail)
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		backend.Submit(ctx, &api.Request{RequestId: "r", Op: &api.Request_Start{Start: &api.Start{ProcessId: "shipment", BusinessId: "KP-1", Variables: variables}}}, done)
		for range 2 {
			backend.Submit(ctx, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{Type: "book", Timeout: 1, MaxJobs: 1}}}, done)
			backend.Submit(ctx, &api.Request{RequestId: "r", Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: 2, Variables: variables}}}, done)
		}
		backend.Submit(ctx, &api.Request{RequestId: "r", Op: &api.Request_Publish{Publish: &api.Publish{Name: "cleared", CorrelationKey: "KP-1", Variables: variables}}}, done)
		backend.Submit(ctx, &api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: 1}}}, done)
	}
}

func BenchmarkTheChecksOfAShipment(b *testing.B) {
	b.Run("cluster", func(b *testing.B) { checkShipments(b, api.Caller{Role: api.RoleAdmin}, "shipment") })
	for _, tenant := range []string{api.DefaultTenant, "acme"} {
		caller := api.Caller{Role: api.RoleAnyone, Grants: api.Grants{TenantRole: api.RoleWrite, Tenants: api.TenantsNamed(tenant)}}
		b.Run(tenant, func(b *testing.B) { checkShipments(b, caller, api.Qualify(tenant, "shipment")) })
	}
}
