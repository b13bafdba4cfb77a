package bpmn

import "slices"

// Goals is a set of things that an instance can reach without further input. A reply need not wait
// for work that can reach none of them, which may be work that never ends.
type Goals uint8

// The goals. ToThrow, ToChild and ToParent matter because another instance may then open a wait.
const (
	// ToSignal is the opening of a wait for a signal.
	ToSignal Goals = 1 << iota
	// ToChild is a call, or the termination of one.
	ToChild
	// ToParent is the instance's end, or a throw that may leave it.
	ToParent
	// ToMessage is the opening of a wait for a message.
	ToMessage
	// ToThrow is the throw of a signal.
	ToThrow

	GoalCount = iota
)

const (
	// ToWait has the goals that concern the next message or signal that a client sends.
	ToWait = ToSignal | ToMessage | ToThrow
	// AllGoals has every goal.
	AllGoals Goals = 1<<GoalCount - 1
)

// A moment is a node of the graph that markGoals searches: the activation or the end of an element,
// the check of a scope's joins, or an update from a child of the element or of one inside it.
type moment struct {
	element *Element
	what    string
}

func entering(e *Element) moment { return moment{e, "enter"} }
func ending(e *Element) moment   { return moment{e, "end"} }
func joining(e *Element) moment  { return moment{e, "join"} }
func hearing(e *Element) moment  { return moment{e, "hear"} }

// changing is a write of any variable in the instance.
var changing = moment{nil, "change"}

// markGoals sets EntryLeads, Leads and the marks that follow from the same graph. It is conservative:
// it may include a goal that cannot be reached, which only delays a reply, but it never misses one.
func markGoals(p *Process) {
	causes := map[moment][]moment{}
	effects := map[moment][]moment{}
	goals := map[Goals][]moment{ToParent: {ending(p.Elements[0])}}
	// The targets of throws and compensations are not analysed, so all candidates are assumed.
	var jumps []moment
	leads := func(cause, effect moment) {
		causes[effect] = append(causes[effect], cause)
		effects[cause] = append(effects[cause], effect)
	}
	p.Elements[0].handlings(leads)
	for _, e := range p.Elements[1:] {
		e.consequences(leads)
		if p.Watched != nil {
			e.changes(leads)
		}
		if awaitsSignal(e) {
			goals[ToSignal] = append(goals[ToSignal], entering(e))
		}
		if awaitsMessage(e) {
			goals[ToMessage] = append(goals[ToMessage], entering(e))
		}
		if e.Kind == SignalThrow {
			goals[ToThrow] = append(goals[ToThrow], entering(e))
		}
		if e.Kind == CallActivity {
			goals[ToChild] = append(goals[ToChild], entering(e))
		}
		if e.Kind == Throw || e.Kind == Compensate {
			jumps = append(jumps, entering(e))
		}
		if e.Entry != nil && e.Kind != InclusiveGateway && e.Scope.Kind != MultiInstance && !e.isActivatable() {
			jumps = append(jumps, entering(e), ending(e))
		}
	}
	goals[ToChild] = append(goals[ToChild], callTerminations(p)...)
	for _, goal := range []Goals{ToSignal, ToChild, ToParent, ToMessage, ToThrow} {
		if len(goals[goal]) > 0 {
			p.Leads |= goal
			markBackwards(goal, append(goals[goal], jumps...), causes)
		}
	}
	markEnders(p, effects)
	p.ThrowsForEver = p.Leads&ToThrow != 0 && throwsForEver(p)
}

// callTerminations returns the moments that may terminate a call on another path.
func callTerminations(p *Process) (moments []moment) {
	hasCall := map[*Element]bool{}
	for _, e := range p.Elements {
		for scope := e.Scope; e.Kind == CallActivity && scope != nil; scope = scope.Scope {
			hasCall[scope] = true
		}
	}
	for _, e := range p.Elements {
		if hasCall[e.abortedScope()] {
			moments = append(moments, entering(e))
		}
		if hasCall[e.Scope] && e.Scope.cancelsRemaining() {
			moments = append(moments, ending(e))
		}
	}
	return moments
}

