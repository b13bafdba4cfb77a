package zeebe

import (
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func publishRequest(in *zeebepb.Message) (*api.Request, error) {
	return &api.Request{Tenant: in.Tenant, RequestId: in.Id, Op: &api.Request_Publish{Publish: &api.Publish{
		Name: in.Name, CorrelationKey: in.CorrelationKey, TimeToLive: in.TimeToLive, Variables: in.Variables,
	}}}, nil
}

func broadcastRequest(in *zeebepb.Signal) (*api.Request, error) {
	return &api.Request{Tenant: in.Tenant, Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: in.Name, Variables: in.Variables}}}, nil
}

func publishResponse[In any](_ *In, resp *api.Response) *zeebepb.Receipt {
	return &zeebepb.Receipt{Key: resp.Key, Tenant: api.TenantID(resp.Tenant)}
}

func conditionsRequest(in *zeebepb.Facts) (*api.Request, error) {
	op := &api.EvaluateConditions{DefinitionKey: in.DefinitionKey, Variables: in.Variables}
	return &api.Request{Tenant: in.Tenant, Op: &api.Request_EvaluateConditions{EvaluateConditions: op}}, nil
}

func conditionsReply(_ *zeebepb.Facts, resp *api.Response) *zeebepb.Consequences {
	out := &zeebepb.Consequences{Key: resp.Key, Tenant: api.TenantID(resp.Tenant)}
	for _, started := range resp.GetStartedInstances().GetInstances() {
		out.Instances = append(out.Instances, &zeebepb.Consequences_Instance{DefinitionKey: started.DefinitionKey, Key: started.Key})
	}
	return out
}
