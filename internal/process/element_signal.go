package process

import (
	"bytes"
	"cmp"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (r *Runner) awaitSignal(e *event, trigger *bpmn.Trigger) (f *failure) {
	e.name, f = r.evaluateName("signal name", trigger.Name)
	if f == nil {
		e.kind = r.signalWait(e.name)
	}
	return f
}

// signalWait returns the kind of event that begins a wait for a signal.
func (r *Runner) signalWait(name string) eventKind {
	if r.host.Listening(name) {
		return signalWaitOpened
	}
	return signalWaitRequested
}

// HasPending reports whether any wait is Pending.
func (inst *Instance) HasPending() bool { return inst.pending > 0 }

// Signal delivers a signal to a SignalWait, which must exist.
func (r *Runner) Signal(inst *Instance, c Cause, waitID, signalKey uint64, variables []byte) []byte {
	w := inst.mustWait(waitID)
	r.begin(inst, &c)
	e := event{kind: signalReceived, key: signalKey, name: w.Name, variables: variables}
	deferred := inst.tooFullFor(w.element)
	if c.Repeat {
		e.variables = r.unlessRedundant(w.element, w.token.scopeFor(w.element), variables)
	}
	// A path that runs later needs the variables, whatever the instance has now.
	if !deferred {
		variables = e.variables
	}
	r.trigger(w, &e, variables, 0)
	r.transientVariables = transientVariables{}
	return r.finish()
}

// unlessRedundant returns the variables for an event that brings doc to an element, although the journal has doc
// already. It returns none if the event can do without them. The caller must drop the transientVariables that it may set.
func (r *Runner) unlessRedundant(element *bpmn.Element, scope *token, doc []byte) []byte {
	switch {
	case len(doc) < minOmitted:
	case len(element.Outputs) > 0 && scope.item > 0 && scope.element == element:
		// The mappings of an item write to its own variables, if its result has made any of those names.
	case len(element.Outputs) > 0 && element.Kind != bpmn.StartEvent && !element.MayHaveJob():
		r.transientVariables = transientVariables{element, doc}
		r.earlierWork += len(doc) / bytesPerWork
		return nil
	case r.changesNothing(element, scope, doc):
		return nil
	}
	return doc
}

// transientVariables shows a signal's variables to the output mappings of its catch event without journalling
// them. That is safe because the mappings run in the same step, and the variables are dropped then.
type transientVariables struct {
	catch *bpmn.Element
	doc   []byte
}

// dropTransient is called after an attempt to leave t. If the attempt failed, resolving the incident will
// need the variables, so they are journalled after all. It returns the failure to raise, if any.
func (r *Runner) dropTransient(t *token, f *failure) *failure {
	if f != nil {
		return cmp.Or(r.keepTransient(t), f)
	}
	if t.element == r.transientVariables.catch {
		r.transientVariables = transientVariables{}
	}
	return nil
}

// keepTransient journals the variables that t has been lent, if any, because it will be left in a later step.
func (r *Runner) keepTransient(t *token) *failure {
	if t.element != r.transientVariables.catch {
		return nil
	}
	doc := r.transientVariables.doc
	r.transientVariables = transientVariables{}
	if r.inst.localBytes+len(doc) > api.MaxInstanceVariables {
		return resultDropped()
	}
	r.emitAbout(t, &event{kind: variablesSet, variables: doc, destination: toMappings})
	return nil
}

// minOmitted is the size from which a signal's variables are left out of an event that would only repeat them.
const minOmitted = 1 << 10

// changesNothing reports whether every variable of doc has the same value already in the scope that
// a catch event writes to. Without this check, a signal for thousands of waits in one instance
// would journal its variables once for each.
func (r *Runner) changesNothing(catch *bpmn.Element, scope *token, doc []byte) bool {
	if len(catch.Outputs) > 0 || catch.Kind == bpmn.StartEvent && len(catch.Scope.Inputs) > 0 || mayShadow(catch) {
		return false
	}
	r.work += len(doc) / bytesPerWork
	for name, value := range variables.All(doc) {
		if !bytes.Equal(scope.lookup(string(name)), value) || !bytes.Equal(scope.stored(string(name)), value) {
			return false
		}
	}
	return true
}

// mustWaitToThrow reports whether a token is about to throw a signal for which its shard has no room. A name
// that depends on the event's own input mappings is not known yet, so enterSignalThrow asks again after the throw.
func (r *Runner) mustWaitToThrow(a arrival) bool {
	if a.flow.Target.Kind != bpmn.SignalThrow || r.inst.Suspended() {
		return false
	}
	defer r.excludeWork(r.Work())
	r.resetScope(a.scope)
	name, f := r.evaluateName("signal name", a.flow.Target.Trigger.Name)
	return f == nil && r.host.MustThrottle(r.inst, name)
}

// enterSignalThrow sends the event's own variables, and does not wait for them to arrive.
func (r *Runner) enterSignalThrow(t *token) *failure {
	name, f := r.evaluateName("signal name", t.element.Trigger.Name)
	if f != nil {
		return f
	}
	r.emitStaged()
	if r.inst.Suspended() { // Like a job, it has its name and its inputs, which a later input must not change.
		r.emitAbout(t, &event{kind: elementHeld, name: name})
	} else {
		r.throwSignal(t, name)
	}
	return nil
}

func (r *Runner) throwSignal(t *token, name string) {
	e := event{kind: signalThrown, name: name, variables: t.mappedInputs(), destination: nowhere}
	r.emitAbout(t, &e)
	r.host.Broadcast(r.inst, name, e.variables)
	r.throttled = r.throttled || r.host.MustThrottle(r.inst, name)
	r.complete(t)
}
