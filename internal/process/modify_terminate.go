package process

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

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
	r.scope.reset(scope)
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
