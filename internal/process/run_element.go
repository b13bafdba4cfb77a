package process

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// maxLoad bounds the sum of an instance's tokens, waits and arrivals. It is checked only where one
// token turns into several, so a full instance can still run to its end. It allows a multi-instance
// of 10,000 subprocesses, each with a task and a boundary event.
const maxLoad = 50_000

// loadLimit returns maxLoad, unless a test has lowered that.
func (inst *Instance) loadLimit() int { return cmp.Or(inst.lowLoadLimit, maxLoad) }

// eventLoad is the most that triggering a non-interrupting event adds to the load.
const eventLoad = 2

func (r *Runner) arrive(a arrival) {
	r.work += elementWork
	switch target := a.flow.Target; {
	case a.mustJoin():
		r.emit(&event{kind: joinReached, element: target})
		r.openJoins(a.scope)
	case r.inst.mustDefer(a):
		r.emit(&event{kind: activationDeferred, element: target})
	default:
		r.emit(&event{kind: elementActivated, element: target, key: r.scopeKey(target)})
		if a.scope.element.Kind == bpmn.Compensate {
			r.work += r.inst.newestToken().localBytes() / bytesPerWork // The handler has got a copy of its subprocess's variables.
		}
		id := r.inst.newestToken().id
		r.enter(r.inst.newestToken())
		if target.Kind == bpmn.InclusiveGateway {
			r.openSiblingJoins(id)
		}
	}
}

// prepare begins to enter an element by staging its input mappings. Staged events are emitted only
// when nothing can fail any more, so an element is entered completely or not at all.
func (r *Runner) prepare(t *token) *failure {
	r.resetScope(t)
	r.staged = r.staged[:0]
	if f := r.mayPass(t, false); f != nil {
		return f
	}
	if t.listeners.stage == starting {
		return nil // The inputs were written before the first listener ran.
	}
	return r.stageInputs(t)
}

