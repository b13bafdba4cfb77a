package bpmn

import (
	"cmp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A graph is a process under construction.
type graph struct {
	*parser
	*Process
	// nodes runs parallel to Elements.
	nodes []*node
	flows []*node
	// links has the link catch events.
	links map[link]*Element
}

func (p *parser) process(n *node) *Process {
	p.needed = map[*part]bool{n.part: true}
	p.current = n
	p.defaultPriority = nil
	g := graph{parser: p, links: map[link]*Element{}}
	g.Process = &Process{ID: p.identify(n), namedStarts: map[namedStart]*Element{}, elements: map[string]*Element{}}
	name := strings.TrimSpace(n.attr("name"))
	g.Name = cmp.Or(strings.ToValidUTF8(name[:min(len(name), api.MaxName)], ""), g.ID)
	p.allowExtensions(n, "versionTag", "userTaskForm", priorityTag)
	if tag := n.extension("versionTag"); tag != nil {
		g.VersionTag = tag.attr("value")
	}
	g.IndexedVariables = p.indexedVariables(n)
	root := g.add(&Element{ID: g.ID, Kind: Root}, n, nil)
	g.listeners(root, n)
	g.fill(root, n)
	for _, flow := range g.flows {
		g.connect(flow)
	}
	for _, e := range g.Elements {
		g.link(e, g.nodes[e.Index])
	}
	for _, e := range g.Elements {
		g.finish(e, g.nodes[e.Index])
	}
	if len(p.problems) == 0 {
		markReach(g.Process)
		markJoinsAhead(g.Process)
	}
	g.addCancellation(root)
	g.Excerpt = p.excerpt()
	return g.Process
}

func (g *graph) add(e *Element, n *node, scope *Element) *Element {
	n.part.work += elementWork
	e.Index = len(g.Elements)
	e.Scope = scope
	g.HasCalls = g.HasCalls || e.Call != nil
	g.Elements = append(g.Elements, e)
	g.nodes = append(g.nodes, n)
	if scope != nil && scope.Kind != MultiInstance && e.Kind != AdHocPath {
		g.elements[e.ID] = e
	}
	return e
}

// fill reads what is drawn inside a process or subprocess.
func (g *graph) fill(scope *Element, n *node) {
	for child := range n.in(bpmnSpace) {
		g.fillWith(child, scope)
	}
	if n.child(bpmnSpace, "startEvent") == nil {
		g.refuse(n, "the %s has no start event: add one", strings.ToLower(n.Name.Local))
	}
}

func (g *graph) fillWith(n *node, scope *Element) {
	switch tag := n.Name.Local; {
	case tag == "sequenceFlow":
		g.flows = append(g.flows, n)
	case n.is("multiInstanceLoopCharacteristics") && n == loopOf(n.parent):
	case strings.HasSuffix(tag, "LoopCharacteristics"):
		g.refuseUnsupported(n)
	case !isDrawing(tag):
		g.place(g.element(n), n, scope)
	}
}

// BodyType is the Element.Type of a multi-instance body.
const BodyType = "MULTI_INSTANCE_BODY"

func (g *graph) place(e *Element, n *node, scope *Element) {
	if loop := loopOf(n); loop != nil && e.Kind != unsupported {
		scope = g.add(&Element{ID: e.ID, Name: e.Name, Type: BodyType, Kind: MultiInstance, Loop: g.loop(loop, e)}, n, scope)
	}
	g.add(e, n, scope)
	if e.Kind != unsupported {
		g.listeners(e, n)
		g.secretInputs(e, n)
	}
	if c := e.condition(); c != nil {
		g.watch(e, c)
	}
	if e.Kind == EventSubProcess && e.Listeners != nil {
		g.ListenedScopes = append(g.ListenedScopes, e)
	}
	if e.Kind == AdHocSubProcess {
		g.fillAdHoc(e, n)
	} else if e.IsScope() {
		g.fill(e, n)
	}
	if linkOf(n) != nil && n.is("intermediateCatchEvent") {
		g.addLinkCatch(e, n)
	}
}

func (g *graph) connect(n *node) {
	id := g.identify(n)
	target := g.referred(n, "targetRef")
	g.allowExtensions(n)
	source := g.referred(n, "sourceRef")
	if source == nil || target == nil {
		return
	}
	if what := g.hasNoFlows(source, "endEvent", "intermediateThrowEvent"); what != "" {
		g.refuse(n, "a flow cannot leave %s: remove it", what)
	}
	if target.Kind == StartEvent || target.Kind == BoundaryEvent {
		g.refuse(n, "a flow cannot enter a start or boundary event: lead it to the element after %.256q", target.ID)
	} else if what := g.hasNoFlows(target, "", "intermediateCatchEvent"); what != "" {
		g.refuse(n, "a flow cannot enter %s: remove it", what)
	}
	g.condition(n, source, g.join(id, source, target))
}

// hasNoFlows describes an element that cannot have flows on one side, or returns "". It takes the
// tags of the plain event and of the link event that have none on that side.
func (g *graph) hasNoFlows(e *Element, event, linkEvent string) string {
	switch n := g.nodes[e.Index]; {
	case n.is(event):
		return "an end event"
	case n.is(linkEvent) && linkOf(n) != nil:
		return "this link event"
	case e.Kind == EventSubProcess:
		return "an event subprocess"
	case n.flag("isForCompensation", false):
		return "a compensation handler"
	case e.Kind == BoundaryEvent && e.Trigger != nil && e.Trigger.Kind == Compensation:
		return "a compensation boundary event"
	}
	return ""
}

func (g *graph) join(id string, source, target *Element) *Flow {
	flow := g.newFlow(target)
	flow.ID = id
	flow.Source = source
	source.Outgoing = append(source.Outgoing, flow)
	target.Incoming = append(target.Incoming, flow)
	return flow
}

func (g *graph) newFlow(target *Element) *Flow {
	flow := &Flow{Index: len(g.Flows), Target: target}
	g.Flows = append(g.Flows, flow)
	return flow
}

func (g *graph) condition(n *node, source *Element, flow *Flow) {
	condition := n.child(bpmnSpace, "conditionExpression")
	isDefault := g.nodes[source.Index].attr("default") == flow.ID
	chooses := source.Kind == ExclusiveGateway || source.Kind == InclusiveGateway
	switch {
	case source.Kind == unsupported:
	case chooses && isDefault:
		source.Default = flow // BPMN says to ignore its condition.
	case !isDefault && (condition == nil || condition.content() == ""):
	case chooses:
		flow.Condition = g.expression(condition, "condition", condition.content())
	default:
		g.refuse(n, "only an exclusive or inclusive gateway can have conditional or default flows: add one after %.256q", source.ID)
	}
}

// referred follows a reference to an element that is drawn beside n.
func (g *graph) referred(n *node, attr string) *Element {
	e := g.elements[n.attr(attr)]
	if e == nil || g.nodes[e.Index].parent != n.parent {
		g.refuse(n, "%s %.256q is not an element of this %s: reconnect it", attr, n.attr(attr), strings.ToLower(n.parent.Name.Local))
		return nil
	}
	return e
}

// link resolves the parts of an element that depend on the flows or on other elements.
func (g *graph) link(e *Element, n *node) {
	switch e.Kind {
	case StartEvent:
		if e.Scope.Kind == Root {
			g.addStart(e, n)
		} else {
			g.addInnerStart(e, n)
		}
	case BoundaryEvent:
		g.attach(e, n)
	case ExclusiveGateway:
		g.checkChoices(e, n)
	case InclusiveGateway:
		g.checkChoices(e, n)
		if len(e.Incoming) > 1 {
			e.Entry = g.newFlow(e)
			e.Scope.Joins = append(e.Scope.Joins, e)
		}
	case EventGateway:
		g.addRace(e, n)
	case MultiInstance:
		e.Loop.Activity.Entry = g.newFlow(e.Loop.Activity)
	case Compensate:
		g.chooseUndone(e, n.child(bpmnSpace, "compensateEventDefinition"))
	case PassThrough:
		if linkOf(n) != nil && n.is("intermediateThrowEvent") {
			g.followLink(e, n)
		}
	}
	if e.Kind != Root && e.Scope.Kind == AdHocPath {
		g.offerToAdHoc(e, n)
	}
}

func (g *graph) attach(e *Element, n *node) {
	activity := g.referred(n, "attachedToRef")
	if activity == nil || activity.Kind == unsupported {
		return
	}
	e.AttachedTo = activity
	switch at := g.nodes[activity.Index]; {
	case !isActivity(at):
		g.refuse(n, "%.256q is not a task or an embedded subprocess: attach the event to one", activity.ID)
	case at.flag("isForCompensation", false):
		g.refuse(n, "the compensation handler %.256q cannot have boundary events: make it a subprocess, and attach them inside", activity.ID)
	case e.Trigger == nil:
	case e.Trigger.Kind == Compensation:
		g.addUndo(activity, n)
	case e.Trigger.Kind == Escalation && !oneOf(at.Name.Local, "subProcess", "adHocSubProcess", "callActivity"):
		g.refuse(n, "a task cannot escalate: attach the event to a subprocess or a call activity")
	default:
		activity.await(e)
	}
}

// await lets a boundary event, or an event subprocess's start event, happen while e is active.
func (e *Element) await(catch *Element) {
	if kind := catch.Trigger.Kind; kind == Error || kind == Escalation {
		e.Handlers = append(e.Handlers, catch)
	} else {
		e.Catches = append(e.Catches, catch)
	}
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
			g.refuse(at, "one of several flows out of a gateway that chooses has no condition: give it one or make it the default flow")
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
			if len(target.Listeners.On(api.ListenerEvent_START)) > 0 {
				g.warn(g.nodes[target.Index], "an event after an event-based gateway is activated by its trigger, and its start listeners do not run: move them to the gateway")
			}
		}
	}
}

