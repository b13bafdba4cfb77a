package rest

import "github.com/millrace-io/millrace/internal/schema/api"

const quotasPath, quotaPath = "/api/v1/quotas", quotasPath + "/{" + tenantParameter + "}"

// A Quota bounds what one tenant uses of the whole cluster.
type Quota struct {
	TenantID              string `json:"tenantId"`
	StartsPerSecond       int64  `json:"startsPerSecond,omitempty"`
	StoredBytes           int64  `json:"storedBytes,omitempty"`
	SearchMillisPerSecond int64  `json:"searchMillisPerSecond,omitempty"`
}

// Quotas lists the tenants that have one.
type Quotas struct {
	Items []Quota `json:"items"`
}

type quotaRequest struct {
	StartsPerSecond       *int64 `json:"startsPerSecond,omitempty" doc:"The requests a second that can start an instance."`
	StoredBytes           *int64 `json:"storedBytes,omitempty" doc:"Starts are refused while the tenant's journals are larger."`
	SearchMillisPerSecond *int64 `json:"searchMillisPerSecond,omitempty" doc:"The time that all shards together spend on its searches, counts and statistics."`
}

func setQuota(c *call, b *quotaRequest) *api.Request {
	if *b == (quotaRequest{}) {
		c.invalid("the quota is empty: give startsPerSecond, storedBytes or searchMillisPerSecond")
	}
	return replaceQuota(c, &api.Quota{
		StartsPerSecond:       optionalBound(c, "startsPerSecond", b.StartsPerSecond),
		StoredBytes:           optionalBound(c, "storedBytes", b.StoredBytes),
		SearchMillisPerSecond: optionalBound(c, "searchMillisPerSecond", b.SearchMillisPerSecond),
	})
}

func removeQuota(c *call) *api.Request { return replaceQuota(c, new(api.Quota)) }

func replaceQuota(c *call, quota *api.Quota) *api.Request {
	tenant := &api.Tenant{Id: c.r.PathValue(tenantParameter), Quota: quota}
	return &api.Request{Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: tenant, OnlyQuota: true}}}
}

func quotasOf(resp *api.Response) Quotas {
	quotas := Quotas{[]Quota{}}
	for _, t := range resp.GetTenants().GetTenants() {
		if q := t.Quota; !q.LimitsNothing() {
			quotas.Items = append(quotas.Items, Quota{t.Id, q.StartsPerSecond, q.StoredBytes, q.SearchMillisPerSecond})
		}
	}
	return quotas
}
