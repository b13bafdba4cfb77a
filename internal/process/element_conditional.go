package process

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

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
			r.conditions.affect(w)
		}
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.findAffectedWithin(child, changes, affected)
	}
}

func (c *conditionChecks) affect(w *Wait) {
	c.due = append(c.due, w.ID)
	if c.changedBy == "" {
		return
	}
	if c.causes == nil {
		c.causes = map[uint64]TokenContext{}
	}
	c.causes[w.ID] = c.changedBy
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
	defer r.excludeWork(r.Work()) // A pause drops the waits that have closed.
	r.work += len(c.due)
	slices.Sort(c.due)
	c.due = slices.Compact(c.due)
}

func (r *Runner) findDeferredConditions() {
	r.inst.loadAll()
	before := r.Work()
	r.work += len(r.inst.waits) / tokensPerWork
	r.excludeWork(before)
	for _, w := range r.inst.waits {
		if w.deferred {
			r.conditions.due = append(r.conditions.due, w.ID)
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
	if len(c.due) == 0 {
		return
	}
	w := r.inst.Wait(c.due[0])
	c.due = c.due[1:]
	if w == nil {
		return
	}
	scopeID := w.token.id
	endsScope := w.endsScope
	r.checkCondition(w)
	if scope := r.inst.running(scopeID); endsScope && scope != nil && scope.children == 0 {
		r.settle(scope)
	}
}

// maxChecksAtEnd bounds the waits of other paths that the end of a scope checks, since it cannot pause.
const maxChecksAtEnd = 256

// isKeptFromEnding makes the checks that are due for the waits of an empty scope, because that is about to complete and no flow lies between.
// It reports whether one of those events has terminated the scope, or has begun a path in it.
func (r *Runner) isKeptFromEnding(scope *token) bool {
	c := &r.conditions
	id := scope.id
	if c.ending == id {
		return true // The path of such an event has ended at once.
	}
	own := scope.appendConditionWaits(nil)
	if own == nil || scope.loop != nil && scope.loop.begun == 0 || scope.element.Job != nil {
		return false
	}
	r.findAffectedConditions()
	waits := slices.Clone(own)
	for outer := scope.parent; outer != nil; outer = outer.parent { // These are older, and so go first.
		waits = outer.appendConditionWaits(waits)
	}
	if c.ending == 0 { // So do those of other paths.
		older, _ := slices.BinarySearch(c.due, slices.Max(own))
		waits = append(waits, c.due[:min(older, maxChecksAtEnd)]...)
	}
	slices.Sort(waits)
	waits = slices.Compact(waits)
	outer := c.ending
	c.ending = id
	for _, waitID := range waits {
		at, isDue := slices.BinarySearch(c.due, waitID)
		if isDue {
			c.due = slices.Delete(c.due, at, at+1)
		}
		if w := r.inst.Wait(waitID); w != nil && (isDue || w.deferred) {
			r.checkCondition(w)
		}
	}
	c.ending = outer
	return r.inst.running(id) == nil || scope.children > 0 || scope.job.key != 0 || scope.incident != nil
}

func (t *token) appendConditionWaits(ids []uint64) []uint64 {
	for w := t.waits; w != nil; w = w.next {
		if w.Kind == ConditionWait {
			ids = append(ids, w.ID)
		}
	}
	return ids
}

func (r *Runner) checkCondition(w *Wait) {
	held := w.wasMet
	cause := cmp.Or(r.conditions.causes[w.ID], r.closings.tokenContext)
	delete(r.conditions.causes, w.ID)
	if w.deferred {
		cause = r.host.ArriveAtJoin(r.inst, w.deferredCheck(), cause, true)
		r.note(&event{kind: conditionResumed, element: w.element, subject: w.ID})
	}
	if held || r.holds(w) { // Only cluster version 3 has held any.
		r.meetCondition(w, cause)
	}
}

func (r *Runner) meetCondition(w *Wait, cause TokenContext) {
	r.withContext(r.sinceCondition(w, r.contextAfter(w, cause)), func() { r.trigger(w, &event{kind: conditionMet}, nil, 0) })
}

func (r *Runner) holds(w *Wait) bool {
	r.resetScope(w.token)
	r.draws = w.firstDraw()
	value, f := r.evaluate(w.element.Trigger.Condition.Expression)
	if f != nil {
		r.emit(&event{kind: conditionFailed, element: w.element, subject: w.ID, text: clip(f.message, maxErrorMessage)})
	}
	return value == true
}

// firstDraw gives a condition random numbers of its own. They cannot follow from the checks before it, because
// a check that finds its condition false leaves no event, and a pause would lose the count.
func (w *Wait) firstDraw() uint64 {
	keyed := w.token
	for keyed.key == 0 {
		keyed = keyed.parent
	}
	return keyed.key<<40 ^ uint64(w.token.item)<<20 ^ uint64(w.element.Index) | 1<<63
}

// deferConditions journals the checks that a step has no budget for. maxLoad bounds their number.
func (r *Runner) deferConditions() {
	for _, id := range r.conditions.due {
		if w := r.inst.Wait(id); w != nil && !w.deferred {
			r.deferCheck(w)
		}
	}
}

func (r *Runner) deferCheck(w *Wait) {
	r.note(&event{kind: conditionDeferred, element: w.element, subject: w.ID})
	if cause := r.host.ContextOfStep(r.inst, r.conditions.causes[w.ID]); cause != "" {
		r.host.ArriveAtJoin(r.inst, w.deferredCheck(), cause, false)
	}
}

// Since when a condition holds.
//
// The problem: a late token can find its condition true because of a write that came after its own time. It would have
// waited for that write. The last write of the variable will not do, since the condition may have held before that.
//
// So each write is judged for all the conditions that watch it, whether or not a token waits there, and the host keeps the
// spans in which they held. That must not stop a run, so a long run's writes are judged together, once, as it ends.

// ConditionSpans is the part of a Host that keeps them, for each scope that is written and each expression.
type ConditionSpans interface {
	// NoteCondition is told whether a condition held before and after a write with some context.
	NoteCondition(inst *Instance, scope uint64, expression string, by TokenContext, held, holds bool)
	// JudgeLater has Runner.Judge called as the run ends, and JudgesLater reports whether that is due for any member.
	JudgeLater(inst *Instance, scope uint64, by TokenContext, former []byte)
	JudgesLater(inst *Instance) bool
	// SinceCondition adds to a token's context that of the write which began the first span that it was in time for.
	SinceCondition(inst *Instance, scope uint64, expression string, own TokenContext) TokenContext
}

// maxJudgedRun is the work that a run may have done before a step that is judged at once.
const maxJudgedRun = StepWork / 4

// judgeStep judges the writes that are left at the end of a step, or leaves them to the end of the run.
func (r *Runner) judgeStep() {
	if len(r.conditions.unjudged) == 0 || r.inst.State != api.State_ACTIVE {
		return
	}
	r.judgeWrites()
	for _, w := range r.conditions.unjudged {
		var former []byte
		for _, v := range w.former {
			former = variables.Append(former, v.Name, v.Value)
		}
		r.host.JudgeLater(r.inst, w.scope, w.by, former)
	}
	r.conditions.unjudged = nil
}

// Judge judges what Host.JudgeLater has kept. former has the values from before the run's first such write.
func (r *Runner) Judge(inst *Instance, now int64, scopeID uint64, by TokenContext, former []byte) {
	judge := Runner{inst: inst, now: now, WallsAhead: r.WallsAhead, host: r.host}
	var values []Variable
	for name, value := range variables.All(former) {
		values = append(values, Variable{name, value})
	}
	if scope := inst.token(scopeID); scope != nil && inst.State == api.State_ACTIVE {
		judge.judgeWrite(scope, by, values, BatchWork)
	}
	r.earlierWork += judge.work
}

// judgeWrites tells the host what the writes since its last call have done to the conditions. It leaves those of a long run, and
// those for which the step has no budget.
func (r *Runner) judgeWrites() {
	c := &r.conditions
	if len(c.unjudged) == 0 || c.runBefore > maxJudgedRun || r.host.JudgesLater(r.inst) {
		return
	}
	defer r.excludeWork(r.Work())
	judge := Runner{inst: r.inst, now: r.now, WallsAhead: r.WallsAhead, host: r.host, work: c.judgingWork} // It leaves the random numbers of the step alone.
	for len(c.unjudged) > 0 && judge.work < StepWork {
		first := c.unjudged[0]
		rest := c.unjudged
		var former []Variable
		for ; len(rest) > 0 && rest[0].scope == first.scope && rest[0].by == first.by; rest = rest[1:] {
			former = append(former, rest[0].former...)
		}
		if scope := r.inst.token(first.scope); scope == nil || judge.judgeWrite(scope, first.by, former, StepWork) {
			c.unjudged = rest
		}
	}
	r.earlierWork += judge.work - c.judgingWork
	c.judgingWork = judge.work
}

// judgeWrite reports whether its budget has sufficed.
func (r *Runner) judgeWrite(scope *token, by TokenContext, former []Variable, budget int) bool {
	var before store
	watchers := map[*bpmn.Element]bool{}
	for _, v := range slices.Backward(former) {
		before.set(variables.Append(nil, v.Name, v.Value))
		r.work += len(v.Value) / bytesPerWork
		for _, e := range r.inst.Model.Watched[string(v.Name)] {
			r.work++
			watchers[e] = true
		}
	}
	for _, e := range slices.SortedFunc(maps.Keys(watchers), byIndex) {
		if r.work >= budget {
			return false
		}
		expression := e.Trigger.Condition.Expression
		r.resetScope(scope)
		now, _ := r.evaluate(expression)
		r.scope.transient = before
		then, _ := r.evaluate(expression)
		held := then == true
		holds := now == true
		// A missing variable may be local to an element that has yet to begin. The last write then counts.
		if held || holds || slices.ContainsFunc(expression.Variables(), func(name string) bool { return scope.lookup(name) == nil }) {
			r.host.NoteCondition(r.inst, scope.id, expression.String(), by, held, holds)
		}
	}
	return true
}

// sinceCondition returns the context of a token that has found the condition of its wait true.
func (r *Runner) sinceCondition(w *Wait, own TokenContext) TokenContext {
	r.judgeWrites()
	condition := w.element.Trigger.Condition
	for scope := w.token; scope != nil; scope = scope.parent {
		if slices.ContainsFunc(condition.Variables, func(name string) bool { return w.token.propagatesTo(name) == scope }) {
			own = r.host.SinceCondition(r.inst, scope.id, condition.Expression.String(), own)
		}
	}
	return own
}

func byIndex(a, b *bpmn.Element) int { return cmp.Compare(a.Index, b.Index) }
