package bpmn

import "iter"

// markEndedByTimer sets EndedByTimer. effects has the moments that each moment can cause.
func markEndedByTimer(p *Process, effects map[moment][]moment) {
	var firings []moment
	for _, e := range p.Elements {
		for _, catch := range e.Catches {
			if kind := catch.Trigger.Kind; kind == Duration || kind == Date || kind == Cycle {
				firings = append(firings, ending(catch))
			}
		}
	}
	reached := connected(firings, effects)
	aborted := map[*Element]bool{}
	for _, e := range p.Elements[1:] {
		if reached[entering(e)] {
			aborted[e.abortedScope()] = true
		}
		if reached[ending(e)] && e.Scope.cancelsRemaining() {
			aborted[e.Scope] = true
		}
	}
	for _, e := range p.Elements {
		for scope := e.Scope; e.Kind == CallActivity && scope != nil; scope = scope.Scope {
			e.EndedByTimer = e.EndedByTimer || aborted[scope]
		}
	}
}

// cancelsRemaining reports whether e has a completion condition, by which the end of one of its
// children may end the others.
func (e *Element) cancelsRemaining() bool {
	switch e.Kind {
	case MultiInstance:
		return e.Loop.Until != nil && !e.Loop.Sequential
	case AdHocSubProcess:
		return e.AdHoc.Until != nil && e.AdHoc.CancelRemaining
	}
	return false
}

// abortedScope returns the outermost scope whose other paths e may end, or nil. The catchers of errors
// and escalations are not analysed, so a throw may end the whole process.
func (e *Element) abortedScope() *Element {
	if e.condition() != nil && !e.NonInterrupting {
		// An event subprocess ends what is beside it. So may a boundary event, or one after a gateway.
		if e.StartsEventSubProcess() {
			return e.Scope.Scope
		}
		return e.Scope
	}
	switch e.Kind {
	case TerminateEnd:
		return e.Scope
	case Throw:
		root := e
		for root.Scope != nil {
			root = root.Scope
		}
		return root
	}
	return nil
}

// messageCatches yields each element that catches a message, with the element during which it waits.
func (p *Process) messageCatches() iter.Seq2[*Element, *Element] {
	return func(yield func(host, catch *Element) bool) {
		for _, host := range p.Elements {
			for _, catch := range host.Catches {
				if catch.Trigger.Kind == Message && !yield(host, catch) {
					return
				}
			}
		}
	}
}
