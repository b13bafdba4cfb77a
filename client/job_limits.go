package client

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A JobLimit bounds how jobs of one type are handed out in the whole cluster. Zero is no bound.
type JobLimit struct {
	Type string
	// No second has more activations than PerSecond, and workers hold no more than MaxActive jobs at once.
	PerSecond, MaxActive int32
	// Tenant is only read. A limit is set in the client's tenant.
	Tenant string
}

// SetJobLimit replaces the limit of a job type. One without a bound removes it.
func (c *Client) SetJobLimit(ctx context.Context, l JobLimit) error {
	op := &api.JobLimit{Type: l.Type, PerSecond: l.PerSecond, MaxActive: l.MaxActive}
	_, err := c.write(ctx, "", &api.Request{Op: &api.Request_SetJobLimit{SetJobLimit: op}})
	return err
}

// JobLimits returns those of the tenants that the client can reach.
func (c *Client) JobLimits(ctx context.Context) ([]JobLimit, error) {
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetJobLimits{GetJobLimits: new(api.GetJobLimits)}}, 0)
	return convert(resp.GetJobLimits().GetLimits(), func(l *api.JobLimit) JobLimit {
		return JobLimit{l.Type, l.PerSecond, l.MaxActive, api.TenantID(l.Tenant)}
	}), err
}
