package rest

import "github.com/millrace-io/millrace/internal/schema/api"

func getResource(kind api.GetResource_Kind) func(*call) *api.Request {
	return func(c *call) *api.Request {
		return &api.Request{Op: &api.Request_GetResource{GetResource: &api.GetResource{Kind: kind, Key: c.path("key")}}}
	}
}

func dmnOf(resp *api.Response) xmlDocument { return resp.GetResource().GetContent() }

// A Form is one version of a form, with its file.
type Form struct {
	FormID   string `json:"formId"`
	Version  int32  `json:"version"`
	FormKey  Key    `json:"formKey"`
	Schema   string `json:"schema" doc:"The file as it was deployed."`
	TenantID string `json:"tenantId"`
}

func formOf(resp *api.Response) Form {
	f := resp.GetResource().GetForm()
	return Form{f.GetId(), f.GetVersion(), Key(f.GetKey()), string(resp.GetResource().GetContent()), api.TenantID(f.GetTenant())}
}
