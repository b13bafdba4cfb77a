package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

// chooseFlow returns the position, from 1, of the flow that an exclusive gateway
// takes, or zero if it has none.
func (r *Runner) chooseFlow(t *token) (uint64, *failure) {
	r.scope.reset(t)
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

// mustJoin reports whether the arrival has to wait at its target: a parallel gateway that still
// lacks a token on another flow, or a joining inclusive gateway.
func (a arrival) mustJoin() bool {
	if target := a.flow.Target; target.Kind != bpmn.ParallelGateway {
		return target.Kind == bpmn.InclusiveGateway && target.Entry != nil && a.flow != target.Entry
	}
	for _, flow := range a.flow.Target.Incoming {
		if flow != a.flow && a.scope.joined[flow.Index] == 0 {
			return true
		}
	}
	return false
}

// consumeJoined takes a token from each of the other flows into a parallel gateway.
func (a arrival) consumeJoined() {
	if a.flow.Target.Kind != bpmn.ParallelGateway {
		return
	}
	for _, flow := range a.flow.Target.Incoming {
		if flow != a.flow {
			a.scope.addJoined(flow.Index, -1)
		}
	}
}

func (t *token) addJoined(flow, count int) {
	if t.joined == nil {
		t.joined = map[int]int{}
	}
	t.children += count
	t.joined[flow] += count
	if t.joined[flow] == 0 {
		delete(t.joined, flow)
	}
}
