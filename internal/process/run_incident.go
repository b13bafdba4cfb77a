package process

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxErrorMessage has room for a stack trace.
const maxErrorMessage = 10_000

// Once the messages of an instance's incidents add up to maxIncidentBytes, further ones are cut to
// shortErrorMessage. An instance is loaded and snapshotted in one piece, so its size must be bounded.
const maxIncidentBytes, shortErrorMessage = 4 << 20, 200

func fail(kind, format string, args ...any) *failure {
	return &failure{kind, api.WithBareNames(fmt.Sprintf(format, args...))}
}

func clip(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}

func (r *Runner) raise(t *token, f *failure) { r.emitAbout(t, r.withKeys(t, r.raised(f, false))) }

func (r *Runner) raised(f *failure, leaving bool) *event {
	limit := maxErrorMessage
	if r.inst.incidentBytes >= maxIncidentBytes {
		limit = shortErrorMessage
	}
	return &event{kind: incidentRaised, name: f.kind, text: clip(f.message, limit), number: bit(leaving)}
}

// HasIncident reports whether the instance, or one below it, has an open incident.
func (inst *Instance) HasIncident() bool { return inst.HasOwnIncident() || inst.stuckCalls > 0 }

// HasOwnIncident reports whether an element of the instance has an open incident.
func (inst *Instance) HasOwnIncident() bool { return inst.incidents > 0 }

// lacksRetries reports whether t's job needs retries before its incident can be resolved.
func (t *token) lacksRetries() bool {
	return t.incident != nil && t.incident.kind == jobNoRetries && t.job.retries == 0
}

// ResolveIncident tries again what failed. If that fails again, there is a new
// incident.
func (r *Runner) ResolveIncident(inst *Instance, c Cause, req *api.ResolveIncident) ([]byte, *Refusal) {
	t := inst.tokenWith(req.IncidentKey)
	if t == nil || t.incident == nil || t.incident.key != req.IncidentKey {
		return nil, refuse(api.Code_NOT_FOUND, "there is no incident %d: it may have been resolved, or have ended with its element", req.IncidentKey)
	}
	lacksRetries := t.lacksRetries()
	if lacksRetries && !req.GiveRetry {
		return nil, refuse(api.Code_INVALID_STATE, "job %d has no retries left: update its retries, then resolve the incident", t.job.key)
	}
	leaving := t.incident.leaving
	isPlaceholder := t.isPlaceholder()
	standsIn := t.standsIn()
	if t.incident.kind == enginePanic && r.Quarantine != nil {
		r.Quarantine.Retry(inst)
	}
	r.begin(inst, &c)
	r.emitAbout(t, &event{kind: incidentResolved, key: req.IncidentKey})
	if lacksRetries {
		r.emitAbout(t, &event{kind: jobUpdated, key: t.job.key, retries: 1, number: unrequested})
	}
	switch {
	case isPlaceholder: // The run begins them, one at a time.
	case standsIn:
		r.endStandIn(t)
	case t.job.key != 0:
		r.retryJob(t)
	case t.listeners.stage.changesTask():
		r.continueTaskChange(t)
	case t.element.Kind == bpmn.Cancellation:
		r.runCancelListener(t)
	case leaving:
		r.depart(t)
	case t.finished:
		r.complete(t)
	default:
		r.enter(t)
	}
	return r.finish(), nil
}

// A run stops when it has done MaxRunWork, when the host can wait for it no longer, or when it is filling a nearly
// full disk. The step's input is recorded as usual, so nothing that was acknowledged is lost. But each token stops
// at the next element with an incident. Resolving that enters the element, in a new run.
//
// A spawner can have any number of children, so only its next child gets an incident. The others are
// deferred until that incident is resolved, or until an earlier child completes.

var (
	stoppedForDisk = failure{diskNearlyFull, "the disk is nearly full, and this instance's journal has been growing quickly: " +
		"make room and resolve this, or cancel the instance and erase it"}
	stoppedForLength = failure{runTooLong, "one input has led to too much work without a wait: " +
		"look for an endless loop, or resolve this to let the work go on"}
	stoppedForTimer = failure{runTooLong, "looking up this element's process, decision or form has kept a timer or a cancellation waiting: " +
		"it is tried again by itself after that"}
)

// reasonToStop returns nil if the run may go on.
func (r *Runner) reasonToStop(diskFull bool) *failure {
	switch {
	case r.isQuarantined():
		return &stoppedForPanic
	case diskFull:
		return &stoppedForDisk
	case r.stopped || r.RunWork() >= cmp.Or(r.Limits.Run, MaxRunWork):
		return &stoppedForLength
	}
	return nil
}

// stop is arrive for an instance that must stop.
func (r *Runner) stop(a arrival, why *failure) {
	target := a.flow.Target
	if a.scope.spawns() {
		r.inst.loadChildren(a.scope)
	}
	switch {
	case a.mustJoin():
		r.arrive(a)
	case a.scope.spawns() && a.scope.newestChild.isStopped():
		r.emit(&event{kind: activationDeferred, element: target})
	default:
		r.work += elementWork
		r.emit(&event{kind: elementActivated, element: target, key: r.scopeKey(target)})
		r.raise(r.inst.newestToken(), why)
	}
}

