package shardhost

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// maxPassedLeases bounds what a change of leader passes on. The leases that last longest go first.
	maxPassedLeases = 1 << 15
	// maxChangedUnheld is far more than the results that are logged during such a change.
	maxChangedUnheld = 1 << 14
)

// PassLeases implements replica.Leaser.
func (h *Host) PassLeases() []byte {
	leases := slices.SortedFunc(h.leases.all, func(a, b lease) int {
		return cmp.Or(cmp.Compare(b.until, a.until), cmp.Compare(a.place.Key, b.place.Key))
	})
	passed := new(wire.PassedLeases)
	size := 0
	for _, l := range leases[:min(len(leases), maxPassedLeases)] {
		left := (l.until - h.Runtime.Now()).Milliseconds()
		size += len(l.jobType) + len(l.worker)
		if left <= 0 || size > maxJobBytes {
			break
		}
		passed.Leases = append(passed.Leases, &wire.PassedLeases_Lease{
			Type: l.jobType, Since: l.place.Since, Job: l.place.Key, Left: left, Worker: l.worker, Holder: l.holder, Fetch: l.fetch, Process: l.process,
			Priority: l.place.Priority, Group: l.place.Group,
		})
	}
	return wire.Marshal(passed)
}

// TakeLeases implements replica.Leaser.
func (h *Host) TakeLeases(encoded []byte) {
	var passed wire.PassedLeases
	if h.leader == nil || passed.UnmarshalVT(encoded) != nil {
		return
	}
	for _, l := range passed.Leases {
		place := shard.JobPosition{Since: l.Since, Key: l.Job}
		until, changed := h.leases.changedUnheld[place]
		place.JobLine = shard.JobLine{Priority: l.Priority, Group: l.Group}
		if !changed {
			until = h.Runtime.Now() + time.Duration(l.Left)*time.Millisecond
		}
		if until > h.Runtime.Now() && h.leases.admits(l.Type, l.Process) {
			h.leases.put(lease{l.Type, place, until, l.Worker, l.Holder, l.Fetch, l.Process})
			h.leader.jobs.nextExpiry = min(h.leader.jobs.nextExpiry, until)
		}
	}
	h.leader.jobs.linesMayBeStale = h.leases.sawMove
	clear(h.leases.changedUnheld)
}

// noteChange remembers that the log has ended or renewed a lease, which the former leader may yet pass on as it was.
func (t *leaseTable) noteChange(place shard.JobPosition, until time.Duration) {
	place.JobLine = shard.JobLine{} // The line may change in between.
	if _, known := t.changedUnheld[place]; !known && t.holds(place) {
		return
	}
	if len(t.changedUnheld) == maxChangedUnheld {
		clear(t.changedUnheld)
	}
	t.changedUnheld[place] = until
}
