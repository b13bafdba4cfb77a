package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An interruption is an event that would terminate what runs in a scope, and that waits for its turn in the backlog.
//
// The problem: an instance that is behind has paths which would have run by now without the pause. Terminating
// their scope would cut them off. But if the scope went on as usual, it would take inputs that come after the event.
//
// The invariant: what came before the event runs, and nothing that comes after it reaches the elements that it terminates.
//
// The steps:
//
//  1. The event is recorded, but does not happen yet. A message is put into the inbox, where no other wait takes it.
//  2. The waits that the termination would close are closed at once, and their elements take no further request.
//     Those elements are doomed. Any wait that the earlier paths open in them is closed at the end of its step.
//  3. In its turn the event happens, unless the earlier paths have ended the scope. In that case it would have
//     come too late without the pause as well. It lapses, and a message stays in the inbox for the next wait,
//     a published one for its time to live.
type interruption struct {
	// name is that of a message or a signal, or a thrown code.
	name, correlationKey string
	published            bool
	// dueAt is a timer's, and since is when the event was postponed.
	dueAt, since int64
}

// An endless loop must be interrupted, and cannot be told from a long one. So a result stops waiting for a loop after
// maxStepsBeforeInterruption, or once it has waited for maxWaitedSteps and for some milliseconds. A timer has to be on time.
const (
	maxStepsBeforeInterruption = 1024
	patienceOfTimers           = 3_000
	patienceOfOtherEvents      = 30_000
)

// waitsLonger reports whether a result goes on waiting although the backlog has waited for maxWaitedSteps.
func (r *Runner) waitsLonger(p postponed) bool {
	waitedSince := func(time int64) int64 { return r.now - max(time, r.inst.resumedAt) }
	switch i := p.interruption; {
	case r.inst.hasLapsed(p):
		return false
	case r.inst.backlog.turns < maxWaitedTurns && !p.isTimer() && !r.inst.backlog.mayHoldUpTimer(p):
		return true
	case r.inst.backlog.waited >= maxStepsBeforeInterruption:
		return false
	case i == nil || r.inst.backlog.mayHoldUpTimer(p): // It may be a timer's, or have one behind it.
		return waitedSince(r.inst.backlog.since) < patienceOfTimers
	case i.dueAt != 0:
		return waitedSince(i.dueAt) < patienceOfTimers
	default:
		return waitedSince(i.since) < patienceOfOtherEvents
	}
}

// waitsForTurn reports whether one of t's catch events is an interruption in an instance that is behind. Ending a single
// element counts if that has a conditional event, which the earlier paths may trigger, or a canceling listener that reads variables.
func (t *token) waitsForTurn(catch *bpmn.Element) bool {
	return t.endsScope(catch) || !catch.NonInterrupting && (t.waitFor(ConditionWait) != nil || t.listenersReadVariables(cancelingTask))
}

// inTurn is the number of an event by which a postponed interruption happens. Its subject is the scope.
const inTurn = 2

// endsScope reports whether one of t's catch events would terminate more than a single element.
func (t *token) endsScope(catch *bpmn.Element) bool {
	return !catch.NonInterrupting && (t.children > 0 || t.parent == nil)
}

// postponeInterruption is react for an event that has to wait for its turn. It reports false, and does nothing,
// for a message that the inbox has no room for.
func (r *Runner) postponeInterruption(t *token, catch *bpmn.Element, e *event, doc []byte) bool {
	postponement := event{kind: interruptionPostponed, element: catch, subject: t.id, name: e.name, dueAt: e.dueAt, destination: toBacklog}
	switch {
	case e.kind == messageReceived && !r.inst.hasRoom(inboxSize(inboxName(e), doc)):
		return false
	case e.kind == messageReceived && e.key == 0:
		e.destination = nowhere
		r.emitAbout(&r.inst.root, e)
	case e.kind == messageReceived:
		e.element = catch
		e.number = toInbox
		e.dueAt = r.keepUntil
		e.destination = nowhere
		r.emit(e)
	case e.kind == signalReceived:
		if r.repeat && len(doc) >= minOmitted {
			e.variables = nil
		}
		r.recordWithoutPath(catch, e)
	}
	if catch.Trigger.Kind == bpmn.Message {
		postponement.correlationKey = e.correlationKey
		postponement.number = bit(e.key != 0 || e.kind == publicationConsumed) | byArrival*bit(e.keepsPlace())
	} else {
		postponement.variables = doc
		r.postpone(&postponement, doc)
	}
	r.emit(&postponement)
	r.postponedTimer = e.kind == timerFired
	for _, w := range r.appendWaitsWithin(nil, t) {
		r.closeIfDoomed(w, w.element == catch)
	}
	return true
}

