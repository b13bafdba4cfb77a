package replay

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// The problem: once a candidate is ahead of the record or behind it, the times of two moves no longer tell their order.
//
// The sequence flows that were taken do, whatever the times. Two runs have the same order if each element comes directly
// after the same ones, apart from the new elements that every instance may pass. A new branch beside the recorded path may
// also lead from one element to any that came after it anyway.

// A flowGraph has the targets of the flows that an instance has taken from each element.
type flowGraph map[string][]string

func (m *member) takenFlows() (flowGraph, error) {
	flows, err := m.TakenFlows(m.steps)
	g := flowGraph{}
	for _, flow := range m.Model.Flows {
		if flows[flow] && flow.Source != nil {
			g[flow.Source.ID] = append(g[flow.Source.ID], flow.Target.ID)
		}
	}
	return g, err
}

// after returns the elements to which flows lead from one, directly or through those that passes admits.
func (g flowGraph) after(from string, passes func(id string) bool) map[string]bool {
	reached := map[string]bool{}
	for next := slices.Clone(g[from]); len(next) > 0; next = next[1:] {
		if id := next[0]; !reached[id] {
			reached[id] = true
			if passes(id) {
				next = append(next, g[id]...)
			}
		}
	}
	return reached
}

// compareOrder is for two runs that have made the same moves.
func (c *comparison) compareOrder() *Finding {
	for _, m := range c.members {
		if twin := c.baseline.byKey[m.Key]; twin != nil && twin.Model != m.Model {
			if f := c.compareFlows(m, twin); f != nil {
				return f
			}
		}
	}
	return nil
}

func (c *comparison) compareFlows(m, twin *member) *Finding {
	ours, ourErr := m.takenFlows()
	theirs, theirErr := twin.takenFlows()
	if ourErr != nil || theirErr != nil {
		return undecided(m.Model.ID, "", "the flows that it has taken cannot be read")
	}
	isPassed := func(id string) bool { return twin.Model.Element(id) == nil && c.mayPass(m.Model.Element(id)) }
	// Only at a parallel gateway does every way in lead to every way out.
	isCertain := func(id string) bool {
		return isPassed(id) && (len(ours[id]) == 1 || len(m.Model.Element(id).Incoming) == 1 || m.Model.Element(id).Kind == bpmn.ParallelGateway)
	}
	var uncertainty *Finding
	for _, e := range twin.Model.Elements {
		next := ours.after(e.ID, isPassed)
		for _, id := range theirs[e.ID] {
			if !next[id] {
				return different(m.Model.ID, id, "only the record reaches it straight from "+e.ID)
			}
		}
		maps.DeleteFunc(next, func(id string, _ bool) bool { return isPassed(id) || slices.Contains(theirs[e.ID], id) })
		if len(next) == 0 {
			continue
		}
		later := theirs.after(e.ID, func(string) bool { return true })
		for _, id := range slices.Sorted(maps.Keys(next)) {
			switch {
			case later[id]:
			case ours.after(e.ID, isCertain)[id]:
				return different(m.Model.ID, id, "only the candidate reaches it from "+e.ID)
			case uncertainty == nil:
				uncertainty = undecided(m.Model.ID, id, "several paths share a new gateway, so replay cannot tell whether it comes after "+e.ID)
			}
		}
	}
	return uncertainty
}
