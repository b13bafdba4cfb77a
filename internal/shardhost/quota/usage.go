package quota

import (
	"iter"
	"sync"
	"sync/atomic"
)

// Usage is what the tenants have used of the shards that one node has led. It is safe on any goroutine.
type Usage struct {
	// tenants has a *Use for each tenant.
	tenants sync.Map
	// stored has the last result of View.StoredBytes for each shard that is led here.
	stored sync.Map
}

// A Use is one tenant's part of a Usage.
type Use struct {
	// SearchTime is in nanoseconds.
	Starts, SearchTime                                    atomic.Int64
	RefusedForStarts, RefusedForBytes, RefusedForSearches atomic.Int64

	// knownTotal is the tenant's stored bytes in the whole cluster, as its ledger has last told a shard of this node.
	// So a new leader knows them at once.
	knownTotal atomic.Int64
}

func (u *Usage) of(tenant string) *Use {
	use, _ := u.tenants.LoadOrStore(tenant, new(Use))
	return use.(*Use)
}

// All yields each tenant's use. There is none in a cluster that has only had the default tenant, without a quota.
func (u *Usage) All() iter.Seq2[string, *Use] {
	return func(yield func(string, *Use) bool) {
		u.tenants.Range(func(tenant, use any) bool { return yield(tenant.(string), use.(*Use)) })
	}
}

// StoredBytes adds up, by tenant, the journals on the shards that are led here.
func (u *Usage) StoredBytes() map[string]int64 {
	all := map[string]int64{}
	for _, ofShard := range u.stored.Range {
		for tenant, bytes := range ofShard.(map[string]int64) {
			all[tenant] += bytes
		}
	}
	return all
}
