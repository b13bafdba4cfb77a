package zeebe

import (
	"context"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (s *server) PublishMessage(ctx context.Context, in *zeebepb.Message) (*zeebepb.Receipt, error) {
	return s.post(ctx, in.Tenant, &api.Request{RequestId: in.Id, Op: &api.Request_Publish{Publish: &api.Publish{
		Name: in.Name, CorrelationKey: in.CorrelationKey, TimeToLive: in.TimeToLive, Variables: in.Variables,
	}}})
}

func (s *server) BroadcastSignal(ctx context.Context, in *zeebepb.Signal) (*zeebepb.Receipt, error) {
	return s.post(ctx, in.Tenant, &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: in.Name, Variables: in.Variables}}})
}

func (s *server) EvaluateConditional(ctx context.Context, in *zeebepb.Facts) (*zeebepb.Consequences, error) {
	if err := checkTenants(in.Tenant); err != nil {
		return nil, err
	}
	op := &api.EvaluateConditions{DefinitionKey: in.DefinitionKey, Variables: in.Variables}
	resp, err := s.ask(ctx, &api.Request{Op: &api.Request_EvaluateConditions{EvaluateConditions: op}})
	out := &zeebepb.Consequences{Key: resp.GetKey(), Tenant: camunda.DefaultTenant}
	for _, started := range resp.GetStartedInstances().GetInstances() {
		out.Instances = append(out.Instances, &zeebepb.Consequences_Instance{DefinitionKey: started.DefinitionKey, Key: started.Key})
	}
	return out, err
}

func (s *server) post(ctx context.Context, tenant string, req *api.Request) (*zeebepb.Receipt, error) {
	if err := checkTenants(tenant); err != nil {
		return nil, err
	}
	resp, err := s.ask(ctx, req)
	return &zeebepb.Receipt{Key: resp.GetKey(), Tenant: camunda.DefaultTenant}, err
}
