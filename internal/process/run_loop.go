package process

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A run is all the work that one input leads to. It takes several steps if it outlasts a step's budget, is throttled,
// or has to look up a decision or a form.
//
// The invariant: an instance gets an input only when it is not Running. The host queues the others. So the outcome
// depends on the order of the inputs and on the clock, and never on where the steps ended.
//
// The next piece of work is always the first of these:
//
//  1. Leaving the event of a timer or a signal, the check of a condition, and then an arrival. After a pause, the host calls Continue.
//  2. The answer for the oldest form, or else decision, which the host brings with BindForm or Decide. It goes ahead
//     of whatever could change the variables that its element sees, or end that element.
//  3. The oldest business rule task that waits for its turn, which the host gives it with Decide; see element_decision.go.
//  4. A deferred path whose incident has been resolved.
//  5. The oldest message in the inbox that has a wait. It begins a run of its own.
//
// Notes may come at any time: see Runner.note.

// Running reports whether the instance has work left from its inputs so far. It may be suspended all the same.
func (inst *Instance) Running() bool {
	return inst.paused() || inst.awaitsLookUp() || inst.Awaits(TurnWait)
}

// Pause returns the timer that says when the host is to call Continue, or nil.
func (inst *Instance) Pause() *Wait { return inst.pause }

func (inst *Instance) paused() bool { return inst.pause != nil }

func (inst *Instance) awaitsLookUp() bool { return inst.Awaits(DecisionWait) || inst.Awaits(FormWait) }

// Continue goes on with the run of an instance, which must have a Pause.
func (r *Runner) Continue(inst *Instance, c Cause) []byte {
	r.begin(inst, &c)
	r.leaving = inst.leaving
	r.note(&event{kind: executionResumed, element: inst.root.element})
	r.wentOnAt = inst.Version
	return r.finish()
}

// RunWork returns what the run has cost up to the end of the latest step, for Host.RunWork.
// It leaves out what pausing has cost, so that a run reaches its bound at the same element however it was divided.
func (r *Runner) RunWork() int { return r.Work() - r.runBegan }

func (r *Runner) beginRun() { r.runBegan = r.Work() }

// joinRun is called once a step has taken its input, because a new child knows its call tree only then.
func (r *Runner) joinRun() {
	r.conditions.runBefore = r.host.RunWork(r.inst)
	r.runBegan -= r.conditions.runBefore
	r.stopped = r.host.RunIsTooLong(r.inst)
}

// excludeWork leaves the work since a reading of Work out of RunWork.
func (r *Runner) excludeWork(since int) { r.runBegan += r.Work() - since }

func (r *Runner) run() {
	inst := r.inst
	exempt := min(r.work, requestWork)
	r.earlierWork += exempt
	r.work -= exempt
	if r.mayExpire {
		r.expirePublications()
	}
	r.suspendIfNew()
	diskFull := r.host.MustStop(inst)
	for r.supersedeByOtherPaths(); !r.mustTerminate && r.hasWork(); r.supersedeByOtherPaths() {
		switch {
		case len(r.conditions.changes) > 0:
			r.findAffectedConditions()
		case inst.awaitsLookUp() && r.conditions.mayHaveDeferred:
			r.findDeferredConditions()
		case inst.awaitsLookUp() && !r.mayPassLookUp():
			r.deferConditions()
			return
		case r.isOutOfBudget() || r.brief || r.throttled:
			r.deferConditions()
			r.pause()
			return
		case r.leaving != 0:
			r.leaveEvent(r.leaving)
			r.leaving = 0
		case r.conditions.outstanding():
			r.checkNextCondition()
		case len(inst.arrivals) > 0:
			r.advance(inst.arrivals[0], diskFull)
		case inst.Awaits(TurnWait):
			return
		case len(inst.resuming) > 0:
			r.resumePath()
		case r.mayDrainInbox():
			r.drainInbox()
		default:
			r.resumeResult()
		}
	}
	switch {
	case r.mustTerminate && inst.Suspended():
		r.terminateUntilResumption()
	case r.mustTerminate:
		r.terminateInstance(instanceEmptied, instanceEmptying)
	case inst.root.children == 0 && r.holdsEnd():
	case inst.root.children == 0 && inst.Terminating() && inst.Model.Cancellation != nil:
		r.beginCancelListeners()
	case inst.root.children == 0 && inst.Terminating():
		r.endInstance(instanceEmptied)
	case inst.root.children == 0:
		inst.checkDrained()
		if inst.endMatters() {
			r.closings.tokenContext = r.arriveAtJoin(inst.root.id, nil, true)
		}
		r.endInstance(instanceCompleted)
	}
}

