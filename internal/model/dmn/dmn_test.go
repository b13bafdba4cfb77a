package dmn

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

var testNow = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func named(id string) *api.Decision { return &api.Decision{Id: id} }

// TestScripts runs testdata. "sketch", "file" and "example" parse a file; "evaluate" and
// "explain" run its last decision on the variables of each line.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		var graph *Graph
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) (out string) {
			files := map[string][]byte{"sketch": dmntest.Sketch("file", d.Input), "file": []byte(d.Input), "example": models.CustomsCheck}
			if xml := files[d.Cmd]; xml != nil {
				var err error
				graph, err = Parse("m.dmn", xml)
				if err != nil {
					return err.Error()
				}
				warnings, _ := Warnings("m.dmn", xml)
				return strings.Join(append([]string{"ok"}, warnings...), "\n")
			}
			for line := range strings.Lines(d.Input) {
				doc, err := variables.Normalize([]byte(line))
				require.NoError(t, err)
				evaluation := graph.Decisions[len(graph.Decisions)-1].Evaluate(variables.IndexOf(doc), testNow).Explain(named)
				if d.Cmd == "explain" {
					out += explanation(evaluation)
				}
				out += strings.TrimSpace(fmt.Sprintf("%s %s", evaluation.Output, evaluation.FailureMessage)) + "\n"
			}
			return out
		})
	})
}

func explanation(evaluation *api.Evaluation) (out string) {
	columns := func(values []*api.EvaluatedValue) (text string) {
		for _, v := range values {
			text += fmt.Sprintf(" %s=%s", v.Name, v.Value)
		}
		return text
	}
	for _, d := range evaluation.Decisions {
		out += fmt.Sprintf("%s %s%s -> %s\n", d.Decision.Id, d.Type, columns(d.Inputs), d.Output)
		for _, r := range d.Rules {
			out += fmt.Sprintf("  rule %d %q%s\n", r.Index, r.Id, columns(r.Outputs))
		}
	}
	return out
}

func evaluate(t testing.TB, sketch string, scope string) Outcome {
	graph, err := Parse("m.dmn", dmntest.Sketch("file", sketch))
	require.NoError(t, err)
	return graph.Decisions[len(graph.Decisions)-1].Evaluate(variables.IndexOf([]byte(scope)), testNow)
}

func TestCellsShareOneBudget(t *testing.T) {
	const costly = "count(for i in 1..5000 return i) = ? => 1\n"
	require.NoError(t, evaluate(t, "d: COLLECT\nx => y\n"+costly, "").Failure)
	outcome := evaluate(t, "d: COLLECT\nx => y\n"+strings.Repeat(costly, 100), "")
	require.ErrorContains(t, outcome.Failure, "needs more than 200000 steps")
	require.Equal(t, 200_000, outcome.Steps)
}

func TestALongTableFitsTheBudget(t *testing.T) {
	var table strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&table, "\"p%d\" | > 5 => %[1]d\n", i)
	}
	outcome := evaluate(t, "d: UNIQUE\npostcode | weight => zone\n"+table.String(), `{"postcode":"p9999","weight":6}`)
	require.NoError(t, outcome.Failure)
	require.Equal(t, "9999", string(outcome.Output))
}

func TestADiamondOfRequirementsIsEvaluatedOnce(t *testing.T) {
	sketch := "d0: =1\nd1: =1\n"
	for i := 2; i < 90; i++ {
		sketch += fmt.Sprintf("d%d: =d%d + d%d; requires d%[2]d; requires d%[3]d\n", i, i-1, i-2)
	}
	outcome := evaluate(t, sketch, "")
	require.Equal(t, "2880067194370816120", string(outcome.Output), "the 90th Fibonacci number")
	require.Len(t, outcome.Explain(named).Decisions, 90)
}

