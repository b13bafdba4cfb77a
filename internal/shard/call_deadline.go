package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A deadline on a call is a deadline for the message waits of the child, and of all instances below it.
//
// The problem: a child can take a message that was acknowledged long ago, and end. If its result then had
// to reach another shard, an outage could let the parent's timer win. No journal could say so, because the
// child's has ended, and the parent cannot know what the child has taken.
//
// The invariant: such a timer beats an acknowledged message only if a journal of the tree says that a
// message may have been missed.
//
// The steps:
//
//  1. A call with a deadline starts its child in the parent's slot, which no split divides. The child's
//     own calls inherit the deadline. So a result normally reaches the timer in the commit that takes the
//     message, and no outage can come between them.
//  2. A call's envelopes can still wait in the shard's own outbox, for admission or for the budget of a
//     later entry. A timer that ends such a call writes the note at the call activity.
//  3. The timer's cancellation goes through the outbox too, one level at a time. An instance whose
//     cancellation is there takes no further message or result. It is timed out at once instead, while
//     its journal can still take the note.

// answered reports whether a call's child has started in its parent's slot, and has sent nothing that the
// parent lacks. A child is elsewhere only if a migration gave the call its deadline.
func (ct *callTable) answered(parent *process.Instance, w *process.Wait) bool {
	if !w.CallHasDeadline || w.Child == 0 {
		return false
	}
	if ct.tooLate.GetInstance() == parent.Key && ct.tooLate.Wait == w.ID {
		return false
	}
	update := &record.Envelope{Slot: keys.Slot(parent.Key), Child: &record.ChildUpdate{Caller: &record.Caller{Instance: parent.Key, Wait: w.ID}}}
	pending := rows.Load[record.Envelope](ct.rows, OutboxKey(update))
	return pending == nil || !isLast(pending.Child)
}

// timeOutIfDue terminates an instance whose call a timer has ended, if that cancellation is still in the
// outbox. It reports whether it did. heardFrom is the instance's own call from which an envelope has just
// come, or nil.
func (ct *callTable) timeOutIfDue(i *instance, heardFrom *record.Caller) bool {
	if !i.Caller.HasDeadline || i.State != api.State_ACTIVE {
		return false
	}
	call := ct.pendingCall(callerRecord(i.Caller)).GetCall()
	if !call.GetTimedOut() {
		return false
	}
	ct.tooLate = heardFrom
	ct.terminateChild(i, call)
	ct.tooLate = nil
	return true
}
