package zeebe

import (
	"context"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (s *server) deploy(ctx context.Context, in *zeebepb.Resources) (*api.Response, error) {
	return s.ask(ctx, &api.Request{Tenant: in.Tenant, Op: &api.Request_Deploy{Deploy: &api.Deploy{
		Resources: camunda.List(in.Resources, func(r *zeebepb.Resource) *api.Resource { return &api.Resource{Name: r.Name, Content: r.Content} }),
	}}})
}

func (s *server) DeployResource(ctx context.Context, in *zeebepb.Resources) (*zeebepb.Deployment, error) {
	resp, err := s.deploy(ctx, in)
	if err != nil {
		return nil, err
	}
	d := resp.GetDeployment()
	return &zeebepb.Deployment{Key: d.GetKey(), Tenant: api.TenantID(resp.Tenant), Deployed: slices.Concat(
		camunda.List(d.GetDefinitions(), func(d *api.Definition) *zeebepb.Deployed { return &zeebepb.Deployed{Process: processOf(d)} }),
		camunda.List(d.GetDecisions(), deployedDecision),
		camunda.List(d.GetRequirements(), deployedRequirements),
		camunda.List(d.GetForms(), deployedForm),
	)}, nil
}

func (s *server) DeployProcess(ctx context.Context, in *zeebepb.Resources) (*zeebepb.ProcessDeployment, error) {
	resp, err := s.deploy(ctx, in)
	if err != nil {
		return nil, err
	}
	d := resp.GetDeployment()
	return &zeebepb.ProcessDeployment{Key: d.GetKey(), Processes: camunda.List(d.GetDefinitions(), processOf)}, nil
}

func processOf(d *api.Definition) *zeebepb.Definition {
	return &zeebepb.Definition{Id: d.ProcessId, Version: d.Version, Key: d.Key, ResourceName: d.ResourceName, Tenant: api.TenantID(d.Tenant)}
}

func deployedDecision(d *api.Decision) *zeebepb.Deployed {
	return &zeebepb.Deployed{Decision: &zeebepb.Decision{
		Id: d.Id, Name: d.Name, Version: d.Version, Key: d.Key,
		RequirementsId: d.RequirementsId, RequirementsKey: d.RequirementsKey, Tenant: api.TenantID(d.Tenant),
	}}
}

func deployedRequirements(r *api.Requirements) *zeebepb.Deployed {
	return &zeebepb.Deployed{Requirements: &zeebepb.Requirements{
		Id: r.Id, Name: r.Name, Version: r.Version, Key: r.Key, ResourceName: r.ResourceName, Tenant: api.TenantID(r.Tenant),
	}}
}

func deployedForm(f *api.Form) *zeebepb.Deployed {
	return &zeebepb.Deployed{Form: &zeebepb.Definition{
		Id: f.Id, Version: f.Version, Key: f.Key, ResourceName: f.ResourceName, Tenant: api.TenantID(f.Tenant),
	}}
}

func deleteRequest(in *zeebepb.Deletion) (*api.Request, error) {
	if in.WithHistory {
		return nil, rpc.NotImplemented("deleteHistory")
	}
	return &api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: in.Key}}}, nil
}

func deleteReply(in *zeebepb.Deletion, _ *api.Response) *zeebepb.Deleted {
	return &zeebepb.Deleted{Key: strconv.FormatUint(in.Key, 10)}
}
