package process

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A listener is a job that an element waits for as it is entered or left, or as its user task changes.
// The job belongs to the element's own token, which never has two jobs at once. So retries, back-offs,
// incidents, paging and termination treat it like any other job.
//
// The process has no token that could hold a job, and an event subprocess is entered by its start event.
// Their start listeners therefore run on the start event's token. The process's end listeners run on the
// last token that leaves it, and its cancel listeners on a token of their own.

var stageEvents = [stageCount]api.ListenerEvent{
	starting: api.ListenerEvent_START, startingScope: api.ListenerEvent_START,
	ending: api.ListenerEvent_END, endingProcess: api.ListenerEvent_END,
	creatingTask: api.ListenerEvent_CREATING, assigningTask: api.ListenerEvent_ASSIGNING,
	updatingTask: api.ListenerEvent_UPDATING, completingTask: api.ListenerEvent_COMPLETING, cancelingTask: api.ListenerEvent_CANCELING,
	cancelingProcess: api.ListenerEvent_CANCEL,
}

func (s stage) event() api.ListenerEvent {
	if s >= stageCount { // Only a corrupt journal has such a stage.
		return api.ListenerEvent_UNSPECIFIED
	}
	return stageEvents[s]
}

// shownAt returns the event by which clients know the listeners that a token of an element runs in a stage.
func (s stage) shownAt(e *bpmn.Element) api.ListenerEvent {
	if s == starting && e.Kind == bpmn.MultiInstance {
		return api.ListenerEvent_BEFORE_ALL
	}
	return s.event()
}

// listenedTo returns the token whose listeners t runs in a stage.
func (t *token) listenedTo(at stage) *token {
	if at == startingScope || at == endingProcess || at == cancelingProcess {
		return t.parent
	}
	return t
}

// nextListener returns the first listener of a stage whose job has not been completed, or nil.
func (t *token) nextListener(at stage) *bpmn.Job {
	listeners := t.listenedTo(at).element.Listeners.On(at.event())
	done := 0
	if t.listeners.stage == at {
		done = int(t.listeners.done)
	}
	if done >= len(listeners) {
		return nil
	}
	return listeners[done]
}

func (t *token) nextStartListener() *bpmn.Job {
	if t.element.Listeners == nil || t.element.Kind == bpmn.EventSubProcess {
		return nil
	}
	return t.nextListener(starting)
}

// nextEndListener returns the listener that has to run before t can be left, or nil.
func (t *token) nextEndListener() (stage, *bpmn.Job) {
	if t.element.Listeners != nil && t.listeners.stage != endingProcess {
		if listener := t.nextListener(ending); listener != nil {
			return ending, listener
		}
	}
	scope := t.parent
	if scope.element.Listeners == nil || scope.parent != nil {
		return noListeners, nil
	}
	if isLast := scope.children == 1 && len(t.element.Outgoing) == 0; !isLast && t.listeners.stage != endingProcess {
		return noListeners, nil
	}
	return endingProcess, t.nextListener(endingProcess)
}

// keepForEndListener keeps the variables of a failure for the next attempt of a process's end listener, which sees no local ones.
func (r *Runner) keepForEndListener(t *token, doc []byte) {
	if t.listeners.stage == endingProcess && len(doc) > 0 {
		var kept store
		kept.set(t.pendingResult)
		kept.set(doc)
		r.emitAbout(t, &event{kind: variablesSet, variables: kept.document(), destination: toPendingResult})
	}
}

// runListener emits the staged events and creates a listener's job, or does neither.
func (r *Runner) runListener(t *token, at stage, listener *bpmn.Job) *failure {
	created, f := r.evaluateJob(listener)
	if f != nil {
		return f
	}
	r.emitStaged()
	created.kind = listenerJobCreated
	created.number = uint64(at)
	r.emitAbout(t, r.withKeys(t, &created))
	return nil
}

// runEndListener is runListener for an element that has its result. The listener sees the element's outputs.
func (r *Runner) runEndListener(t *token, at stage, listener *bpmn.Job, opened []*bpmn.Element) *failure {
	r.resetScope(t)
	writes, f := r.resultWrites(t)
	if f == nil {
		f = r.stageResult(t, writes, opened)
	}
	if f != nil {
		return f
	}
	if at == endingProcess { // It runs on the last element's token, but sees only the instance.
		if t.pendingResult != nil && t.listeners.stage != endingProcess {
			r.staged = append(r.staged, event{kind: variablesSet, element: t.element, subject: t.id, destination: toPendingResult})
		}
		r.resetScope(t.parent)
		for _, w := range writes {
			if w.scope == t.parent {
				r.scope.mapped.set(w.doc)
			}
		}
	}
	return r.runListener(t, at, listener)
}

