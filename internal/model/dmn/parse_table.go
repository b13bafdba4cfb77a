package dmn

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

func (p *parser) table(e tableElement) *table {
	t := &table{policy: p.policy(e), aggregate: p.aggregation(e)}
	for i, in := range e.Inputs {
		in.Expression.Line = cmp.Or(in.Expression.Line, in.Line)
		expression := p.required(in.Expression, fmt.Sprint("the expression of input ", i+1))
		declared := p.columnType(in.Expression.element, fmt.Sprint("input ", i+1), e.column(i, func(r ruleElement) []cellElement { return r.Tests }))
		t.inputs = append(t.inputs, input{in.ID, cmp.Or(in.Label, in.Expression.Text), expression, declared})
		p.warnOfValues(in.Values)
		if in.Variable != "" {
			p.warn(in.element, "Camunda 7's input variable %.64q is not set: write ? in the cells instead", in.Variable)
		}
	}
	t.outputs = p.outputs(e, t.policy.ranked)
	for i, r := range e.Rules {
		t.rules = append(t.rules, p.rule(t, r, i+1))
	}
	return t
}

// column returns one of the cells of each rule that has it.
func (e tableElement) column(i int, cellsOf func(ruleElement) []cellElement) (column []cellElement) {
	for _, r := range e.Rules {
		cells := cellsOf(r)
		if i >= len(cells) {
			break // The table is refused.
		}
		column = append(column, cells[i])
	}
	return column
}

func (p *parser) policy(e tableElement) policy {
	policy, known := policies[cmp.Or(e.HitPolicy, "UNIQUE")]
	if !known {
		p.refuse(e.element, "there is no hit policy %q: choose one of %s", e.HitPolicy, choices(policies))
	}
	return policy
}

func (p *parser) aggregation(e tableElement) *feel.Expression {
	switch {
	case e.Aggregation == "":
	case aggregations[e.Aggregation] == nil:
		p.refuse(e.element, "there is no aggregation %q: choose one of %s", e.Aggregation, choices(aggregations))
	case e.HitPolicy != "COLLECT":
		p.refuse(e.element, "only the hit policy COLLECT aggregates: choose it, or remove the aggregation")
	case len(e.Outputs) > 1:
		p.refuse(e.element, "a table with several outputs cannot aggregate: keep one output, or remove the aggregation")
	}
	return aggregations[e.Aggregation]
}

func choices[T any](byName map[string]T) string {
	return strings.Join(slices.Sorted(maps.Keys(byName)), ", ")
}

func (p *parser) outputs(e tableElement, ranked bool) (outputs []output) {
	names := map[string]bool{}
	hasPriorities := false
	for i, o := range e.Outputs {
		if len(e.Outputs) > 1 && (o.Name == "" || names[o.Name]) {
			p.refuse(o.element, "output %d needs a name of its own, since the table has several: give it one", i+1)
		}
		names[o.Name] = true
		out := output{id: o.ID, label: o.Label, name: p.short(o.element, "output's name", o.Name)}
		out.fallback = p.compile(o.Default, fmt.Sprint("the default of output ", i+1), p.functions.Compile)
		// Under other policies the values only fill the modeler's menus.
		if ranked {
			out.priorities = p.compile(o.Values, fmt.Sprint("the list of values of output ", i+1), compileList)
			hasPriorities = hasPriorities || o.Values.Text != ""
		}
		out.declared = p.columnType(o.element, fmt.Sprint("output ", i+1), e.column(i, func(r ruleElement) []cellElement { return r.Entries }))
		outputs = append(outputs, out)
	}
	if len(outputs) == 0 {
		p.refuse(e.element, "the table has no output: add one")
	} else if ranked && !hasPriorities {
		p.refuse(e.element, "the hit policy %s needs an order: list an output's values, the highest priority first", e.HitPolicy)
	}
	return outputs
}

func compileList(items string) (*feel.Expression, error) { return feel.Compile("[" + items + "]") }

func (p *parser) rule(t *table, e ruleElement, number int) *rule {
	r := &rule{id: e.ID, number: number}
	if len(e.Tests) != len(t.inputs) || len(e.Entries) != len(t.outputs) {
		p.refuse(e.element, "rule %d has %d input and %d output entries, and the table %d inputs and %d outputs: give it one for each",
			number, len(e.Tests), len(e.Entries), len(t.inputs), len(t.outputs))
	}
	for i, c := range e.Tests {
		// An empty cell is charged like a dash, so that the budget bounds a table's width.
		c.Text = cmp.Or(strings.TrimSpace(c.Text), "-")
		what := fmt.Sprintf("input %d of rule %d", i+1, number)
		r.tests = append(r.tests, p.compile(c, what, p.functions.CompileTests))
		if i < len(t.inputs) {
			p.reviewCell(c, what, r.tests[i], t.inputs[i].declared)
		}
	}
	for i, c := range e.Entries {
		what := fmt.Sprintf("output %d of rule %d", i+1, number)
		r.entries = append(r.entries, p.compile(c, what, p.functions.Compile))
		if i < len(t.outputs) {
			p.reviewCell(c, what, r.entries[i], t.outputs[i].declared)
		}
	}
	return r
}
