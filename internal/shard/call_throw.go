package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// An error or an escalation that a child does not catch climbs from parent to parent, while the
// element that threw it waits. If a parent catches it with an interrupting event, that ends the call,
// and the cancellation travels down to the thrower. Otherwise the throw is sent back to the thrower,
// which goes on or raises an incident. Each instance on the way keeps a receipt, so that it sees a
// repeated throw only once.

// Throw implements process.Host.
func (ph *processHost) Throw(inst *process.Instance, waitID uint64, thrown process.Thrown) {
	ph.calls.throwUp(ph.instances.cache.get(inst.Key), &record.Throw{
		Thrower: inst.Key, Wait: waitID,
		Escalation: thrown.Escalation, Code: thrown.Code, Message: thrown.Message, Variables: bytes.Clone(thrown.Variables),
	})
}

// throwUp passes a throw from an instance to its parent.
func (ct *callTable) throwUp(from *instance, t *record.Throw) {
	ct.barriers.sendExit(from, &record.Envelope{Slot: keys.Slot(from.Caller.Instance), Throw: &record.Throw{
		Thrower: t.Thrower, Wait: t.Wait, From: from.Key, To: ct.callOf(from),
		Escalation: t.Escalation, Code: t.Code, Message: t.Message, Variables: t.Variables,
	}})
}

// onThrow gives a throw to the parent that it is addressed to, or back to its thrower.
func (ct *callTable) onThrow(t *record.Throw) {
	cause := process.Cause{Time: ct.meta.Now}
	if t.Echo {
		return
	} else if t.To == nil {
		if i := ct.instances.activeAndCaughtUp(t.Thrower); i != nil && i.Wait(t.Wait) != nil && i.Wait(t.Wait).Kind == process.ParentWait {
			ct.instances.record(i, ct.runner.ThrowReturned(i.Instance, cause, t.Wait, t.Message))
		}
		return
	} else if ct.isForgotten(t.To, t.From) {
		return
	}
	i := ct.openCaller(t.To, t.From, false)
	receipt := annex(t.To.Instance, annexThrow).Number(t.Thrower).Number(t.Wait)
	if i == nil || ct.rows.Get(receipt) != nil {
		return
	}
	ct.rows.Insert(receipt, []byte{})
	thrown := process.Thrown{Escalation: t.Escalation, Code: t.Code, Message: t.Message, Variables: t.Variables}
	if step := ct.runner.CatchFromChild(i.Instance, cause, t.To.Wait, thrown); step != nil {
		ct.instances.record(i, step)
	} else if i.Caller.Instance != 0 {
		ct.throwUp(i, t)
		return
	}
	if i.Wait(t.To.Wait) != nil {
		ct.outbox.send(&record.Envelope{Slot: keys.Slot(t.Thrower), Throw: &record.Throw{Thrower: t.Thrower, Wait: t.Wait, From: i.Key, Message: t.Message}})
	}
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
