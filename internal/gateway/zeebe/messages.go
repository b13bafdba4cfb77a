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

func (s *server) post(ctx context.Context, tenant string, req *api.Request) (*zeebepb.Receipt, error) {
	if err := checkTenants(tenant); err != nil {
		return nil, err
	}
	resp, err := s.ask(ctx, req)
	return &zeebepb.Receipt{Key: resp.GetKey(), Tenant: camunda.DefaultTenant}, err
}
