package shardhost

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// An LeaseHandoff is what a shard that has ended leaves in memory to its heirs on the same node:
// its leases, which hold until a job's shard passes to another. It is safe on any loop.
type LeaseHandoff struct {
	leases atomic.Pointer[map[uint64]lease]
}

func (s *Host) inherit() {
	if s.Inherits == nil || s.Inherits.leases.Load() == nil {
		return
	}
	for job, l := range *s.Inherits.leases.Load() {
		if s.Shard.Slots.Contains(keys.Slot(job)) {
			s.leases[job] = l
		}
	}
}

// Seal implements replica.StateMachine.
func (s *Host) Seal() {
	leases := s.leases
	s.Leaves.leases.Store(&leases)
}

// The rows that came with a split and are another's go a few at a time: at most 50,000 a second.
const purgeEvery, purgeRows = 20 * time.Millisecond, 1000

func (s *Host) purge() {
	if s.seat.BackedUp() || s.seat.Store().Purge(purgeRows) {
		s.loop.After(purgeEvery, s.purge)
	}
}
