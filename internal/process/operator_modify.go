package process

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Modify activates some elements of an instance and terminates others, all or none.
func (r *Runner) Modify(inst *Instance, c Cause, req *api.Modify) ([]byte, *Refusal) {
	if inst.State != api.State_ACTIVE {
		return nil, inst.hasEnded()
	}
	if inst.Terminating() && inst.IsHeldAtEnd() {
		return nil, refuse(api.Code_INVALID_STATE, "instance %d is terminating, and only waits for its resumption", inst.Key)
	}
	if inst.Terminating() {
		return nil, refuse(api.Code_INVALID_STATE, "instance %d is terminating, and only waits for its canceling listeners", inst.Key)
	}
	if inst.leaving != 0 || !inst.backlog.empty() {
		return nil, refuse(api.Code_INVALID_STATE, "instance %d has yet to move on from an event that has happened: look at it again", inst.Key)
	}
	return r.withDryRun(inst, inst.lazyClone(), c, func(r *Runner) ([]uint64, *Refusal) {
		r.emitAbout(&r.inst.root, &event{kind: instanceModified})
		toTerminate, refusal := r.inst.terminations(req)
		if refusal != nil {
			return nil, refusal
		}
		placed, refusal := r.placeAll(req.Activate, toTerminate)
		if refusal != nil {
			return nil, refusal
		}
		return placed, r.terminateAll(toTerminate, placed)
	})
}

func (r *Runner) startBefore(inst *Instance, definitionKey uint64, c Cause, req *api.Start) ([]byte, *Refusal) {
	var activations []*api.Activation
	for _, id := range req.StartBefore {
		activations = append(activations, &api.Activation{ElementId: id})
	}
	return r.withDryRun(inst, inst.lazyClone(), c, func(r *Runner) ([]uint64, *Refusal) {
		root := &r.inst.root
		r.emitAbout(root, &event{kind: instanceStarted, number: definitionKey, text: req.BusinessId, variables: req.Variables})
		r.setStartOptions(req)
		if refusal := r.subscribe(root, root.element.Catches); refusal != nil {
			return nil, refusal
		}
		return r.placeAll(activations, terminations{})
	})
}

// withDryRun runs a change that may turn out to be invalid when it is half done. A refusal must
// leave the instance unchanged, so the change runs on a copy first. It returns the IDs of the
// tokens that are to be entered afterwards.
func (r *Runner) withDryRun(inst, clone *Instance, c Cause, change func(*Runner) ([]uint64, *Refusal)) ([]byte, *Refusal) {
	trial := NewRunner(dryRunHost{r.host})
	trial.begin(clone, &c)
	placed, refusal := change(trial)
	if refusal == nil && len(placed) > 1 {
		refusal = trial.enterAll(placed)
	}
	if refusal == nil {
		refusal = trial.weighNewWaits()
	}
	r.earlierWork += trial.Work()
	if refusal != nil {
		return nil, refusal
	}
	r.begin(inst, &c)
	placed, _ = change(r)
	for _, id := range placed {
		r.enterPlaced(id)
	}
	return r.finish(), nil
}

// weighNewWaits judges the work that a dry run leaves out: the host stores and sends several copies of each new wait.
func (r *Runner) weighNewWaits() *Refusal {
	inst := r.inst
	processIDs := len(inst.Model.ID) + len(strings.Join(inst.FormerProcesses(), ""))
	first, _ := inst.waitIndex(r.closings.before + 1)
	weight := 0
	for _, w := range inst.waits[first:] {
		weight += len(w.Name) + len(w.CorrelationKey)
		if w.Kind == MessageWait {
			weight += processIDs
		}
	}
	if weight <= maxNewWaitBytes {
		return nil
	}
	return refuse(api.Code_TOO_LARGE, "this would open %d waits at once, whose names, keys and process ids come to more than %d bytes: "+
		"nothing was changed, so try again when some have ended", len(inst.waits)-first, maxNewWaitBytes)
}

// lazyClone returns a copy that costs no more than loading the instance did, because it leaves the pages unread.
func (inst *Instance) lazyClone() *Instance {
	if inst.paging != nil {
		return inst.paging.rows.Reopen()
	}
	return inst.restored(inst.Snapshot())
}

// clone returns a copy with all tokens in memory.
func (r *Runner) clone(inst *Instance) *Instance {
	snapshot := inst.Snapshot()
	r.earlierWork += len(snapshot)/bytesPerWork + inst.load()*elementWork
	return inst.restored(snapshot)
}

