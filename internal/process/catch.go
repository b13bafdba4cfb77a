package process

import "github.com/millrace-io/millrace/internal/bpmn"

func (r *Runner) enterCatch(t *token) *failure {
	if f := r.stageCatches(t); f != nil {
		return f
	}
	r.emitStaged()
	r.takeMail()
	return nil
}

// stageCatches prepares a wait for each event that can happen while t is active.
func (r *Runner) stageCatches(t *token) (f *failure) {
	catches := t.element.Catches
	if len(catches) > 1 {
		f = r.inst.admit(len(catches))
	}
	for i := 0; i < len(catches) && f == nil; i++ {
		r.staged = append(r.staged, event{element: catches[i], subject: t.id})
		e := &r.staged[len(r.staged)-1]
		switch trigger := catches[i].Trigger; trigger.Kind {
		case bpmn.Message:
			f = r.awaitMessage(e, trigger)
		case bpmn.Signal:
			f = r.awaitSignal(e, trigger)
		default:
			f = r.awaitTime(e, trigger)
		}
	}
	return f
}

// trigger emits the event that w waited for, and moves on from its element. The
// size freed is that of a message which leaves the inbox.
func (r *Runner) trigger(w *Wait, e *event, doc []byte, freed int) {
	r.work += elementWork
	waiting := w.token
	e.element, e.subject = w.element, w.ID
	e.destination, _ = r.route(w.element, w.scope(), doc, freed)
	r.emit(e)
	if w.element == waiting.element {
		r.completeWith(waiting, e.destination)
		return
	}
	caught := r.inst.newestToken()
	switch {
	case waiting.element.Kind == bpmn.EventGateway:
		r.emitAbout(waiting, &event{kind: elementCompleted})
	case !w.element.NonInterrupting:
		r.emitAbout(waiting, &event{kind: elementTerminated})
	}
	r.completeWith(caught, e.destination)
}

// scope returns the innermost scope that the variables for w can go to. Those of
// a boundary event pass its task by.
func (w *Wait) scope() *token {
	if w.element == w.token.element {
		return w.token
	}
	return w.token.parent
}