func (r *Runner) appendWaitsWithin(waits []*Wait, t *token) []*Wait {
	r.earlierWork += elementWork
	for w := t.waits; w != nil; w = w.next {
		waits = append(waits, w)
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		waits = r.appendWaitsWithin(waits, child)
	}
	return waits
}

// closeNewDoomedWaits ends a step, so that the host does not hear of the doomed waits that it has opened.
func (r *Runner) closeNewDoomedWaits() {
	if len(r.inst.backlog.interruptions) == 0 {
		return
	}
	first, _ := r.inst.waitIndex(r.closings.before + 1)
	for _, w := range slices.Clone(r.inst.waits[first:]) {
		r.closeIfDoomed(w, false)
	}
}

// closeIfDoomed spares the waits that the earlier paths still need. happened says that w's own event is the interruption.
func (r *Runner) closeIfDoomed(w *Wait, happened bool) {
	since := r.inst.doomedSince(w.token, w.element)
	var closes bool
	switch w.Kind {
	case JobWait, TimerWait, SignalWait, ChildWait:
		closes = since != 0
	case MessageWait:
		_, waiting := r.inst.firstInInbox(w, nil)
		closes = since != 0 && (waiting == nil || waiting.version > since) && !r.inst.backlog.mayServe(w)
	}
	switch {
	case closes && (w.Kind == JobWait || w.isBackOff()):
		r.emitAbout(w.token, &event{kind: jobCanceled, key: w.token.job.key})
	case closes || happened:
		r.emit(w.closed())
	default:
		w.timedOut = false
	}
}

// doomedSince returns the version at which the first interruption came that will end t's wait for an element, or zero.
// With t's own element, it asks about t's work.
func (inst *Instance) doomedSince(t *token, element *bpmn.Element) (version uint64) {
	// Canceling listeners outlast a termination, and the root's own wait is the pause.
	if len(inst.backlog.interruptions) == 0 || t.termination.begun || element.Kind == bpmn.Root {
		return 0
	}
	for scope := t; scope != nil; scope = scope.parent {
		for _, p := range inst.backlog.interruptions[scope.id] {
			spared := scope == t && p.element.Kind == bpmn.StartEvent && element.Kind == bpmn.BoundaryEvent
			if came := inst.cameAt(p); !spared && (version == 0 || came < version) && inst.mayBeInterrupted(scope, p.element) {
				version = came
			}
		}
	}
	return version
}

// cameAt returns the version at which an interruption reached the instance. A message may have been in the inbox
// before its scope began, and the messages behind it there come after the interruption.
func (inst *Instance) cameAt(p postponed) uint64 {
	if !p.isMessage() {
		return p.version
	}
	messages := inst.inbox[p.interruption.inboxName()]
	// A published message that is postponed as it arrives need not be the first of its name.
	_, arrivedThen := slices.BinarySearchFunc(messages, p.version-1, func(m inboxMessage, version uint64) int { return cmp.Compare(m.version, version) })
	if len(messages) == 0 || p.interruption.published && arrivedThen {
		return p.version
	}
	return min(p.version, messages[0].version)
}

func (inst *Instance) isDoomed(t *token) bool { return inst.doomedSince(t, t.element) != 0 }

// awaitsInterruption reports whether an interruption is postponed for t or for a scope around it.
func (inst *Instance) awaitsInterruption(t *token) bool {
	for t != nil && len(inst.backlog.interruptions[t.id]) == 0 {
		t = t.parent
	}
	return t != nil
}

// mayBeInterrupted reports whether a scope, which may be nil, would still be waiting for one of its catch events.
func (inst *Instance) mayBeInterrupted(scope *token, catch *bpmn.Element) bool {
	switch {
	case scope == nil || scope.finished || scope.parent == nil && scope.children == 0:
		return false
	case catch.Kind != bpmn.StartEvent || !scope.interrupted:
		return true
	case scope.element.AdHoc == nil:
		return false
	}
	// A completion condition may leave paths running, but they have lost their waits. So only another event subprocess counts.
	return !inst.hasChild(scope, (*token).hasTakenOver)
}