// connected returns some moments, and all that a graph leads to from them.
func connected(moments []moment, graph map[moment][]moment) map[moment]bool {
	moments = slices.Clone(moments)
	seen := map[moment]bool{}
	for n := 0; n < len(moments); n++ {
		if m := moments[n]; !seen[m] {
			seen[m] = true
			moments = append(moments, graph[m]...)
		}
	}
	return seen
}

func markBackwards(goal Goals, moments []moment, causes map[moment][]moment) {
	for m := range connected(moments, causes) {
		switch e := m.element; m {
		case entering(e):
			e.EntryLeads |= goal
		case ending(e), hearing(e):
			e.Leads |= goal
		}
	}
}

// ListensAtStart reports whether a call of the process may reach ToWait in
// its child, without anything from outside.
func (p *Process) ListensAtStart() bool { return p.NoneStart != nil && p.listensAfter(p.NoneStart) }

// ListensAfterCall is like ListensAtStart for a child's end or throw, in its parent. In a parent that is too full
// to take the message of a non-interrupting event, any call's end may make the room for that event's path.
func (p *Process) ListensAfterCall() bool {
	listensGivenRoom := slices.ContainsFunc(p.Elements, func(e *Element) bool {
		return e.NonInterrupting && e.Trigger != nil && e.Trigger.Kind == Message && e.Leads&ToWait != 0
	})
	return slices.ContainsFunc(p.Elements, func(e *Element) bool { return e.Kind == CallActivity && (listensGivenRoom || e.Leads&ToWait != 0) })
}

func (p *Process) listensAfter(start *Element) bool {
	root := p.Elements[0]
	return start.Leads&ToWait != 0 || awaitsSignal(root) || awaitsMessage(root)
}

func awaitsSignal(e *Element) bool {
	return slices.ContainsFunc(e.Catches, func(c *Element) bool { return c.Trigger.Kind == Signal })
}

func awaitsMessage(e *Element) bool {
	return slices.ContainsFunc(e.Catches, func(c *Element) bool { return c.Trigger.Kind == Message })
}

// consequences calls leads for each moment that one of e's moments can cause without further input.
func (e *Element) consequences(leads func(cause, effect moment)) {
	switch {
	case e.Start != nil:
		leads(entering(e), ending(e.Start))
	case e.Loop != nil:
		leads(entering(e), entering(e.Loop.Activity))
		leads(ending(e.Loop.Activity), entering(e.Loop.Activity))
		leads(entering(e), ending(e))
	case e.AdHoc != nil:
		leads(entering(e), entering(e.AdHoc.Path))
	case e.Kind == CallActivity: // Its child may end, or throw, as it starts.
		leads(entering(e), hearing(e))
		leads(hearing(e), ending(e))
	case !slices.Contains([]Kind{JobTask, HumanTask, ReceiveTask, CatchEvent, EventGateway}, e.Kind):
		leads(entering(e), ending(e))
	}
	if e.Kind == CallActivity || e.IsScope() {
		leads(hearing(e), hearing(e.Scope))
		e.handlings(leads)
	}
	for _, catch := range e.Catches {
		if catch.Trigger.Kind == Message { // It may be in the inbox already.
			leads(entering(e), ending(catch))
		}
	}
	for _, f := range e.Outgoing {
		leads(ending(e), entering(f.Target))
	}
	if len(e.Outgoing) == 0 {
		leads(ending(e), ending(e.Scope))
	}
	if e.isActivatable() {
		leads(entering(e.Scope), entering(e))
	}
	if e.StartsEventSubProcess() {
		leads(ending(e), entering(e.Scope))
	}
	// Any join of the scope may have been waiting for e, or for what it interrupts.
	leads(ending(e), joining(e.Scope))
	if e.Kind == InclusiveGateway && e.Entry != nil {
		leads(joining(e.Scope), entering(e))
	}
}

// changes is consequences for a process with conditional events. Any element may write a variable, and
// any write may trigger any such event.
func (e *Element) changes(leads func(cause, effect moment)) {
	leads(entering(e), changing)
	leads(ending(e), changing)
	if e.condition() != nil {
		leads(changing, entering(e))
		leads(changing, ending(e))
	}
}

func (e *Element) handlings(leads func(cause, effect moment)) {
	for _, handler := range e.Handlers {
		leads(hearing(e), ending(handler))
	}
}
