package shardhost

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A LeaseHandoff passes a sealed shard's job leases to its successors on the same node. Leases are not
// logged, so without it a move would hand out jobs that workers still hold. It is safe on any loop.
//
// It also keeps them while the replica is reopened, since a leader whose store is rebuilt may be elected again at once.
type LeaseHandoff struct {
	// leases is set by the seal, and current by each opening of the replica.
	leases, current atomic.Pointer[leaseTable]
}

// resumeLeases takes over the leases that this replica had before it was reopened.
func (h *Host) resumeLeases() {
	if h.config.Leaves == nil {
		return
	}
	if earlier := h.config.Leaves.current.Swap(h.leases); earlier != nil {
		for l := range earlier.all {
			h.leases.put(l)
		}
	}
}

// inheritLeases takes over the predecessor's leases of the jobs in this shard's slots.
func (h *Host) inheritLeases() {
	if h.config.Inherits == nil || h.config.Inherits.leases.Load() == nil {
		return
	}
	for l := range h.config.Inherits.leases.Load().all {
		if h.Shard.Slots.Contains(keys.Slot(l.place.Key)) {
			h.leases.put(l)
		}
	}
}

// ForgetLeases implements replica.Leaser.
func (h *Host) ForgetLeases() { h.leases.clear() }

// Seal implements replica.StateMachine.
func (h *Host) Seal() {
	h.config.Leaves.leases.Store(h.leases)
}

// A successor begins with all its predecessor's rows. It deletes those of other slots gradually, at most
// 50,000 a second.
const purgeEvery, purgeRows = 20 * time.Millisecond, 1000

func (h *Host) purge() {
	if h.Env.BackedUp() || h.Env.Store().Purge(purgeRows) {
		h.Loop.After(purgeEvery, h.purge)
	}
}