func (inst *Instance) restored(snapshot []byte) *Instance {
	clone, err := Restore(inst.Key, inst.Model, snapshot)
	if err != nil {
		panic(err)
	}
	clone.Models = inst.Models
	clone.lowLoadLimit = inst.lowLoadLimit
	return clone
}

// enterAll enters the placed tokens in a dry run. They cannot be left for a later step, so it
// refuses a request that needs more work for them than a single element may take.
func (r *Runner) enterAll(placed []uint64) *Refusal {
	before := r.work
	for _, id := range placed {
		if r.work-before > maxWork {
			return tooManyActivations()
		}
		t := r.inst.running(id)
		hasPlacedChild := t != nil && t.children > 0
		r.enterPlaced(id)
		t = r.inst.running(id)
		if hasPlacedChild && t != nil && (t.incident != nil || t.hasListenerJob()) {
			return refuse(api.Code_INVALID_STATE, "%q would wait for a listener or have an incident, so nothing can be activated inside it yet: use two modifications", t.element.ID)
		}
	}
	return nil
}

func (r *Runner) enterPlaced(id uint64) {
	// An earlier one may have ended the scope.
	if t := r.inst.running(id); t != nil {
		r.enter(t)
	}
}

func tooManyActivations() *Refusal {
	return refuse(api.Code_TOO_LARGE, "activating all these elements at once would take too long or copy too many variables: "+
		"nothing was changed, so activate them with several modifications")
}

// A dryRunHost is the Host of a dry run. It uses up none of the real host's keys and sends nothing.
// A dry run's step is never finished, so the real host is told of no waits.
type dryRunHost struct{ Host }

func (dryRunHost) NextKey(_, last uint64) uint64 { return last + 1 }

func (dryRunHost) TaskEnded(*Instance, *api.UserTask) {}

func (dryRunHost) Throw(*Instance, uint64, Thrown) {}

func (dryRunHost) Broadcast(*Instance, string, []byte) {}

func (dryRunHost) MustThrottle(*Instance, string) bool { return false }

func (dryRunHost) DeferPath(*Instance, uint64, []byte) {}

func (dryRunHost) TakePath(*Instance, uint64) ([]byte, bool) { return nil, false }

func (dryRunHost) NoteCondition(_ *Instance, _ uint64, _ string, _ TokenContext, _, _ bool) {}

func (dryRunHost) Unserved(*Instance) []Unserved { return nil }

// subscribe opens the waits of a token that is not entered in the usual way.
func (r *Runner) subscribe(t *token, catches []*bpmn.Element) *Refusal {
	r.resetScope(t)
	r.staged = r.staged[:0]
	if f := r.stageWaits(t, catches); f != nil {
		return refuse(api.Code_INVALID_ARGUMENT, "%q cannot wait for its events: %s", t.element.ID, f.message)
	}
	r.emitStaged()
	return nil
}

// placeAll places each activation. replaced is what the same modification terminates.
func (r *Runner) placeAll(activations []*api.Activation, replaced terminations) (placed []uint64, refusal *Refusal) {
	withdrawn := r.inst.terminateEndsAmong(replaced.tokens)
	vacated := r.inst.scopesAround(replaced)
	unfilled := maps.Clone(vacated)
	unlike := r.inst.adHocsOfUnlike(replaced.tokens)
	for _, a := range activations {
		if r.work > maxChangeWork {
			return nil, tooManyActivations()
		}
		refusal = r.place(a, withdrawn, unfilled, unlike)
		if refusal != nil {
			refusal.Detail = fmt.Sprintf("%q cannot be activated: %s", a.ElementId, refusal.Detail)
			return nil, refusal
		}
		placed = append(placed, r.inst.newestToken().id)
	}
	return placed, r.inst.requireOwnedHandlers(placed, vacated)
}

