package bpmn

// A link is a name, which holds within one scope.
type link struct {
	scope *Element
	name  string
}

// linkOf returns the definition that makes n a link event, or nil.
func linkOf(n *node) *node {
	if !n.is("intermediateCatchEvent") && !n.is("intermediateThrowEvent") {
		return nil
	}
	return n.child(bpmnSpace, "linkEventDefinition")
}

func (g *graph) addLinkCatch(e *Element, n *node) {
	switch l := (link{e.Scope, linkOf(n).attr("name")}); {
	case l.name == "":
		g.refuse(n, "the link has no name: enter one")
	case g.links[l] != nil:
		g.refuse(n, "%.256q already catches the link %.256q: rename one of them", g.links[l].ID, l.name)
	default:
		g.links[l] = e
	}
}

// followLink makes a link the flow that it stands for.
func (g *graph) followLink(e *Element, n *node) {
	name := linkOf(n).attr("name")
	if catch := g.links[link{e.Scope, name}]; catch != nil {
		g.join("", e, catch)
	} else {
		g.refuse(n, "no event in the same process or subprocess catches the link %.256q: add one", name)
	}
}
