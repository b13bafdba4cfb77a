package bpmn

import (
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Listeners are the execution and task listeners of an element. Each is a job.
type Listeners struct {
	// Headers are the element's. A listener's job has them as well as its own.
	Headers []byte
	byEvent [api.ListenerEvent_CANCEL + 1][]*Job
}

// On returns the listeners of an event, in the order in which they run. l may be nil.
func (l *Listeners) On(event api.ListenerEvent) []*Job {
	if l == nil {
		return nil
	}
	return l.byEvent[event]
}

var (
	executionEvents = map[string]api.ListenerEvent{
		"start": api.ListenerEvent_START, "end": api.ListenerEvent_END, "cancel": api.ListenerEvent_CANCEL, "beforeAll": api.ListenerEvent_BEFORE_ALL,
	}
	// Older models have the short names.
	taskEvents = map[string]api.ListenerEvent{
		"creating": api.ListenerEvent_CREATING, "assigning": api.ListenerEvent_ASSIGNING,
		"updating": api.ListenerEvent_UPDATING, "completing": api.ListenerEvent_COMPLETING, "canceling": api.ListenerEvent_CANCELING,
		"create": api.ListenerEvent_CREATING, "assignment": api.ListenerEvent_ASSIGNING,
		"update": api.ListenerEvent_UPDATING, "complete": api.ListenerEvent_COMPLETING, "cancel": api.ListenerEvent_CANCELING,
	}
)

// MayHaveJob reports whether an instance of e can have a job: its own, or that of a listener. The
// listeners of a process or an event subprocess have their jobs at elements inside it.
func (e *Element) MayHaveJob() bool {
	return e.Job != nil || e.Listeners != nil || e.Scope != nil && e.Scope.Listeners != nil
}

// listeners reads the listeners of a process or an element whose kind is known.
func (p *parser) listeners(e *Element, n *node) {
	for listener := range n.extension("executionListeners").in(zeebeSpace) {
		event, known := executionEvents[strings.TrimSpace(listener.attr("eventType"))]
		switch {
		case !listener.is("executionListener"):
			p.refuseUnsupported(listener)
		case !known:
			p.refuse(listener, "the listener's event type %.40q is not supported: choose start, end, beforeAll or cancel", listener.attr("eventType"))
		case e.cannotListenTo(event) != "":
			p.refuse(listener, "%s", e.cannotListenTo(event))
		case event == api.ListenerEvent_BEFORE_ALL: // It is a start listener of the body.
			p.addListener(e.Scope, n, listener, api.ListenerEvent_START)
		default:
			p.addListener(e, n, listener, event)
		}
	}
	for listener := range n.extension("taskListeners").in(zeebeSpace) {
		eventType := strings.TrimSpace(listener.attr("eventType"))
		event, known := taskEvents[eventType]
		switch {
		case !listener.is("taskListener"):
			p.refuseUnsupported(listener)
		case e.Kind != HumanTask:
			p.refuse(listener, "only a Camunda user task can have task listeners: add <zeebe:userTask/>, or use execution listeners")
		case !known:
			p.refuse(listener, "the listener's event type %.40q is not known: choose creating, assigning, updating, completing or canceling", eventType)
		default:
			p.addListener(e, n, listener, event)
		}
	}
}

// cannotListenTo says why an execution listener would never run on e, or returns "".
func (e *Element) cannotListenTo(event api.ListenerEvent) string {
	isGateway := slices.Contains([]Kind{ExclusiveGateway, InclusiveGateway, ParallelGateway, EventGateway}, e.Kind)
	switch {
	case event == api.ListenerEvent_CANCEL && e.Kind != Root:
		return "only a process can have cancel listeners: move it there"
	case event == api.ListenerEvent_BEFORE_ALL && (e.Scope == nil || e.Scope.Kind != MultiInstance):
		return "only a multi-instance activity can have beforeAll listeners: use a start listener"
	case event == api.ListenerEvent_START && (e.Kind == StartEvent || e.Kind == BoundaryEvent):
		return "a start or boundary event cannot have start listeners: use an end listener"
	case event == api.ListenerEvent_START:
	case isGateway:
		return "a gateway cannot have end listeners: give the element after it a start listener"
	case e.Kind == Throw && e.Trigger.Kind == Error:
		return "an error end event cannot have end listeners: put them on the event that catches the error"
	case e.Kind == BoundaryEvent && e.Trigger != nil && e.Trigger.Kind == Compensation:
		return "a compensation boundary event cannot have listeners: put them on its handler"
	}
	return ""
}

func (p *parser) addListener(e *Element, owner, n *node, event api.ListenerEvent) {
	if e.Listeners == nil {
		e.Listeners = &Listeners{Headers: p.headers(owner.extension("taskHeaders"))}
	}
	if len(e.Listeners.On(event)) == maxFanOut {
		p.refuse(n, "an element can have at most %d listeners for one event: merge some", maxFanOut)
		return
	}
	job := p.jobDefinition(n)
	job.Headers = p.headers(n.child(zeebeSpace, "taskHeaders"))
	e.Listeners.byEvent[event] = append(e.Listeners.byEvent[event], job)
}

// addCancellation adds the element at which the process's cancel listeners run, if it has any.
func (g *graph) addCancellation(root *Element) {
	if len(root.Listeners.On(api.ListenerEvent_CANCEL)) > 0 {
		g.Cancellation = &Element{Index: len(g.Elements), ID: root.ID + "#cancel", Name: "Cancel listeners", Type: "UNSPECIFIED", Kind: Cancellation, Scope: root}
		g.Elements = append(g.Elements, g.Cancellation)
	}
}
