package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
)

// A decision is evaluated before any other path can change what its task sees. But its result is written only once the
// other paths have gone as far as they can. So the path behind each task reads its own result, whatever else writes that variable.

// enterDecision only requests the decision. The catalog says which version is meant, and a step
// must not read the catalog, because replicas' caches differ. The answer comes with Decide.
func (r *Runner) enterDecision(t *token) *failure {
	id, f := r.evaluateName("id of the called decision", t.element.Decision.ID)
	var tag string
	if from := t.element.Decision.TagFrom; f == nil && from != nil {
		tag, f = r.evaluateCode("version tag", bpmn.Text{Expression: from})
	}
	if f == nil {
		f = r.stageCatches(t)
	}
	if f != nil {
		return f
	}
	r.emitStaged()
	r.emitAbout(t, &event{kind: decisionRequested, name: id, correlationKey: tag})
	// Results that wait take room. Once half of that is gone, further decisions are evaluated only in their turn.
	if r.inst.Awaits(TurnWait) && !r.inst.hasRoom(r.inst.localBytes) {
		r.emitAbout(t, &event{kind: decisionQueued, name: id, correlationKey: tag})
	}
	return nil
}

// Binding says which version of its decision a DecisionWait or a TurnWait means. A computed tag is in the place of its correlation key.
func (w *Wait) Binding() bpmn.Binding {
	b := w.element.Decision.Binding
	b.Tag = cmp.Or(w.CorrelationKey, b.Tag)
	return b
}

// IsDecided reports whether a wait's task has its result already, so that Decide needs no decision.
func (w *Wait) IsDecided() bool { return w.Kind == TurnWait && w.token.finished }

// Decide ends a DecisionWait or a TurnWait, which must exist, with the result of the decision that
// has this key, in the DMN file that has fileKey. A nil decision says that there is no such version.
func (r *Runner) Decide(inst *Instance, c Cause, waitID, key, fileKey uint64, decision *dmn.Decision) []byte {
	w := inst.mustWait(waitID)
	t := w.token
	id := w.Name
	r.begin(inst, &c)
	if w.IsDecided() {
		r.showToMappings(t)
		r.complete(t)
		return r.finish()
	}
	r.scope.clusterVariables = nil
	result, f := r.decide(t, id, decision)
	given := string(r.scope.clusterVariables) // Reevaluate needs them as they are now.
	switch {
	case w.Kind == DecisionWait && decision != nil && (r.hasReadWaitingResult() || !inst.hasTurn(w) && r.hasReadResultOf(t.element)),
		w.awaitsConditions() && (f != nil || !inst.hasRoom(len(result))):
		r.emitAbout(t, &event{kind: decisionQueued, name: id, correlationKey: w.CorrelationKey})
	case f != nil:
		r.emitAbout(t, &event{kind: decisionFailed, key: key, number: fileKey, name: id, dueAt: r.laterNow(), correlationKey: given})
		r.raiseToEnterAgain(t, f)
	default:
		r.deliverInTurn(w, &event{kind: decisionEvaluated, key: key, number: fileKey, name: id, variables: result, dueAt: r.laterNow(), correlationKey: given})
	}
	return r.finish()
}

// laterNow returns FEEL's now() if that is later than the step's time, and otherwise zero. Reevaluate needs it.
func (r *Runner) laterNow() int64 {
	if r.WallsAhead == 0 {
		return 0
	}
	return r.timersFrom()
}

// showToMappings makes a result local that was kept from its task's conditions, once its turn has come.
func (r *Runner) showToMappings(t *token) {
	result := t.pendingResult
	if result == nil || len(t.element.Outputs) == 0 {
		return
	}
	for _, id := range t.appendConditionWaits(nil) {
		r.emit(r.inst.Wait(id).closed())
	}
	r.emitAbout(t, &event{kind: variablesSet, destination: toPendingResult})
	r.emitAbout(t, &event{kind: variablesSet, variables: result, destination: toMappings})
}

// awaitsConditions reports whether a task has conditional boundary events that have yet to get their chance, which lasts until its turn.
func (w *Wait) awaitsConditions() bool {
	return w.Kind == DecisionWait && w.token.waitFor(ConditionWait) != nil
}

