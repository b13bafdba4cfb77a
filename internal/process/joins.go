package process

import (
	"iter"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A token that waits at a gateway is only a count in its scope. This file shows such tokens to readers.

// A Join is the tokens that wait at one gateway in one scope.
type Join struct {
	Gateway *bpmn.Element
	// Rounds is the most that wait on one flow, and so how often they would pass the gateway.
	Tokens, Rounds int
	scope          *token
}

// Joins yields the gateways at which tokens wait, scope by scope.
func (inst *Instance) Joins() iter.Seq[Join] {
	return func(yield func(Join) bool) {
		for scope := range inst.Scopes() {
			for _, j := range scope.token.joins(inst.Model) {
				if !yield(j) {
					return
				}
			}
		}
	}
}

func (t *token) joins(model *bpmn.Process) (joins []Join) {
	if len(t.joined) == 0 {
		return nil
	}
	positions := map[*bpmn.Element]int{}
	for _, flow := range slices.Sorted(maps.Keys(t.joined)) {
		gateway := model.Flows[flow].Target
		if _, known := positions[gateway]; !known {
			positions[gateway] = len(joins)
			joins = append(joins, Join{Gateway: gateway, scope: t})
		}
		j := &joins[positions[gateway]]
		j.Tokens += t.joined[flow]
		j.Rounds = max(j.Rounds, t.joined[flow])
	}
	return joins
}

// waitsAt reports whether a token of the scope t waits at a gateway.
func (t *token) waitsAt(gateway *bpmn.Element) bool {
	filled, _ := t.flowsInto(gateway)
	return len(filled) > 0
}

// maxForecast bounds the flows that one read follows in order to judge joins.
const maxForecast = 100_000

func (inst *Instance) describeJoins() (described []*api.Join) {
	var ahead forecast
	followed := 0
	for j := range inst.Joins() {
		if len(described) == api.MaxListedJoins {
			break
		}
		if ahead.scope != j.scope && followed < maxForecast {
			ahead = inst.forecast(j.scope)
			followed += len(ahead.reached)
		}
		shown := &api.Join{ElementId: j.Gateway.ID, ScopeKey: j.scope.shownKey(), Tokens: uint64(j.Tokens)}
		if ahead.scope == j.scope {
			shown.CanOpen = new(ahead.left[j.Gateway])
		}
		described = append(described, shown)
	}
	return described
}

// A forecast has all that the tokens of a scope could still do, whatever the conditions and the events turn out to be.
type forecast struct {
	scope   *token
	reached map[*bpmn.Flow]bool
	left    map[*bpmn.Element]bool
}

func (inst *Instance) forecast(scope *token) forecast {
	f := forecast{scope, map[*bpmn.Flow]bool{}, map[*bpmn.Element]bool{}}
	var todo []*bpmn.Element
	filled := map[*bpmn.Element]int{}
	reach := func(flow *bpmn.Flow) {
		if f.reached[flow] {
			return
		}
		f.reached[flow] = true
		target := flow.Target
		filled[target]++
		if target.Kind != bpmn.ParallelGateway || filled[target] >= len(target.Incoming) {
			todo = append(todo, target)
		}
	}
	for t := scope.newestChild; t != nil; t = t.older {
		if !t.termination.begun {
			todo = append(todo, t.element)
		}
	}
	for i := 0; scope.arrivals > 0 && i < len(inst.arrivals); i++ {
		if a := inst.arrivals[i]; a.scope == scope {
			reach(a.flow)
		}
	}
	for flow := range scope.joined {
		reach(inst.Model.Flows[flow])
	}
	for ; len(todo) > 0; todo = todo[1:] {
		// The start event of an event subprocess is among an element's events too, but leads nowhere in this scope.
		if e := todo[0]; !f.left[e] && e.Scope == scope.element {
			f.left[e] = true
			todo = append(append(todo, e.Catches...), e.Handlers...)
			for _, flow := range e.Outgoing {
				reach(flow)
			}
		}
	}
	return f
}
