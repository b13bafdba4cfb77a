package bpmn

// A graph is a process under construction.
type graph struct {
	*parser
	*Process
	// nodes runs parallel to Elements.
	nodes    []*node
	elements map[string]*Element
}

func (p *parser) process(n *node) *Process {
	g := graph{parser: p, elements: map[string]*Element{}, nodes: []*node{n}}
	g.Process = &Process{ID: p.identify(n), messageStarts: map[string]*Element{}}
	g.Elements = []*Element{{ID: g.ID, Kind: Root}}
	p.allowExtensions(n, "versionTag", "userTaskForm")

	var flows []*node
	for child := range n.in(bpmnSpace) {
		switch tag := child.Name.Local; {
		case tag == "sequenceFlow":
			flows = append(flows, child)
		case !isDrawing(tag):
			e := p.element(child)
			e.Index = len(g.Elements)
			g.Elements, g.nodes, g.elements[e.ID] = append(g.Elements, e), append(g.nodes, child), e
		}
	}
	for _, flow := range flows {
		g.connect(flow)
	}
	for _, e := range g.Elements {
		g.link(e, g.nodes[e.Index])
	}
	for _, e := range g.Elements {
		g.finish(e, g.nodes[e.Index])
	}
	if n.child(bpmnSpace, "startEvent") == nil {
		p.refuse(n, "the process has no start event: add one")
	}
	if len(p.problems) == 0 {
		markChains(g.Process)
	}
	return g.Process
}

func (g *graph) connect(n *node) {
	flow := &Flow{Index: len(g.Flows), ID: g.identify(n), Target: g.referred(n, "targetRef")}
	g.allowExtensions(n)
	source := g.referred(n, "sourceRef")
	if source == nil || flow.Target == nil {
		return
	}
	if source.Kind == EndEvent {
		g.refuse(n, "a flow cannot leave an end event: remove it")
	}
	if flow.Target.Kind == StartEvent || flow.Target.Kind == BoundaryEvent {
		g.refuse(n, "a flow cannot enter a start or boundary event: lead it to the element after %.256q", flow.Target.ID)
	}
	g.condition(n, source, flow)
	g.Flows = append(g.Flows, flow)
	source.Outgoing = append(source.Outgoing, flow)
	flow.Target.Incoming = append(flow.Target.Incoming, flow)
}

func (g *graph) condition(n *node, source *Element, flow *Flow) {
	condition := n.child(bpmnSpace, "conditionExpression")
	isDefault := g.nodes[source.Index].attr("default") == flow.ID
	switch {
	case source.Kind == unsupported:
	case source.Kind == ExclusiveGateway && isDefault:
		source.Default = flow // BPMN says to ignore its condition.
	case !isDefault && (condition == nil || condition.content() == ""):
	case source.Kind == ExclusiveGateway:
		flow.Condition = g.expression(condition, "condition", condition.content())
	default:
		g.refuse(n, "only an exclusive gateway can have conditional or default flows: add one after %.256q", source.ID)
	}
}

func (g *graph) referred(n *node, attr string) *Element {
	e := g.elements[n.attr(attr)]
	if e == nil {
		g.refuse(n, "%s %.256q is not an element of this process: reconnect it", attr, n.attr(attr))
	}
	return e
}

// link does what needs the flows or other elements.
func (g *graph) link(e *Element, n *node) {
	switch e.Kind {
	case StartEvent:
		g.addStart(e, n)
	case BoundaryEvent:
		g.attach(e, n)
	case ExclusiveGateway:
		g.checkChoices(e, n)
	case EventGateway:
		g.addRace(e, n)
	}
}

func (g *graph) addStart(e *Element, n *node) {
	switch name := e.StaticName(); {
	case e.Trigger == nil && g.NoneStart != nil:
		g.refuse(n, "the process already has the none start event %.256q: remove one or make it a message start event", g.NoneStart.ID)
	case e.Trigger == nil:
		g.NoneStart = e
	case g.messageStarts[name] != nil:
		g.refuse(n, "message %q already starts the process at %.256q: remove one of them", name, g.messageStarts[name].ID)
	case name != "":
		g.messageStarts[name] = e
		g.MessageStarts = append(g.MessageStarts, name)
	}
}

func (g *graph) attach(e *Element, n *node) {
	task := g.referred(n, "attachedToRef")
	if task == nil || task.Kind == unsupported {
		return
	}
	if !isTask(g.nodes[task.Index].Name.Local) {
		g.refuse(n, "%.256q is not a task: attach the event to one", task.ID)
	}
	task.Catches = append(task.Catches, e)
}

func (g *graph) checkChoices(e *Element, n *node) {
	if id := n.attr("default"); id != "" && e.Default == nil {
		g.refuse(n, "the default flow %.256q does not leave this gateway: choose one that does", id)
	}
	for _, flow := range e.Outgoing {
		at := g.byID[flow.ID]
		if len(e.Outgoing) == 1 || flow == e.Default || at == nil {
			continue
		}
		if condition := at.child(bpmnSpace, "conditionExpression"); condition == nil || condition.content() == "" {
			g.refuse(at, "one of several flows out of an exclusive gateway has no condition: give it one or make it the default flow")
		}
	}
}

func (g *graph) addRace(e *Element, n *node) {
	if len(e.Outgoing) == 0 {
		g.refuse(n, "the gateway has nothing to wait for: connect it to intermediate catch events")
	}
	for _, flow := range e.Outgoing {
		switch target := flow.Target; {
		case target.Kind == unsupported:
		case target.Kind != CatchEvent:
			g.refuse(n, "%.256q cannot follow an event-based gateway: use an intermediate catch event", target.ID)
		case len(target.Inputs) > 0:
			g.refuse(n, "%.256q follows an event-based gateway, so its input mappings would never run: remove them", target.ID)
		default:
			e.Catches = append(e.Catches, target)
		}
	}
}

// finish does what needs every boundary event attached.
func (g *graph) finish(e *Element, n *node) {
	if e.Kind == CatchEvent || e.Kind == ReceiveTask {
		e.Catches = append(e.Catches, e)
	}
	if max(len(e.Incoming), len(e.Outgoing), len(e.Catches), len(e.Inputs), len(e.Outputs)) > maxFanOut {
		g.refuse(n, "an element can have at most %d each of incoming flows, outgoing flows, events, inputs and outputs: split it", maxFanOut)
	}
	type event struct {
		kind TriggerKind
		name string
	}
	first := map[event]*Element{}
	for _, catch := range e.Catches {
		if catch.Trigger == nil || catch.Trigger.Name.Static == "" {
			continue
		}
		awaited := event{catch.Trigger.Kind, catch.Trigger.Name.Static}
		if other := first[awaited]; other != nil {
			g.refuse(n, "%.256q and %.256q both wait for %q here: rename or remove one", other.ID, catch.ID, awaited.name)
		}
		first[awaited] = catch
	}
}
