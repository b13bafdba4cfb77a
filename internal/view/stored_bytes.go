package view

import (
	"math/bits"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
)

// MinInstanceBytes is what an instance counts for at least. Most are smaller, and so need no term for their size.
const MinInstanceBytes = 2 << 10

// sizeBits is the precision of a size class. With fewer, a growing instance would change its class less often.
const sizeBits = 5

// sizeClassOf returns a size as a floating-point number, which is rounded up by at most a sixteenth.
func sizeClassOf(bytes int) int {
	exponent := bits.Len(uint(bytes-1)) - sizeBits
	return exponent<<sizeBits | (bytes-1)>>exponent
}

func bytesOfClass(class uint64) int64 { return int64(class%(1<<sizeBits)+1) << (class >> sizeBits) }

// StoredBytes returns the size of each tenant's journals, those of ended instances too. Like Totals, it reads only
// the index's counters, and returns nil while those do not stand for this shard.
func (v *View) StoredBytes() map[string]int64 {
	if v.serving == nil || !v.Countable() {
		return nil
	}
	stored := map[string]int64{}
	tenantOf := func(c index.Count) string { return api.TenantOf(v.shard.Definition(c.Term.Definition()).ProcessId) }
	for _, c := range v.countsOf(index.State) {
		stored[tenantOf(c)] += c.Instances * MinInstanceBytes
	}
	for _, c := range v.countsOf(index.Size) {
		stored[tenantOf(c)] += c.Instances * (bytesOfClass(c.Term.Value()) - MinInstanceBytes)
	}
	return stored
}
