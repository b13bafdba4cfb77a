package bpmn

import "slices"

// A moment is the activation or the end of an element, or the review of a scope's joins.
type moment struct {
	element *Element
	what    string
}

func entering(e *Element) moment { return moment{e, "enter"} }
func ending(e *Element) moment   { return moment{e, "end"} }
func joining(e *Element) moment  { return moment{e, "join"} }

// markChains sets LeadsToSignal. It may say so wrongly, which costs time, but never fails to.
func markChains(p *Process) {
	if !slices.ContainsFunc(p.Elements, awaitsSignal) {
		return
	}
	// opening has the moments whose step may open a signal wait, and grows backwards.
	var opening []moment
	causes := map[moment][]moment{}
	for _, e := range p.Elements[1:] {
		e.consequences(func(cause, effect moment) { causes[effect] = append(causes[effect], cause) })
		// What catches a throw, or follows a compensation, is not worked out.
		if awaitsSignal(e) || e.Kind == Throw || e.Kind == Compensate {
			opening = append(opening, entering(e))
		}
		if e.Entry != nil && e.Kind != InclusiveGateway && e.Scope.Kind != MultiInstance {
			opening = append(opening, ending(e))
		}
	}
	seen := map[moment]bool{}
	for n := 0; n < len(opening); n++ {
		if m := opening[n]; !seen[m] {
			seen[m], opening = true, append(opening, causes[m]...)
			m.element.LeadsToSignal = m.element.LeadsToSignal || m == ending(m.element)
		}
	}
}

func awaitsSignal(e *Element) bool {
	return slices.ContainsFunc(e.Catches, func(c *Element) bool { return c.Trigger.Kind == Signal })
}

// consequences reports what e's moments can lead to without anything from outside.
func (e *Element) consequences(leads func(cause, effect moment)) {
	switch {
	case e.Start != nil:
		leads(entering(e), ending(e.Start))
	case e.Loop != nil:
		leads(entering(e), entering(e.Loop.Activity))
		leads(ending(e.Loop.Activity), entering(e.Loop.Activity))
		leads(entering(e), ending(e))
	case !slices.Contains([]Kind{JobTask, HumanTask, CallActivity, DecisionTask, ReceiveTask, CatchEvent, EventGateway}, e.Kind):
		leads(entering(e), ending(e))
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
	if e.StartsEventSubProcess() {
		leads(ending(e), entering(e.Scope))
	}
	// Any join of the scope may have been waiting for e, or for what it interrupts.
	leads(ending(e), joining(e.Scope))
	if e.Kind == InclusiveGateway && e.Entry != nil {
		leads(joining(e.Scope), entering(e))
	}
}
