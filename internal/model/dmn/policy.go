package dmn

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A policy says what a table makes of the rules that match.
type policy struct {
	stopsAtFirst bool
	// check, if set, judges a second or later match against the first.
	check func(e *evaluation, first, other match) error
	// ranked orders the matches by the priorities of their outputs, not of their rules.
	ranked bool
	// listed gives all the matches rather than the first.
	listed bool
}

var policies = map[string]policy{
	"UNIQUE":       {check: (*evaluation).forbid},
	"ANY":          {check: (*evaluation).agree},
	"FIRST":        {stopsAtFirst: true},
	"PRIORITY":     {ranked: true},
	"RULE ORDER":   {listed: true},
	"OUTPUT ORDER": {listed: true, ranked: true},
	"COLLECT":      {listed: true},
}

// Written in FEEL, these have its meaning and are charged to its budget.
var (
	aggregations = map[string]*feel.Expression{
		"SUM": builtIn("sum(?)"), "MIN": builtIn("min(?)"), "MAX": builtIn("max(?)"), "COUNT": builtIn("count(?)"),
	}
	null       = builtIn("null")
	pairEqual  = builtIn("?[1] = ?[2]")
	pairWithin = builtIn("includes(?[1], ?[2])")
)

func builtIn(source string) *feel.Expression {
	expression, err := feel.Compile(source)
	if err != nil {
		panic(err)
	}
	return expression
}

// conclude applies the hit policy to one or more matches.
func (e *evaluation) conclude(t *table, matches []match) (_ feel.Value, err error) {
	if check := t.policy.check; check != nil {
		for _, other := range matches[1:] {
			if err := check(e, matches[0], other); err != nil {
				return nil, err
			}
		}
	}
	if t.policy.ranked {
		matches, err = e.rank(t, matches)
		if err != nil {
			return nil, err
		}
	}
	if !t.policy.listed {
		return e.row(t, matches[0].values)
	}
	rows := make(feel.List, len(matches))
	for i, m := range matches {
		rows[i], err = e.row(t, m.values)
		if err != nil {
			return nil, err
		}
	}
	if t.aggregate == nil {
		return rows, nil
	}
	result, err := e.Apply(t.aggregate, rows)
	if result == nil && err == nil {
		return nil, fmt.Errorf("the outputs of the %d matching rules cannot be aggregated: make them all numbers", len(rows))
	}
	return result, err
}

func (e *evaluation) forbid(first, other match) error {
	return fmt.Errorf("rules %d and %d both match, but the hit policy is UNIQUE: narrow one of them, or choose FIRST",
		first.rule.number, other.rule.number)
}

func (e *evaluation) agree(first, other match) error {
	same, err := e.Test(pairEqual, feel.List{first.values, other.values})
	if same || err != nil {
		return err
	}
	return fmt.Errorf("rules %d and %d both match and differ in their outputs, but the hit policy is ANY: make them agree, or choose FIRST",
		first.rule.number, other.rule.number)
}

// rank returns the matches from the highest priority down. The leftmost output
// counts most, a value that is not listed comes last, and ties keep the rules' order.
func (e *evaluation) rank(t *table, matches []match) ([]match, error) {
	ranks := map[*rule][]int{}
	for column, out := range t.outputs {
		if out.priorities == nil {
			continue
		}
		listed, err := e.priorities(out)
		if err != nil {
			return nil, fmt.Errorf("the values of output %d: %w", column+1, err)
		}
		for _, m := range matches {
			rank, err := e.position(listed, m.values[column])
			if err != nil {
				return nil, err
			}
			ranks[m.rule] = append(ranks[m.rule], rank)
		}
	}
	return slices.SortedStableFunc(slices.Values(matches), func(a, b match) int {
		return slices.Compare(ranks[a.rule], ranks[b.rule])
	}), nil
}

// priorities returns the values of an output as its type, and the ranges among them as they are.
func (e *evaluation) priorities(out output) (feel.List, error) {
	value, err := e.Eval(out.priorities)
	listed, _ := value.(feel.List)
	listed = slices.Clone(listed)
	for i := 0; i < len(listed) && err == nil; i++ {
		if _, isRange := listed[i].(feel.Range); !isRange {
			listed[i], err = e.conform(out.declared, listed[i])
		}
	}
	return listed, err
}

// position returns the length of the list for a value that is not in it.
func (e *evaluation) position(list feel.List, value feel.Value) (int, error) {
	for i, item := range list {
		test := pairEqual
		if _, isRange := item.(feel.Range); isRange {
			test = pairWithin
		}
		if same, err := e.Test(test, feel.List{item, value}); same || err != nil {
			return i, err
		}
	}
	return len(list), nil
}
