// Package dmn reads and evaluates DMN files: decision tables, literal and boxed
// expressions, and the decisions and business knowledge models that they require.
//
// Like feel, on which it is built, it gives every replica the same result or the
// same failure. All the decisions of one evaluation share the budget of a single
// FEEL expression.
package dmn

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Graph is a DMN file. It is immutable, so goroutines may share it.
type Graph struct {
	ID, Name  string
	Decisions []*Decision
	// Work is what it has cost to parse.
	Work int
}

// A Decision has either a table or an expression, which is literal or boxed.
type Decision struct {
	ID, Name, VersionTag string

	// variable, if set, is a second name for the result, besides the id.
	variable  string
	requires  []*Decision
	knowledge []*knowledge
	table     *table
	literal   *feel.Expression

	types  typeTable
	inputs []*typedInput
	result *dataType
}

// Decision returns the decision with an id, which may be qualified, or nil.
func (g *Graph) Decision(id string) *Decision {
	for _, d := range g.Decisions {
		if d.ID == api.Bare(id) {
			return d
		}
	}
	return nil
}

// Type returns Camunda's word for the decision's logic.
func (d *Decision) Type() string {
	if d.table != nil {
		return "DECISION_TABLE"
	}
	return "LITERAL_EXPRESSION"
}

// An Outcome is the end of an evaluation, good or bad.
type Outcome struct {
	// Output is JSON, or nil if there is a Failure.
	Output  []byte
	Failure error
	// Steps is the work done, in the unit of feel.
	Steps int

	// trail has the decisions in the order in which they were evaluated. A failure is the last one's.
	trail []*finding
}

// A finding is the result of one decision, with the inputs and rules that led to it.
type finding struct {
	decision *Decision
	value    feel.Value
	inputs   []feel.Value
	matches  []match
}

type evaluation struct {
	*feel.Series
	trail   []*finding
	found   map[*Decision]*finding
	defined map[*knowledge]feel.Value
	inputs  map[*typedInput]feel.Value
	// conformer is the function that has conformName.
	conformer feel.Value
}

// Evaluate computes the decisions that d requires, each once, and then d.
func (d *Decision) Evaluate(scope feel.Scope, now time.Time) Outcome {
	e := evaluation{Series: feel.NewSeries(scope, now), found: map[*Decision]*finding{}, defined: map[*knowledge]feel.Value{}, inputs: map[*typedInput]feel.Value{}}
	e.conformer = e.conformFunction(d.types)
	var output []byte
	value, err := e.decide(d)
	if err == nil {
		output, err = storable(value)
	}
	if err != nil {
		err = fmt.Errorf("decision %q: %w", e.trail[len(e.trail)-1].decision.ID, err)
	}
	return Outcome{Output: output, Failure: err, Steps: e.Steps(), trail: e.trail}
}

func (e *evaluation) decide(d *Decision) (feel.Value, error) {
	if f := e.found[d]; f != nil {
		return f.value, nil
	}
	var names []string
	var results []feel.Value
	for _, required := range d.requires {
		result, err := e.decide(required)
		if err != nil {
			return nil, err
		}
		names = append(names, required.ID)
		results = append(results, result)
		if required.variable != "" {
			names = append(names, required.variable)
			results = append(results, result)
		}
	}

	f := &finding{decision: d}
	e.found[d] = f
	e.trail = append(e.trail, f)
	functionNames, functions, err := e.define(d.knowledge)
	if err != nil {
		return nil, err
	}
	inputNames, inputs, err := e.readInputs(d.inputs)
	if err != nil {
		return nil, err
	}
	if err := e.show(slices.Concat(inputNames, names, functionNames), slices.Concat(inputs, results, functions)); err != nil {
		return nil, err
	}
	if d.table != nil {
		f.value, err = e.consult(d.table, f)
	} else {
		f.value, err = e.Eval(d.literal)
	}
	if err != nil {
		return nil, err
	}
	f.value, err = e.conform(d.result, f.value)
	if err != nil {
		return nil, fmt.Errorf("the result: %w", err)
	}
	return f.value, nil
}

// show lets the next expressions see some values in front of the variables.
func (e *evaluation) show(names []string, values []feel.Value) error {
	visible, err := e.Context(append(names, conformName), append(values, e.conformer))
	e.Bind(visible)
	return err
}
