package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An error or an escalation that a child does not catch climbs from parent to parent, while the
// element that threw it waits. If a parent catches it with an interrupting event, that ends the call,
// and the cancellation travels down to the thrower. Otherwise the throw is sent back to the thrower,
// which goes on or raises an incident. Each instance on the way keeps a receipt, so that it sees a
// repeated throw only once. After a loss the thrower throws again; see throwAgain.

// Throw implements process.Host.
func (ph *processHost) Throw(inst *process.Instance, waitID uint64, thrown process.Thrown) {
	ph.calls.throwUp(ph.instances.cache.get(inst.Key), &record.Throw{
		Thrower: inst.Key, Wait: waitID, AfterLoss: ph.latestLoss(),
		Escalation: thrown.Escalation, Code: thrown.Code, Message: thrown.Message, Variables: bytes.Clone(thrown.Variables),
	})
}

// throwUp passes a throw from an instance to its parent.
func (ct *callTable) throwUp(from *instance, t *record.Throw) {
	ct.barriers.sendExit(from, &record.Envelope{Slot: keys.Slot(from.Caller.Instance), Throw: &record.Throw{
		Thrower: t.Thrower, Wait: t.Wait, From: from.Key, To: ct.callOf(from), AfterLoss: t.AfterLoss,
		Escalation: t.Escalation, Code: t.Code, Message: t.Message, Variables: t.Variables,
	}})
}

// onThrow gives a throw to the parent that it is addressed to, or back to its thrower.
func (ct *callTable) onThrow(t *record.Throw) {
	switch {
	case t.Echo:
	case t.AboutCall && t.To != nil:
		ct.onQuestionAboutCall(t)
	case t.AboutCall:
		ct.markOrphan(t)
	case t.Orphan != 0:
		ct.onOrphanedThrow(t)
	case t.To == nil:
		if i := ct.instances.activeAndCaughtUp(t.Thrower); i != nil && awaitsReturn(i.Wait(t.Wait), t) {
			ct.instances.record(i, ct.runner.ThrowReturned(i.Instance, process.Cause{Time: ct.meta.Now}, t.Wait, t.Message))
		}
	case ct.isForgotten(t.To, t.From):
		ct.disown(t)
	default:
		if i := ct.openCaller(t.To, t.From, false); i != nil {
			ct.giveToParent(i, t)
		} else {
			ct.disown(t)
		}
	}
}

// giveToParent lets the parent of an open call catch a throw, unless it has seen it before, and sends the throw on or back.
func (ct *callTable) giveToParent(i *instance, t *record.Throw) {
	key := annex(i.Key, annexThrow).Number(t.Thrower).Number(t.Wait)
	receipt := rows.Load[record.ThrowReceipt](ct.rows, key)
	if receipt != nil && receipt.AfterLoss >= t.AfterLoss {
		return
	}
	if receipt == nil || receipt.Escalation != t.Escalation || receipt.Code != t.Code {
		thrown := process.Thrown{Escalation: t.Escalation, Code: t.Code, Message: t.Message, Variables: t.Variables}
		step := ct.runner.CatchFromChild(i.Instance, process.Cause{Time: ct.meta.Now}, t.To.Wait, thrown)
		if step != nil {
			ct.instances.record(i, step)
		}
		receipt = &record.ThrowReceipt{PassedOn: step == nil && i.Caller.Instance != 0, Escalation: t.Escalation, Code: t.Code}
	}
	receipt.AfterLoss = t.AfterLoss
	ct.rows.Put(key, ct.encode(receipt))
	if receipt.PassedOn {
		ct.throwUp(i, t)
	} else if i.Wait(t.To.Wait) != nil {
		ct.outbox.send(returnOf(t, i.Key))
	}
}

// returnOf returns the envelope by which an instance sends a throw back to its thrower.
func returnOf(t *record.Throw, from uint64) *record.Envelope {
	return &record.Envelope{Slot: keys.Slot(t.Thrower), Throw: &record.Throw{Thrower: t.Thrower, Wait: t.Wait, From: from, Code: t.Code, Message: t.Message}}
}

// awaitsReturn reports whether a wait, which may be nil, is that of a throw.
func awaitsReturn(w *process.Wait, t *record.Throw) bool {
	return w != nil && w.Kind == process.ParentWait && w.Name == t.Code
}

// answerThrow returns the reply to a throw, which normally waits for the parent's barrier. If the
// parent's barrier is itself waiting for this call, that would be a deadlock. The reply then says
// that the throw was early, and the sender repeats it as an echo.
func (ct *callTable) answerThrow(m *record.Envelope) Result {
	switch t := m.Throw; {
	case m.BarrierInstance == 0:
		return Result{}
	case !t.Echo && waitsForChild(ct.pendingCall(t.To)):
		return Result{Receipt: &record.Receipt{Early: true}}
	default:
		return Result{Barrier: ct.barriers.await(t.To.Instance, chainOfEnvelope(m))}
	}
}

// waitsForChild reports whether the reply to a Call, which may be nil, waits for all that its child does.
func waitsForChild(m *record.Envelope) bool {
	return m.GetBarrierInstance() != 0 && !terminatesChild(m)
}

// echo sends a throw once more, or an empty one in place of a child's last update. The parent does not act on it. Its reply waits for the parent's
// barrier, and blocks the child's barrier for everybody but the call.
func (ct *callTable) echo(m *record.Envelope) {
	t := m.Throw
	if update := m.Child; update != nil {
		t = &record.Throw{Thrower: update.Child, From: update.Child, To: update.Caller}
	}
	ct.outbox.send(&record.Envelope{
		Slot: m.Slot, BarrierInstance: m.BarrierInstance, BarrierDepth: m.BarrierDepth, BarrierNames: m.BarrierNames, BarrierSince: m.BarrierSince,
		Throw: &record.Throw{Thrower: t.Thrower, Wait: t.Wait, From: t.From, To: t.To, Echo: true},
	})
}