// place makes the token for an activation, and the scopes around it that are missing.
func (r *Runner) place(a *api.Activation, withdrawn, vacated, unlike map[*token]bool) *Refusal {
	element := r.inst.Model.Element(a.ElementId)
	if refusal := mayActivate(element, a.Variables, r.inst.Model); refusal != nil {
		return refusal
	}
	r.work += r.inst.tokenCount() / tokensPerWork
	t, refusal := r.inst.ancestor(element, a.AncestorKey, vacated)
	if refusal != nil {
		return refusal
	}
	if a.AncestorKey == 0 && unlike[t.parent] && t.hasSiblingAmong(vacated) {
		return refuse(api.Code_INVALID_ARGUMENT, "it could replace different elements in several paths of %q: move one element at a time", t.parent.element.ID)
	}
	if t.element.Kind == bpmn.AdHocPath && t.element == element.Scope && (len(element.Incoming) == 0 || t.hasSiblingAmong(vacated)) {
		delete(vacated, t) // The next activation is for the next vacated path, or for a new one.
	}
	for outer := t; outer != nil && refusal == nil; outer = outer.parent {
		refusal = r.setScoped(outer, a.Variables)
	}
	for refusal == nil {
		switch {
		case t.element.Kind == bpmn.MultiInstance:
			return refuse(api.Code_INVALID_ARGUMENT, "that would add an instance to the multi-instance %q: name a running one as the ancestor", t.element.ID)
		case t.termination.begun:
			return refuse(api.Code_INVALID_STATE, "%q around it is terminating: give an ancestor further out, to get a new scope", t.element.ID)
		case t.incident != nil:
			return refuse(api.Code_INVALID_STATE, "%q around it has incident %d: resolve that first", t.element.ID, t.incident.key)
		case t.hasListenerJob():
			return refuse(api.Code_INVALID_STATE, "%q around it waits for its listener's job %d: complete that first", t.element.ID, t.job.key)
		case t.waitFor(ResumptionWait) != nil, slices.Contains(r.inst.resuming, t.id):
			return refuse(api.Code_INVALID_STATE, "%q around it has not been entered yet: resume the instance first", t.element.ID)
		case r.inst.isEndingWithoutEvents(t, withdrawn):
			return refuse(api.Code_INVALID_STATE, "%q around it is ending, and its event subprocesses have stopped listening: let it end, and start anew", t.element.ID)
		case r.inst.admit(1) != nil:
			return refuse(api.Code_INVALID_STATE, "the instance has %d active elements and waits: terminate some first", maxLoad)
		}
		t = r.activate(t, towards(element, t.element))
		if t.element.Kind == bpmn.AdHocPath {
			refusal = r.setIn(t, pathLocals(t.parent.element.AdHoc))
		} else if t.element.AdHoc != nil && t.element != element { // The element itself is entered as usual.
			refusal = r.setIn(t, t.element.AdHoc.Locals)
		}
		refusal = cmp.Or(refusal, r.setScoped(t, a.Variables))
		if refusal != nil || t.element == element {
			break
		}
		refusal = r.subscribe(t, t.element.Catches)
	}
	return refusal
}

// isEndingWithoutEvents reports whether a scope's event subprocesses have stopped listening because the scope is about
// to complete: its end listeners have begun, a terminate end event is held up, or the process has nothing left.
// An end event that is withdrawn does not count, because the scope listens again once that is terminated.
func (inst *Instance) isEndingWithoutEvents(scope *token, withdrawn map[*token]bool) bool {
	isStart := func(e *bpmn.Element) bool { return e.Kind == bpmn.StartEvent }
	if !scope.interrupted || !slices.ContainsFunc(scope.element.Catches, isStart) && !slices.ContainsFunc(scope.element.Handlers, isStart) {
		return false
	}
	return scope.parent == nil && scope.children == 0 || inst.hasChild(scope, func(t *token) bool { return t.isEndingScope() && !withdrawn[t] })
}

// terminateEndsAmong returns those of some tokens that are at a terminate end event, unless the process's end listeners have begun there.
func (inst *Instance) terminateEndsAmong(ids []uint64) map[*token]bool {
	ends := map[*token]bool{}
	for _, id := range ids {
		if t := inst.token(id); t.element.Kind == bpmn.TerminateEnd && t.listeners.stage != endingProcess {
			ends[t] = true
		}
	}
	return ends
}

func mayActivate(e *bpmn.Element, variables []*api.ScopedVariables, model *bpmn.Process) *Refusal {
	switch {
	case e == nil:
		return refuse(api.Code_INVALID_ARGUMENT, "process %q has no activity, event or gateway with that id", model.ID)
	case e.Kind == bpmn.StartEvent || e.Kind == bpmn.BoundaryEvent ||
		slices.ContainsFunc(e.Incoming, func(f *bpmn.Flow) bool { return f.Source.Kind == bpmn.EventGateway }):
		return refuse(api.Code_INVALID_ARGUMENT, "only its trigger activates a start event, a boundary event or one after an event-based gateway: choose the element before or after it")
	}
	for _, v := range variables {
		if scope := model.Element(v.ScopeId); v.ScopeId != "" && v.ScopeId != api.Bare(model.ID) && (scope == nil || !e.Within(scope)) {
			return refuse(api.Code_INVALID_ARGUMENT, "its variables' scope %q is neither the element nor around it", v.ScopeId)
		}
	}
	return nil
}

