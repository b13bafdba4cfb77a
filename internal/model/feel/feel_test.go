package feel

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type jsonScope map[string][]byte

func (s jsonScope) Variable(name string) ([]byte, bool) {
	raw, ok := s[name]
	return raw, ok
}

func (jsonScope) Seed() Seed { return Seed{1, 2, 3} }

// The examples in testdata see these variables and this clock.
var (
	testScope = jsonScope{
		"customsRef": []byte(`"C-1042"`),
		"hold":       []byte(`"PT48H"`),
		"port":       []byte(`"NLRTM"`),
		"releaseAt":  []byte(`"2027-03-01T00:00:00Z"`),
		"amount":     []byte(`250`),
		"country":    []byte(`"NL"`),
		"order id":   []byte(`7`),
		"order":      []byte(`{"items":[{"sku":"a","price":4.5},{"sku":"b","price":10},{"sku":"c","price":20.25}]}`),
	}
	testNow = time.Date(2027, time.February, 28, 23, 30, 0, 0, time.FixedZone("", -3600))
)

const (
	arrow = "  ->  "
	// passes stands between a value and unary tests.
	passes = "  passes  "
)

// example is a line "expression  ->  outcome" of a file in testdata.
type example struct{ place, source, want string }

func loadExamples(t testing.TB) (examples []example) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for i, line := range strings.Split(string(content), "\n") {
			if line == "" || line[0] == '#' {
				continue
			}
			source, want, ok := strings.Cut(line, arrow)
			require.True(t, ok, "%s:%d has no %q", path, i+1, arrow)
			examples = append(examples, example{fmt.Sprintf("%s:%d", path, i+1), source, want})
		}
	}
	require.NotEmpty(t, examples)
	return examples
}

// outcome shows temporal values as @"..." and everything else as string() would.
func outcome(source string, scope Scope) string {
	if input, tests, isTest := strings.Cut(source, passes); isTest {
		return testOutcome(input, tests, scope)
	}
	e, err := Compile(source)
	if err != nil {
		return "refused: " + err.Error()
	}
	return show(e.Eval(scope, testNow))
}

func testOutcome(input, tests string, scope Scope) string {
	value, inputErr := Compile(input)
	cell, err := CompileTests(tests)
	err = errors.Join(inputErr, err)
	if err != nil {
		return "refused: " + err.Error()
	}
	series := NewSeries(scope, testNow)
	v, err := series.Eval(value)
	if err == nil {
		v, err = series.Apply(cell, v)
	}
	return show(v, 0, err)
}

func show(v Value, _ int, err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	m := unmetered()
	text, ok := m.format(v, false).(string)
	if !ok {
		return TypeName(v)
	}
	switch v.(type) {
	case Date, Time, DateTime, duration:
		return `@"` + text + `"`
	case string:
		return fmt.Sprintf("%q", v)
	}
	return text
}

func TestExamples(t *testing.T) {
	for _, e := range loadExamples(t) {
		got := outcome(e.source, testScope)
		start, abridged := strings.CutSuffix(e.want, " …")
		if got != e.want && !(abridged && strings.HasPrefix(got, start)) {
			t.Errorf("%s: %s\n got: %.300s\nwant: %s", e.place, e.source, got, e.want)
		}
	}
}

func TestEveryBuiltinHasAnExample(t *testing.T) {
	var sources strings.Builder
	for _, e := range loadExamples(t) {
		sources.WriteString(e.source + "\n")
	}
	for name := range builtins {
		assert.True(t, strings.Contains(sources.String(), name+"("), "add an example of %s to testdata", name)
	}
}

func TestGoroutinesShareAnExpression(t *testing.T) {
	e, err := Compile(`{f: function(x) x * 1.5, r: floor(sum(for i in 1..n return f(i))) + count(split("a,b", ","))}.r`)
	require.NoError(t, err)
	var group sync.WaitGroup
	for n := int64(4); n <= 32; n += 4 {
		group.Go(func() {
			for range 100 {
				got := show(e.Eval(jsonScope{"n": fmt.Append(nil, n)}, testNow))
				assert.Equal(t, fmt.Sprint(n*(n+1)*3/4+2), got)
			}
		})
	}
	group.Wait()
}

func TestEvalReportsItsWork(t *testing.T) {
	steps := func(source, x string) int {
		e, err := Compile(source)
		require.NoError(t, err)
		_, steps, _ := e.Eval(jsonScope{"x": []byte(x)}, testNow)
		return steps
	}
	const loop = "for i in 1..x return i"
	assert.Less(t, steps("[x, 1][1]", "1"), 20)
	assert.InEpsilon(t, 10*steps(loop, "100"), steps(loop, "1000"), 0.05)
	assert.Equal(t, maxSteps, steps(loop, "1e12"), "a failure has done its work too")
	assert.Greater(t, steps("x = null", `"`+strings.Repeat("a", 1<<20)+`"`), 8000, "reading text is work")
}

type recordingScope []string

func (s *recordingScope) Variable(name string) ([]byte, bool) {
	*s = append(*s, name)
	return testScope.Variable(name)
}

func TestVariablesAreReadLazilyAndOnce(t *testing.T) {
	var reads recordingScope
	outcome(`if amount > 0 then [amount, missing, missing, {port: 1, p: port}] else country`, &reads)
	require.Equal(t, recordingScope{"amount", "missing"}, reads)
}

func TestDeepSourceIsRefused(t *testing.T) {
	for _, shape := range [][3]string{
		{"(", "1", ")"}, {"[", "1", "]"}, {"{a:", "1", "}"}, {"-", "1", ""}, {"", "1", "+1"}, {"", "a", ".b"},
		{"", "a", "[1]"}, {"not(", "a", ")"}, {"function()", "1", ""}, {"", "a", " in b"},
	} {
		source := strings.Repeat(shape[0], 5000) + shape[1] + strings.Repeat(shape[2], 5000)
		assert.Contains(t, outcome(source, nil), "nests more than 500 deep", shape)
	}
	chains := strings.Repeat("(", 100) + "1" + strings.Repeat(strings.Repeat("+1", 100)+")", 100)
	assert.Contains(t, outcome(chains, nil), "nests more than 500 deep")
	assert.Contains(t, outcome(strings.Repeat("1", maxSourceBytes+1), nil), "move data into variables")
}

func TestHostileVariablesAreBounded(t *testing.T) {
	for raw, want := range map[string]string{
		strings.Repeat("[", 1e5):               "error: " + errDepth.Error(),
		"[" + strings.Repeat("1,", 2e6) + "1]": "error: " + errSteps.Error(),
		"0." + strings.Repeat("3", 4e6):        "0." + strings.Repeat("3", precision),
		"1e" + strings.Repeat("9", 100):        "null",
		`{"unfinished":`:                       "null",
	} {
		assert.Equal(t, want, outcome("x", jsonScope{"x": []byte(raw)}))
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	assert.Equal(t, `refused: line 2, column 7: FEEL has no ==: write =`, outcome("// note\n\"ü\" + == 2", nil))
}
