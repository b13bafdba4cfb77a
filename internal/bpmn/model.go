// Package bpmn turns BPMN 2.0 XML with Camunda 8's extensions into a checked
// model. What the engine cannot run is refused here, never skipped later.
package bpmn

import "github.com/millrace-io/millrace/internal/feel"

// A Process is an executable process. It never changes once parsed, so
// goroutines may share it.
//
// Journals name elements and flows by index, and the same XML is parsed again
// after every restart and upgrade. The numbering is therefore a stored format:
// both follow document order.
type Process struct {
	ID string
	// Elements starts with the process itself, as the outermost scope.
	Elements []*Element
	Flows    []*Flow
	// NoneStart is nil if only messages start the process.
	NoneStart *Element
	// MessageStarts holds the names of the messages that start the process.
	MessageStarts []string

	messageStarts map[string]*Element
}

// MessageStart returns the start event for a message name, or nil.
func (p *Process) MessageStart(name string) *Element { return p.messageStarts[name] }

// Kind says how an element behaves, which is not always what its tag says: a
// script task can be a JobTask.
type Kind uint8

// The kinds of element.
const (
	unsupported Kind = iota
	Root
	StartEvent
	EndEvent
	CatchEvent
	BoundaryEvent
	JobTask
	ScriptTask
	ReceiveTask
	// PassThrough is a manual or undefined task, or a none throw event.
	PassThrough
	ExclusiveGateway
	ParallelGateway
	EventGateway
)

// An Element is a node of the process graph.
type Element struct {
	Index              int
	ID                 string
	Kind               Kind
	Incoming, Outgoing []*Flow
	Inputs, Outputs    []Mapping

	// Trigger is what a start, catch or boundary event or a receive task reacts to.
	Trigger *Trigger
	// Catches are the elements whose triggers are awaited while this one is
	// active: its boundary events and then itself, or an event gateway's targets.
	Catches []*Element
	// NonInterrupting marks a boundary event that leaves its task running.
	NonInterrupting bool
	// LeadsToSignal marks a catch after which the same step may open a wait for a signal.
	LeadsToSignal bool

	Job    *Job
	Script *Script
	// Default is the flow that an exclusive gateway takes if no condition holds.
	Default *Flow
}

// A Flow is a sequence flow.
type Flow struct {
	Index     int
	ID        string
	Target    *Element
	Condition *feel.Expression
}

// Text is an attribute that is either static or, after a "=", an expression.
type Text struct {
	Static     string
	Expression *feel.Expression
}

// A Mapping copies a value to a variable or to a property nested in one.
type Mapping struct {
	Source Text
	Target []string
}

// A Job describes the work that a task hands to a worker.
type Job struct {
	Type, Retries Text
	// Headers is a JSON object of strings.
	Headers []byte
}

// A Script is a script task's FEEL expression and the variable that it sets.
type Script struct {
	Expression *feel.Expression
	Result     string
}

// TriggerKind is the kind of an event definition.
type TriggerKind uint8

// The kinds of trigger.
const (
	Message TriggerKind = iota
	Signal
	Duration
	Date
)

// A Trigger is an event definition.
type Trigger struct {
	Kind TriggerKind
	// Name is a message's or a signal's. It is static on a start event.
	Name           Text
	CorrelationKey Text
	// Time is a timer's duration or date.
	Time Text
}

// StaticName returns the element's job type, message name or signal name if the
// model fixes it, and otherwise "".
func (e *Element) StaticName() string {
	switch {
	case e.Job != nil:
		return e.Job.Type.Static
	case e.Trigger != nil:
		return e.Trigger.Name.Static
	}
	return ""
}
