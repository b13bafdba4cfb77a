package calls

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// replacesLostChild reports whether a child is a later one of the call that a wait, which may be nil, has made. A call
// that is still unconfirmed when its child is lost starts another.
func replacesLostChild(w *process.Wait, c *record.Caller, child uint64) bool {
	return awaitsChild(w, 0) && w.Child != 0 && w.OpenedAt == c.OpenedAt && keys.Block(child) > keys.Block(w.Child)
}

// AskAfterLoss asks the child's shard about an open call, if its slot is among the lost.
func (ct *Table) AskAfterLoss(inst *process.Instance, w *process.Wait, lost keys.Range) {
	caller := nameOfCall(inst, w)
	if !lost.Contains(CallSlot(ct.Salt, caller)) {
		return
	}
	m := ct.pendingCall(caller)
	if m == nil {
		m = ct.callEnvelope(&record.Call{Caller: caller})
	}
	m.Call.AfterLoss = true
	ct.Outbox.Persist(m)
}

// ThrowAgain repeats the throw of a ParentWait, since any shard on its way up or back may have lost it.
// The event before the one that opened the wait says what was thrown.
func (ct *Table) ThrowAgain(i *instances.Instance, w *process.Wait) {
	e := ct.Instances.Events(i, w.ID-1, 1)[0]
	t := &record.Throw{Thrower: i.Key, Wait: w.ID, AfterLoss: ct.LatestLoss(), Code: w.Name, Message: e.ErrorMessage, Variables: e.Variables}
	switch e.Type {
	case "ESCALATION_THROWN":
		t.Escalation = true
	case "ERROR_THROWN", "JOB_ERROR_THROWN":
	default:
		panic(fmt.Sprintf("shard: the throw %d of instance %d follows %s", w.ID, i.Key, e.Type))
	}
	ct.throwUp(i, t)
}

// disown answers a throw that has found no open call. Without a loss, the child is about to be terminated, or has been.
// After one, the call or its cancellation may be gone, and only the child's shard can tell.
func (ct *Table) disown(t *record.Throw) {
	if t.AfterLoss == 0 || ct.pendingCall(t.To).GetCall().GetCancelled() {
		return
	}
	m := returnOf(t, t.To.Instance)
	m.Slot = keys.Slot(t.From)
	m.Throw.Orphan = t.From
	ct.Outbox.Send(m)
}

// onOrphanedThrow sends a throw back as uncaught if the child that passed it up runs on without a call.
func (ct *Table) onOrphanedThrow(t *record.Throw) {
	if i := ct.Instances.Get(t.Orphan); i != nil && IsRunningChild(i.Instance) {
		ct.Outbox.Send(returnOf(t, i.Key))
	}
}

// IsRunningChild is true only for the child of a spread call. A loss cannot part the members of a call tree.
func IsRunningChild(inst *process.Instance) bool {
	return inst.Caller.Instance != 0 && inst.Caller.CallTree == 0 && inst.State == api.State_ACTIVE && !inst.Terminating()
}

// AskAboutCall asks a child's parent whether it still has the call. It does so whichever slots were lost, because an
// answer holds only until the next loss.
func (ct *Table) AskAboutCall(child *instances.Instance) {
	ct.Outbox.Send(&record.Envelope{Slot: keys.Slot(child.Caller.Instance), Throw: &record.Throw{
		Thrower: child.Key, From: child.Key, To: ct.callOf(child), AfterLoss: ct.LatestLoss(), AboutCall: true,
	}})
}

// askIfCalledBeforeLoss has a new child, which may be zero, ask about a call that was on its way during a loss. The walk may have passed it.
func (ct *Table) askIfCalledBeforeLoss(child uint64, call *record.Call) {
	if child == 0 || call.LatestLoss >= ct.LatestLoss() {
		return
	}
	if i := ct.Instances.Get(child); IsRunningChild(i.Instance) {
		ct.AskAboutCall(i)
	}
}

// onQuestionAboutCall tells a child if its parent neither waits for it nor is about to end it. It does not move the parent.
func (ct *Table) onQuestionAboutCall(t *record.Throw) {
	if parent := ct.Instances.Get(t.To.Instance); parent != nil {
		w := parent.Wait(t.To.Wait)
		if awaitsChild(w, t.From) && !areOtherCalls(t.To.OpenedAt, w.OpenedAt) || replacesLostChild(w, t.To, t.From) {
			return
		}
	}
	if !ct.pendingCall(t.To).GetCall().GetCancelled() {
		ct.Outbox.Send(&record.Envelope{Slot: keys.Slot(t.From), Throw: &record.Throw{
			Thrower: t.From, From: t.To.Instance, Orphan: t.From, AfterLoss: t.AfterLoss, AboutCall: true,
		}})
	}
}

// markOrphan notes that a child has no call, unless a later loss may have brought that back.
func (ct *Table) markOrphan(t *record.Throw) {
	if i := ct.Instances.Get(t.Orphan); i != nil && IsRunningChild(i.Instance) && t.AfterLoss == ct.LatestLoss() {
		ct.Rows.Put(rows.Aux(i.Key, rows.AuxOrphan), rows.NumberValue(t.AfterLoss))
		ct.Eraser.ReportOutlastingChild(i.Instance, 0)
	}
}

// forgetOrphan deletes the mark of a child that has ended, if it has one.
func (ct *Table) forgetOrphan(child uint64) {
	if key := rows.Aux(child, rows.AuxOrphan); ct.LatestLoss() != 0 && ct.Rows.Get(key) != nil {
		ct.Rows.Delete(key)
	}
}

// IsOrphan reports whether an instance is a running child whose parent has said, since the latest loss, that it has no call for it.
func (ct *Table) IsOrphan(inst *process.Instance) bool {
	return IsRunningChild(inst) && bytes.Equal(ct.Rows.Get(rows.Aux(inst.Key, rows.AuxOrphan)), rows.NumberValue(ct.LatestLoss()))
}

// willAnswer reports whether a call's child, which may be zero, has yet to end or to have that confirmed by its parent.
func (ct *Table) willAnswer(c *record.Caller, child uint64) bool {
	if i := ct.Instances.Get(child); i != nil && i.State == api.State_ACTIVE {
		return true
	}
	return ct.Outbox.Pending(&record.Envelope{Slot: keys.Slot(c.Instance), Child: &record.ChildUpdate{Caller: c}}) != nil
}

// reportLostChild fails a call. A parent that has had the result meanwhile ignores that.
func (ct *Table) reportLostChild(c *record.Caller) { ct.Outbox.Send(toParent(lostChild(c))) }

func lostChild(c *record.Caller) *record.ChildUpdate {
	return &record.ChildUpdate{Caller: c, Failure: "its instance or its result was among the writes whose loss an operator accepted"}
}

// areOtherCalls reports whether two calls with one id were made at different times. Zero stands for any.
func areOtherCalls(openedAt, other int64) bool {
	return openedAt != 0 && other != 0 && openedAt != other
}

// isForgotten reports whether a child belongs to a call that its parent has lost, and whose id a later call has taken.
func (ct *Table) isForgotten(c *record.Caller, child uint64) bool {
	parent := ct.Instances.Get(c.Instance)
	return parent != nil && awaitsChild(parent.Wait(c.Wait), child) && areOtherCalls(c.OpenedAt, parent.Wait(c.Wait).OpenedAt)
}
