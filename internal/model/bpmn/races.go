package bpmn

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxRaceSteps bounds the search for races in one file, which is quadratic at worst. Beyond it no more are found.
const maxRaceSteps = 2_000_000

// DecisionReads reports whether a decision may read a variable.
type DecisionReads func(decisionID, variable string) bool

// A raceFinder looks for a path that writes a variable and reads it later, while another may write it in between.
// It knows only what the model says, and so nothing of what workers, people and called processes read and write.
type raceFinder struct {
	*parser
	decisionReads DecisionReads
	steps         int
	warned        map[write]bool
	// inside has the elements that are directly in each scope.
	inside map[*Element][]*Element
}

// A variable is a name in the scope that holds it.
type variable struct {
	name  string
	scope *Element
}

type write struct {
	by *Element
	variable
}

func (r *raceFinder) spend(steps int) bool {
	r.steps += steps
	return r.steps <= maxRaceSteps
}

func (r *raceFinder) search(process *Process) {
	r.inside = map[*Element][]*Element{}
	for _, e := range process.Elements[1:] {
		r.inside[e.Scope] = append(r.inside[e.Scope], e)
	}
	for _, e := range process.Elements[1:] {
		if e.Kind == MultiInstance && !e.Loop.Sequential && e.Loop.Activity.IsScope() {
			r.searchItems(e)
		}
		if len(e.Outgoing) > 1 && e.Kind != ExclusiveGateway && e.Kind != EventGateway {
			r.searchPaths(e)
		}
		if e.Kind == EventSubProcess && e.Start.NonInterrupting && len(e.Listeners.On(api.ListenerEvent_START)) > 0 {
			r.warn(r.byID[e.ID], "while its start listener runs, other paths may change the event's variables, and a worker that returns one "+
				"unchanged then undoes that change: have workers return only what they change, under other names than the event's")
		}
	}
}

func (r *raceFinder) searchItems(body *Element) {
	activity := body.Loop.Activity
	for _, w := range r.writesIn(r.inside[activity]) {
		if !body.Within(w.scope) {
			continue
		}
		reader := r.laterReader(w, activity, nil)
		if reader == nil && r.readsIn(w.variable, activity, append(sources(activity.Outputs), body.Loop.Result)...) {
			reader = body
		}
		r.warnOfRace(w, reader, fmt.Sprintf("another item of %.60q", body.ID), fmt.Sprintf("make it local with an input mapping on %.60q", body.ID))
	}
}

func (r *raceFinder) searchPaths(fork *Element) {
	// What several of the flows lead to is no longer one of the paths.
	paths := make([][]*Element, len(fork.Outgoing))
	leadingTo := map[*Element]int{}
	for i, flow := range fork.Outgoing {
		paths[i] = r.reach([]*Element{flow.Target}, func(e *Element) bool { return e != fork })
		for _, e := range paths[i] {
			leadingTo[e]++
		}
	}
	isOnOnePath := func(e *Element) bool { return leadingTo[e] == 1 }
	writes := make([][]write, len(paths))
	writers := map[variable][]int{}
	for i, path := range paths {
		writes[i] = r.writesIn(slices.DeleteFunc(path, func(e *Element) bool { return !isOnOnePath(e) }))
		for _, w := range writes[i] {
			if others := writers[w.variable]; len(others) == 0 || others[len(others)-1] != i {
				writers[w.variable] = append(others, i)
			}
		}
	}
	for _, w := range slices.Concat(writes...) {
		if len(writers[w.variable]) > 1 {
			reader := r.laterReader(w, fork.Scope, isOnOnePath)
			r.warnOfRace(w, reader, fmt.Sprintf("another path from %.60q", fork.ID), "give each path a variable of its own")
		}
	}
}

func (r *raceFinder) warnOfRace(w write, reader *Element, rival, remedy string) {
	if reader != nil && !r.warned[w] {
		r.warned[w] = true
		r.warn(r.byID[w.by.ID], fmt.Sprintf("it writes %.60q, which %s can overwrite before %.60q reads it: %s", w.name, rival, reader.ID, remedy))
	}
}

// reach returns the first elements and those that they lead to, as far as they are admitted.
func (r *raceFinder) reach(first []*Element, admits func(*Element) bool) (found []*Element) {
	seen := map[*Element]bool{}
	for queue := first; len(queue) > 0 && r.spend(1); queue = queue[1:] {
		if e := queue[0]; !seen[e] && admits(e) {
			seen[e] = true
			found = append(found, e)
			queue = append(queue, successors(e)...)
		}
	}
	return found
}

