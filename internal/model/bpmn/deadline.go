package bpmn

import (
	"iter"
	"slices"
)

// Enders is a set of things that can set off a path which ends a wait on another path. A timer
// may be behind each of them, so they are that wait's indirect deadlines.
type Enders uint8

// The enders.
const (
	// ByTimer is a timer of the same instance.
	ByTimer Enders = 1 << iota
	// ByChild is the end of a child, or an error or escalation that leaves it.
	ByChild
	// BySignal is a signal, which also counts if it ends the wait directly.
	BySignal
)

// markEnders sets EndedBy and TimersMayThrowSignals. effects has the moments that each moment can cause.
// Like markGoals, it may mark too much.
func markEnders(p *Process, effects map[moment][]moment) {
	sources := map[Enders][]moment{}
	for _, e := range p.Elements {
		if e.Kind == CallActivity {
			sources[ByChild] = append(sources[ByChild], hearing(e))
		}
		for _, catch := range e.Catches {
			switch catch.Trigger.Kind {
			case Duration, Date, Cycle:
				sources[ByTimer] = append(sources[ByTimer], ending(catch))
			case Signal:
				sources[BySignal] = append(sources[BySignal], ending(catch))
			}
		}
	}
	for ender, moments := range sources {
		markEndedBy(p, ender, connected(moments, effects))
	}
	throwsSignal := slices.ContainsFunc(p.Elements, func(e *Element) bool { return e.Kind == SignalThrow })
	p.TimersMayThrowSignals = sources[ByChild] != nil || sources[ByTimer] != nil && throwsSignal
}

// markEndedBy adds an ender to the message catches and the calls that it may end, given all the moments that it can cause.
func markEndedBy(p *Process, ender Enders, reached map[moment]bool) {
	aborted := abortedBy(p, ender, reached)
	isAborted := func(e *Element) bool {
		for e != nil && !aborted[e] {
			e = e.Scope
		}
		return e != nil
	}
	// Unless the process forks, a call is its only path, and only the events around that call wait beside it.
	endsOtherPaths := ender != ByChild || slices.ContainsFunc(p.Elements, (*Element).forks)
	for host, catch := range p.messageCatches() {
		around := catch != host && host.Kind != EventGateway
		if around && reached[ending(host)] || (around || endsOtherPaths) && isAborted(host) {
			catch.EndedBy |= ender
		}
	}
	for _, e := range p.Elements {
		// A call's own child is no deadline for it.
		if e.Kind == CallActivity && endsOtherPaths && (isAborted(e.Scope) || ender == BySignal && aborted[e]) {
			e.EndedBy |= ender
		}
	}
}

// abortedBy returns the elements in which an ender may end everything that waits.
func abortedBy(p *Process, ender Enders, reached map[moment]bool) map[*Element]bool {
	aborted := map[*Element]bool{}
	for _, e := range p.Elements {
		interrupts := func(event *Element) bool { return event != e && !event.NonInterrupting }
		bySignal := func(catch *Element) bool { return catch.Trigger.Kind == Signal && interrupts(catch) }
		if ender == BySignal && slices.ContainsFunc(e.Catches, bySignal) || ender == ByChild && reached[hearing(e)] && slices.ContainsFunc(e.Handlers, interrupts) {
			aborted[e] = true
		}
		if scope := e.abortedScope(); scope != nil && reached[entering(e)] {
			aborted[scope] = true
		}
		if e.Scope != nil && e.Scope.cancelsRemaining() && reached[ending(e)] {
			aborted[e.Scope] = true
		}
	}
	return aborted
}

// forks reports whether e can leave its instance with more than one path.
func (e *Element) forks() bool {
	switch e.Kind {
	case ExclusiveGateway, EventGateway:
		return false
	case AdHocSubProcess, Compensate:
		return true
	}
	return len(e.Outgoing) > 1 || e.NonInterrupting || e.Kind == MultiInstance && !e.Loop.Sequential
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
