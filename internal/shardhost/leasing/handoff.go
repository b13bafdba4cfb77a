package leasing

import (
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A Handoff passes a sealed shard's job leases to its successors on the same node. Leases are not
// logged, so without it a move would hand out jobs that workers still hold. It is safe on any loop.
//
// It also keeps them while the replica is reopened, since a leader whose store is rebuilt may be elected again at once.
type Handoff struct {
	// leases is set by the seal, and current by each opening of the replica.
	leases, current atomic.Pointer[Table]
}

// Resume gives a replica's new table the leases that the replica had before it was reopened. h may be nil.
func (h *Handoff) Resume(t *Table) {
	if h == nil {
		return
	}
	if earlier := h.current.Swap(t); earlier != nil {
		for l := range earlier.all {
			t.put(l)
		}
	}
}

// Seal leaves a table to the shard's successors.
func (h *Handoff) Seal(t *Table) { h.leases.Store(t) }

// Inherit gives a successor's table the leases of the jobs in its slots. h may be nil.
func (h *Handoff) Inherit(t *Table, slots keys.Range) {
	if h == nil || h.leases.Load() == nil {
		return
	}
	for l := range h.leases.Load().all {
		if slots.Contains(keys.Slot(l.position.Key)) {
			t.put(l)
		}
	}
}
