package process

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Since when a condition holds.
//
// The problem: a late token can find its condition true because of a write that came after its own time. It would have
// waited for that write. The last write of the variable will not do, since the condition may have held before that.
//
// So each write is judged for all the conditions that watch it, whether or not a token waits there, and the host keeps the
// spans in which they held. That must not stop a run, so it has a budget of its own, which is small in the middle of a long run.
// A token keeps its own time after a write that has not been judged.

// ConditionSpans is the part of a Host that keeps them, for each scope that is written and each expression.
type ConditionSpans interface {
	// NoteCondition is told whether a condition held before and after a write with some origin.
	NoteCondition(inst *Instance, scope uint64, expression string, by Origin, held, holds bool)
	// SinceCondition adds to a token's origin that of the write which began the first span that it was in time for.
	SinceCondition(inst *Instance, scope uint64, expression string, own Origin) Origin
}

// A watchedWrite has the former values of the watched variables that one write has set.
type watchedWrite struct {
	scope  uint64
	by     Origin
	former []Variable
}

const (
	// maxJudgedRun is the work that a run may have done before a step that is judged in full.
	maxJudgedRun = StepWork / 4
	// judgingShare divides the work of a later step. An endless run is dearer by that part.
	judgingShare = 16
)

// judgeStep judges the writes that are left at the end of a step.
func (r *Runner) judgeStep() {
	inst := r.inst
	// Steps between calls and answers may be short and many, so only the last of those that pauses have divided counts.
	endsRun := r.wentOnAt != 0 && !inst.Running() && inst.Caller.Instance == 0 && len(r.passedDown) == 0
	if r.conditions.runBefore <= maxJudgedRun || endsRun {
		r.judgeWrites(StepWork)
	} else {
		r.judgeWrites(r.work / judgingShare)
	}
}

// judgeWrites tells the host what the writes since its last call have done to the conditions, as far as the step's budget for that goes.
func (r *Runner) judgeWrites(budget int) {
	writes := r.conditions.unjudged
	if len(writes) == 0 || r.inst.State != api.State_ACTIVE {
		return
	}
	r.conditions.unjudged = nil
	defer r.excuse(r.Work())
	judge := Runner{inst: r.inst, now: r.now, host: r.host, work: r.conditions.judgingWork} // It leaves the random numbers of the step alone.
	for len(writes) > 0 && judge.work < budget {
		first := writes[0]
		var former []Variable
		for ; len(writes) > 0 && writes[0].scope == first.scope && writes[0].by == first.by; writes = writes[1:] {
			former = append(former, writes[0].former...)
		}
		if scope := r.inst.token(first.scope); scope != nil {
			judge.judgeWrite(scope, first.by, former, budget)
		}
	}
	r.earlierWork += judge.work - r.conditions.judgingWork
	r.conditions.judgingWork = judge.work
}

func (r *Runner) judgeWrite(scope *token, by Origin, former []Variable, budget int) {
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
			return
		}
		expression := e.Trigger.Condition.Expression
		r.scope.reset(scope)
		holds, _ := r.judge(expression, budget)
		r.scope.lent = before
		held, isJudged := r.judge(expression, budget)
		if !isJudged {
			return
		}
		// A missing variable may be local to an element that has yet to begin. The last write then counts.
		if held || holds || slices.ContainsFunc(expression.Variables(), func(name string) bool { return scope.lookup(name) == nil }) {
			r.host.NoteCondition(r.inst, scope.id, expression.String(), by, held, holds)
		}
	}
}

// judge evaluates a condition. It gives up at the end of a small budget, while a full one is only tested between conditions.
func (r *Runner) judge(condition *feel.Expression, budget int) (holds, isJudged bool) {
	if budget >= StepWork {
		value, _ := r.evaluate(condition)
		return value == true, true
	}
	value, steps, _ := condition.EvalWithin((budget-r.work)/feelStepWork, r.seededScope(), r.clock())
	r.work += expressionWork + steps*feelStepWork
	return value == true, r.work < budget
}

// sinceCondition returns the origin of a token that has found the condition of its wait true.
func (r *Runner) sinceCondition(w *Wait, own Origin) Origin {
	if r.conditions.runBefore <= maxJudgedRun {
		r.judgeWrites(StepWork)
	}
	condition := w.element.Trigger.Condition
	for scope := w.token; scope != nil; scope = scope.parent {
		if slices.ContainsFunc(condition.Variables, func(name string) bool { return w.token.propagatesTo(name) == scope }) {
			own = r.host.SinceCondition(r.inst, scope.id, condition.Expression.String(), own)
		}
	}
	return own
}

func byIndex(a, b *bpmn.Element) int { return cmp.Compare(a.Index, b.Index) }
