package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A timer need not wait for the catalog.
//
// The problem: results wait while a path waits for the version of a decision or a form; see backlog. That can last as long
// as the catalog is down, and a timer must move its instance on all the same.
//
// A timer brings no variables, and a task that is still waiting when it falls due has taken time, as a job does. So the
// timer's path goes on beside that task. It may write variables, so the task first keeps those that it sees, as its held result.

// maxKeptBytes bounds the variables that the waiting tasks keep for one timer. Beyond that the timer waits.
const maxKeptBytes = api.MaxRequestVariables

// passCatalogWaits lets a timer that is about to fire go on, if the instance is behind only because it waits for the catalog.
func (r *Runner) passCatalogWaits(timer *Wait) {
	inst := r.inst
	if !inst.awaitsCatalog() || inst.hasWorkLeft(false) {
		return
	}
	inst.loadAll()
	r.earlierWork += len(inst.waits)
	var kept []write
	size := 0
	for _, w := range inst.waits {
		if w.Kind != DecisionWait && w.Kind != FormWait {
			continue
		}
		// An overdue timer would have been ahead of the task, or behind its answer, if it had fired on time.
		if w.OpenedAt >= max(timer.DueAt, timer.OpenedAt) || timer.Repeats() && r.leadsTo(timer.element, w.element) {
			return
		}
		isEnded := timer.IsDeadline() && w.token.within(timer.token)
		if w.token.held == nil && !isEnded {
			kept = append(kept, write{w.token, orEmptyDocument(w.token.visible())})
			size += len(kept[len(kept)-1].doc)
		}
		if size > maxKeptBytes || size > 0 && !inst.hasRoom(size) {
			r.earlierWork += size / bytesPerWork
			return
		}
	}
	before := r.work
	for _, k := range kept {
		r.emitAbout(k.scope, &event{kind: variablesKept, variables: k.doc, destination: toHeld})
	}
	r.earlierWork += r.work - before
	r.work = before
	r.behind = false
}

func orEmptyDocument(doc []byte) []byte {
	if len(doc) == 0 {
		return []byte("{}")
	}
	return doc
}

// leadsTo reports whether the path of a cycle can reach a task. Each occurrence would then stop at that task anyway,
// after overwriting what the path of the one before it has yet to read.
func (r *Runner) leadsTo(catch, task *bpmn.Element) bool {
	if !task.Within(catch.Scope) {
		return false
	}
	flows := towards(task, catch.Scope).Incoming
	if len(flows) == 0 {
		return false
	}
	upstream := upstreamOf(flows)
	r.earlierWork += feelStepWork * len(upstream)
	return upstream[catch]
}

// asEntered returns a token that sees the variables which t has kept, or t itself if no timer has passed it.
func (t *token) asEntered() *token {
	if t.held == nil {
		return t
	}
	kept := &token{element: t.element}
	kept.variables.set(t.held)
	return kept
}
