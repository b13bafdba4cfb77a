package timers

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This is the part of Queues that finds the timers which go before a signal; see calltrees/late_timers.go.
// It owns the auxiliary rows of the kind rows.AuxCallTreeCausal.
//
// The invariant: a call tree that can have several members lists its open timers by the time from which each counts,
// unless their instances are suspended. So those that go before a signal are the first rows, however many others there
// are.

// dueAtOnce is how many timers one search returns. A search of a wide instance reads all its waits, so it returns one in dueAtOnce of those.
const dueAtOnce = 64

func causalKey(inst *process.Instance, w *process.Wait, from int64) rows.Key {
	return rows.Aux(inst.CallTree(), rows.AuxCallTreeCausal).Time(from).Time(max(0, w.DueAt)).Key(inst.Key).Number(w.ID)
}

// unlistCausal must be called while an overdue timer still has its row.
func (tq *Queues) unlistCausal(inst *process.Instance, w *process.Wait) {
	if isListed(inst, w) {
		tq.Rows.Delete(causalKey(inst, w, tq.countsFrom(inst, w)))
	}
}

// DueBy implements calltrees.Timers. It also finds timers that are in the call tree's queue already, at a later place.
// Such an input lapses once its timer has fired.
func (tq *Queues) DueBy(i *instances.Instance, t int64) (due []*record.Input, isSure bool) {
	passed := tq.Meta.Passed - tq.WallsBehind
	consider := func(member *instances.Instance, w *process.Wait) {
		if w.DueAt > min(t, passed) || tq.fellDueAt(w) > t {
			return
		}
		if from := tq.countsFrom(member.Instance, w); from <= t {
			due = append(due, &record.Input{Instance: member.Key, Timer: w.ID, At: from, Overdue: from - w.DueAt})
		}
	}
	limit := dueAtOnce
	isSure = true
	if i.Caller.CallTree != 0 || i.Model.HasCalls && i.Awaits(process.ChildWait) {
		isSure = tq.visitListed(i.Instance, t, consider)
	} else if i.Awaits(process.TimerWait) && !i.Suspended() {
		tq.Meter.ChargeWork(i.BreadthOf(process.TimerWait))
		limit = max(limit, i.Breadth()/dueAtOnce)
		for w := range i.WaitsOf(process.TimerWait) {
			if !w.Resumes() {
				consider(i, w)
			}
		}
	}
	slices.SortFunc(due, func(a, b *record.Input) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(b.Overdue, a.Overdue), cmp.Compare(keys.Age(a.Instance), keys.Age(b.Instance)), cmp.Compare(a.Timer, b.Timer))
	})
	return due[:min(len(due), limit)], isSure
}

// visitListed shows the first timers of an instance's call tree that count from some time or earlier. It reports false
// if it has deleted rows in their place, which a member has left by being set aside or migrated.
func (tq *Queues) visitListed(inst *process.Instance, t int64, visit func(*instances.Instance, *process.Wait)) (isSure bool) {
	// Such a timer has a later place in its process's queue, has moved to its call tree's, or is due in the former.
	if tq.Meta.OverdueThrough < t && !tq.CallTrees.HasPreempting(inst) && !tq.inBatch && !tq.isAnyDueBy(t) {
		return true
	}
	isSure = true
	all := rows.Aux(inst.CallTree(), rows.AuxCallTreeCausal)
	for _, row := range tq.Rows.FirstKeys(all, slices.Clone(all).Time(t+1), dueAtOnce) {
		key, waitID := rows.InstanceAndWait(row)
		if member := tq.Instances.Get(key); member != nil && !member.Suspended() {
			if w := member.Wait(waitID); w != nil && bytes.Equal(row, causalKey(member.Instance, w, tq.countsFrom(member.Instance, w))) {
				visit(member, w)
				continue
			}
		}
		tq.Rows.Delete(row)
		isSure = false
	}
	return isSure
}

// isAnyDueBy reports whether any queue of timers has a row up to some time. That mostly saves a fan-out a scan for each
// call tree. The floors differ between replicas, so the rows confirm what they say, and nothing is charged.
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

// QueueDue implements calltrees.Timers.
func (tq *Queues) QueueDue(in *record.Input) bool {
	i := tq.Instances.Get(in.Instance)
	if !tq.Fanouts.CatchUp(i) {
		return false
	}
	in.Path = []byte(i.PathOf(i.Wait(in.Timer)))
	tq.CausedBy(tq.WithoutBarrier(), func() {
		tq.CallTrees.Admits(i, in) // It does not, since the signal is in the queue. But this completes the input.
		tq.queue(i, in)
	})
	return true
}
