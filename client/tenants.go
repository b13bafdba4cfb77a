package client

import (
	"cmp"
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// DefaultTenant is the id of the tenant that always exists.
	DefaultTenant = api.DefaultTenant
	// AllTenants stands for all of the token's tenants in a list of those whose jobs are wanted.
	AllTenants = api.AllTenants
)

// WithTenant limits the client to one tenant. Without it, names are meant in the token's only tenant or else the
// default one, and keys and searches reach all the tenants that the token does.
func WithTenant(id string) Option { return func(o *options) { o.tenant = id } }

// Tenant returns the id that was given to [WithTenant], if any.
func (c *Client) Tenant() string { return c.tenant }

// A Tenant has names of its own for processes, decisions, forms, messages, signals and job types.
type Tenant struct {
	// ID has 1 to 31 letters, digits, dots, hyphens and underscores.
	ID string
	// Name is for readers. The default is the id.
	Name        string
	Description string
}

// CreateTenant fails with [CodeAlreadyExists] if the id is taken.
func (c *Client) CreateTenant(ctx context.Context, t Tenant) error {
	op := &api.SaveTenant{Tenant: &api.Tenant{Id: t.ID, Name: cmp.Or(t.Name, t.ID), Description: t.Description}}
	_, err := c.write(ctx, "", &api.Request{Op: &api.Request_SaveTenant{SaveTenant: op}})
	return err
}

// Tenants returns those that the client can reach.
func (c *Client) Tenants(ctx context.Context) ([]Tenant, error) {
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetTenants{GetTenants: &api.GetTenants{}}}, 0)
	return convert(resp.GetTenants().GetTenants(), func(t *api.Tenant) Tenant { return Tenant{t.Id, t.Name, t.Description} }), err
}