// towards returns the direct child of scope that is e or contains e.
func towards(e, scope *bpmn.Element) *bpmn.Element {
	for e.Scope != scope {
		e = e.Scope
	}
	return e
}

// ancestor returns the innermost active scope that an activation is to use. It goes by the scopes' elements, and not by
// their parents, because a compensation handler runs inside the event that invoked it, wherever it is drawn.
func (inst *Instance) ancestor(e *bpmn.Element, key uint64, vacated map[*token]bool) (*token, *Refusal) {
	if key != 0 {
		if t := inst.named(key); t != nil && e.Scope.Within(t.element) {
			return t, nil
		}
		return nil, refuse(api.Code_INVALID_ARGUMENT, "the ancestor %d is not an active scope around it", key)
	}
	active := map[*bpmn.Element][]*token{}
	for around := e.Scope; around != nil; around = around.Scope {
		active[around] = nil
	}
	inst.loadTokensAt(maps.Keys(active))
	for _, t := range inst.tokens {
		if found, isAround := active[t.element]; isAround && len(found) < 2 && !t.termination.begun && !t.isInOtherPath(e, vacated) {
			active[t.element] = append(found, t)
		}
	}
	scope := &inst.root
	for around := scope.element; around != e.Scope; {
		around = towards(e, around)
		switch found := active[around]; {
		case len(found) == 1, len(found) == 2 && around == e.Scope && around.Kind == bpmn.AdHocPath:
			scope = found[0]
		case len(found) == 2:
			return nil, refuse(api.Code_INVALID_ARGUMENT, "%q around it is active more than once: give the key of one as the ancestor", around.ID)
		}
	}
	return scope, nil
}

// isInOtherPath reports whether t is in a path that is not for e. Each activation in an ad-hoc subprocess has a path
// of its own, unless it replaces something in one.
func (t *token) isInOtherPath(e *bpmn.Element, vacated map[*token]bool) bool {
	return t != nil && (t.element.Kind == bpmn.AdHocPath && !vacated[t] && e.Within(t.element) || t.parent.isInOtherPath(e, vacated))
}

// adHocsOfUnlike returns the ad-hoc subprocesses whose paths have some tokens that are not all of one element.
func (inst *Instance) adHocsOfUnlike(ids []uint64) map[*token]bool {
	first := map[*token]*bpmn.Element{}
	unlike := map[*token]bool{}
	for _, id := range ids {
		t := inst.token(id)
		for path := t.parent; path != nil; path = path.parent {
			if path.element.Kind != bpmn.AdHocPath {
				continue
			}
			first[path.parent] = cmp.Or(first[path.parent], t.element)
			if first[path.parent] != t.element {
				unlike[path.parent] = true
			}
		}
	}
	return unlike
}

func (t *token) hasSiblingAmong(tokens map[*token]bool) bool {
	for other := range tokens {
		if other != t && other.parent == t.parent && other.element == t.element {
			return true
		}
	}
	return false
}

// named returns the token that a client means by a number: its key, or the version
// of the event that activated it.
func (inst *Instance) named(key uint64) *token {
	if t := inst.tokenShownAs(key); t != nil {
		return t
	}
	return inst.token(key)
}

