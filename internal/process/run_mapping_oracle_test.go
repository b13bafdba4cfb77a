//go:build oracle

package process

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/feel/feeltest"
)

const (
	mappedInstance = `{"a":{"x":1,"y":2,"kept":3},"b":{"x":"2031-05-01","z":{"w":4}},"c":5,"n":6}`
	mappedResult   = `{"a":{"x":10,"y":20,"private":30},"c":{"x":50},"d":"2031-06-02"}`
)

// A mappingCase is the mappings of one task, and one FEEL expression for the variables that they make.
type mappingCase struct {
	mappings []string
	targets  []string
	question string
}

// randomMappings keeps to the cases in which one context agrees with Camunda's documents: the mappings of one variable
// are neighbours, none reads a member that an earlier one of them has set, and no member has the name of a variable.
func randomMappings(random *rand.Rand, way string) (c mappingCase) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	source := func(variable string, set map[string]bool) string {
		read := pick("a", "b", "c", "d", "n", "missing") + pick("", ".x", ".x", ".y", ".z", ".z.w")
		if read == variable && len(set) > 0 || set[read] || set[strings.TrimSuffix(read, ".w")] {
			read = "n"
		}
		return strings.ReplaceAll(pick("#", "#", "#", "# + 1", "[#]", "{w: #}", "# = null", `# + @"P14D"`, "#.year", "#.days", "date(#)",
			`if # > @"P1D" then "slow" else "fast"`, `@"2031-01-31"`, `@"P3D"`, `@"2031-01-31T10:00:00Z"`), "#", read)
	}
	var entries, results []string
	for _, i := range random.Perm(4)[:1+random.IntN(4)] {
		variable := "abcd"[i : i+1]
		c.targets = append(c.targets, variable)
		set := map[string]bool{}
		var members []string
		for _, j := range random.Perm(3)[:random.IntN(4)] {
			member := "xyz"[j : j+1]
			from := source(variable, set)
			set[variable+"."+member] = true
			members = append(members, member+": "+from)
			c.mappings = append(c.mappings, fmt.Sprintf("%s %s.%s =%s", way, variable, member, from))
		}
		value := "{" + strings.Join(members, ", ") + "}"
		if members == nil {
			value = source(variable, set)
			c.mappings = append(c.mappings, fmt.Sprintf("%s %s =%s", way, variable, value))
		}
		result := variable
		if members != nil && way == "output" {
			// Later sources see the members in the job's variable, but they are written to the instance's.
			entries = append(entries, "new_"+variable+": "+value)
			value = fmt.Sprintf("merged(%s, new_%[1]s)", variable)
			result = fmt.Sprintf("merged(old.%s, new_%[1]s)", variable)
		}
		entries = append(entries, variable+": "+value)
		results = append(results, variable+": "+result)
	}
	c.question = fmt.Sprintf("{old: %s, merged: function(into, more) if into instance of context then context merge(into, more) else more, %s, result: {%s}}.result",
		mappedInstance, strings.Join(entries, ", "), strings.Join(results, ", "))
	return c
}

func TestMappingsAgreeWithOneContextOfTheOracle(t *testing.T) {
	for way, scope := range map[string]string{"input": mappedInstance, "output": "context merge(" + mappedInstance + ", " + mappedResult + ")"} {
		random := rand.New(rand.NewPCG(1, uint64(len(way))))
		cases := make([]mappingCase, 3000)
		questions := make([]string, len(cases))
		for i := range cases {
			cases[i] = randomMappings(random, way)
			questions[i] = cases[i].question
		}
		answers := feeltest.AskOracle(t, "../model/feel/testdata/oracle", questions, "2030-01-31T00:00:00Z", scope)
		require.Len(t, answers, len(cases))
		for i, c := range cases {
			h, _ := started(t, "work: serviceTask; job work; "+strings.Join(c.mappings, "; ")+"\nstart -> work", mappedInstance)
			ours := h.jobs()[0].token.fetch(c.targets).JSON()
			if way == "output" {
				h.must(end(h.jobs()[0], []byte(mappedResult)))
				ours = h.live.Variables(c.targets)
			}
			assert.JSONEq(t, literalAsJSON(t, answers[i]), string(ours), "%q", c.mappings)
		}
	}
}

func literalAsJSON(t *testing.T, literal string) string {
	expression, err := feel.Compile(literal)
	require.NoError(t, err)
	value, _, err := expression.Eval(nil, time.Time{})
	require.NoError(t, err)
	json, err := feel.AppendJSON(nil, value)
	require.NoError(t, err)
	return string(json)
}