// inboxName returns the name under which the interruption's message is in the inbox.
func (i *interruption) inboxName() string {
	if i.published {
		return publishedName(i.name, i.correlationKey)
	}
	return i.name
}

func (p postponed) isTimer() bool {
	return p.element != nil && p.element.Trigger != nil && isTimer(p.element.Trigger)
}

func (p postponed) isMessage() bool {
	return p.interruption != nil && p.element.Trigger.Kind == bpmn.Message
}

// hasLapsed reports whether a result in the backlog has nothing left to act on.
func (inst *Instance) hasLapsed(p postponed) bool {
	t := inst.running(p.token)
	if p.interruption == nil {
		return t == nil
	}
	return !inst.mayBeInterrupted(t, p.element) || p.isMessage() && len(inst.inbox[p.interruption.inboxName()]) == 0
}

// reservedMessages returns the names in the inbox whose first message waits for its turn to interrupt a scope.
func (r *Runner) reservedMessages() map[string]bool {
	b := &r.inst.backlog
	if len(b.interruptions) == 0 {
		return nil
	}
	r.work += len(b.results)
	reserved := map[string]bool{}
	for _, p := range b.results {
		if p.isMessage() && !r.inst.hasLapsed(p) {
			reserved[p.interruption.inboxName()] = true
		}
	}
	return reserved
}

// resumeInterruption lets the first result of the backlog happen, which is an interruption of t.
func (r *Runner) resumeInterruption(t *token, p postponed, doc []byte) {
	e := event{kind: resultResumed, name: p.interruption.name, variables: doc}
	freed := 0
	switch p.element.Trigger.Kind {
	case bpmn.Message:
		name := p.interruption.inboxName()
		doc = r.inst.inbox[name][0].variables
		e = consumption(p.interruption.name, p.interruption.correlationKey, p.interruption.published, doc)
		freed = inboxSize(name, doc)
	case bpmn.Signal:
		doc = r.unlessRedundant(p.element, t.scopeFor(p.element), doc)
		e.variables = doc
	case bpmn.Error:
		e.kind = errorCaught
	case bpmn.Escalation:
		e.kind = escalationCaught
	case bpmn.Conditional:
		e.kind = conditionMet
	default:
		e = event{kind: timerFired, dueAt: p.interruption.dueAt}
		r.firedInTurn = append(r.firedInTurn, r.now-max(e.dueAt, r.inst.resumedAt))
	}
	e.subject = t.id
	e.number = inTurn
	r.react(t, p.element, &e, doc, freed)
	r.loan = loan{}
}

func (inst *Instance) applyPostponedInterruption(t *token, e *event, now int64) bool {
	i := &interruption{e.name, e.correlationKey, e.number&1 != 0, e.dueAt, now}
	inst.backlog.add(postponed{version: inst.Version, token: t.id, element: e.element, doc: e.variables, destination: e.destination, interruption: i})
	if messages := inst.inbox[i.inboxName()]; e.number&byArrival != 0 && len(messages) > 0 {
		inst.backdateLastResult(messages[0].version)
	}
	return e.element.Trigger != nil && e.destination.postpones()
}

// isInTurn reports whether a postponed interruption happens by this event.
func (e *event) isInTurn() bool {
	switch e.kind {
	case resultResumed, messageConsumed, publicationConsumed, errorCaught, escalationCaught, conditionMet, timerFired:
		return e.number == inTurn
	}
	return false
}

func (inst *Instance) applyInterruption(e *event) bool {
	t := inst.token(e.subject)
	if b := &inst.backlog; t == nil || b.empty() || b.results[0].token != t.id || b.results[0].element != e.element {
		return false
	}
	inst.takeFirstResult()
	if e.kind != messageConsumed && e.kind != publicationConsumed {
		return inst.applyCatch(t, e.element, e.destination, e.variables)
	}
	doc, ok := inst.takeFromInbox(inboxName(e))
	return ok && inst.applyCatch(t, e.element, e.destination, doc)
}

func beingInterrupted(t *token) *Refusal {
	return refuse(api.Code_INVALID_STATE, "an interrupting event will end %q once the instance has caught up: "+
		"resume the instance if it is suspended, and look at it again", t.element.ID)
}
