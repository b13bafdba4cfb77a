package term

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The number of a process, and the source of a flow that is derived from it, have their tenant in the bits from tenantShift on.
const tenantShift = 16

// TenantOf hashes the tenant of a qualified name. Two that collide have one share between them.
func TenantOf(qualified string) flow.Tenant {
	tenant := api.TenantOf(qualified)
	if tenant == api.DefaultTenant {
		return 0
	}
	return flow.Tenant(1 + xxhash.Sum64String(tenant)%math.MaxUint16)
}

// WithTenantOf returns a number with the tenant of a qualified name in it.
func WithTenantOf(qualified string, number uint64) uint64 {
	return number&^(math.MaxUint16<<tenantShift) | uint64(TenantOf(qualified))<<tenantShift
}

// TenantIn returns the tenant that WithTenantOf has put into a number.
func TenantIn(number uint64) flow.Tenant { return flow.Tenant(number >> tenantShift) }

// ProcessOf returns the number by which package flow knows a definition's process, so that all versions of
// a process have one share between them. It is safe on any loop.
func (r *Replica) ProcessOf(definition uint64) uint64 {
	if id := r.Node.ProcessID(definition); id != "" {
		return WithTenantOf(id, xxhash.Sum64String(id))
	}
	return definition
}