// mayPassLookUp reports whether the next piece of work can be done before a decision or a form has been answered.
// That keeps the timers and jobs of other paths from waiting for the catalog.
func (r *Runner) mayPassLookUp() bool {
	if r.leaving != 0 || r.conditions.outstanding() || len(r.inst.arrivals) == 0 {
		return r.leaving != 0
	}
	return onlyLeadsOn(r.inst.arrivals[0].flow.Target)
}

// onlyLeadsOn reports whether entering an element writes no variable outside it, and ends no other element.
func onlyLeadsOn(e *bpmn.Element) bool {
	switch e.Kind {
	case bpmn.JobTask, bpmn.ReceiveTask, bpmn.CatchEvent, bpmn.EventGateway, bpmn.HumanTask, bpmn.CallActivity, bpmn.AdHocSubProcess:
		return true
	case bpmn.SubProcess:
		return onlyLeadsOn(e.Start)
	case bpmn.ScriptTask, bpmn.DecisionTask, bpmn.MultiInstance, bpmn.Throw, bpmn.TerminateEnd:
		return false
	}
	return len(e.Outputs) == 0 && len(e.Outgoing) > 0 // The end of a path may complete its scope.
}

func (r *Runner) advance(a arrival, diskFull bool) {
	switch why := r.reasonToStop(diskFull); {
	case why != nil:
		r.stop(a, why)
	case r.mustWaitToThrow(a):
		r.throttled = true
	default:
		r.noteResumePoint()
		r.withContext(r.contextAt(a), func() { r.arrive(a) })
	}
}

func (r *Runner) hasWork() bool {
	inst := r.inst
	return len(inst.arrivals) > 0 || r.leaving != 0 || r.conditions.outstanding() ||
		len(inst.resuming) > 0 || r.mayDrainInbox() || !inst.backlog.empty()
}

// isOutOfBudget never stops a step that has gone on from a pause and has changed nothing yet. Its search for the
// next piece of work can use up the budget, and the next step would begin with the same search.
func (r *Runner) isOutOfBudget() bool {
	return r.work >= cmp.Or(r.Limits.Step, StepWork) && r.inst.Version > r.wentOnAt
}

// throttleFor is the longest pause of a throttled instance, in milliseconds. Each pauses for between half and all of it,
// so that those which were throttled together do not all return together.
const throttleFor = 1000

// pause leaves the rest of the work to a later step, by opening a timer. That is due at once, unless the instance is throttled.
func (r *Runner) pause() {
	dueAt := r.now
	if r.throttled {
		dueAt += throttleFor - int64((keys.Block(r.inst.Key)+r.inst.Version)%(throttleFor/2))
	}
	if !r.inst.paused() {
		r.note(&event{kind: executionPaused, element: r.inst.root.element, dueAt: dueAt, number: r.leaving})
	}
}

// noteResumePoint remembers the present moment if it is a resume point. It is called before an
// arrival is taken.
func (r *Runner) noteResumePoint() {
	inst := r.inst
	root := &r.inst.root
	alone := root.children == 1 && root.arrivals == 1 && len(inst.waits) == 0 && len(inst.inbox) == 0 && inst.backlog.empty()
	plain := !root.interrupted && root.incident == nil && root.undo.empty() && root.undo.dropped == nil && len(root.firedDates) == 0 && root.shadowing == nil && len(inst.migrations) == 0 && inst.resumedAt == 0 && !inst.Suspended()
	if alone && plain && inst.Version >= minReplayOffsetVersion {
		inst.resumePoint = resumePoint{inst.Version, inst.lastKey, inst.notes, inst.arrivals[0].flow, len(r.step) - lengthRoom, len(root.variables.layers)}
	}
}

// A note is an event that tells how the work was divided or delayed, such as a pause or a queued input. Whether and
// where a journal has one depends on the load, so a note counts neither towards a run's work nor for its random numbers.
//
// The steps that noteAlone makes have only notes, and run nothing. They are legal at any time after the start.

func (r *Runner) note(e *event) {
	defer r.excludeWork(r.Work())
	e.destination = nowhere
	r.emit(e)
}

func (r *Runner) noteAlone(inst *Instance, c *Cause, e *event) []byte {
	r.begin(inst, c)
	r.note(e)
	r.joinRun()
	return r.finishWithoutRunning()
}

