package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A call activity's child starts in a slot drawn from the parent's wait, so children
// spread over all shards. The two speak by mail, each with one place in its outbox,
// where later news replaces earlier:
//
//   - The parent's Call says that the wait is open, or that it is over.
//   - The child's ChildNews says that it has started, or how it has ended.
//
// The child's shard keeps a row for each call that it has heard of, so a repeat, or a
// call that its own cancellation has overtaken, starts nothing. The row goes some time
// after the parent has surely stopped sending. The parent needs no row: news for a
// wait that is over is dropped.

func callSlot(salt keys.Salt, c *record.Caller) uint32 {
	return keys.SlotOf(salt, string(rowKey(nil).number(c.Instance).number(c.Wait)))
}

func callKey(slot uint32, c *record.Caller) rowKey {
	return in(tableCall).slot(slot).number(c.Instance).number(c.Wait)
}

func callerRecord(c process.Caller) *record.Caller {
	return &record.Caller{Instance: c.Instance, Wait: c.Wait, Element: c.Element, Depth: c.Depth, HasDeadline: c.HasDeadline}
}

func (s *Shard) callMail(call *record.Call) *record.Envelope {
	return &record.Envelope{Slot: callSlot(s.Salt, call.Caller), Call: call}
}

func (s *Shard) call(inst *process.Instance, w *process.Wait) {
	caller, binding, variables := s.runner.Call(inst, w)
	m := s.callMail(&record.Call{Caller: callerRecord(caller), BusinessId: inst.BusinessID, Variables: bytes.Clone(variables)})
	m.Binding = bindingOf(inst, record.Binding_PROCESS, w.Name, binding)
	if s.meta.BarrierPaths&record.ByCall != 0 {
		m.BarrierInstance = inst.Key
	}
	s.post(m)
}

func bindingOf(inst *process.Instance, kind record.Binding_Kind, id string, b bpmn.Binding) *record.Binding {
	return &record.Binding{Kind: kind, Id: id, Type: record.Binding_Type(b.Type), Tag: b.Tag, From: inst.DefinitionKey}
}

// callOff goes by the outbox even to this shard, to replace a call that is still there.
func (s *Shard) callOff(inst *process.Instance, w *process.Wait) {
	if c := s.returning; c.GetInstance() != inst.Key || c.Wait != w.ID {
		s.file(s.callMail(&record.Call{Caller: &record.Caller{Instance: inst.Key, Wait: w.ID}, Cancelled: true, TimedOut: s.timingOut}))
	}
}

// hearCall is given the definition to start, unless there is none. It returns the child, or zero.
func (s *Shard) hearCall(slot uint32, call *record.Call, definitions []uint64) (child uint64) {
	key := callKey(slot, call.Caller)
	switch row := s.rows.Get(key); {
	case row == nil && call.Cancelled:
		s.rows.Insert(key, numberValue(0))
		s.forgetCallLater(key)
	case row == nil:
		child = s.startChild(slot, call, definitions)
		s.rows.Insert(key, numberValue(child))
	case call.Cancelled:
		if i := s.awake(number(row)); i != nil && call.TimedOut {
			s.timeOut(i)
		} else if i != nil {
			s.record(i, s.runner.Terminate(i.Instance, process.Cause{Time: s.meta.Now}))
		}
	default:
		child = number(row)
	}
	return child
}

// awake returns an instance that has had what it is owed and is still active, or nil.
func (s *Shard) awake(key uint64) *instance {
	i := s.instance(key)
	if i == nil {
		return nil
	}
	s.deliverOwed(i)
	if i.State != api.State_ACTIVE {
		return nil
	}
	return i
}

// startChild returns the child's key, or zero if it could not be started.
func (s *Shard) startChild(slot uint32, call *record.Call, definitions []uint64) uint64 {
	news := &record.ChildUpdate{Caller: call.Caller, Failure: "no such version of it is deployed"}
	if len(definitions) == 0 {
		s.tellParent(news, 0)
		return 0
	}
	m := s.model(definitions[0])
	if m.NoneStart == nil {
		news.Failure = "it has no none start event"
		s.tellParent(news, 0)
		return 0
	}
	c := call.Caller
	child := s.newInstance(slot, m)
	s.createUnasked(child, s.runner.StartByCall(child.Instance, m.definition.Key, process.Cause{Time: s.meta.Now},
		process.Caller{Instance: c.Instance, Wait: c.Wait, Element: c.Element, Depth: c.Depth, HasDeadline: c.HasDeadline}, call.BusinessId, call.Variables))
	if child.State == api.State_ACTIVE {
		s.tellParent(&record.ChildUpdate{Caller: c, Child: child.Key}, 0)
	}
	return child.Key
}

func (s *Shard) childEnded(child *instance) {
	news := &record.ChildUpdate{Caller: callerRecord(child.Caller), Child: child.Key, Completed: child.State == api.State_COMPLETED}
	if news.Completed {
		news.Variables = bytes.Clone(child.Variables(nil))
	} else {
		news.Failure = "its instance was terminated"
	}
	s.tellParent(news, s.holdOfExit(child))
}

func (s *Shard) tellParent(news *record.ChildUpdate, holds uint64) {
	s.post(&record.Envelope{Slot: keys.Slot(news.Caller.Instance), Child: news, BarrierInstance: holds})
}

// pendingCall returns a call's mail if that is unconfirmed, or nil.
func (s *Shard) pendingCall(c *record.Caller) *record.Envelope {
	return load[record.Envelope](s.rows, OutboxKey(s.callMail(&record.Call{Caller: c})))
}

// calling returns the parent of a call that is still open, or nil. After the child's last
// news it must never send the call again, because the child's shard will forget it.
func (s *Shard) calling(c *record.Caller, child uint64, last bool) *instance {
	parent := s.awake(c.Instance)
	if parent == nil || parent.Wait(c.Wait) == nil {
		return nil
	}
	if m := s.pendingCall(c); m != nil && (last || m.BarrierInstance == 0) {
		s.rows.Delete(OutboxKey(m))
		s.countHolding(m, false)
	}
	if child != 0 && parent.Wait(c.Wait).Child == 0 {
		s.record(parent, s.runner.ChildStarted(parent.Instance, process.Cause{Time: s.meta.Now}, c.Wait, child))
		return s.calling(c, 0, last) // A paused parent has moved on in that step.
	}
	return parent
}

func (s *Shard) hearOfChild(news *record.ChildUpdate) {
	parent := s.calling(news.Caller, news.Child, isLast(news))
	cause := process.Cause{Time: s.meta.Now}
	s.returning = news.Caller
	switch {
	case parent == nil:
	case news.Completed:
		s.record(parent, s.runner.ChildCompleted(parent.Instance, cause, news.Caller.Wait, news.Variables))
	case news.Failure != "":
		s.record(parent, s.runner.CallFailed(parent.Instance, cause, news.Caller.Wait, news.Failure))
	}
	s.returning = nil
}

func isLast(news *record.ChildUpdate) bool { return news.Completed || news.Failure != "" }

func (s *Shard) childNewsConfirmed(news *record.ChildUpdate) {
	if isLast(news) {
		s.forgetCallLater(callKey(callSlot(s.Salt, news.Caller), news.Caller))
	}
}

func (s *Shard) forgetCallLater(key rowKey) {
	s.sweepAt(s.meta.Now+max(s.meta.Settings.DedupWindow, minHeardFor), sweepCall, key)
}

func (s *Shard) forgetCall(key rowKey) {
	if s.rows.Get(key) != nil {
		s.rows.Delete(key)
	}
}
