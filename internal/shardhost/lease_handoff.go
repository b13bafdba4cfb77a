package shardhost

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A LeaseHandoff passes a sealed shard's job leases to its successors on the same node. Leases are not
// logged, so without it a move would hand out jobs that workers still hold. It is safe on any loop.
type LeaseHandoff struct {
	leases atomic.Pointer[map[uint64]lease]
}

// inheritLeases takes over the predecessor's leases of the jobs in this shard's slots.
func (h *Host) inheritLeases() {
	if h.Inherits == nil || h.Inherits.leases.Load() == nil {
		return
	}
	for job, l := range *h.Inherits.leases.Load() {
		if h.Shard.Slots.Contains(keys.Slot(job)) {
			h.leases[job] = l
		}
	}
}

// Seal implements replica.StateMachine.
func (h *Host) Seal() {
	leases := h.leases
	h.Leaves.leases.Store(&leases)
}

// A successor begins with all its predecessor's rows. It deletes those of other slots gradually, at most
// 50,000 a second.
const purgeEvery, purgeRows = 20 * time.Millisecond, 1000

func (h *Host) purge() {
	if h.env.BackedUp() || h.env.Store().Purge(purgeRows) {
		h.loop.After(purgeEvery, h.purge)
	}
}
