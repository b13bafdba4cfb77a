package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
)

// A suspended instance checks its conditions after each write like any other, and only their events wait for the resumption.
//
// An event is a part of the unfinished run, like all that a repair leads to. But it must pass neither an earlier input, nor an
// earlier event. Behind those, the host queues it like an input.

// A QueuedEvent is that of a ConditionWait, with the variables for which its condition was true.
type QueuedEvent struct {
	Wait      uint64
	Variables []byte
}

// QueuedEvents returns those that the latest step has left to the host.
func (r *Runner) QueuedEvents() []QueuedEvent { return r.conditions.queued }

// MetConditions returns the waits whose conditions the latest step of a suspended instance has found true, in ascending order.
func (r *Runner) MetConditions() []uint64 { return slices.Sorted(slices.Values(r.conditions.met)) }

func (r *Runner) oweEvent(w *Wait) {
	c := &r.conditions
	c.passesInputs = c.passesInputs || c.met == nil && r.inst.holdsEventFrom(w.ID)
	c.met = append(c.met, w.ID)
	if !c.passesInputs {
		r.deferCheck(w, true)
		r.pause()
		return
	}
	var doc []byte
	for _, name := range w.element.Trigger.Condition.Expression.Variables() {
		value := w.token.lookup(name)
		if value == nil {
			value = null
		}
		doc = variables.Append(doc, []byte(name), value)
	}
	r.work += len(doc) / bytesPerWork
	c.queued = append(c.queued, QueuedEvent{w.ID, doc})
}

// holdsEventFrom reports whether a wait, or one that the run will check after it, is owed an event.
func (inst *Instance) holdsEventFrom(id uint64) bool {
	for w := range inst.Waits() {
		if w.held && w.ID >= id {
			return true
		}
	}
	return false
}

// TakeEvent gives a queued event its turn. Its condition is checked again with what the inputs before it have written,
// and without the values that isLater reports. It returns nil if the wait has gone.
func (r *Runner) TakeEvent(inst *Instance, c Cause, e QueuedEvent, isLater IsLater) []byte {
	w := inst.Wait(e.Wait)
	if w == nil || w.Kind != ConditionWait {
		return nil
	}
	var then []byte
	for name, value := range variables.All(e.Variables) {
		scope := w.token
		for scope.parent != nil && scope.own(string(name)) == nil {
			scope = scope.parent
		}
		if isLater(scope.id, name, scope.own(string(name))) {
			then = variables.Append(then, name, value)
		}
	}
	r.begin(inst, &c)
	r.note(&event{kind: conditionResumed, element: w.element, subject: w.ID})
	if r.holds(w, then) {
		r.meetCondition(w, "")
	}
	return r.finish()
}
