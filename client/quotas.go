package client

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Quota bounds what one tenant uses of the whole cluster. Zero is no bound. A start or a search beyond it
// is refused with [CodeResourceExhausted], which the client retries as it does under overload.
type Quota struct {
	Tenant string
	// StartsPerSecond counts the requests that can start an instance.
	StartsPerSecond int64
	// Starts are refused while the tenant's journals are larger than StoredBytes.
	StoredBytes int64
	// SearchMillisPerSecond is the time that all shards together spend on its searches, counts and statistics.
	SearchMillisPerSecond int64
}

// SetQuota replaces the quota of a tenant. One without a bound removes it.
func (c *Client) SetQuota(ctx context.Context, q Quota) error {
	quota := &api.Quota{StartsPerSecond: q.StartsPerSecond, StoredBytes: q.StoredBytes, SearchMillisPerSecond: q.SearchMillisPerSecond}
	op := &api.SaveTenant{Tenant: &api.Tenant{Id: api.TenantID(q.Tenant), Quota: quota}, OnlyQuota: true}
	_, err := c.write(ctx, "", &api.Request{Op: &api.Request_SaveTenant{SaveTenant: op}})
	return err
}

// Quotas returns those of the tenants that the client can reach.
func (c *Client) Quotas(ctx context.Context) (quotas []Quota, err error) {
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetTenants{GetTenants: new(api.GetTenants)}}, 0)
	for _, t := range resp.GetTenants().GetTenants() {
		if q := t.Quota; !q.LimitsNothing() {
			quotas = append(quotas, Quota{t.Id, q.StartsPerSecond, q.StoredBytes, q.SearchMillisPerSecond})
		}
	}
	return quotas, err
}
