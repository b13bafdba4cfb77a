package bpmn

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A Destination is where an inbound connector sends the inputs that meet its condition. Its parts are stored, like an Identity's.
type Destination struct {
	Source string
	// Address has the message and the expression for an input's key, within which the cluster knows a repeat.
	Address string
	// Condition is empty if it takes every input.
	Condition    string
	Requirements []feel.Requirement
}

// Destinations returns those of a model's connectors that can take any input.
func (p *Process) Destinations() (all []Destination) {
	for _, e := range p.Elements {
		if e.Intake == nil {
			continue
		}
		d := Destination{Source: e.Intake.Source, Address: "a start without a message", Condition: e.Intake.Condition}
		if e.MessageName() != "" {
			d.Address = fmt.Sprintf("the message %q with the key %q", e.MessageName(), e.Intake.Key)
		}
		canHold := true
		if condition, err := feel.Compile(e.Intake.spelledCondition); err == nil { // An empty one does not compile.
			d.Requirements, canHold = condition.Requirements()
		}
		if canHold {
			all = append(all, d)
		}
	}
	return all
}
