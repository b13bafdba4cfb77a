package bpmn

func isEventSubProcess(n *node) bool { return n.flag("triggeredByEvent", false) }

func (p *parser) subProcess(e *Element, n *node) {
	e.Kind = SubProcess
	if isEventSubProcess(n) {
		e.Kind = EventSubProcess
		e.Type = "EVENT_SUB_PROCESS"
	}
	p.allowExtensions(n, "ioMapping")
	p.mappings(e, n)
}

func (p *parser) innerStartEvent(e *Element, n, definition *node) {
	e.Kind = StartEvent
	switch {
	case !isEventSubProcess(n.parent):
		if definition != nil {
			p.refuse(n, "an embedded subprocess starts with a none start event: use one, or make this an event subprocess")
		}
	case definition.is("compensateEventDefinition"):
		p.refuse(n, "a compensation event subprocess is not supported: use a compensation boundary event, with a subprocess as its handler")
	default:
		p.interruption(e, n, definition, "isInterrupting")
	}
}

// interruption reads a boundary event or the start event of an event subprocess.
func (p *parser) interruption(e *Element, n, definition *node, interrupts string) {
	e.NonInterrupting = !n.flag(interrupts, true)
	if !definition.is("errorEventDefinition") && !definition.is("escalationEventDefinition") {
		e.Trigger = p.awaited(n, definition)
		return
	}
	e.Trigger = p.coded(definition)
	if e.Trigger.Name.Expression != nil {
		p.refuse(n, "the code that an event catches cannot be an expression: enter a fixed code, or none to catch all")
	}
	if e.Trigger.Kind == Error && e.NonInterrupting {
		p.refuse(n, "an error event always interrupts: make it interrupting, or use an escalation")
	}
}

func (g *graph) addInnerStart(e *Element, n *node) {
	if first := e.Scope.Start; first != nil {
		g.refuse(n, "the subprocess already has the start event %.256q: remove one", first.ID)
	}
	e.Scope.Start = e
	if e.Trigger != nil {
		e.Scope.Scope.await(e)
	}
}

// coded reads the definition of an error or escalation event, which may lack a code.
func (p *parser) coded(definition *node) *Trigger {
	tag := "error"
	kind := Error
	if definition.is("escalationEventDefinition") {
		tag = "escalation"
		kind = Escalation
	}
	if definition.attr(tag+"Ref") == "" {
		return &Trigger{Kind: kind}
	}
	n := p.referredRoot(definition, tag)
	if p.named[n] == nil {
		trigger := &Trigger{Kind: kind}
		if n == nil {
			return trigger
		}
		if code := n.attr(tag + "Code"); code != "" {
			trigger.Name = p.name(n, tag+" code", code)
		}
		p.named[n] = trigger
	}
	return p.named[n]
}

func (p *parser) thrown(definition *node) *Trigger {
	before := len(p.problems)
	trigger := p.coded(definition)
	if trigger.Name == (Text{}) && len(p.problems) == before {
		p.refuse(definition, "the event throws no code: choose an error or escalation that has one")
	}
	return trigger
}