func successors(e *Element) (next []*Element) {
	for _, flow := range e.Outgoing {
		next = append(next, flow.Target)
	}
	for _, catch := range slices.Concat(e.Catches, e.Handlers) {
		if catch.Kind == BoundaryEvent {
			next = append(next, catch)
		}
	}
	return next
}

// withContents returns some elements and all that is inside them.
func (r *raceFinder) withContents(elements []*Element) []*Element {
	all := slices.Clone(elements)
	for i := 0; i < len(all); i++ {
		if !r.spend(1 + len(all[i].Inputs) + len(all[i].Outputs)) {
			return nil
		}
		all = append(all, r.inside[all[i]]...)
	}
	return all
}

func (r *raceFinder) writesIn(elements []*Element) (writes []write) {
	for _, e := range r.withContents(elements) {
		switch {
		case len(e.Outputs) > 0 && e.Scope.Kind == MultiInstance: // These stay with the item.
		case len(e.Outputs) > 0:
			for _, m := range e.Outputs {
				writes = append(writes, write{e, r.resolve(m.Target[0], e.Scope)})
			}
		case e.Script != nil:
			writes = append(writes, write{e, r.resolve(e.Script.Result, e)})
		case e.Decision != nil:
			writes = append(writes, write{e, r.resolve(e.Decision.Result, e)})
		}
	}
	return writes
}

// resolve finds the variable that a name stands for at an element.
func (r *raceFinder) resolve(name string, at *Element) variable {
	for at.Scope != nil && r.spend(1+len(at.Inputs)/8) && !declares(at, name) {
		at = at.Scope
	}
	return variable{name, at}
}

func declares(e *Element, name string) bool {
	if loop := e.Scope.Loop; loop != nil && (name == loop.Item || len(loop.ResultPath) > 0 && name == loop.ResultPath[0]) {
		return true
	}
	return slices.ContainsFunc(e.Inputs, func(m Mapping) bool { return m.Target[0] == name })
}

// laterReader returns an element that reads what was written, later on the writer's own way through a scope. Directly in that
// scope it looks only at the elements that are admitted, or at all if admits is nil.
func (r *raceFinder) laterReader(w write, scope *Element, admits func(*Element) bool) *Element {
	for at := w.by; at != scope; at = at.Scope {
		if at != w.by && r.readsIn(w.variable, at, sources(at.Outputs)...) {
			return at
		}
		later := r.reach(successors(at), func(e *Element) bool { return e != at && (e.Scope != scope || admits == nil || admits(e)) })
		for _, e := range r.withContents(later) {
			if r.reads(e, w.variable) {
				return e
			}
		}
	}
	return nil
}

func (r *raceFinder) reads(e *Element, v variable) bool {
	onEntry := sources(e.Inputs)
	own := sources(e.Outputs)
	for _, flow := range e.Outgoing {
		onEntry = append(onEntry, flow.Condition)
	}
	if e.Loop != nil {
		onEntry = append(onEntry, e.Loop.Items)
	}
	if e.Script != nil {
		own = append(own, e.Script.Expression)
	}
	if e.Job != nil {
		own = append(own, e.Job.Type.Expression, e.Job.Priority.Expression, e.Job.FairnessKey.Expression)
	}
	if t := e.Trigger; t != nil {
		own = append(own, t.Name.Expression, t.CorrelationKey.Expression, t.Time.Expression)
	}
	if t := e.UserTask; t != nil {
		own = append(own, t.Assignee.Expression, t.CandidateUsers.Expression, t.CandidateGroups.Expression, t.DueDate.Expression)
	}
	// An output mapping of a task most likely reads the task's own result.
	if e.Job != nil || e.UserTask != nil || e.Call != nil || e.Trigger != nil || e.Script != nil && e.Script.Result == v.name || e.Decision != nil && e.Decision.Result == v.name {
		own = own[len(e.Outputs):]
	}
	return r.readsIn(v, e.Scope, onEntry...) || r.readsIn(v, e, own...) ||
		e.Decision != nil && r.decisionReads(e.Decision.ID.Static, v.name) && r.resolve(v.name, e) == v
}

// readsIn reports whether any of some expressions, which may be nil, reads a variable when it is evaluated at an element.
func (r *raceFinder) readsIn(v variable, at *Element, expressions ...*feel.Expression) bool {
	return slices.ContainsFunc(expressions, func(e *feel.Expression) bool {
		if e == nil {
			return false
		}
		_, found := slices.BinarySearch(e.Variables(), v.name)
		return found
	}) && r.resolve(v.name, at) == v
}

func sources(mappings []Mapping) (expressions []*feel.Expression) {
	for _, m := range mappings {
		expressions = append(expressions, m.Source.Expression)
	}
	return expressions
}
