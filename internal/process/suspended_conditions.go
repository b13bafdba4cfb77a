package process

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
)

// A suspended instance checks its conditions after each write like any other, and only their events wait for the resumption.
//
// An event is a part of the unfinished run, like all that a repair leads to. But it must pass neither an earlier input, nor an
// earlier event. Behind those, the host queues it like an input. For the same reason, the checks that an earlier input causes
// do not see the write, and are made again in its turn. Only the end of its scope brings a queued event forward.

// QueuedEvents is the part of a Host that keeps them.
type QueuedEvents interface {
	// IsAheadOfBacklog reports whether an instance is suspended, or in the run that its resumption has continued.
	IsAheadOfBacklog(inst *Instance) bool
	// ValueBefore returns what a variable was before it got its value, if a write has done that ahead of a token with some origin.
	// Otherwise it returns nil. Unless recheck is zero, it queues an event for that wait at the place of the write.
	ValueBefore(inst *Instance, of Origin, v Variable, recheck uint64) []byte
	// NoteValue is told of each value that a resumed instance gives a watched variable, since ValueBefore may have to return that.
	NoteValue(inst *Instance, by Origin, v Variable)
	// TakeQueuedEvent removes the first event of a wait if the running step is ahead of that, and returns the origin of its write, or "".
	// earlier has the variables of the inputs and writes before it, in order, unless those are too many.
	TakeQueuedEvent(inst *Instance, wait uint64) (earlier [][]byte, write Origin)
}

// A Variable is one of a scope, with a value.
type Variable struct {
	Scope       uint64
	Name, Value []byte
}

// MetConditions returns the waits whose conditions the latest step of a suspended instance has found true: those whose
// events are a part of its run, and those that it has left to the host.
func (r *Runner) MetConditions() (held, queued []uint64) {
	return r.conditions.held, r.conditions.queued
}

// Replaced returns the watched variables that the latest step of a suspended instance has set, with their former values.
func (r *Runner) Replaced() []Variable { return r.conditions.replaced }

// noteReplaced is called in a live step, just before variables are set.
func (inst *Instance) noteReplaced(scope *token, doc []byte) {
	var former []Variable
	for name := range variables.All(doc) {
		if inst.Model.Watched[string(name)] == nil {
			continue
		}
		old := scope.variables.get(string(name))
		if old == nil {
			old = null
		}
		former = append(former, Variable{scope.id, bytes.Clone(name), bytes.Clone(old)})
	}
	c := inst.conditions
	if former != nil {
		c.unjudged = append(c.unjudged, watchedWrite{scope.id, inst.closings.origin, former})
	}
	if inst.Suspended() {
		c.replaced = append(c.replaced, former...)
	} else if c.host != nil {
		c.changedFrom = append(c.changedFrom, former...)
	}
}

// doubtHeldEvent is called when a variable of a wait has changed. If the event before it in a resumed run has done that, the wait
// is checked again, as it would have been without the suspension. It keeps an event that a later write has caused, or that one had made false already.
func (r *Runner) doubtHeldEvent(w *Wait) {
	if !w.held || r.inst.Suspended() {
		return
	}
	changedBy := r.conditions.changedBy
	if write := r.host.Meet(r.inst, w.deferredCheck(), "", false); r.host.JoinOrigins(changedBy, write) != r.host.JoinOrigins(changedBy, "") {
		return
	}
	var former store
	for _, v := range slices.Backward(r.conditions.changedFrom) {
		r.work += 1 + len(v.Value)/bytesPerWork
		if w.token.propagatesTo(string(v.Name)).id == v.Scope {
			former.set(variables.Append(nil, v.Name, v.Value))
		}
	}
	if r.holds(w, former.document()) {
		r.note(&event{kind: conditionDeferred, element: w.element, subject: w.ID})
	}
}

// noteValues is called in a live step of a resumed instance, just before variables are set.
func (inst *Instance) noteValues(scope *token, doc []byte) {
	for name, value := range variables.All(doc) {
		if inst.Model.Watched[string(name)] != nil {
			inst.conditions.host.NoteValue(inst, inst.closings.origin, Variable{scope.id, name, value})
		}
	}
}

