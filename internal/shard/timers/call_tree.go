package timers

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The auxiliary rows of the kinds rows.AuxCallTreeTimer and rows.AuxCallTreeOverdue keep the timers of a call tree in
// order.
//
// The problem: each process has a queue of its own. After an outage or in a storm, a parent's queue can be served before
// its child's, and a deadline would then cancel a timer that was due before it.
//
// The invariant: a call tree that can have several members lists the timers that are in those queues. A timer becomes
// an input only after all that are listed before it. An overdue timer has a later place in its queue, so it is also
// listed by its rank, and fires in the turn of any member whose timer was due after it. Earlier releases kept no such
// lists, so an old call tree's upgrade writes them before any of its timers fires.

func isListed(inst *process.Instance, w *process.Wait) bool {
	return !w.Resumes() && (inst.Caller.CallTree != 0 || inst.Model.HasCalls)
}

func callTreeTimerKey(inst *process.Instance, w *process.Wait) rows.Key {
	return rows.Aux(inst.CallTree(), rows.AuxCallTreeTimer).Time(queuedFor(inst, w)).Time(max(0, w.DueAt)).Key(inst.Key).Number(w.ID)
}

func (tq *Queues) list(inst *process.Instance, w *process.Wait) {
	if isListed(inst, w) {
		tq.Rows.Put(callTreeTimerKey(inst, w), TimerKey(rows.In(rows.TableTimer), inst, w))
		tq.Rows.Put(causalKey(inst, w, tq.countsFrom(inst, w)), []byte{})
	}
}

// unlist is called when a timer leaves its process's queue.
func (tq *Queues) unlist(inst *process.Instance, w *process.Wait) {
	if isListed(inst, w) {
		tq.Rows.Delete(callTreeTimerKey(inst, w))
	}
}

// ListAll implements calltrees.Timers. It is also called after a migration, which may have given an instance its first call activity.
func (tq *Queues) ListAll(inst *process.Instance) {
	if inst.Suspended() {
		return
	}
	for w := range inst.Waits() {
		if w.Kind == process.TimerWait {
			tq.list(inst, w)
		}
	}
}

// fireEarlierOfCallTree fires the timers that are listed before one, and reports false if the slice ends before it has.
func (tq *Queues) fireEarlierOfCallTree(inst *process.Instance, w *process.Wait, since int) bool {
	if inst.Caller.CallTree == 0 && !inst.Awaits(process.ChildWait) {
		return true
	}
	own := callTreeTimerKey(inst, w)
	for {
		first := tq.Rows.FirstKeys(rows.Aux(inst.CallTree(), rows.AuxCallTreeTimer), own, 1)
		if len(first) == 0 {
			return true
		}
		row := bytes.Clone(tq.Rows.Get(first[0]))
		if tq.Rows.Get(row) == nil { // Its instance has been set aside or migrated.
			tq.Rows.Delete(first[0])
		} else if !tq.fire(row, since, false) {
			return false
		}
		if tq.SliceSpent(since) || tq.Meter.Reading().Work >= tq.SliceEnd {
			return false
		}
	}
}

func callTreeOverdueKey(inst *process.Instance, w *process.Wait, rank int64) rows.Key {
	return rows.Aux(inst.CallTree(), rows.AuxCallTreeOverdue).Time(rank).Key(inst.Key).Number(w.ID)
}

// firstOfCallTree returns the timer that is to fire in a member's turn, and its instance: w, unless another member has an overdue one before that.
func (tq *Queues) firstOfCallTree(i *instances.Instance, w *process.Wait, turn int64) (*instances.Instance, *process.Wait) {
	for tq.Meta.OverdueThrough >= turn && isListed(i.Instance, w) {
		all := rows.Aux(i.CallTree(), rows.AuxCallTreeOverdue)
		found := tq.Rows.FirstKeys(all, slices.Clone(all).Time(w.DueAt), 1)
		if len(found) == 0 {
			break
		}
		key, waitID := rows.InstanceAndWait(found[0])
		if member := tq.Instances.Get(key); member != nil && member.Wait(waitID) != nil && !member.Suspended() && !member.Running() {
			return member, member.Wait(waitID)
		}
		tq.Rows.Delete(found[0]) // Its instance has been set aside or migrated.
	}
	return i, w
}
