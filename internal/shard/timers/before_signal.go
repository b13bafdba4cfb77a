package timers

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This is the part of Queues that finds the timers which go before a signal; see families/late_timers.go.

// dueAtOnce is how many timers one search returns. A search of a wide instance reads all its waits, so it returns one in dueAtOnce of those.
const dueAtOnce = 64

// DueBy implements families.Timers. It also finds overdue timers that are in the family's queue already, at a later place.
// Such an input lapses once its timer has fired.
func (tq *Queues) DueBy(i *instances.Instance, t int64) (due []*record.Input) {
	passed := tq.Meta.Passed - tq.WallsBehind
	consider := func(member *instances.Instance, w *process.Wait) {
		if w == nil || w.Kind != process.TimerWait || w.DueAt > min(t, passed) || w.Resumes() || member.Suspended() {
			return
		}
		if from := countsFrom(member.Instance, w, tq.overdueRow(member.Instance, w)); from <= t {
			due = append(due, &record.Input{Instance: member.Key, Timer: w.ID, At: from, Overdue: from - w.DueAt})
		}
	}
	limit := dueAtOnce
	if i.Caller.Family != 0 || i.Model.HasCalls && i.Awaits(process.ChildWait) {
		for _, row := range tq.listedBy(i.Family(), t) {
			key, waitID := rows.InstanceAndWait(row)
			if member := tq.Instances.Get(key); member != nil {
				consider(member, member.Wait(waitID))
			}
		}
	} else if i.Awaits(process.TimerWait) {
		tq.Meter.ChargeWork(i.Breadth())
		limit = max(limit, i.Breadth()/dueAtOnce)
		for w := range i.Waits() {
			consider(i, w)
		}
	}
	slices.SortFunc(due, func(a, b *record.Input) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(b.Overdue, a.Overdue), cmp.Compare(keys.Age(a.Instance), keys.Age(b.Instance)), cmp.Compare(a.Timer, b.Timer))
	})
	due = slices.CompactFunc(due, func(a, b *record.Input) bool { return a.Instance == b.Instance && a.Timer == b.Timer })
	return due[:min(len(due), limit)]
}

// listedBy returns the first rows of both lists of a family's timers, up to some time.
func (tq *Queues) listedBy(family uint64, t int64) (found []rows.Key) {
	first := func(kind byte) []rows.Key {
		return tq.Rows.FirstKeys(rows.Annex(family, kind), rows.Annex(family, kind).Time(t+1), dueAtOnce)
	}
	if tq.inBatch || tq.isAnyDueBy(t) {
		found = first(rows.AnnexFamilyTimer)
	}
	if tq.Meta.OverdueThrough >= t {
		found = append(found, first(rows.AnnexFamilyOverdue)...)
	}
	return found
}

// isAnyDueBy reports whether any queue of timers has a row up to some time. That mostly saves a fan-out a scan for each family.
// The floors differ between replicas, so the rows confirm what they say, and nothing is charged.
func (tq *Queues) isAnyDueBy(t int64) (found bool) {
	queues := tq.TimerQueues()
	for n := 0; n < len(queues) && !found; n++ {
		if q := &queues[n]; q.Next <= t && !q.OfPauses() {
			next := t + 1
			tq.Rows.Unmetered.Scan(timersOf(q.Process).Time(q.Next), timersOf(q.Process).Time(next), func(key, _ []byte) bool {
				next = timerDue(key)
				return false
			})
			q.Next = next
			found = next <= t
		}
	}
	return found
}

// QueueDue implements families.Timers.
func (tq *Queues) QueueDue(in *record.Input) bool {
	i := tq.Instances.Get(in.Instance)
	if !tq.Fanouts.CatchUp(i) {
		return false
	}
	in.Path = []byte(i.PathOf(i.Wait(in.Timer)))
	tq.CausedBy(tq.Unheld(), func() {
		tq.Families.Admits(i, in) // It does not, since the signal is in the queue. But this completes the input.
		tq.queue(i, in)
	})
	return true
}
