package process

import (
	"bytes"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// conditionChecks is what a step still has to do for conditional events.
//
// A condition is checked when its wait opens, and again when one of its variables changes in the scope of
// the wait or in a scope around it. The checks run between elements, and before the next arrival. A check
// that finds the condition false leaves no event. If the step runs out of budget, it journals the checks
// that are left, and the step that resumes it finds them as deferred waits.
//
// Events that trigger themselves or each other would never let anything else run. So after maxConditionTurns
// the checks take turns, whatever their age, and now and then give way to an arrival.
type conditionChecks struct {
	// changes has the watched variables that have changed, by the ID of their scope. The value says
	// whether the variable is new.
	changes map[uint64]map[string]bool
	// due has the IDs of the waits to check, in ascending order unless they are spinning. A wait may have closed since.
	due []uint64
	// mayHaveDeferred is set until the deferred waits have been added to due.
	mayHaveDeferred bool
	// turns counts the checks that have changed a watched variable and closed no wait, and all checks once they are spinning.
	// An arrival that finds no check outstanding resets it. Deferred waits carry it to the next step.
	turns uint32
}

const (
	maxConditionTurns     = 1000
	checksBetweenArrivals = 32
)

// areConditionsSpinning reports whether so many checks have led to further ones that some events must have repeated.
func (r *Runner) areConditionsSpinning() bool {
	return int(r.conditions.turns) >= maxConditionTurns+r.inst.waiting[ConditionWait]
}

func (r *Runner) conditionsGiveWay() bool {
	return len(r.inst.arrivals) > 0 && r.conditions.turns%checksBetweenArrivals == 0 && r.areConditionsSpinning()
}

func (c *conditionChecks) noteArrival() {
	c.turns++
	if !c.outstanding() {
		c.turns = 0
	}
}

func (c *conditionChecks) begin(inst *Instance) {
	*c = conditionChecks{mayHaveDeferred: inst.paused() && inst.Awaits(ConditionWait)}
	inst.conditions = c
}

func (c *conditionChecks) outstanding() bool {
	return len(c.changes) > 0 || len(c.due) > 0 || c.mayHaveDeferred
}

// noteChanges is called in a live step, just before variables are put somewhere.
func (inst *Instance) noteChanges(t *token, to destination, doc []byte) {
	if to == toInstance {
		t = &inst.root
	} else if to != toLocals {
		return
	}
	for name, value := range variables.All(doc) {
		if !inst.Model.Watched[string(name)] {
			continue
		}
		if old := t.variables.get(string(name)); !bytes.Equal(old, value) {
			inst.conditions.note(t, string(name), old == nil)
		}
	}
}

// noteCollected is called when an item's result takes the place of a null in the output collection of its body.
func (inst *Instance) noteCollected(body *token, result []byte) {
	name := body.element.Loop.Results
	if inst.conditions != nil && inst.Awaits(ConditionWait) && inst.Model.Watched[name] && !bytes.Equal(result, null) {
		inst.conditions.note(body, name, false)
	}
}

func (c *conditionChecks) note(scope *token, name string, created bool) {
	if c.changes == nil {
		c.changes = map[uint64]map[string]bool{}
	}
	if c.changes[scope.id] == nil {
		c.changes[scope.id] = map[string]bool{}
	}
	c.changes[scope.id][name] = c.changes[scope.id][name] || created
}

// findAffectedConditions turns the changes into checks.
func (r *Runner) findAffectedConditions() {
	c := &r.conditions
	for _, id := range slices.Sorted(maps.Keys(c.changes)) {
		if scope := r.inst.token(id); scope != nil {
			r.findAffectedWithin(scope, c.changes[id], map[*bpmn.Condition]bool{})
		}
	}
	c.changes = nil
	r.sortDueConditions()
}

// findAffectedWithin looks at t and all that is inside it. affected remembers the answer for each condition.
func (r *Runner) findAffectedWithin(t *token, changes map[string]bool, affected map[*bpmn.Condition]bool) {
	r.work++
	for w := t.waits; w != nil; w = w.next {
		r.work++
		if w.Kind != ConditionWait {
			continue
		}
		condition := w.element.Trigger.Condition
		if _, known := affected[condition]; !known {
			r.work += len(condition.Variables)
			affected[condition] = isAffected(condition, changes)
		}
		if affected[condition] {
			r.conditions.due = append(r.conditions.due, w.ID)
		}
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.findAffectedWithin(child, changes, affected)
	}
}

func isAffected(condition *bpmn.Condition, changes map[string]bool) bool {
	return slices.ContainsFunc(condition.Variables, func(name string) bool {
		created, changed := changes[name]
		return created && condition.OnCreate || changed && !created && condition.OnUpdate
	})
}

// sortDueConditions puts older waits first, and so those of outer scopes.
func (r *Runner) sortDueConditions() {
	c := &r.conditions
	r.work += len(c.due)
	slices.Sort(c.due)
	c.due = slices.Compact(c.due)
}

func (r *Runner) findDeferredConditions() {
	r.inst.loadAll()
	r.work += len(r.inst.waits) / tokensPerWork
	for _, w := range r.inst.waits {
		if w.deferred {
			r.conditions.due = append(r.conditions.due, w.ID)
			r.conditions.turns = max(r.conditions.turns, w.turns)
		}
	}
	r.conditions.mayHaveDeferred = false
	r.sortDueConditions()
}

// checkNextCondition triggers the first event that is due, if its condition is true. Any other value leaves
// the event waiting, because a variable that does not exist yet makes most conditions null.
func (r *Runner) checkNextCondition() {
	c := &r.conditions
	if c.mayHaveDeferred {
		r.findDeferredConditions()
	}
	isSpinning := r.areConditionsSpinning()
	if isSpinning && len(c.due) > 0 {
		next := int(c.turns) % len(c.due)
		c.due[0], c.due[next] = c.due[next], c.due[0]
	}
	waiting := r.inst.waiting[ConditionWait]
	r.checkFirstDue()
	if isSpinning || len(c.changes) > 0 && r.inst.waiting[ConditionWait] >= waiting {
		c.turns++
	}
}

// briefConditionWork lets a brief step check two simple conditions.
const briefConditionWork = 2 * expressionWork

// checkConditionsOfInput checks the conditions that a step's input has affected, before the step pauses. A later input could
// otherwise end their waits first. In an instance that is behind, the events that they trigger join the backlog.
func (r *Runner) checkConditionsOfInput() {
	limit := stepWork
	if r.brief {
		limit = min(limit, r.work+briefConditionWork)
	}
	for c := &r.conditions; r.work < limit && !r.mustTerminate && len(c.changes)+len(c.due) > 0; {
		if len(c.changes) > 0 {
			r.findAffectedConditions()
		}
		r.checkFirstDue()
	}
}

func (r *Runner) checkFirstDue() {
	c := &r.conditions
	if len(c.due) == 0 {
		return
	}
	w := r.inst.Wait(c.due[0])
	c.due = c.due[1:]
	// The input's changes come too late for a wait that a postponed result or interruption will end.
	if w != nil && (!r.behind || !w.token.finished && r.inst.doomedSince(w.token, w.element) == 0) {
		r.checkCondition(w)
	}
}

// refuseToOvertake refuses a request that would complete t, if its instance is suspended with work left that will interrupt t
// by a conditional event or a returned message first. Such a request cannot wait for its turn, because its sender must learn whether it counts.
// If a preview cannot tell, a user can try again later, but a job accepts the first result to arrive.
func (r *Runner) refuseToOvertake(inst *Instance, t *token, now int64) *Refusal {
	if !inst.isSuspendedWithWork() {
		return nil
	}
	mayMeetCondition := r.mayMeetInterruptingCondition(inst, t)
	if !mayMeetCondition && !inst.mayReturnTo(t) {
		return nil
	}
	later := r.previewResumption(inst, now)
	switch {
	case later != nil && later.running(t.id) == nil:
		return resumeFirst("will end %q before this result counts", t.element.ID)
	case mayMeetCondition && t.job.key == 0 && (later == nil || later.paused() || later.awaitsCatalog()):
		return resumeFirst("may trigger a condition that interrupts %q", t.element.ID)
	}
	return nil
}

// MayOvertakeCondition reports whether the work that an instance has left may interrupt, by a conditional event,
// the task that has the job or user task with some key.
func (r *Runner) MayOvertakeCondition(inst *Instance, key uint64) bool {
	t := inst.tokenWith(key)
	return t != nil && !inst.isDoomed(t) && r.mayMeetInterruptingCondition(inst, t)
}

func (r *Runner) mayMeetInterruptingCondition(inst *Instance, t *token) bool {
	if t.waitFor(ConditionWait) == nil {
		return false
	}
	r.earlierWork += inst.backlog.bytes / bytesPerWork
	names, known := inst.backlog.names()
	for w := t.waits; w != nil; w = w.next {
		if w.Kind != ConditionWait || w.element.NonInterrupting {
			continue
		}
		c := w.element.Trigger.Condition
		mayBeBrought := !known || len(inst.inbox) > 0 || slices.ContainsFunc(c.Variables, func(name string) bool { return names[name] })
		if w.deferred || c.IsWritten || mayBeBrought {
			return true
		}
	}
	return false
}

// outlastsPostponedResult reports whether a wait stays open until its element's result has its turn, because earlier paths may
// still trigger it. A condition may then interrupt only a call: any other result has been acknowledged to its sender.
func (w *Wait) outlastsPostponedResult() bool {
	return w.Kind == ConditionWait && (w.element.NonInterrupting || w.token.element.Call != nil)
}

// isInterruptedByLastItem checks the conditions of a multi-instance body whose items have all ended, because it is about
// to complete and no flow lies between. It reports whether one of those events has terminated the body.
func (r *Runner) isInterruptedByLastItem(body *token) bool {
	id := body.id
	changes := r.conditions.changes[id]
	if changes == nil || body.loop.begun == 0 {
		return false
	}
	delete(r.conditions.changes, id)
	var due []uint64
	for w := body.waits; w != nil; w = w.next {
		if w.Kind == ConditionWait && isAffected(w.element.Trigger.Condition, changes) {
			due = append(due, w.ID)
		}
	}
	slices.Sort(due)
	for _, waitID := range due {
		if w := r.inst.Wait(waitID); w != nil {
			r.checkCondition(w)
		}
	}
	return r.inst.running(id) == nil
}

func (r *Runner) checkCondition(w *Wait) {
	if w.deferred {
		r.emit(&event{kind: conditionResumed, element: w.element, subject: w.ID})
	}
	r.scope.reset(w.token)
	switch value, f := r.evaluate(w.element.Trigger.Condition.Expression); {
	case f != nil:
		r.emit(&event{kind: conditionFailed, element: w.element, subject: w.ID, text: clip(f.message, maxErrorMessage)})
	case value == true:
		r.trigger(w, &event{kind: conditionMet}, nil, 0)
	}
}

// deferConditions journals the checks that a step has no budget for. maxLoad bounds their number.
func (r *Runner) deferConditions() {
	for _, id := range r.conditions.due {
		if w := r.inst.Wait(id); w != nil && !w.deferred {
			r.emit(&event{kind: conditionDeferred, element: w.element, subject: w.ID, number: uint64(r.conditions.turns)})
		}
	}
}

func applyToCondition(w *Wait, e *event) bool {
	if w == nil || w.Kind != ConditionWait {
		return false
	}
	w.deferred = e.kind == conditionDeferred
	w.turns = uint32(e.number)
	return true
}
