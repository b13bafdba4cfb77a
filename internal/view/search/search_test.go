package search

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestPatterns(t *testing.T) {
	for pattern, texts := range map[string][2]string{
		"a*z":   {"a\nz", "azb"},
		"?":     {"€", "ab"},
		`a\*`:   {"a*", "ab"},
		`a\\*`:  {`a\b`, "a*"},
		"(a.b[": {"(a.b[", "(axb["},
	} {
		c := NewFilter([]*api.Condition{{Operator: api.Condition_LIKE, Operands: []*api.Operand{{Text: pattern}}}})[0]
		require.Equal(t, []Verdict{Passes, Fails}, []Verdict{c.Texts(texts[0]), c.Texts(texts[1])}, pattern)
	}
}

func TestAFieldWithoutAValuePassesOnlyNegativeConditions(t *testing.T) {
	for number := range api.Condition_Operator_name {
		c := NewFilter([]*api.Condition{{Operator: api.Condition_Operator(number), Operands: []*api.Operand{{}}}})[0]
		require.Equal(t, c.Negative(), c.Optional(0) == Passes, c.Operator)
		require.Equal(t, c.Negative(), c.Texts("") == Passes, c.Operator)
	}
}

func part(next int64, starts ...int64) *api.Found {
	found := new(api.Found)
	for _, at := range starts {
		found.Items = append(found.Items, &api.Item{Place: &api.Place{StartedAt: at}})
	}
	if next != 0 {
		found.Next = &api.Place{StartedAt: next}
	}
	return found
}

func TestAPageEndsWhereAnyShardStopped(t *testing.T) {
	for name, c := range map[string]struct {
		newestFirst bool
		parts       []*api.Found
		want        *api.Found
	}{
		"all fit":             {false, []*api.Found{part(0, 1, 5), part(0), part(0, 3)}, part(0, 1, 3, 5)},
		"too many":            {false, []*api.Found{part(0, 1, 5), part(0, 3, 4)}, part(5, 1, 3, 4)},
		"one ran out of time": {false, []*api.Found{part(9, 1, 5, 7), part(4)}, part(4, 1)},
		"newest first":        {true, []*api.Found{part(6, 8), part(1, 9, 5, 2)}, part(6, 9, 8)},
	} {
		page := new(api.Found)
		for _, p := range c.parts {
			MergeFound(&api.Search{Limit: 3, NewestFirst: c.newestFirst}, page, p)
		}
		require.Equal(t, c.want, page, name)
	}
}
