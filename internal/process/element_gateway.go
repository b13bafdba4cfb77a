package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// chooseFlow returns the position, from 1, of the flow that an exclusive gateway
// takes, or zero if it has none.
func (r *Runner) chooseFlow(t *token) (uint64, *failure) {
	r.resetScope(t)
	var fallback uint64
	for i, flow := range t.element.Outgoing {
		// Only the default flow or a gateway's only flow lacks a condition.
		if flow.Condition == nil {
			fallback = uint64(i + 1)
			continue
		}
		if holds, f := r.evaluateCondition("condition", flow.Condition); holds || f != nil {
			return uint64(i + 1), f
		}
	}
	if fallback == 0 && len(t.element.Outgoing) > 0 {
		return 0, noFlow()
	}
	return fallback, nil
}

func noFlow() *failure {
	return fail(conditionError, "no condition holds and there is no default flow: change the variables so that one does")
}

// chooseFlows returns the positions of the flows that an inclusive gateway takes, a
// byte for each. It returns none if the gateway has none.
func (r *Runner) chooseFlows(t *token) (string, *failure) {
	r.resetScope(t)
	var chosen, fallback []byte
	for i, flow := range t.element.Outgoing {
		if flow.Condition == nil {
			fallback = []byte{byte(i)}
			continue
		}
		holds, f := r.evaluateCondition("condition", flow.Condition)
		if f != nil {
			return "", f
		}
		if holds {
			chosen = append(chosen, byte(i))
		}
	}
	switch {
	case len(chosen) > 1:
		return string(chosen), r.inst.admit(len(chosen))
	case chosen != nil:
		return string(chosen), nil
	case fallback == nil && len(t.element.Outgoing) > 0:
		return "", noFlow()
	}
	return string(fallback), nil
}

// openJoins fires each inclusive gateway of a scope that has nothing more to wait for. If further
// tokens wait at a gateway, they are considered when it has been entered.
func (r *Runner) openJoins(scope *token) {
	for _, gateway := range scope.element.Joins {
		if r.mayJoin(scope, gateway) {
			r.emit(&event{kind: joinOpened, element: gateway, subject: scope.id})
		}
	}
	if gateway := scope.stalledJoin(); gateway != nil {
		r.emit(&event{kind: joinOpened, element: gateway, subject: scope.id})
	}
}

// noteBypassedJoins is called as a token leaves an element. An inclusive gateway that it may now pass by has had to wait for it until now.
func (r *Runner) noteBypassedJoins(t *token) {
	e := t.element
	if len(t.parent.element.Joins) == 0 || len(e.Outgoing) < 2 && endedBy(e) == nil {
		return
	}
	for n, gateway := range t.parent.element.Joins {
		r.work += 1 + len(e.Outgoing)/tokensPerWork
		leadsAway := func(f *bpmn.Flow) bool { return f.Target != gateway && !f.Target.LeadsToJoin(n) }
		if e.LeadsToJoin(n) && slices.ContainsFunc(e.Outgoing, leadsAway) || !e.LeadsToJoin(n) && endedBy(e).LeadsToJoin(n) {
			r.arriveAtJoin(t.parent.id, gateway, false)
		}
	}
}

// endedBy returns the activity or the event-based gateway that an event ends, or nil.
func endedBy(e *bpmn.Element) *bpmn.Element {
	switch {
	case e.NonInterrupting:
		return nil
	case len(e.Incoming) == 1 && e.Incoming[0].Source.Kind == bpmn.EventGateway:
		return e.Incoming[0].Source
	}
	return e.AttachedTo
}

// openSiblingJoins is called when an event has happened, or an inclusive gateway has been entered. If that is held up, a join
// need not wait for the element that it has ended, nor the gateway's further tokens for their turn.
func (r *Runner) openSiblingJoins(id uint64) {
	if t := r.inst.running(id); t != nil && !t.element.NonInterrupting {
		r.openJoins(t.parent)
	}
}

// stalledJoin returns the first inclusive gateway that has a token, if all the tokens of the scope wait at
// gateways. None of them can move unless such a gateway stops waiting for the others.
func (t *token) stalledJoin() *bpmn.Element {
	if t.arrivals > 0 || t.hasChildTokens() {
		return nil
	}
	for _, gateway := range t.element.Joins {
		if filled, _ := t.flowsInto(gateway); len(filled) > 0 {
			return gateway
		}
	}
	return nil
}

// flowsInto divides a gateway's incoming flows into those on which a token of the scope waits, and the others.
func (t *token) flowsInto(gateway *bpmn.Element) (filled, empty []*bpmn.Flow) {
	for _, flow := range gateway.Incoming {
		if t.joined[flow.Index] > 0 {
			filled = append(filled, flow)
		} else {
			empty = append(empty, flow)
		}
	}
	return filled, empty
}

// mayJoin reports whether an inclusive gateway can fire: a token waits at it, and no other token in
// the scope can still reach one of its empty incoming flows. As in BPMN, a token that waits at another
// gateway does not count if it can also reach a flow that has a token. It belongs to a later round of a loop.
func (r *Runner) mayJoin(scope *token, gateway *bpmn.Element) bool {
	filled, empty := scope.flowsInto(gateway)
	r.work += len(gateway.Incoming)
	if len(empty) == 0 || len(filled) == 0 {
		return len(empty) == 0
	}
	upstream := upstreamOf(empty)
	r.work += feelStepWork*len(upstream) + scope.children
	r.inst.loadChildren(scope)
	for t := scope.newestChild; t != nil; t = t.older {
		if upstream[t.element] || upstream[t.standsFor()] {
			return false
		}
	}
	upstreamOfFilled := upstreamOf(filled)
	r.work += feelStepWork * len(upstreamOfFilled)
	for flow := range scope.joined {
		if other := r.inst.Model.Flows[flow].Target; upstream[other] && !upstreamOfFilled[other] {
			return false
		}
	}
	for i, left := 0, scope.arrivals; left > 0; i++ {
		r.work++
		if a := r.inst.arrivals[i]; a.scope == scope {
			if upstream[a.flow.Target] || a.flow.Target == gateway && a.flow != gateway.Entry && scope.joined[a.flow.Index] == 0 {
				return false
			}
			left--
		}
	}
	return true
}

// upstreamOf returns the elements from which some flows into one gateway can be
// reached without passing that gateway.
func upstreamOf(flows []*bpmn.Flow) map[*bpmn.Element]bool {
	found := map[*bpmn.Element]bool{}
	bpmn.WalkUpstream(flows, func(e *bpmn.Element) (isNew bool) {
		isNew = !found[e]
		found[e] = true
		return isNew
	})
	return found
}
