package bpmn

import (
	"iter"
	"slices"
)

// markRecurrences sets Recurs and RecursAfterMessage. It may mark too much, and it does not compare
// correlation keys.
func markRecurrences(p *Process) {
	catchesOf := map[string]int{}
	all := 0
	for _, catch := range p.messageCatches() {
		catchesOf[catch.StaticName()]++
		all++
	}
	if all == 0 {
		return
	}
	cyclic := cyclicElements(p)
	multiplied := multipliedElements(p, cyclic)
	for host, catch := range p.messageCatches() {
		name := catch.StaticName()
		again := catchesOf[name]+catchesOf[""] > 1
		if name == "" {
			again = all > 1
		}
		again = again || multiplied[host]
		for scope := host.Scope; scope != nil; scope = scope.Scope {
			again = again || cyclic[scope] || multiplied[scope] || scope.Kind == MultiInstance || scope.Kind == AdHocSubProcess
		}
		// The path of an event subprocess goes on from the scope that it has interrupted.
		exit := catch
		if catch.Kind == StartEvent {
			exit = host
		}
		catch.Recurs = again || cyclic[host]
		catch.RecursAfterMessage = again || cyclic[host] && slices.ContainsFunc(exit.Outgoing, func(f *Flow) bool { return cyclic[f.Target] })
	}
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

// cyclicElements returns the elements that lie on a cycle of sequence flows and boundary events, or between two cycles.
func cyclicElements(p *Process) map[*Element]bool {
	forwards := map[*Element][]*Element{}
	backwards := map[*Element][]*Element{}
	connect := func(from, to *Element) {
		forwards[from] = append(forwards[from], to)
		backwards[to] = append(backwards[to], from)
	}
	cyclic := map[*Element]bool{}
	for _, e := range p.Elements {
		cyclic[e] = true
		for _, next := range e.successors() {
			connect(e, next)
		}
	}
	for _, e := range slices.Concat(beforeAnyCycle(p, forwards), beforeAnyCycle(p, backwards)) {
		delete(cyclic, e)
	}
	return cyclic
}

// successors returns the targets of an element's sequence flows, and its boundary events.
func (e *Element) successors() (next []*Element) {
	for _, f := range e.Outgoing {
		next = append(next, f.Target)
	}
	for _, event := range slices.Concat(e.Catches, e.Handlers) {
		if event.Kind == BoundaryEvent {
			next = append(next, event)
		}
	}
	return next
}

// multipliedElements returns the elements that more than one token may reach in one run of their scope.
// It may return too many. A token can only become several at a fork or a non-interrupting event, and several can then
// reach one element in two ways: what makes them happens again, or their paths merge without a join.
func multipliedElements(p *Process, cyclic map[*Element]bool) map[*Element]bool {
	var forks, multipliers []*Element
	for _, e := range p.Elements {
		if e.NonInterrupting && e.Trigger.Kind != Duration && e.Trigger.Kind != Date {
			if e.StartsEventSubProcess() {
				multipliers = append(multipliers, e.Scope)
			} else {
				multipliers = append(multipliers, e)
			}
		}
		if e.Undo != nil && cyclic[e] {
			multipliers = append(multipliers, e.Undo)
		}
		if next := e.concurrentSuccessors(); cyclic[e] {
			multipliers = append(multipliers, next...)
		} else {
			forks = append(forks, next...)
		}
	}
	forked := downstreamOf(forks)
	for _, e := range p.Elements {
		joins := e.Kind == ParallelGateway || e.Kind == InclusiveGateway
		if forked[e] && len(e.Incoming) > 1 && !joins {
			multipliers = append(multipliers, e)
		}
	}
	return downstreamOf(multipliers)
}

// concurrentSuccessors returns the successors that may get a token while another does too, or while e keeps its own.
func (e *Element) concurrentSuccessors() []*Element {
	splits := len(e.Outgoing) > 1 && e.Kind != ExclusiveGateway && e.Kind != EventGateway
	return slices.DeleteFunc(e.successors(), func(next *Element) bool {
		if next.Kind == BoundaryEvent {
			return !next.NonInterrupting
		}
		return !splits
	})
}

// downstreamOf returns some elements, all that follow them, and the compensation handlers of those.
func downstreamOf(sources []*Element) map[*Element]bool {
	reached := map[*Element]bool{}
	for n := 0; n < len(sources); n++ {
		if e := sources[n]; !reached[e] {
			reached[e] = true
			sources = append(sources, e.successors()...)
			if e.Undo != nil {
				sources = append(sources, e.Undo)
			}
		}
	}
	return reached
}

// beforeAnyCycle returns the elements that no cycle of a graph leads to, by Kahn's algorithm.
func beforeAnyCycle(p *Process, next map[*Element][]*Element) []*Element {
	incoming := map[*Element]int{}
	for _, e := range p.Elements {
		for _, target := range next[e] {
			incoming[target]++
		}
	}
	sorted := slices.DeleteFunc(slices.Clone(p.Elements), func(e *Element) bool { return incoming[e] > 0 })
	for n := 0; n < len(sorted); n++ {
		for _, target := range next[sorted[n]] {
			incoming[target]--
			if incoming[target] == 0 {
				sorted = append(sorted, target)
			}
		}
	}
	return sorted
}