// valueAsOfWriter returns a scope's variable as the token that is about to write it would have found it without a suspension.
func (inst *Instance) valueAsOfWriter(scope *token, name []byte) []byte {
	value := scope.variables.get(string(name))
	if host := inst.conditions.host; host != nil && !host.IsAheadOfBacklog(inst) {
		if before := host.ValueBefore(inst, inst.closings.origin, Variable{scope.id, name, value}, 0); bytes.Equal(before, null) {
			return nil
		} else if before != nil {
			return before
		}
	}
	return value
}

func (r *Runner) oweEvent(w *Wait) {
	c := &r.conditions
	c.passesInputs = c.passesInputs || c.held == nil && r.inst.holdsEventFrom(w.ID)
	if c.passesInputs && (w.held || w.token.parent == nil || c.ending != w.token.id) {
		c.queued = append(c.queued, w.ID)
		return
	}
	c.held = append(c.held, w.ID)
	r.deferCheck(w, true)
	r.pause()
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

// bringEventsForward is called for a scope that is about to end. It makes a queued event of each of its waits due, and reports whether there was any.
func (r *Runner) bringEventsForward(scope *token) (found bool) {
	for w := scope.waits; w != nil; w = w.next {
		for w.Kind == ConditionWait && !w.held && r.work < maxWork {
			earlier, write := r.host.TakeQueuedEvent(r.inst, w.ID)
			if write == "" {
				break
			}
			var then store
			for _, doc := range earlier {
				then.set(doc)
				r.work += len(doc) / bytesPerWork
			}
			if earlier == nil || r.holds(w, then.document()) {
				r.deferCheck(w, true)
				r.host.Meet(r.inst, w.deferredCheck(), write, false)
				found = true
			}
		}
	}
	if found && r.inst.Suspended() {
		r.pause()
	} else if found {
		r.conditions.mayHaveDeferred = true
	}
	return found
}

// holdsFor reports whether a check with some origin finds its condition true. The run that a resumption continues sees all the writes.
// But it leaves an event that can happen again to the write that causes it, whose turn would repeat it.
func (r *Runner) holdsFor(w *Wait, origin Origin) bool {
	if host := r.conditions.host; host != nil && host.IsAheadOfBacklog(r.inst) {
		if holds := r.holds(w, nil); !holds || !w.element.NonInterrupting {
			return holds
		}
		earlier := r.valuesAsOf(w, origin)
		return earlier == nil || r.holds(w, earlier)
	}
	return r.holds(w, r.valuesAsOf(w, origin))
}

// valuesAsOf returns the variables of a condition that a token with some origin must see with earlier values.
func (r *Runner) valuesAsOf(w *Wait, origin Origin) (doc []byte) {
	if r.conditions.host == nil {
		return nil
	}
	origin = r.originBehind(w, origin)
	condition := w.element.Trigger.Condition
	for _, name := range condition.Expression.Variables() {
		v := w.token.variable(name)
		before := r.host.ValueBefore(r.inst, origin, v, 0)
		if before == nil {
			continue
		}
		doc = variables.Append(doc, v.Name, before)
		r.work += (len(before) + len(v.Value)) / bytesPerWork
		if isAffected(condition, map[string]bool{name: bytes.Equal(before, null)}) {
			r.host.ValueBefore(r.inst, origin, v, w.ID)
		}
	}
	return doc
}

func (t *token) variable(name string) Variable {
	scope := t.propagatesTo(name)
	return Variable{scope.id, []byte(name), scope.variables.get(name)}
}

// WatchedBy returns the variables whose changes cause a check of a wait, which may have closed.
func (inst *Instance) WatchedBy(waitID uint64) (watched []Variable) {
	if w := inst.Wait(waitID); w != nil && w.Kind == ConditionWait {
		for _, name := range w.element.Trigger.Condition.Variables {
			watched = append(watched, w.token.variable(name))
		}
	}
	return watched
}
