package bpmn

// markRecurrences sets Recurs. A depth-first search finds a back edge in every cycle, and the element that it leads to is marked.
func markRecurrences(p *Process) {
	successors := make([][]*Element, len(p.Elements))
	for _, e := range p.Elements {
		e.Recurs = e.NonInterrupting
		for _, flow := range e.Outgoing {
			successors[e.Index] = append(successors[e.Index], flow.Target)
		}
		if activity := e.AttachedTo; activity != nil {
			successors[activity.Index] = append(successors[activity.Index], e)
		}
	}
	seen := make([]bool, len(p.Elements))
	onPath := make([]bool, len(p.Elements))
	var visit func(e *Element)
	visit = func(e *Element) {
		e.Recurs = e.Recurs || onPath[e.Index]
		if seen[e.Index] {
			return
		}
		seen[e.Index] = true
		onPath[e.Index] = true
		for _, next := range successors[e.Index] {
			visit(next)
		}
		onPath[e.Index] = false
	}
	for _, e := range p.Elements {
		visit(e)
	}
}
