package zeebe

import (
	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func publishRequest(in *zeebepb.Message) (*api.Request, error) {
	return &api.Request{RequestId: in.Id, Op: &api.Request_Publish{Publish: &api.Publish{
		Name: in.Name, CorrelationKey: in.CorrelationKey, TimeToLive: in.TimeToLive, Variables: in.Variables,
	}}}, checkTenants(in.Tenant)
}

func broadcastRequest(in *zeebepb.Signal) (*api.Request, error) {
	return &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: in.Name, Variables: in.Variables}}}, checkTenants(in.Tenant)
}

func receipt[In any](_ *In, resp *api.Response) *zeebepb.Receipt {
	return &zeebepb.Receipt{Key: resp.Key, Tenant: camunda.DefaultTenant}
}

func conditionsRequest(in *zeebepb.Facts) (*api.Request, error) {
	op := &api.EvaluateConditions{DefinitionKey: in.DefinitionKey, Variables: in.Variables}
	return &api.Request{Op: &api.Request_EvaluateConditions{EvaluateConditions: op}}, checkTenants(in.Tenant)
}

func conditionsReply(_ *zeebepb.Facts, resp *api.Response) *zeebepb.Consequences {
	out := &zeebepb.Consequences{Key: resp.Key, Tenant: camunda.DefaultTenant}
	for _, started := range resp.GetStartedInstances().GetInstances() {
		out.Instances = append(out.Instances, &zeebepb.Consequences_Instance{DefinitionKey: started.DefinitionKey, Key: started.Key})
	}
	return out
}