// enter starts an element's work. Everything that can fail comes before the
// first event, so resolving an incident simply enters again.
func (r *Runner) enter(t *token) {
	if r.holdBack(t) {
		return
	}
	f := r.prepare(t)
	if listener := t.nextStartListener(); f == nil && listener != nil {
		f = r.runListener(t, starting, listener)
	} else if f == nil {
		switch t.element.Kind {
		case bpmn.JobTask:
			f = r.enterJobTask(t)
		case bpmn.ScriptTask:
			f = r.enterScriptTask(t)
		case bpmn.ReceiveTask, bpmn.CatchEvent, bpmn.EventGateway:
			f = r.awaitEvents(t)
		case bpmn.SubProcess:
			f = r.enterSubProcess(t)
		case bpmn.EventSubProcess: // Only by a modification. Its start event maps its inputs.
			r.enter(r.activate(t, t.element.Start))
		case bpmn.AdHocSubProcess:
			f = r.enterAdHoc(t)
		case bpmn.MultiInstance:
			f = r.enterLoop(t)
		case bpmn.Throw:
			f = r.enterThrow(t)
		case bpmn.TerminateEnd:
			r.enterTerminateEnd(t)
		case bpmn.Compensate:
			r.enterCompensate(t)
		case bpmn.DecisionTask:
			f = r.enterDecision(t)
		case bpmn.CallActivity:
			f = r.enterCall(t)
		case bpmn.HumanTask:
			f = r.enterUserTask(t)
		case bpmn.SignalThrow:
			f = r.enterSignalThrow(t)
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
		if r.staged[i].kind == conditionWaitOpened {
			r.conditions.due = append(r.conditions.due, r.inst.Version)
		}
	}
	clear(r.staged)
}

// deliver emits the event that brings t its result, and completes t.
func (r *Runner) deliver(t *token, e *event) {
	e.destination, _ = r.route(t.element, t, e.variables, t.localBytes())
	r.emitAbout(t, e)
	if e.destination == toInstance {
		r.keepPendingCopy(t, write{&r.inst.root, e.variables})
	}
	r.completeWith(t, e.destination)
}

func (r *Runner) completeWith(t *token, result destination) {
	if result == nowhere {
		r.raise(t, resultDropped())
	} else {
		r.complete(t)
	}
}

// complete moves on from an element that has its result, unless that has to wait for its turn or for a termination.
func (r *Runner) complete(t *token) {
	r.closings.writer = t.element
	if t.termination.awaited > 0 || t.postponedAt != 0 {
		if f := r.keepTransient(t); f != nil {
			r.raise(t, f)
		} else if t.postponedAt == 0 && (t.element.Kind != bpmn.StartEvent || len(t.element.Scope.Inputs) == 0) {
			r.flushPendingResult(t)
		}
		return
	}
	if t.element.Kind == bpmn.StartEvent {
		r.open(t)
	} else {
		r.depart(t)
	}
}

// depart leaves an element, and completes each enclosing scope that has nothing else to do.
func (r *Runner) depart(t *token) {
	scope := t.parent
	r.noteBypassedJoins(t)
	if f := r.dropTransient(t, r.leave(t, nil)); f != nil {
		if f.kind != tooManyTokens { // A path for which there is no room keeps its variables, since the next would overwrite them.
			r.flushPendingResult(t)
		}
		r.emitAbout(t, r.withKeys(t, r.raised(f, true)))
	} else {
		r.settle(scope)
	}
}

// leave maps the outputs, chooses the outgoing flows and completes the element. Like enter, it
// emits nothing if any of that fails. While an end listener is left, it runs that instead of completing.
// opened has the events for which t's scope begins to wait once the outputs are written.
func (r *Runner) leave(t *token, opened []*bpmn.Element) (f *failure) {
	if f := r.mayPass(t, true); f != nil {
		return f
	}
	if at, listener := t.nextEndListener(); listener != nil {
		return r.runEndListener(t, at, listener, opened)
	}
	e := t.completion()
	switch element := t.element; {
	case element.Kind == bpmn.ExclusiveGateway:
		e.number, f = r.chooseFlow(t)
	case element.Kind == bpmn.InclusiveGateway:
		e.text, f = r.chooseFlows(t)
	case len(element.Outgoing) > 1 || element.NonInterrupting:
		f = r.inst.admit(len(element.Outgoing))
	}
	if e.destination != toInstance && r.inst.localBytes > 2*api.MaxInstanceVariables {
		f = noRoom() // Its variables would be kept for compensation, and the next item would declare its own.
	}
	if f != nil {
		return f
	}
	writes, f := r.resultWrites(t)
	if f != nil {
		return f
	}
	if t.item > 0 {
		return r.leaveItem(t, writes)
	}
	if t.parent.element.AdHoc != nil {
		return r.leaveAdHocChild(t, writes)
	}
	if f := r.stageResult(t, writes, opened); f != nil {
		return f
	}
	r.emitStaged()
	r.emitAbout(t, &e)
	return nil
}

// stageResult stages what resultWrites has just returned, and then some waits of t's scope, which see those variables.
func (r *Runner) stageResult(t *token, writes []write, opened []*bpmn.Element) *failure {
	r.staged = r.staged[:0]
	for _, w := range writes {
		r.staged = append(r.staged, w.event())
	}
	if len(writes) == 0 && len(opened) > 0 {
		r.resetScope(t)
	}
	return r.stageWaits(t.parent, opened)
}

// admit fails if there is no room for some more load. Paths that are yet to begin take no room from those before them.
func (inst *Instance) admit(more int) *failure {
	if inst.load()-inst.backlog.load+more <= inst.loadLimit() {
		return nil
	}
	return fail(tooManyTokens, "the instance would have more than %d active elements and waits: "+
		"resolve this once some have ended, or cancel it and look for a loop that forks without joining", maxLoad)
}

// shownKey returns the key by which clients know a token, which must not have been removed. Unless an event has
// given it one, that is computed, and so costs the journal nothing.
func (t *token) shownKey() uint64 {
	if t.key != 0 || t.parent == nil {
		return t.key
	}
	root := t
	for root.parent != nil {
		root = root.parent
	}
	return keys.OfElement(root.key, t.id)
}

// tokenShownAs undoes shownKey. It returns nil unless the token is active.
func (inst *Instance) tokenShownAs(key uint64) *token {
	if key == inst.Key {
		return &inst.root
	}
	if id, ok := keys.VersionOfElement(inst.Key, key); ok {
		return inst.token(id)
	}
	if t := inst.tokenWith(key); t != nil && t.key == key {
		return t
	}
	return nil
}

// waitsWithoutKey reports whether an element waits although no event of its waits gives it a key.
func waitsWithoutKey(e *bpmn.Element) bool {
	return e.Kind == bpmn.ReceiveTask || e.Kind == bpmn.CatchEvent || e.Kind == bpmn.EventGateway
}

// needsKeyAtActivation reports whether the next event, which activates an element, has to give it a key.
// A write that names only an element must find its instance without a scan.
func (inst *Instance) needsKeyAtActivation(e *bpmn.Element) bool {
	return e.IsScope() || waitsWithoutKey(e) && keys.PackedElement(inst.Key, inst.Version+1) == 0
}

// keepsComputedKey reports whether t has waited under its computed key, which an incident must then not replace.
func (r *Runner) keepsComputedKey(t *token) bool {
	return (t.finished || t.waits != nil) && waitsWithoutKey(t.element) && keys.PackedElement(r.inst.Key, t.id) != 0
}

// replacesComputedKey does for a catch event what scopeKey does for other elements after a rollback. Only folding e shows whether
// it begins such a token, so this follows that, and reports whether it has changed e.
func (r *Runner) replacesComputedKey(e *event) bool {
	inst := r.inst
	if len(inst.tokens) == 0 {
		return false
	}
	t := inst.newestToken()
	if t.id != inst.Version || t.key != 0 || !r.host.PredatesRollback(inst.Key) {
		return false
	}
	inst.takeOwnKey(t, r.withOwnKey(t, e))
	return true
}

// ownKey returns a new key for the message subscription or the evaluation that an event records, if the instance has been set back.
// Otherwise it returns zero, and clients get a key that is computed from the event's version.
func (r *Runner) ownKey(kind eventKind) uint64 {
	if kind != messageWaitOpened && kind != decisionEvaluated && kind != decisionFailed || !r.host.PredatesRollback(r.inst.Key) {
		return 0
	}
	return r.host.NewKey(keys.Slot(r.inst.Key))
}

// awaitEvents opens the waits of a catch or a scope.
func (r *Runner) awaitEvents(t *token) *failure {
	if f := r.stageCatches(t); f != nil {
		return f
	}
	r.emitStaged()
	return nil
}

// stageCatches prepares a wait for each event that can happen while t is active.
func (r *Runner) stageCatches(t *token) *failure { return r.stageWaits(t, t.element.Catches) }

func (r *Runner) stageWaits(t *token, catches []*bpmn.Element) (f *failure) {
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
		case bpmn.Conditional:
			e.kind = conditionWaitOpened
		case bpmn.Cycle:
			f = r.awaitCycle(e, trigger)
			if e.dueAt == 0 {
				r.staged = r.staged[:len(r.staged)-1]
			}
		default:
			f = r.awaitTime(e, trigger)
		}
	}
	return f
}

