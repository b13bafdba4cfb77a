package leasing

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

// Pass encodes the leases for the next leader.
func (t *Table) Pass() []byte {
	leases := slices.SortedFunc(t.all, func(a, b lease) int {
		return cmp.Or(cmp.Compare(b.until, a.until), cmp.Compare(a.position.Key, b.position.Key))
	})
	passed := new(wire.PassedLeases)
	size := 0
	for _, l := range leases[:min(len(leases), maxPassedLeases)] {
		left := (l.until - t.runtime.Now()).Milliseconds()
		size += len(l.jobType) + len(l.worker)
		if left <= 0 || size > maxJobBytes {
			break
		}
		passed.Leases = append(passed.Leases, &wire.PassedLeases_Lease{
			Type: l.jobType, Since: l.position.Since, Job: l.position.Key, Left: left, Worker: l.worker, Holder: l.holder, Fetch: l.fetch, Process: l.process,
			Priority: l.position.Priority, Group: l.position.Group,
		})
	}
	return wire.Marshal(passed)
}

// Take adds the leases that the former leader has passed on.
func (j *Leaser) Take(encoded []byte) {
	var passed wire.PassedLeases
	if passed.UnmarshalVT(encoded) != nil {
		return
	}
	for _, l := range passed.Leases {
		position := shard.JobPosition{Since: l.Since, Key: l.Job}
		until, changed := j.leases.changedUnheld[position]
		position.JobLine = shard.JobLine{Priority: l.Priority, Group: l.Group}
		if !changed {
			until = j.Runtime.Now() + time.Duration(l.Left)*time.Millisecond
		}
		if until > j.Runtime.Now() && j.leases.admits(l.Type, l.Process) {
			j.leases.put(lease{l.Type, position, until, l.Worker, l.Holder, l.Fetch, l.Process})
			j.nextExpiry = min(j.nextExpiry, until)
		}
	}
	j.linesMayBeStale = j.leases.sawMove
	clear(j.leases.changedUnheld)
}

// noteChange remembers that the log has ended or renewed a lease, which the former leader may yet pass on as it was.
func (t *Table) noteChange(position shard.JobPosition, until time.Duration) {
	position.JobLine = shard.JobLine{} // The line may change in between.
	if _, known := t.changedUnheld[position]; !known && t.holds(position) {
		return
	}
	if len(t.changedUnheld) == maxChangedUnheld {
		clear(t.changedUnheld)
	}
	t.changedUnheld[position] = until
}
