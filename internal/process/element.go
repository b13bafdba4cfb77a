package process

import "github.com/millrace-io/millrace/internal/bpmn"

// maxLoad bounds an instance's tokens, waits and arrivals together. It is checked
// only where one token turns into several, so that a full instance can drain.
const maxLoad = 10_000

func (r *Runner) arrive(a arrival) {
	r.work += elementWork
	if a.mustJoin() {
		r.emit(&event{kind: joinReached, element: a.flow.Target})
		return
	}
	r.emit(&event{kind: elementActivated, element: a.flow.Target})
	r.enter(r.inst.newestToken())
}

// enter starts an element's work. Everything that can fail comes before the
// first event, so resolving an incident simply enters again.
func (r *Runner) enter(t *token) {
	r.scope.reset(t)
	r.staged = r.staged[:0]
	f := r.stageInputs(t)
	if f == nil {
		switch t.element.Kind {
		case bpmn.JobTask:
			f = r.enterJobTask(t)
		case bpmn.ScriptTask:
			f = r.enterScriptTask(t)
		case bpmn.ReceiveTask, bpmn.CatchEvent, bpmn.EventGateway:
			f = r.enterCatch(t)
		default:
			r.emitStaged()
			r.complete(t)
		}
	}
	if f != nil {
		r.raise(t, f)
	}
}

func (r *Runner) emitStaged() {
	for i := range r.staged {
		r.emit(&r.staged[i])
	}
	clear(r.staged)
}

// deliver emits the event that brings t its result, and completes t.
func (r *Runner) deliver(t *token, e *event) {
	e.destination, _ = r.route(t.element, t, e.variables, t.keeps())
	r.emitAbout(t, e)
	r.completeWith(t, e.destination)
}

func (r *Runner) completeWith(t *token, result destination) {
	if result == nowhere {
		r.raise(t, resultDropped())
	} else {
		r.complete(t)
	}
}

// complete leaves an element. Like enter, it does all or nothing.
func (r *Runner) complete(t *token) {
	if f := r.leave(t); f != nil {
		r.raise(t, f)
	}
}

func (r *Runner) leave(t *token) (f *failure) {
	e := event{kind: elementCompleted}
	if t.element.Kind == bpmn.ExclusiveGateway {
		e.number, f = r.chooseFlow(t)
	} else if len(t.element.Outgoing) > 1 || t.element.NonInterrupting {
		f = r.inst.admit(len(t.element.Outgoing))
	}
	if f == nil {
		f = r.writeResult(t)
	}
	if f == nil {
		r.emitAbout(t, &e)
	}
	return f
}

func (inst *Instance) admit(more int) *failure {
	if len(inst.tokens)+len(inst.waits)+len(inst.arrivals)+more <= maxLoad {
		return nil
	}
	return fail(tooManyTokens, "the instance would have more than %d active elements and waits: "+
		"resolve this once some have ended, or cancel it and look for a loop that forks without joining", maxLoad)
}