// NoteQueued journals that an input waits for its turn, as earlier versions did.
func (r *Runner) NoteQueued(inst *Instance, c Cause, what string, variables []byte) []byte {
	return r.noteAlone(inst, &c, &event{kind: inputQueued, element: inst.root.element, name: what, variables: variables})
}

// NoteLapsed journals that a queued input could not be taken in its turn. The instance may have ended.
func (r *Runner) NoteLapsed(inst *Instance, c Cause, what string, variables []byte) []byte {
	return r.noteAlone(inst, &c, &event{kind: inputLapsed, element: inst.root.element, name: what, variables: variables})
}

// An Unserved is a queued input whose instance ends before its turn. If it has Writes, it is only the turn of those.
type Unserved struct {
	RequestID, What string
	Writes          []Write
}

// endInstance emits the last event of an instance, after letting its queued inputs lapse.
func (r *Runner) endInstance(kind eventKind) {
	inst := r.inst
	if inst.Suspended() || inst.resumedAt != 0 {
		unserved := r.host.Unserved(inst)
		r.restoreBeforeEnd(unserved)
		for _, in := range unserved {
			if in.Writes == nil {
				r.note(&event{kind: inputLapsed, element: inst.root.element, name: in.What, text: in.RequestID, number: unrequested})
			}
		}
	}
	r.emitAbout(&inst.root, &event{kind: kind})
}

// NoteMissed journals that a wait, which must exist, may not get a message or a signal that it is owed.
func (r *Runner) NoteMissed(inst *Instance, c Cause, waitID uint64) []byte {
	w := inst.mustWait(waitID)
	kind := messageMayHaveBeenMissed
	if w.Kind == SignalWait {
		kind = signalMayHaveBeenMissed
	}
	return r.noteAlone(inst, &c, &event{kind: kind, element: w.element, subject: w.ID, name: w.Name, correlationKey: w.CorrelationKey})
}

// OpenSignalWait journals that a Pending wait, which must exist, is now open.
func (r *Runner) OpenSignalWait(inst *Instance, c Cause, waitID uint64) []byte {
	w := inst.mustWait(waitID)
	return r.noteAlone(inst, &c, &event{kind: signalWaitConfirmed, element: w.element, subject: w.ID, name: w.Name})
}

// ChildStarted notes the child of a ChildWait, which must exist.
func (r *Runner) ChildStarted(inst *Instance, c Cause, waitID, child uint64) []byte {
	w := inst.mustWait(waitID)
	return r.noteAlone(inst, &c, &event{kind: childStarted, element: w.element, subject: w.ID, key: child, name: w.Name})
}

// NoteChildIncident journals a change of HasIncident in the child of a ChildWait, which must exist.
func (r *Runner) NoteChildIncident(inst *Instance, c Cause, waitID uint64, has bool) []byte {
	w := inst.mustWait(waitID)
	e := &event{kind: childIncidentCleared, element: w.element, subject: w.ID, key: w.Child, name: w.Name}
	if has {
		e.kind = childIncidentRaised
	}
	return r.noteAlone(inst, &c, e)
}

// A spawner is a multi-instance body or a compensation throw event, which can have any number of
// children. It has at most one child in the queue of arrivals at a time, at the back. A step can
// therefore pause between any two children, and the instance's other paths are not starved.

// A spawner defers its next child until another completes if the instance has less room left than
// spareBytes or spareLoad. The room is for the running children to grow into.
const spareBytes = api.MaxInstanceVariables / 10

func (inst *Instance) spareLoad() int { return inst.loadLimit() / 10 }

// mustDefer reports whether a spawner's child has to wait for room. It never defers an only child,
// since nothing would make room for it.
func (inst *Instance) mustDefer(a arrival) bool {
	return a.scope.spawns() && a.scope.hasChildTokens() && (inst.load() >= inst.loadLimit()-inst.spareLoad() || !inst.hasRoom(spareBytes))
}

// hasDeferredChild reports whether t is a spawner whose next child waits for another to end. An item of a
// sequential body does not count, because it is not due before the one in front of it has completed.
func (t *token) hasDeferredChild() bool {
	switch {
	case !t.spawns() || t.arrivals > 0 || t.termination.begun:
		return false
	case t.loop != nil:
		return len(t.loop.items) > 0 && !t.element.Loop.Sequential
	}
	return !t.undo.empty()
}

// resumeSpawning lets a deferred child take the place of one that has been terminated. A completion does that by itself.
func (r *Runner) resumeSpawning(scope *token) {
	if scope.hasDeferredChild() {
		r.emitAbout(scope, &event{kind: activationResumed})
	}
}
