package bpmn

type joinSet [(maxFanOut + 63) / 64]uint64

// LeadsToJoin reports whether e, which may be nil, has a path to one of its scope's Joins, and is not that gateway itself.
// Boundary events count as paths.
func (e *Element) LeadsToJoin(n int) bool {
	return e != nil && e.joinsAhead != nil && e.joinsAhead[n/64]>>(n%64)&1 != 0
}

func markJoinsAhead(p *Process) {
	for _, scope := range p.Elements {
		for n, gateway := range scope.Joins {
			WalkUpstream(gateway.Incoming, func(e *Element) (isNew bool) {
				isNew = !e.LeadsToJoin(n)
				if e.joinsAhead == nil {
					e.joinsAhead = new(joinSet)
				}
				e.joinsAhead[n/64] |= 1 << (n % 64)
				return isNew
			})
		}
	}
}

// WalkUpstream has the elements marked from which some flows into one gateway can be reached without passing that gateway.
func WalkUpstream(flows []*Flow, mark func(*Element) (isNew bool)) {
	gateway := flows[0].Target
	var todo []*Element
	reach := func(e *Element) {
		if e != nil && e != gateway && mark(e) {
			todo = append(todo, e)
		}
	}
	for _, flow := range flows {
		reach(flow.Source)
	}
	for i := 0; i < len(todo); i++ {
		reach(todo[i].AttachedTo)
		for _, flow := range todo[i].Incoming {
			reach(flow.Source)
		}
	}
}
