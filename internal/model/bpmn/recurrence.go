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
	for host, catch := range p.messageCatches() {
		name := catch.StaticName()
		again := catchesOf[name]+catchesOf[""] > 1
		if name == "" {
			again = all > 1
		}
		for scope := host.Scope; scope != nil; scope = scope.Scope {
			again = again || cyclic[scope] || scope.Kind == MultiInstance || scope.Kind == AdHocSubProcess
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
		for _, f := range e.Outgoing {
			connect(e, f.Target)
		}
		for _, event := range slices.Concat(e.Catches, e.Handlers) {
			if event.Kind == BoundaryEvent {
				connect(e, event)
			}
		}
	}
	for _, e := range slices.Concat(beforeAnyCycle(p, forwards), beforeAnyCycle(p, backwards)) {
		delete(cyclic, e)
	}
	return cyclic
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