// hasReadWaitingResult reports whether the latest decision has asked for a variable that an earlier one has yet to write.
// It is then evaluated anew in its turn.
func (r *Runner) hasReadWaitingResult() bool {
	for task := range r.inst.turns {
		if r.hasReadResultOf(task) {
			return true
		}
	}
	return false
}

// hasReadResultOf reports whether the latest decision has asked for a variable that a task writes. If that is its own task,
// it is evaluated anew in its turn too, or its result would undo what other paths add meanwhile.
func (r *Runner) hasReadResultOf(task *bpmn.Element) bool {
	return slices.ContainsFunc(resultsOf(task), func(name string) bool { return r.scope.read[name] })
}

// hasTurn reports whether nothing is left to come before a task's result.
func (inst *Instance) hasTurn(w *Wait) bool {
	return w.Kind == TurnWait || len(inst.arrivals) == 0 && inst.Count(DecisionWait) == 1 && !inst.Awaits(TurnWait) && !w.awaitsConditions()
}

// resultsOf returns the variables that a business rule task writes.
func resultsOf(task *bpmn.Element) (names []string) {
	if len(task.Outputs) == 0 && task.Decision != nil {
		return []string{task.Decision.Result}
	}
	for _, m := range task.Outputs {
		names = append(names, m.Target[0])
	}
	return names
}

// deliverInTurn is deliver, except that the task keeps its result while other paths have work left, if there is room for that.
func (r *Runner) deliverInTurn(w *Wait, e *event) {
	inst := r.inst
	t := w.token
	isWatched := w.awaitsConditions()
	if inst.hasTurn(w) || !inst.hasRoom(len(e.variables)) {
		r.deliver(t, e)
		return
	}
	e.destination = toPendingResult
	if len(t.element.Outputs) > 0 && !isWatched { // Its conditions must not see the result.
		e.destination = toMappings
	}
	r.emitAbout(t, e)
	r.emitAbout(t, &event{kind: decisionQueued, name: e.name})
	if isWatched { // The result has closed their waits.
		r.staged = r.staged[:0]
		for _, catch := range t.element.Catches {
			if catch.Trigger.Kind == bpmn.Conditional {
				r.staged = append(r.staged, event{kind: conditionWaitOpened, element: catch, subject: t.id})
			}
		}
		r.emitStaged()
	}
}

func (r *Runner) decide(t *token, id string, decision *dmn.Decision) ([]byte, *failure) {
	if decision == nil {
		return nil, fail(calledDecisionError, "no such version of decision %q is deployed: deploy it, then resolve this", id)
	}
	outcome := r.evaluateDecision(t, decision)
	r.work += expressionWork + outcome.Steps*feelStepWork
	if outcome.Failure != nil {
		return nil, fail(decisionEvaluationError, "%v", outcome.Failure)
	}
	return document(t.element.Decision.Result, outcome.Output)
}

// Reevaluate repeats the evaluation of a decision instance from History, because the journal has only its
// result. The variables, the time and the seed are as they were, and so is the outcome.
func (inst *Instance) Reevaluate(record *Record, decision *dmn.Decision, journal [][]byte) (dmn.Outcome, error) {
	then := New(inst.Key, inst.ModelAt(1))
	then.Models = inst.Models
	for _, steps := range journal {
		if err := then.ReplayUntil(steps, record.Item.DecisionInstance.Version-1); err != nil {
			return dmn.Outcome{}, err
		}
	}
	r := Runner{inst: then, now: record.Item.EndedAt, WallsAhead: max(0, record.laterNow-record.Item.EndedAt)}
	if record.clusterVariables != "" {
		r.recordedClusterVariables = []byte(record.clusterVariables)
	}
	return r.evaluateDecision(then.token(record.task), decision), nil
}

// evaluateDecision must come first in its step, so that Reevaluate finds the same seed.
func (r *Runner) evaluateDecision(t *token, decision *dmn.Decision) dmn.Outcome {
	r.resetScope(t.asEntered())
	if w := t.waitFor(DecisionWait); w != nil && !r.inst.hasTurn(w) {
		r.scope.read = map[string]bool{}
	}
	return decision.Evaluate(r.seededScope(), r.clock())
}
