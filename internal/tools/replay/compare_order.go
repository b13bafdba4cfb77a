package replay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// The problem: once a candidate is ahead of the record or behind it, the times of two moves no longer tell their order.
//
// The sequence flows that were taken do, whatever the times. Two runs have the same order if each element comes directly
// after the same ones, apart from the new elements that every instance may pass. A new branch beside the recorded path may
// also lead from one element to any that came after it anyway. In a loop, that must also hold for each turn by itself.

// A flowGraph has the targets of the flows that an instance has taken from each element.
type flowGraph map[string][]string

// A course is where the runs of an instance's elements have led.
type course struct {
	flows flowGraph
	// turns has the targets of each run of an element, in order. An interrupting boundary event counts as a run of its activity too.
	turns map[string][][]string
	// hasForked says that two tokens may have been under way at once.
	hasForked bool
}

func (m *member) course() (course, error) {
	departures, err := m.Departures(m.steps)
	c := course{flows: flowGraph{}, turns: map[string][][]string{}}
	for _, d := range departures {
		var targets []string
		for _, flow := range d.Flows {
			if flow.Source == nil {
				continue
			}
			targets = append(targets, flow.Target.ID)
			if !slices.Contains(c.flows[flow.Source.ID], flow.Target.ID) {
				c.flows[flow.Source.ID] = append(c.flows[flow.Source.ID], flow.Target.ID)
			}
		}
		from := d.From
		c.turns[from.ID] = append(c.turns[from.ID], targets)
		if host := from.AttachedTo; host != nil && !from.NonInterrupting {
			c.turns[host.ID] = append(c.turns[host.ID], []string{from.ID})
		}
		c.hasForked = c.hasForked || len(targets) > 1 || from.NonInterrupting || from.AdHoc != nil || from.Loop != nil && !from.Loop.Sequential
	}
	return c, err
}

// varies reports whether the runs of an element have led to different ones.
func (c course) varies(id string) bool {
	return slices.ContainsFunc(c.turns[id], func(targets []string) bool { return !slices.Equal(targets, c.turns[id][0]) })
}

// after returns the elements to which flows lead from one, directly or through those that passes admits.
func (g flowGraph) after(from string, passes func(id string) bool) map[string]bool {
	return g.from(g[from], passes)
}

// from is like after, but begins with the targets of the first flows.
func (g flowGraph) from(targets []string, passes func(id string) bool) map[string]bool {
	reached := map[string]bool{}
	for next := slices.Clone(targets); len(next) > 0; next = next[1:] {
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
	ourCourse, ourErr := m.course()
	theirCourse, theirErr := twin.course()
	ours := ourCourse.flows
	theirs := theirCourse.flows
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
	return cmp.Or(uncertainty, compareTurns(twin.Model, ourCourse, theirCourse, isPassed))
}

// compareTurns finds a run of a recorded element that has led elsewhere, although its runs together have not.
func compareTurns(model *bpmn.Process, ours, theirs course, isPassed func(id string) bool) *Finding {
	for _, e := range model.Elements {
		if !theirs.varies(e.ID) {
			continue
		}
		for turn := range min(len(theirs.turns[e.ID]), len(ours.turns[e.ID])) {
			next := ours.flows.from(ours.turns[e.ID][turn], isPassed)
			for id := range next {
				if isPassed(id) && ours.varies(id) {
					return undecided(model.ID, e.ID, "a new gateway chooses after it, so replay cannot tell whether each turn goes the same way")
				}
			}
			switch {
			case !slices.ContainsFunc(theirs.turns[e.ID][turn], func(id string) bool { return !next[id] }):
			case theirs.hasForked:
				return undecided(model.ID, e.ID, "its runs go their ways in another order, and replay cannot tell whether only parallel paths have overtaken each other")
			default:
				return different(model.ID, e.ID, "its turns go their ways in another order")
			}
		}
	}
	return nil
}
