package bpmn

import (
	"strings"

	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/model/feel"
)

func isEventDefinition(tag string) bool {
	return strings.HasSuffix(tag, "EventDefinition") || tag == "eventDefinitionRef"
}

func (p *parser) event(e *Element, n *node) {
	definition := p.eventDefinition(n)
	switch tag := n.Name.Local; {
	case tag == "startEvent" && n.parent.Name.Local == "subProcess":
		p.innerStartEvent(e, n, definition)
	case tag == "startEvent":
		p.startEvent(e, definition)
	case linkOf(n) != nil:
		e.Kind = PassThrough
	case tag == "intermediateCatchEvent":
		e.Kind = CatchEvent
		e.Trigger = p.awaited(n, definition)
		if e.Trigger != nil && e.Trigger.Kind == Cycle {
			p.refuse(n, "an intermediate timer fires only once: give it a duration or a date")
		}
	case tag == "boundaryEvent" && definition.is("compensateEventDefinition"):
		e.Kind = BoundaryEvent
		e.Trigger = &Trigger{Kind: Compensation}
	case tag == "boundaryEvent":
		e.Kind = BoundaryEvent
		p.interruption(e, n, definition, "cancelActivity")
	case tag == "endEvent":
		p.throwEvent(e, definition, EndEvent)
	default:
		p.throwEvent(e, definition, PassThrough)
	}
	if e.Kind == unsupported {
		return
	}
	if e.Kind == JobTask {
		p.allowExtensions(n, "ioMapping", "taskDefinition", "taskHeaders", priorityTag)
	} else {
		p.allowExtensions(n, "ioMapping", "formDefinition")
		if form := n.extension("formDefinition"); e.Kind == StartEvent && form != nil && strings.TrimSpace(form.attr("formId")) != "" {
			e.StartForm = new(p.binding(form, "formId"))
		}
	}
	p.mappings(e, n)
	if e.Kind == Throw && e.Trigger.Kind == Error && len(e.Outputs) > 0 && !p.stored {
		p.refuse(n, "an error end event never completes, so its output mappings would never run: put them on the event that catches the error")
	}
}

func (p *parser) eventDefinition(event *node) (definition *node) {
	for child := range event.in(bpmnSpace) {
		switch {
		case !isEventDefinition(child.Name.Local):
		case definition != nil:
			p.refuse(child, "an event can have only one event definition: draw an event for each")
		default:
			definition = child
			if child.is("conditionalEventDefinition") {
				p.allowExtensions(child, "conditionalFilter")
			} else {
				p.allowExtensions(child)
			}
		}
	}
	return definition
}

func (p *parser) throwEvent(e *Element, definition *node, kind Kind) {
	switch {
	case definition == nil:
		e.Kind = kind
	case definition.is("terminateEventDefinition") && kind == EndEvent:
		e.Kind = TerminateEnd
	case definition.is("errorEventDefinition") && kind == EndEvent, definition.is("escalationEventDefinition"):
		e.Kind = Throw
		e.Trigger = p.thrown(definition)
	case definition.is("compensateEventDefinition"):
		e.Kind = Compensate
	case definition.is("messageEventDefinition"):
		e.Kind = JobTask
		e.Job = p.job(definition.parent)
	case definition.is("signalEventDefinition"):
		e.Kind = SignalThrow
		_, e.Trigger = p.referredTrigger(definition, "signal")
	default:
		p.refuse(definition, "%.100s is not supported on this event: use a none event, after a service task that has the effect", definition.Name.Local)
	}
}

// awaited reads what a catch or boundary event waits for.
func (p *parser) awaited(event, definition *node) *Trigger {
	if definition == nil {
		p.refuse(event, "the event waits for nothing: make it a message, timer, signal or conditional event")
		return nil
	}
	switch definition.Name.Local {
	case "messageEventDefinition":
		return p.correlatedMessage(definition)
	case "signalEventDefinition":
		_, trigger := p.referredTrigger(definition, "signal")
		return trigger
	case "timerEventDefinition":
		return p.timer(definition)
	case "conditionalEventDefinition":
		return p.conditional(definition)
	}
	p.refuseUnsupported(definition)
	return nil
}

func (p *parser) correlatedMessage(referrer *node) *Trigger {
	message, trigger := p.referredTrigger(referrer, "message")
	if trigger == nil || p.keyed[message] {
		return trigger
	}
	p.keyed[message] = true
	if subscription := message.extension("subscription"); subscription != nil {
		trigger.CorrelationKey = p.name(subscription, "correlation key", subscription.attr("correlationKey"))
	} else {
		p.refuse(referrer, `message %.256q has no correlation key: add <zeebe:subscription correlationKey="=..."/> to it`, message.attr("id"))
	}
	return trigger
}

// referredTrigger follows a messageRef or a signalRef.
func (p *parser) referredTrigger(referrer *node, tag string) (*node, *Trigger) {
	n := p.referredRoot(referrer, tag)
	if n == nil {
		return nil, nil
	}
	if p.named[n] == nil {
		trigger := &Trigger{Kind: Message, Name: p.name(n, tag+" name", n.attr("name"))}
		if tag == "signal" {
			trigger.Kind = Signal
		}
		p.allowExtensions(n, "subscription")
		p.checkAttributes(n)
		p.named[n] = trigger
	}
	return n, p.named[n]
}

// referredRoot follows a reference to a message, signal, error or escalation.
func (p *parser) referredRoot(referrer *node, tag string) *node {
	ref := referrer.attr(tag + "Ref")
	n := p.byID[unqualified(ref)]
	if !n.is(tag) {
		p.refuse(referrer, "%sRef %.256q names no %[1]s of this file: choose or create one", tag, ref)
		return nil
	}
	p.needed[n.part] = true
	return n
}

// unqualified drops the prefix that some modelers write before the id in a reference.
func unqualified(ref string) string { return ref[strings.IndexByte(ref, ':')+1:] }

func (p *parser) timer(definition *node) *Trigger {
	var times []*node
	for child := range definition.in(bpmnSpace) {
		if !isDrawing(child.Name.Local) {
			times = append(times, child)
		}
	}
	if len(times) != 1 {
		p.refuse(definition, "a timer needs exactly one duration, date or cycle: enter one, such as PT48H")
		return nil
	}
	n := times[0]
	switch n.Name.Local {
	case "timeDuration":
		text := p.text(n, "duration", n.content())
		if _, err := feel.ParsePeriod(text.Static); err != nil && text.Static != "" {
			p.refuse(n, "the duration %.40q is not ISO 8601: write it like PT48H or P7D", text.Static)
		}
		return &Trigger{Kind: Duration, Time: text}
	case "timeDate":
		text := p.text(n, "date", n.content())
		if _, err := feel.ParseDateTime(text.Static); err != nil && text.Static != "" {
			p.refuse(n, "the date %.60q is not an ISO 8601 date and time: %v", text.Static, err)
		}
		return &Trigger{Kind: Date, Time: text}
	case "timeCycle":
		text := p.text(n, "cycle", n.content())
		if _, err := cycle.Parse(text.Static); err != nil && text.Static != "" {
			p.refuse(n, "%v", err)
		}
		return &Trigger{Kind: Cycle, Time: text}
	}
	p.refuseUnsupported(n)
	return nil
}
