package bpmn

import "slices"

// A moment is a node of the graph that markReach searches: the activation or the end of an element,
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

// markReach sets the marks that depend on what an instance can reach without further input. It may mark too much, but never too little.
func markReach(p *Process) {
	causes := map[moment][]moment{}
	effects := map[moment][]moment{}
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
	}
	markLeadsToMessage(p, causes)
	markEndedByTimer(p, effects)
	markAwaitedOnce(p)
}

func markLeadsToMessage(p *Process, causes map[moment][]moment) {
	var openings []moment
	for host := range p.messageCatches() {
		openings = append(openings, entering(host))
	}
	if openings == nil {
		return
	}
	// The targets of throws and compensations are not analysed, so all candidates are assumed.
	for _, e := range p.Elements[1:] {
		if e.Kind == Throw || e.Kind == Compensate {
			openings = append(openings, entering(e))
		}
		if e.Entry != nil && e.Kind != InclusiveGateway && e.Scope.Kind != MultiInstance && !e.isActivatable() {
			openings = append(openings, entering(e), ending(e))
		}
	}
	for m := range connected(openings, causes) {
		if e := m.element; m == ending(e) || m == hearing(e) {
			e.LeadsToMessage = true
		}
	}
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

// markAwaitedOnce marks the catches that are the only ones of their message's name, and that nothing in the model repeats.
// It takes paths that merge for alternatives.
func markAwaitedOnce(p *Process) {
	catches := map[string]int{}
	all := 0
	for _, catch := range p.messageCatches() {
		catches[catch.Trigger.Name.Static]++
		all++
	}
	known := map[*Element]bool{p.Elements[0]: true}
	for host, catch := range p.messageCatches() {
		isAlone := all == 1 || catches[""] == 0 && catches[catch.Trigger.Name.Static] == 1
		catch.AwaitedOnce = isAlone && !catch.NonInterrupting && host.isEnteredOnce(known)
	}
}

func (e *Element) isEnteredOnce(known map[*Element]bool) bool {
	if once, found := known[e]; found {
		return once
	}
	known[e] = false // So it is if the search comes back to it.
	switch {
	case e.NonInterrupting || e.Scope.Loop != nil || e.Scope.AdHoc != nil:
	case e.AttachedTo != nil:
		known[e] = e.AttachedTo.isEnteredOnce(known)
	case e == e.Scope.Start || len(e.Incoming) == 0 && e.Scope.Scope == nil && e.Kind == StartEvent:
		known[e] = e.Scope.isEnteredOnce(known)
	default:
		known[e] = len(e.Incoming) > 0 && !slices.ContainsFunc(e.Incoming, func(f *Flow) bool { return !f.Source.isEnteredOnce(known) })
	}
	return known[e]
}