// finish completes the parts of an element that depend on all boundary events being attached.
func (g *graph) finish(e *Element, n *node) {
	if e.Kind == CatchEvent || e.Kind == ReceiveTask {
		e.Catches = append(e.Catches, e)
	}
	if e.AdHoc != nil {
		g.declareAdHocLocals(e.AdHoc, n)
	}
	if max(len(e.Incoming), len(e.Outgoing), len(e.Catches)+len(e.Handlers), len(e.Inputs), len(e.Outputs), len(e.Joins)) > maxFanOut {
		g.refuse(n, "an element can have at most %d each of incoming flows, outgoing flows, events, inputs, outputs and inclusive joins: split it", maxFanOut)
	}
	if e.Undoes != nil && e.Undoes.Undo == nil && !oneOf(g.nodes[e.Undoes.Index].Name.Local, "subProcess", "adHocSubProcess") {
		g.refuse(n, "%.256q has nothing to compensate it: give it a compensation boundary event", e.Undoes.ID)
	}
	// Event subprocesses take precedence over boundary events, and an event with a code over a
	// catch-all.
	slices.SortStableFunc(e.Handlers, func(a, b *Element) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(len(b.StaticName()), len(a.StaticName())))
	})
	g.checkDistinct(e, n)
}

// checkDistinct refuses two events of one element that have the same trigger.
func (g *graph) checkDistinct(e *Element, n *node) {
	type event struct {
		kind   TriggerKind
		name   string
		inside bool
	}
	first := map[event]*Element{}
	for i, catch := range slices.Concat(e.Catches, e.Handlers) {
		handles := i >= len(e.Catches)
		if catch.Trigger == nil || catch.StaticName() == "" && !handles {
			continue
		}
		awaited := event{catch.Trigger.Kind, catch.StaticName(), handles && catch.Kind == StartEvent}
		if other := first[awaited]; other != nil {
			g.refuse(n, "%.256q and %.256q both wait for %q here: rename or remove one", other.ID, catch.ID, cmp.Or(awaited.name, "any code"))
		}
		first[awaited] = catch
	}
}