// trigger emits the event that w waited for, and continues from its element. freed is the size of
// the message that leaves the inbox, if there is one.
func (r *Runner) trigger(w *Wait, e *event, doc []byte, freed int) {
	e.subject = w.ID
	r.react(w.token, w.element, e, doc, freed)
}

// react emits e, which triggers one of t's catch events, and continues from that catch event.
func (r *Runner) react(t *token, catch *bpmn.Element, e *event, doc []byte, freed int) {
	r.work += elementWork
	unmapped := r.unmapped
	r.unmapped = ""
	// A timer is exempt from this limit. Either it fires only once, or fireCycle has checked for room.
	if e.kind != timerFired && r.inst.tooFullFor(catch) {
		r.recordWithoutPath(catch, e)
		if unmapped != "" {
			doc = append([]byte{failedPath}, unmapped...)
		}
		r.deferPath(t, catch, doc)
		return
	}
	if catch.Kind == bpmn.StartEvent {
		r.activate(t, catch.Scope)
	}
	e.element = catch
	e.destination, _ = r.route(catch, t.scopeFor(catch), doc, freed)
	if unmapped != "" {
		e.destination = nowhere
	}
	r.emit(e)
	caught := r.inst.newestToken()
	switch {
	case catch == t.element:
		caught = t
	case t.element.Kind == bpmn.EventGateway:
		r.emitAbout(t, &event{kind: elementCompleted})
	case catch.NonInterrupting:
		if e.destination == toInstance {
			r.keepPendingCopy(caught, write{&r.inst.root, doc})
		}
	case catch.Kind == bpmn.StartEvent:
		r.emptyFor(t, caught.parent, caught)
	default:
		r.terminate(t, caught)
	}
	var why *failure
	if e.kind == conditionMet { // Conditional events can trigger each other without end, and without passing a flow.
		why = r.reasonToStop(r.host.MustStop(r.inst))
	} else if unmapped != "" {
		why = notMapped(unmapped)
	} else if e.destination == nowhere {
		why = resultDropped()
	}
	switch {
	case why != nil:
		r.raise(caught, why)
		r.openSiblingJoins(caught.id)
	case r.mayLeaveLater(e):
		r.leaving = caught.id
	default:
		r.leaveEvent(caught.id)
	}
}

// mayLeaveLater reports whether a step may pause between e and leaving its catch event. A timer or a signal must be
// journalled in time, whatever its mappings cost.
func (r *Runner) mayLeaveLater(e *event) bool {
	return (e.kind == timerFired || e.kind == signalReceived) && r.transientVariables.catch == nil && !r.mustTerminate && !r.inst.paused()
}

// leaveEvent moves on from an event that has happened, unless a repair has dealt with it meanwhile.
func (r *Runner) leaveEvent(id uint64) {
	if t := r.inst.running(id); t != nil && t.incident == nil && t.job.key == 0 {
		r.complete(t)
		r.openSiblingJoins(id)
	}
}

// scopeFor returns the innermost scope that the variables of a catch event can go to. A boundary
// event's variables skip the activity that it is attached to.
func (t *token) scopeFor(catch *bpmn.Element) *token {
	if catch == t.element || catch.Kind == bpmn.StartEvent {
		return t
	}
	return t.parent
}