// completeExecutionListener writes a listener's variables, and goes on entering or leaving its element.
func (r *Runner) completeExecutionListener(inst *Instance, c Cause, t *token, req *api.CompleteJob) ([]byte, *Refusal) {
	r.begin(inst, &c)
	writes := r.listenerWrites(t, req.Variables)
	if !inst.fits(writes, 0) {
		return nil, tooLarge()
	}
	e := event{kind: jobCompleted, key: req.JobKey, variables: req.Variables}
	r.emitWithWrites(t, &e, writes)
	if t.listeners.stage == startingScope && t.pendingResult != nil {
		r.supersedePendingResults(writes)
	}
	r.goOnAfterListener(t)
	return r.finish(), nil
}

func (r *Runner) goOnAfterListener(t *token) {
	switch t.listeners.stage {
	case starting:
		r.enter(t)
	case startingScope:
		r.complete(t)
	case cancelingProcess:
		r.runCancelListener(t)
	default:
		r.depart(t)
	}
}

// listenerWrites returns the writes that the variables of t's execution listener turn into.
func (r *Runner) listenerWrites(t *token, doc []byte) []write {
	switch at := t.listeners.stage; {
	case len(doc) == 0:
		return nil
	case !at.isLeaving():
		return []write{{t.listenedTo(at), doc}}
	case t.item > 0:
		return sparingCollections(r.spread(t, doc)) // They may set its output element.
	}
	return sparingCollections(r.spread(t.parent, doc))
}

// listenerHeaders returns the headers of t's listener job, and those of its element beneath them.
func (t *token) listenerHeaders() (headers store) {
	at := t.listeners.stage
	// After a migration, the target may lack the listener.
	if listener := t.nextListener(at); listener != nil {
		headers.setHeaders(t.listenedTo(at).element.Listeners.Headers)
		headers.setHeaders(listener.Headers)
	}
	return headers
}

// The problem: a non-interrupting event subprocess waits for its start listeners, and its event's variables are overwritten
// meanwhile, by the next event or by an earlier path. Its path must begin with its own values, and the instance must keep the newer ones.
//
// So the variables are written once, when the event happens, and the start event holds a copy. When the listeners are done,
// the values that differ by then stay with the subprocess. Its path sees each of them until that variable is next written.
// A write from outside the subprocess is no rival of that kind, but news for the path too. So it takes its variables out of the copy.

// mayShadow reports whether an element is a start event that can happen again while it waits for its scope's listeners.
func mayShadow(e *bpmn.Element) bool {
	return e.NonInterrupting && e.StartsEventSubProcess() && len(e.Scope.Listeners.On(startingScope.event())) > 0
}

// keepPendingCopy has such a start event keep the variables that it has just written.
func (r *Runner) keepPendingCopy(t *token, written ...write) {
	if !mayShadow(t.element) {
		return
	}
	var copied store
	for _, w := range written {
		copied.set(w.doc)
	}
	if !copied.empty() {
		r.emitAbout(t, &event{kind: variablesSet, variables: copied.document(), destination: toCopy})
	}
}

// supersedeByOtherPaths is supersedePendingResults for the step's latest writes, and the copies.
func (r *Runner) supersedeByOtherPaths() {
	r.closings.writer = nil // The next piece of work may as well be the first of a step.
	writes := r.closings.writes[r.closings.compared:]
	r.closings.compared += len(writes)
	if len(r.inst.Model.ListenedScopes) == 0 {
		return
	}
	defer r.excludeWork(r.Work())
	for _, w := range writes {
		if scope := r.inst.token(w.Scope); scope != nil && scope.shadowing.hasCopied(w.Variables) {
			r.supersedeCopies(scope, scope, w)
		}
	}
}

func (r *Runner) supersedeCopies(t, scope *token, w madeWrite) {
	isAffected := func(e *bpmn.Element) bool {
		return mayShadow(e.Start) && e.Within(t.element) && !w.writer.Within(e)
	}
	if !slices.ContainsFunc(r.inst.Model.ListenedScopes, isAffected) {
		return
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.earlierWork++
		r.supersedeCopies(child, scope, w)
		if child.pendingIsCopy && child.pendingResult != nil && w.version > child.id && !w.writer.Within(t.element) {
			r.earlierWork += len(w.Variables) / bytesPerWork
			r.dropFromPendingResult(child, scope, variables.IndexOf(w.Variables))
		}
	}
}

// keepOwnValues is called when a start event has no listener left to wait for.
func (r *Runner) keepOwnValues(start *token) {
	if !start.pendingIsCopy || start.pendingResult == nil {
		return
	}
	r.work += len(start.pendingResult) / bytesPerWork
	var overwritten []byte
	for name, value := range variables.All(start.pendingResult) {
		if !bytes.Equal(start.lookup(string(name)), value) {
			overwritten = variables.Append(overwritten, name, value)
		}
	}
	r.emitAbout(start, &event{kind: variablesSet, variables: overwritten, destination: toPath})
}

// withoutOwnValues takes those values out of the variables of t's child, which has only handed them back.
func (t *token) withoutOwnValues(doc []byte) (rest []byte) {
	for name, value := range variables.All(doc) {
		if !bytes.Equal(t.lookup(string(name)), value) || bytes.Equal(t.stored(string(name)), value) {
			rest = variables.Append(rest, name, value)
		}
	}
	return rest
}
