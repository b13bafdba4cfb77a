package dmn

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/model/feel"
)

type table struct {
	policy  policy
	inputs  []input
	outputs []output
	rules   []*rule
	// aggregate, if set, turns the list `?` of the matches' outputs into the result.
	aggregate *feel.Expression
	// rowType is that of each item, if the result is a list.
	rowType *dataType
}

type input struct {
	id, label  string
	expression *feel.Expression
	declared   *dataType
}

type output struct {
	id, label, name string
	// fallback is the value when no rule matches, and priorities the list of
	// values from the highest priority down. Either may be nil.
	fallback, priorities *feel.Expression
	declared             *dataType
}

type rule struct {
	id     string
	number int
	// A nil entry is null.
	tests, entries []*feel.Expression
}

// A match is a rule that the inputs satisfy, with a value for each output.
type match struct {
	rule   *rule
	values feel.List
}

func (e *evaluation) consult(t *table, f *finding) (feel.Value, error) {
	for i, in := range t.inputs {
		value, err := e.evalAs(in.declared, in.expression)
		if err != nil {
			return nil, fmt.Errorf("input %d: %w", i+1, err)
		}
		f.inputs = append(f.inputs, value)
	}
	for _, r := range t.rules {
		m, err := e.try(t, r, f.inputs)
		if err != nil {
			return nil, fmt.Errorf("rule %d: %w", r.number, err)
		}
		if m != nil {
			f.matches = append(f.matches, *m)
			if t.policy.stopsAtFirst {
				break
			}
		}
	}
	if len(f.matches) == 0 {
		return e.fallBack(t)
	}
	return e.conclude(t, f.matches)
}

// try returns nil for a rule that does not match.
func (e *evaluation) try(t *table, r *rule, inputs []feel.Value) (*match, error) {
	for i, test := range r.tests {
		passed, err := e.Test(test, inputs[i])
		if !passed && err == nil && e.MixedZones() {
			err = fmt.Errorf("input %d: a time with a zone cannot be compared with one without: give both a zone, or neither", i+1)
		}
		if !passed {
			return nil, err
		}
	}
	values, err := e.evalOutputs(t, r.entries)
	return &match{r, values}, err
}

// evalOutputs evaluates an expression for each output. A nil one gives null.
func (e *evaluation) evalOutputs(t *table, expressions []*feel.Expression) (values feel.List, err error) {
	values = make(feel.List, len(expressions))
	for i, expression := range expressions {
		if expression == nil {
			expression = null
		}
		values[i], err = e.evalAs(t.outputs[i].declared, expression)
		if err != nil {
			return nil, fmt.Errorf("output %d: %w", i+1, err)
		}
	}
	return values, nil
}

// fallBack gives the default outputs, or null if there are none, under every hit policy.
func (e *evaluation) fallBack(t *table) (feel.Value, error) {
	fallbacks := make([]*feel.Expression, len(t.outputs))
	hasDefaults := false
	for i, out := range t.outputs {
		fallbacks[i] = out.fallback
		hasDefaults = hasDefaults || out.fallback != nil
	}
	if !hasDefaults {
		return nil, nil
	}
	values, err := e.evalOutputs(t, fallbacks)
	if err != nil {
		return nil, fmt.Errorf("default output: %w", err)
	}
	return e.row(t, values)
}

// row is the value of a single output, or a context of several.
func (e *evaluation) row(t *table, values feel.List) (feel.Value, error) {
	if len(values) == 1 {
		return e.conform(t.rowType, values[0])
	}
	names := make([]string, len(t.outputs))
	for i, out := range t.outputs {
		names[i] = out.name
	}
	row, err := e.Context(names, values)
	if err != nil {
		return nil, err
	}
	return e.conform(t.rowType, row)
}