func TestResultsAndExplanationsAreBounded(t *testing.T) {
	scope := fmt.Sprintf(`{"x":%q}`, strings.Repeat("a", 600_000))
	require.ErrorContains(t, evaluate(t, "d: =x + x", scope).Failure, "the limit is 1048576: return less")
	evaluation := evaluate(t, "d: FIRST\nx | x | x => y\n- | - | - => 1", scope).Explain(named)
	require.Equal(t, "1", string(evaluation.Output))
	require.Less(t, evaluation.SizeVT(), maxExplained)
}

func TestLimitsOfAFile(t *testing.T) {
	for xml, want := range map[string]string{
		strings.Repeat("<a>", 200): "nest more than 100 levels",
		string(dmntest.Sketch("file", strings.Repeat("d: =1\n", maxProblems+8))):  "and 7 more problems",
		string(dmntest.Sketch("file", strings.Repeat("d: =1\n", maxDecisions+1))): "give it from 1 to 1000",
		string(dmntest.Sketch(strings.Repeat("x", 257), "d: =1")):                 "longer than 256 bytes",
	} {
		_, err := Parse("m.dmn", []byte(xml))
		require.ErrorContains(t, err, want)
	}
}

// FuzzEvaluate checks that a parse is charged for what it allocates, and that whatever parses can be evaluated and gives the same twice.
func FuzzEvaluate(f *testing.F) {
	const bytesPerWork, fixedBytes = 10, 200_000
	f.Add(models.CustomsCheck, `{"country":"US","items":[{"price":2,"quantity":3}]}`)
	for policy := range policies {
		f.Add(dmntest.Sketch("f", "a: =x\nb: "+policy+"; requires a\na => y; values 2, 1 | z; default 0\n- => 1 | \nnot(< 1) => 2 | a"), `{"x":3}`)
	}
	f.Add(dmntest.Sketch("f", "a: COLLECT SUM\nx => y\n[1..5] => x\n? > 1 => 2"), `{"x":3}`)
	f.Add(dmntest.Sketch("f", "a: COLLECT SUM\nx => y"+strings.Repeat("\n[1..5], 7 => x + 1", 500)), `{"x":3}`)
	f.Fuzz(func(t *testing.T, xml []byte, scope string) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		graph, err := Parse("m.dmn", xml)
		runtime.ReadMemStats(&after)
		require.NotEqual(t, err == nil, graph == nil)
		if graph != nil {
			require.Less(t, int(after.TotalAlloc-before.TotalAlloc), fixedBytes+bytesPerWork*graph.Work)
		}
		doc, scopeErr := variables.Normalize([]byte(scope))
		if err != nil || scopeErr != nil {
			return
		}
		for _, d := range graph.Decisions {
			first := d.Evaluate(variables.IndexOf(doc), testNow)
			second := d.Evaluate(variables.IndexOf(doc), testNow)
			require.NotEqual(t, first.Failure == nil, first.Output == nil)
			require.Equal(t, first.Steps, second.Steps)
			require.Equal(t, first.Explain(named), second.Explain(named))
		}
	})
}

func BenchmarkCustomsCheck(b *testing.B) {
	graph, err := Parse("m.dmn", models.CustomsCheck)
	require.NoError(b, err)
	scope := variables.IndexOf([]byte(`{"country":"US","items":[{"price":20,"quantity":3},{"price":4.5,"quantity":40}]}`))
	for b.Loop() {
		graph.Decisions[1].Evaluate(scope, testNow)
	}
}

func TestARangeAmongTheOutputValuesGivesItsValuesTheirPriority(t *testing.T) {
	graph, err := Parse("m.dmn", []byte(`<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/" id="file"><decision id="d">
<decisionTable hitPolicy="PRIORITY"><output><outputValues><text>[10..20], [0..9]</text></outputValues></output>
<rule><outputEntry><text>5</text></outputEntry></rule><rule><outputEntry><text>15</text></outputEntry></rule></decisionTable></decision></definitions>`))
	require.NoError(t, err)
	require.Equal(t, "15", string(graph.Decisions[0].Evaluate(nil, testNow).Output))
}
