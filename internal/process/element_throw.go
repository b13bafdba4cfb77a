package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

// A thrown is an error or an escalation that is propagating outwards through the scopes.
type thrown struct {
	kind      bpmn.TriggerKind
	code      string
	variables []byte
}

// A catcher is the event that catches a thrown, and the activity or scope that owns the event.
type catcher struct {
	owner *token
	event *bpmn.Element
}

// catcher returns the innermost event around t, or on it, that takes th, or nil.
func (t *token) catcher(th thrown) *catcher {
	for from := t; t != nil; from, t = t, t.parent {
		for _, e := range t.element.Handlers {
			// An event subprocess does not start itself again.
			barred := e.Kind == bpmn.StartEvent && (t.interrupted || e.Scope == from.element)
			if code := e.StaticName(); e.Trigger.Kind == th.kind && (code == "" || code == th.code) && !barred {
				return &catcher{t, e}
			}
		}
	}
	return nil
}

// catch moves on from a catcher. Unless that is non-interrupting, the thrower's token is gone afterwards.
func (r *Runner) catch(c *catcher, th thrown) {
	e := event{kind: errorCaught, subject: c.owner.id, name: th.code, variables: th.variables}
	if th.kind == bpmn.Escalation {
		e.kind = escalationCaught
	}
	r.react(c.owner, c.event, &e, th.variables, 0)
}

func (r *Runner) enterThrow(t *token) *failure {
	code, f := r.evaluateCode("code", t.element.Trigger.Name)
	if f != nil {
		return f
	}
	th := thrown{kind: t.element.Trigger.Kind, code: code}
	c := t.catcher(th)
	e := event{kind: escalationThrown, name: code}
	if th.kind == bpmn.Error {
		e.kind = errorThrown
	}
	if c == nil && r.inst.Caller.Instance != 0 {
		r.emitStaged()
		r.emitAbout(t, &e)
		r.throwToParent(t, th, "")
		return nil
	}
	goesOn := c == nil || c.event.NonInterrupting
	switch {
	case c == nil && th.kind == bpmn.Error:
		f = uncaught(code)
	case c != nil && goesOn:
		f = r.inst.admit(eventLoad)
	}
	if f != nil {
		return f
	}
	r.emitStaged()
	r.emitAbout(t, &e)
	id := t.id
	if c != nil {
		r.catch(c, th)
	}
	if goesOn && r.inst.running(id) != nil {
		r.complete(t)
	}
	return nil
}

func uncaught(code string) *failure {
	return fail(unhandledError, "no error event catches the code %q: migrate to a model with one that does, or modify or cancel the instance", code)
}

func uncaughtFromJob(code, message string) *failure {
	return fail(unhandledError, "no error event catches the code %q, thrown with the message %q: resolve this to run the job again", code, message)
}

// completion returns the event that completes t.
func (t *token) completion() event {
	e := event{kind: elementCompleted}
	if !t.undo.empty() && t.hasVariablesForHandlers() {
		e.destination = keepsVariables
	}
	if !t.undo.empty() && t.element.Kind == bpmn.EventSubProcess {
		e.destination = handsOn
	}
	return e
}

// enterCompensate runs the handlers as children of the throw event. The event therefore waits for
// them, and they are terminated if it is interrupted.
func (r *Runner) enterCompensate(t *token) {
	r.emitStaged()
	r.takeBackDropped(t.parent)
	e := event{kind: compensationThrown}
	if t.parent.element.Kind == bpmn.EventSubProcess {
		e.number = sparesOtherRuns
	}
	for scope := t.parent; scope != nil && (t.element.Undoes != nil || e.number == sparesOtherRuns); scope = scope.parent {
		r.work += scope.undo.log.size() / bytesPerWork // The log is searched for some activities.
	}
	e.number |= givesFormerScopes * bit(t.parent.seesFormerScopes())
	r.emitAbout(t, &e)
	r.settle(t)
}

// mappedInputs returns the variables of t's input mappings. A handler has other local variables too.
func (t *token) mappedInputs() []byte {
	names := t.inputShape().names
	if len(names) == 0 {
		return nil
	}
	return t.fetch(names).JSON()
}

// takeBackDropped is called before a compensation is thrown inside a scope.
func (r *Runner) takeBackDropped(scope *token) {
	for ; scope != nil; scope = scope.parent {
		if log := scope.undo.dropped; log != nil {
			r.emitAbout(scope, &event{kind: variablesSet, destination: toUndo, text: string(encodeUndoRecords(log.all()))})
		}
	}
}
