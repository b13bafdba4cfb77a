package timers

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// What a timer leads to counts from its due time.
//
// The problem: an outage makes a timer late. The waits behind it must get the messages and signals that they would have got without that.
//
// The invariant: a timer counts from its due time, unless it could not have fired then even on a healthy shard, because it was set for
// the past or a suspension held it. It then counts from just after its setting or the resumption. fellDueAt says when the due time came.
//
// A timer that is set by a late one, such as the next occurrence of a cycle, may be overdue only because of that delay. Its row of the kind
// rows.AuxOverdue keeps the causal context that set it, behind the count of rollbacks.

// fellDueAt returns the cluster's time at which a timer fell due. A time of day comes when the wall clocks show it.
// A duration runs from the later of the two times, so it is over when the first of them has reached its end.
func (tq *Queues) fellDueAt(w *process.Wait) int64 {
	at := tq.WhenWallsReached(w.DueAt)
	if at > w.DueAt && !w.IsForTimeOfDay() {
		return w.DueAt
	}
	return at
}

// delayedCausal returns what the row of an overdue timer keeps of the causal context that is setting it.
func (tq *Queues) delayedCausal(inst *process.Instance, w *process.Wait) []byte {
	if max(tq.Causal.From, inst.ResumedAt()) >= tq.fellDueAt(w) {
		return nil
	}
	return tq.Encode(tq.Causal.Released().Record())
}

// countsFrom returns the time from which a timer counts if the wall clocks show the cluster's time. It never changes, so rows are listed by it.
func (tq *Queues) countsFrom(inst *process.Instance, w *process.Wait) int64 {
	return effectiveTime(inst, w, w.DueAt, tq.overdueRow(inst, w))
}

// effectiveTime returns the time from which a timer counts. It is given the cluster's time at which that fell due, and its row of
// the kind rows.AuxOverdue, or nil.
func effectiveTime(inst *process.Instance, w *process.Wait, due int64, overdue []byte) int64 {
	if len(overdue) <= 1 {
		return max(due, w.OpenedAt+1, inst.ResumedAt()+1)
	}
	return due
}

// causalOf returns the causal context of a timer that is about to fire. overdue is its row of the kind rows.AuxOverdue,
// or nil.
func (tq *Queues) causalOf(inst *process.Instance, w *process.Wait, overdue []byte) state.CausalContext {
	c := tq.DueSince(effectiveTime(inst, w, tq.fellDueAt(w), overdue))
	if len(overdue) > 1 {
		c.History = state.CausalContextOf(rows.Parse[record.CausalContext](overdue[1:])).History
	}
	return c
}
