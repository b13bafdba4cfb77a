package leasing

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// A term begins with the leases that the one before has left, and ends by leaving its own. The nodes carry them from
// one to the other; see cluster/dispatch/succession.go.

const (
	// stretchBytes bounds a message of leases.
	stretchBytes = 512 << 10
	// maxRecentChanges is far more than the results that are logged during a change of leader.
	maxRecentChanges = 1 << 14
)

func (j *Leaser) collect(parent term.Parent) {
	j.claim = term.Claim{Shard: j.ID, Slots: j.Shard.Slots, Term: j.Env.Index(), Parent: parent}
	j.Node.CollectLeases(j.claim, func(stretches []*wire.PassedLeases) {
		j.Loop.Post(func() {
			if !j.Ended() {
				j.settle(stretches)
			}
		})
	})
}

// settle takes the leases of the former leader, and begins to offer jobs.
func (j *Leaser) settle(stretches []*wire.PassedLeases) {
	for _, passed := range stretches {
		j.take(passed)
	}
	j.leases.recent = recentChanges{}
	j.settled = true
	j.Node.SettleLeases(j.claim)
	for _, jobType := range slices.Sorted(maps.Keys(j.queues)) {
		j.supply(jobType, j.queues[jobType])
	}
}

// take adds leases, which give way to what the log has said since their leader last saw it.
func (j *Leaser) take(passed *wire.PassedLeases) {
	now := j.Runtime.Now()
	recent := &j.leases.recent
	j.linesMayBeStale = recent.lastMove > passed.Through
	for _, l := range passed.Leases {
		position := shard.JobPosition{Since: l.Since, Key: l.Job}
		until := now + time.Duration(l.Left)*time.Millisecond
		fetch := l.Fetch
		if change := recent.byJob[position]; change.index > passed.Through {
			until = change.until
			fetch = 0
		}
		position.JobLine = shard.JobLine{Priority: l.Priority, Group: l.Group}
		if until > now {
			j.leases.put(lease{l.Type, position, until, l.Worker, l.Holder, fetch, l.Process})
			j.nextExpiry = min(j.nextExpiry, until)
		}
	}
}

// Leave ends the term. It gives the leases to the node, and returns the table for the replica's next term.
func (j *Leaser) Leave() *Table {
	j.withdraw()
	next := NewTable(j.Runtime)
	var left term.Bequest
	if j.settled {
		left = &bequest{j.leases, slices.Sorted(maps.Keys(j.leases.byJob)), j.Env.Index()}
	} else {
		next.recent = j.leases.recent
	}
	j.Node.LeaveLeases(j.claim, left)
	return next
}

// A bequest is the table of a term that has ended, as of the entry through.
type bequest struct {
	leases  *Table
	jobs    []uint64
	through uint64
}

func (b *bequest) Len() int { return len(b.jobs) }

func (b *bequest) Stretch(slots keys.Range, offset uint32) *wire.PassedLeases {
	passed := &wire.PassedLeases{Through: b.through}
	now := b.leases.runtime.Now()
	size := 0
	for at := int(offset); at < len(b.jobs); at++ {
		if size > stretchBytes {
			passed.Next = uint32(at)
			break
		}
		if l, _ := b.leases.of(b.jobs[at]); slots.Contains(keys.Slot(l.position.Key)) {
			// One that has run out goes too, since the log may have renewed it.
			one := &wire.PassedLeases_Lease{
				Type: l.jobType, Since: l.position.Since, Job: l.position.Key, Left: (l.until - now + time.Millisecond - 1).Milliseconds(),
				Worker: l.worker, Holder: l.holder, Fetch: l.fetch, Process: l.process, Priority: l.position.Priority, Group: l.position.Group,
			}
			passed.Leases = append(passed.Leases, one)
			size += one.SizeVT()
		}
	}
	return passed
}

// recentChanges has what the log has lately said about leases, which a former leader may yet pass on as they were.
type recentChanges struct {
	// byJob has positions without their lines, which may change in between.
	byJob map[shard.JobPosition]leaseChange
	// forgotten is the last entry of which byJob has nothing, and lastMove the last that changed a job's priority.
	forgotten, lastMove uint64
}

// A leaseChange is the end of a lease as some entry has set it. That is zero if the job has left its place.
type leaseChange struct {
	index uint64
	until time.Duration
}

// note takes a change of an entry. A follower makes room by forgetting the older half of the entries. A new leader
// needs all of them, for the short time until it has the leases.
func (r *recentChanges) note(index uint64, c shard.JobChange, now time.Duration, mayForget bool) {
	change := leaseChange{index: index}
	switch {
	case c.Moved:
		r.lastMove = index
		return
	case c.Lease != nil && !c.Stored:
		change.until = now + time.Duration(*c.Lease)*time.Millisecond
	case c.Withheld, c.Queued, c.Lease != nil:
		return
	}
	if r.byJob == nil {
		r.byJob = map[shard.JobPosition]leaseChange{}
		r.forgotten = index - 1
	}
	if mayForget && len(r.byJob) >= maxRecentChanges {
		r.forgotten += (index - r.forgotten + 1) / 2
		maps.DeleteFunc(r.byJob, func(_ shard.JobPosition, c leaseChange) bool { return c.index <= r.forgotten })
	}
	r.byJob[shard.JobPosition{Since: c.Position.Since, Key: c.Position.Key}] = change
}