// StopWait ends the wait for a decision, a form or a child that has not started, because its run is too long. The wait must exist.
// retries says that the host will resolve the incident.
func (r *Runner) StopWait(inst *Instance, c Cause, waitID uint64, retries bool) (step []byte, incidentKey uint64) {
	w := inst.mustWait(waitID)
	kind := callFailed
	switch w.Kind {
	case DecisionWait, TurnWait:
		kind = decisionFailed
	case FormWait:
		kind = userTaskNotCreated
	}
	r.begin(inst, &c)
	r.emitAbout(w.token, &event{kind: kind, name: w.Name})
	why := &stoppedForLength
	if retries {
		why = &stoppedForTimer
	}
	r.raiseToEnterAgain(w.token, why)
	incidentKey = w.token.incident.key
	return r.finish(), incidentKey
}

// A non-interrupting event begins a new path each time that it happens, and an instance cannot
// refuse a signal, a published message or a child's escalation. Yet its memory must be bounded,
// and whatever was acknowledged must be in its journal and have its path. So it gives way in two stages:
//
//  1. Beyond maxLoad, the path begins and stops at once with an incident. Resolving that runs it.
//  2. Beyond overfullLoad, the event is written to the journal with its request id and variables,
//     followed by PATH_DEFERRED. Its path joins a queue that the host keeps on disk. The occurrences of
//     a cycle do so from maxLoad on.
//
// In memory, one token with an incident stands for all the deferred paths of one event in one scope. It
// is their placeholder. Like the paths themselves it keeps the scope from completing, and is terminated
// with it. Resolving its incident runs the paths in order, as far as there is room. The placeholder
// becomes the last of them.
//
// The wait stays open in both stages, so the instance catches as usual once it has room. A message that
// was sent to the instance's key needs no second stage: it waits in the inbox, which refuses
// messages when it is full.

// DeferredPaths is the part of a Host that stores deferred paths. It is never used on replay, because
// the event that resumes a path has its variables.
type DeferredPaths interface {
	// Placeholder returns the token that SetPlaceholder was last given for an element in a scope, or zero.
	Placeholder(inst *Instance, scope uint64, element int) (placeholder uint64)
	SetPlaceholder(inst *Instance, scope uint64, element int, placeholder uint64)
	// DeferPath adds a path to the end of a placeholder's queue. The instance's version has grown since the last call.
	DeferPath(inst *Instance, placeholder uint64, variables []byte)
	// TakePath removes the first path of a placeholder's queue, which must have one. Cluster version 1 kept the
	// variables of a full backlog here too, with the version of a result's event for the placeholder.
	TakePath(inst *Instance, placeholder uint64) (variables []byte, more bool)
}

// overfullLoad leaves room for 5,000 paths with an incident.
func (inst *Instance) overfullLoad() int { return inst.loadLimit() + inst.spareLoad() }

func (inst *Instance) overfull() bool { return inst.load() > inst.overfullLoad() }

// tooFullFor reports whether a catch would begin a path for which there is no room.
func (inst *Instance) tooFullFor(catch *bpmn.Element) bool {
	return catch.NonInterrupting && inst.overfull()
}

// recordWithoutPath emits e, by which a catch happens, and does not move on from there.
func (r *Runner) recordWithoutPath(catch *bpmn.Element, e *event) {
	e.element = catch
	e.number = withoutPath
	e.destination = nowhere
	r.emit(e)
}

// failedPath begins what is queued in the place of a message's variables if it has a failure, which follows. No JSON begins with it.
const failedPath = 0

// deferPath queues the path that follows from a catch of t's, which has just happened.
func (r *Runner) deferPath(t *token, catch *bpmn.Element, doc []byte) {
	r.emit(&event{kind: pathDeferred, element: catch, subject: t.id})
	r.host.DeferPath(r.inst, r.placeholderFor(t.scopeFor(catch), catch).id, doc)
}

// placeholderFor returns the placeholder of a catch's deferred paths in a scope, which it makes if there is none.
func (r *Runner) placeholderFor(scope *token, catch *bpmn.Element) *token {
	first := catch
	if catch.Kind == bpmn.StartEvent {
		first = catch.Scope
	}
	// The token that the host knows may have ended, or a migration may have given the index another meaning.
	placeholder := r.inst.token(r.host.Placeholder(r.inst, scope.id, first.Index))
	isPlaceholder := placeholder.isPlaceholder() || placeholder != nil && slices.Contains(r.inst.resuming, placeholder.id)
	if isPlaceholder && placeholder.element == first && placeholder.parent == scope {
		return placeholder
	}
	placeholder = r.activate(scope, first)
	r.raise(placeholder, pathsWaitForRoom())
	r.host.SetPlaceholder(r.inst, scope.id, first.Index, placeholder.id)
	return placeholder
}

func pathsWaitForRoom() *failure {
	return fail(pathsDeferred, "this event has happened while the instance was at its limit of %d active elements and waits, so its paths are queued: "+
		"resolve this once some have ended, and again for as long as it comes back", maxLoad)
}

// resumePath begins the next path of the first placeholder whose incident has been resolved, or gives that its incident
// again. It begins only one, so that each path runs before the next one overwrites its variables.
func (r *Runner) resumePath() {
	placeholder := r.inst.token(r.inst.resuming[0])
	if r.inst.admit(eventLoad) != nil || r.reasonToStop(false) != nil {
		r.raise(placeholder, pathsWaitForRoom())
		return
	}
	doc, more := r.host.TakePath(r.inst, placeholder.id)
	path := placeholder
	if more {
		path = r.activate(placeholder.parent, placeholder.element)
	}
	if path.element.Kind == bpmn.EventSubProcess {
		path = r.activate(path, path.element.Start)
	}
	if len(doc) > 0 && doc[0] == failedPath {
		r.emitAbout(path, &event{kind: pathResumed, destination: nowhere})
		r.raise(path, notMapped(string(doc[1:])))
		return
	}
	r.deliver(path, &event{kind: pathResumed, variables: doc})
}
