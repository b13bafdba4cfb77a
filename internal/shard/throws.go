package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// An error or an escalation that a child does not catch climbs from parent to parent,
// while the element that threw it waits. If a catch interrupts, that ends a call, and
// the cancellation comes down to the thrower. Otherwise the throw is sent back to it.
// Each instance on the way keeps a receipt, and so sees a throw once.

// Throw implements process.Host.
func (x *processHost) Throw(inst *process.Instance, waitID uint64, thrown process.Thrown) {
	(*Shard)(x).throwUp(x.instances.get(inst.Key), &record.Throw{
		Thrower: inst.Key, Wait: waitID,
		Escalation: thrown.Escalation, Code: thrown.Code, Message: thrown.Message, Variables: bytes.Clone(thrown.Variables),
	})
}

func (s *Shard) throwUp(from *instance, t *record.Throw) {
	s.post(&record.Envelope{Slot: keys.Slot(from.Caller.Instance), BarrierInstance: s.holdOfExit(from), Throw: &record.Throw{
		Thrower: t.Thrower, Wait: t.Wait, From: from.Key, To: callerRecord(from.Caller),
		Escalation: t.Escalation, Code: t.Code, Message: t.Message, Variables: t.Variables,
	}})
}

func (s *Shard) hearThrow(t *record.Throw) {
	cause := process.Cause{Time: s.meta.Now}
	if t.Echo {
		return
	} else if t.To == nil {
		if i := s.awake(t.Thrower); i != nil && i.Wait(t.Wait) != nil {
			s.record(i, s.runner.ThrowReturned(i.Instance, cause, t.Wait, t.Message))
		}
		return
	}
	i := s.calling(t.To, t.From, false)
	receipt := annex(t.To.Instance, annexThrow).number(t.Thrower).number(t.Wait)
	if i == nil || s.rows.Get(receipt) != nil {
		return
	}
	s.rows.Insert(receipt, []byte{})
	thrown := process.Thrown{Escalation: t.Escalation, Code: t.Code, Message: t.Message, Variables: t.Variables}
	if step := s.runner.CatchFromChild(i.Instance, cause, t.To.Wait, thrown); step != nil {
		s.record(i, step)
	} else if i.Caller.Instance != 0 {
		s.throwUp(i, t)
		return
	}
	if i.Wait(t.To.Wait) != nil {
		s.post(&record.Envelope{Slot: keys.Slot(t.Thrower), Throw: &record.Throw{Thrower: t.Thrower, Wait: t.Wait, From: i.Key, Message: t.Message}})
	}
}
