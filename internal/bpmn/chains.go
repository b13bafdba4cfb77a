package bpmn

import "slices"

// markChains sets LeadsToSignal. It may say so wrongly, which costs time, but never fails to.
func markChains(p *Process) {
	if !slices.ContainsFunc(p.Elements, awaitsSignal) {
		return
	}
	// opens has the elements whose activation may open a signal wait, and grows backwards.
	var opens []*Element
	sources, host := map[*Element][]*Element{}, map[*Element]*Element{}
	for _, e := range p.Elements[1:] {
		for _, f := range e.Outgoing {
			sources[f.Target] = append(sources[f.Target], e)
		}
		for _, catch := range e.Catches {
			host[catch] = e
		}
		if awaitsSignal(e) || !staysInItsScope(e) {
			opens = append(opens, e)
		}
		if leadsBeyondItsFlows(e) {
			e.LeadsToSignal, opens = true, append(opens, e)
		}
	}
	for n := 0; n < len(opens); n++ {
		for _, e := range sources[opens[n]] {
			switch {
			case e.LeadsToSignal || e.Kind == JobTask:
			case host[e] == nil:
				opens = append(opens, e)
			case e.Trigger.Kind == Message: // It may be there already.
				opens = append(opens, host[e])
			}
			e.LeadsToSignal = true
		}
	}
}

func awaitsSignal(e *Element) bool {
	return slices.ContainsFunc(e.Catches, func(c *Element) bool { return c.Trigger.Kind == Signal })
}

// leadsBeyondItsFlows reports whether the end of an element may end its scope or a
// compensation, or leave an inclusive gateway nothing to wait for.
func leadsBeyondItsFlows(e *Element) bool {
	return e.Scope.Kind != Root || e.Entry != nil || len(e.Scope.Joins) > 0
}

// staysInItsScope reports whether all that follows from an element follows its flows.
func staysInItsScope(e *Element) bool {
	switch e.Kind {
	case StartEvent, EndEvent, CatchEvent, BoundaryEvent, JobTask, ScriptTask, ReceiveTask, PassThrough, ExclusiveGateway, ParallelGateway, EventGateway,
		HumanTask, SignalThrow, CallActivity, DecisionTask:
		return true
	}
	return false
}
