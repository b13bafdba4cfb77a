package bpmn

// findAssociations looks everywhere, since modelers do not agree on where they belong.
func (p *parser) findAssociations(n *node) {
	for child := range n.in(bpmnSpace) {
		if child.is("association") {
			source := unqualified(child.attr("sourceRef"))
			p.associated[source] = append(p.associated[source], child)
		}
		p.findAssociations(child)
	}
}

// addUndo gives an activity the handler that its compensation boundary event leads to.
func (g *graph) addUndo(activity *Element, boundary *node) {
	var handlers []*Element
	for _, association := range g.associated[boundary.attr("id")] {
		if e := g.elements[unqualified(association.attr("targetRef"))]; e != nil {
			g.needed[association.part] = true
			handlers = append(handlers, e)
		}
	}
	if len(handlers) != 1 {
		g.refuse(boundary, "a compensation boundary event needs exactly one handler: draw an association to one activity")
		return
	}
	handler := handlers[0]
	switch n := g.nodes[handler.Index]; {
	case !isActivity(n) || !n.flag("isForCompensation", false):
		g.refuse(boundary, `%.256q is not a compensation handler: use an activity with isForCompensation="true"`, handler.ID)
	case handler.Scope != activity.Scope:
		g.refuse(boundary, "the handler %.256q is not in the same process or subprocess: move it there", handler.ID)
	case activity.Undo != nil:
		g.refuse(boundary, "%.256q already has a compensation handler: make one subprocess of the two", activity.ID)
	case handler.Entry == nil:
		handler.Entry = g.newFlow(handler)
	}
	activity.Undo = handler
}

func (g *graph) chooseUndone(e *Element, definition *node) {
	if !definition.flag("waitForCompletion", true) {
		g.refuse(definition, "compensation always waits for its handlers: remove waitForCompletion, and throw it on a parallel path")
	}
	ref := unqualified(definition.attr("activityRef"))
	if ref == "" {
		return
	}
	activity := g.elements[ref]
	if activity == nil || activity.Scope != e.Scope && (e.Scope.Kind != EventSubProcess || activity.Scope != e.Scope.Scope) {
		g.refuse(definition, "activityRef %.256q is not an activity in the same process or subprocess: choose one that is", ref)
		return
	}
	e.Undoes = activity
}
