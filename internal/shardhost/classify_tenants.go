package shardhost

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The number of a process, and a source in the sourceCache, have their tenant in the bits from tenantShift on.
const tenantShift = 16

// tenantOf hashes the tenant of a qualified name. Two that collide have one share between them.
func tenantOf(qualified string) flow.Tenant {
	tenant := api.TenantOf(qualified)
	if tenant == api.DefaultTenant {
		return 0
	}
	return flow.Tenant(1 + xxhash.Sum64String(tenant)%math.MaxUint16)
}

func withTenantOf(qualified string, number uint64) uint64 {
	return number&^(math.MaxUint16<<tenantShift) | uint64(tenantOf(qualified))<<tenantShift
}

func tenantIn(number uint64) flow.Tenant { return flow.Tenant(number >> tenantShift) }