// setScoped writes those of an activation's variables that are for t.
func (r *Runner) setScoped(t *token, variables []*api.ScopedVariables) *Refusal {
	for _, v := range variables {
		// A multi-instance body leaves them to its instance, which has the same id.
		forT := v.ScopeId == t.element.ID && t.loop == nil || v.ScopeId == "" && t.parent == nil
		if !forT {
			continue
		}
		if refusal := r.setIn(t, v.Variables); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (r *Runner) setIn(t *token, doc []byte) *Refusal {
	if len(doc) == 0 {
		return nil
	}
	writes := []write{{t, doc}}
	if !r.inst.fits(writes, 0) {
		return tooLarge()
	}
	if refusal := t.checkCollection(doc); refusal != nil {
		return refusal
	}
	r.write(writes)
	return nil
}

// terminations is what a modification terminates: tokens, by their IDs, and those that wait at gateways.
type terminations struct {
	tokens []uint64
	joins  []Join
}

func (inst *Instance) terminations(req *api.Modify) (found terminations, refusal *Refusal) {
	elements := map[*bpmn.Element]bool{}
	namesJoin := false
	for _, instruction := range req.Terminate {
		key := instruction.ElementInstanceKey
		id := instruction.ElementId
		e := inst.Model.Element(id)
		t := inst.named(key)
		switch {
		case e != nil:
			elements[e] = true
			namesJoin = namesJoin || e.IsJoin()
		case id != "":
			return found, refuse(api.Code_INVALID_ARGUMENT, "%q cannot be terminated: process %q has no activity, event or gateway with that id", id, inst.Model.ID)
		case t == nil:
			return found, refuse(api.Code_INVALID_ARGUMENT, "element instance %d cannot be terminated: it is not active in instance %d", key, inst.Key)
		default:
			found.tokens = append(found.tokens, t.id)
		}
	}
	inst.loadTokensAt(maps.Keys(elements))
	for _, t := range inst.tokens {
		if elements[t.element] {
			found.tokens = append(found.tokens, t.id)
		}
	}
	if namesJoin {
		found.joins = slices.DeleteFunc(slices.Collect(inst.Joins()), func(j Join) bool { return !elements[j.Gateway] })
	}
	return found, inst.requireActive(req, found)
}

// requireActive refuses a modification whose sender has seen an older state. One that activates something needs all that it
// terminates, or it would add a second token where one was to be moved. Any other needs something to terminate.
func (inst *Instance) requireActive(req *api.Modify, found terminations) *Refusal {
	hasEffect := len(found.joins) > 0 || slices.ContainsFunc(found.tokens, func(id uint64) bool { return inst.running(id) != nil })
	if len(req.Activate) == 0 && hasEffect || len(req.Terminate) == 0 {
		return nil
	}
	active := map[*bpmn.Element]bool{}
	for _, j := range found.joins {
		active[j.Gateway] = true
	}
	for _, t := range inst.tokens {
		active[t.element] = active[t.element] || !t.termination.begun
	}
	for _, instruction := range req.Terminate {
		if id := instruction.ElementId; id != "" && !active[inst.Model.Element(id)] {
			return refuse(api.Code_INVALID_ARGUMENT, "instance %d has left %s, or has not reached it, so nothing was terminated or activated: look at the instance again", inst.Key, id)
		}
		if key := instruction.ElementInstanceKey; instruction.ElementId == "" && inst.named(key).termination.begun {
			return refuse(api.Code_INVALID_ARGUMENT, "element instance %d is being terminated already, so nothing was terminated or activated: look at the instance again", key)
		}
	}
	return nil
}

// scopesAround returns the tokens inside which something is terminated.
func (inst *Instance) scopesAround(found terminations) map[*token]bool {
	around := map[*token]bool{}
	add := func(scope *token) {
		for ; scope != nil && !around[scope]; scope = scope.parent {
			around[scope] = true
		}
	}
	for _, id := range found.tokens {
		add(inst.token(id).parent)
	}
	for _, j := range found.joins {
		add(j.scope)
	}
	return around
}

// requireOwnedHandlers refuses a move from one compensation handler into a new one. No event would wait for that,
// and the event that was waiting would be terminated, with all the steps after it.
func (inst *Instance) requireOwnedHandlers(placed []uint64, vacated map[*token]bool) *Refusal {
	if !slices.ContainsFunc(inst.tokens, func(t *token) bool { return t.element.Kind == bpmn.Compensate && vacated[t] }) {
		return nil
	}
	handlers := handlersIn(inst.Model.Elements)
	for _, id := range placed {
		for t := inst.token(id); t.parent != nil; t = t.parent {
			if handlers[t.element] && t.parent.element.Kind != bpmn.Compensate {
				return refuse(api.Code_INVALID_ARGUMENT, "no compensation event would wait for a new run of the handler %q: "+
					"move the token inside its own handler, or to the element after that event", t.element.ID)
			}
		}
	}
	return nil
}

// listenAgain opens the waits of a scope's event subprocesses, if a modification has terminated what kept them closed.
// unopened says that it has terminated the scope's start event. happened is that of the event subprocess that it has
// terminated, or nil.
func (r *Runner) listenAgain(scope *token, unopened bool, happened *bpmn.Element) *Refusal {
	switch {
	case !scope.interrupted && !unopened, scope.interrupted && r.inst.staysInterrupted(scope):
		return nil
	case scope.interrupted:
		r.emitAbout(scope, &event{kind: scopeReopened})
	}
	return r.subscribe(scope, slices.DeleteFunc(slices.Clone(catchesOf(scope.element, true)), func(catch *bpmn.Element) bool {
		dueAt, isPast := r.pastDate(scope, catch.Trigger)
		return isPast && (catch == happened || slices.ContainsFunc(scope.firedDates, func(d firedDate) bool {
			return !d.isOnlyMoved && d.dueAt == dueAt && (d.id == catch.ID || r.inst.Model.Element(d.id) == nil) // A migration may have renamed it.
		}))
	}))
}

func (r *Runner) pastDate(scope *token, trigger *bpmn.Trigger) (dueAt int64, isPast bool) {
	var timer event
	r.resetScope(scope)
	isPast = trigger.Kind == bpmn.Date && r.awaitTime(&timer, trigger) == nil && timer.dueAt <= r.now
	return timer.dueAt, isPast
}

// staysInterrupted reports whether the reason why a scope starts no event subprocess still holds.
func (inst *Instance) staysInterrupted(scope *token) bool {
	return scope.element.AdHoc != nil || inst.hasChild(scope, func(t *token) bool {
		return !t.termination.begun && (t.isEndingScope() || t.hasTakenOver())
	})
}

// isEndingScope reports whether t is about to complete its scope. A terminate end event is, once it has emptied the scope.
func (t *token) isEndingScope() bool {
	return t.listeners.stage == endingProcess || t.element.Kind == bpmn.TerminateEnd && (t.finished || t.termination.awaited > 0)
}

// hasTakenOver reports whether t is an interrupting event subprocess.
func (t *token) hasTakenOver() bool {
	return t.element.Kind == bpmn.EventSubProcess && !t.element.Start.NonInterrupting
}

// terminateAll also terminates each scope that is left with nothing to do.
func (r *Runner) terminateAll(found terminations, placed []uint64) *Refusal {
	inst := r.inst
	toTerminate := found.tokens
	var scopes []uint64
	for _, j := range found.joins {
		if j.scope.waitsAt(j.Gateway) { // Otherwise an activation of the gateway has taken them.
			r.emit(&event{kind: flowsDiscarded, element: j.Gateway, subject: j.scope.id})
		}
		if inst.hasOnlyTerminating(j.scope) {
			toTerminate = append(toTerminate, j.scope.id)
		}
		scopes = append(scopes, j.scope.id)
	}
	// unopened has the scopes that lose their start event before that has opened their waits.
	unopened := map[uint64]bool{}
	happened := map[uint64]*bpmn.Element{}
	for _, id := range toTerminate {
		t := inst.token(id)
		if t == &inst.root {
			r.empty(t)
			continue
		}
		for t != nil && t != &inst.root && !t.termination.begun {
			scope := t.parent
			if t.isOpeningScope() {
				unopened[scope.id] = true
			}
			if t.hasTakenOver() {
				happened[scope.id] = t.element.Start
			}
			// An ad-hoc subprocess waits on as it did before its event subprocess started, if anything can still activate a path.
			waitsOn := t.element.Kind == bpmn.EventSubProcess && scope.awaitsActivations() && (scope.element.Job == nil || scope.job.key != 0)
			r.terminate(t, nil)
			r.resumeSpawning(scope)
			t = scope
			if waitsOn || !inst.hasOnlyTerminating(scope) {
				scopes = append(scopes, scope.id)
				break
			}
		}
	}
	if slices.ContainsFunc(placed, func(id uint64) bool { return inst.token(id) == nil }) {
		return refuse(api.Code_INVALID_ARGUMENT, "an element would be activated inside one that is terminated: give an ancestor further out, to get a new scope")
	}
	if len(toTerminate) > 0 && inst.hasOnlyTerminating(&inst.root) {
		if parent := inst.Caller.Instance; parent != 0 {
			return refuse(api.Code_INVALID_ARGUMENT, "that would terminate an instance that instance %d waits for: terminate the call activity there instead", parent)
		}
		r.terminateInstance(instanceEmptied, instanceEmptying)
		return nil
	}
	slices.Sort(scopes)
	for _, id := range slices.Compact(scopes) {
		scope := inst.running(id)
		if scope == nil {
			continue
		}
		if refusal := r.listenAgain(scope, unopened[id], happened[id]); refusal != nil {
			return refusal
		}
		r.openJoins(scope)
		if r.work > maxChangeWork {
			return refuse(api.Code_TOO_LARGE, "terminating all these elements at once would take too long: nothing was changed, so terminate them with several modifications")
		}
	}
	return nil
}
