//go:build oracle

// These tests compare the package with Camunda's FEEL library, and need Java and Maven.

package feel

import (
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/feel/feeltest"
)

func TestEveryFunctionOfTheOracleIsKnown(t *testing.T) {
	for _, signature := range feeltest.AskOracle(t, "testdata/oracle", nil) {
		name, parameters, _ := strings.Cut(strings.TrimSuffix(signature, ")"), "(")
		var arguments []string
		for parameter := range strings.FieldsFuncSeq(parameters, func(r rune) bool { return r == ',' }) {
			// The library misspells this parameter twice, and its documentation does not.
			arguments = append(arguments, strings.Replace(parameter, "scala", "scale", 1)+": 1")
		}
		_, err := Compile(name + "(" + strings.Join(arguments, ",") + ")")
		assert.NoError(t, err, signature)
	}
}

// A disagreement is a question to which the two give different answers.
type disagreement struct{ question, ours, theirs string }

func (d disagreement) String() string {
	return fmt.Sprintf("%s  ->  %.200s  vs  %.200s", d.question, d.ours, d.theirs)
}

func TestAnswersAgreeWithTheOracle(t *testing.T) {
	var scope []string
	for _, name := range slices.Sorted(maps.Keys(testScope)) {
		scope = append(scope, fmt.Sprintf("%q: %s", name, testScope[name]))
	}
	questions := oracleQuestions(t)
	answers := feeltest.AskOracle(t, "testdata/oracle", questions, testNow.UTC().Format(time.RFC3339), "{"+strings.Join(scope, ",")+"}")
	require.Len(t, answers, len(questions))

	known := loadKnownDifferences(t)
	agreed := 0
	for i, question := range questions {
		d := disagreement{question, verdictOnly(outcome(question, testScope)), theirAnswer(answers[i])}
		if d.isNone() {
			agreed++
		} else if at := slices.IndexFunc(known, func(k *knownDifference) bool { return k.pattern.MatchString(d.String()) }); at >= 0 {
			known[at].seen++
		} else {
			t.Error(d)
		}
	}
	t.Logf("%d of %d answers are the same", agreed, len(questions))
	for _, k := range known {
		t.Logf("%6d %s", k.seen, k.pattern)
		assert.Positive(t, k.seen, "%s no longer differs: remove it", k.pattern)
	}
}

func verdictOnly(outcome string) string {
	switch {
	case strings.HasPrefix(outcome, "refused: "):
		return "refused"
	case strings.HasPrefix(outcome, "error: "):
		return "failed"
	}
	return outcome
}

// theirAnswer prints a literal as ours are printed.
func theirAnswer(literal string) string {
	if literal == "refused" || literal == "failed" {
		return literal
	}
	if printed := outcome(literal, nil); !strings.HasPrefix(printed, "refused: ") {
		return printed
	}
	return literal
}

var inexact = regexp.MustCompile(`sqrt|log|exp|stddev|\*\*`)

// isNone allows for the scale of numbers, and for the oracle's use of doubles.
func (d disagreement) isNone() bool {
	if d.ours == d.theirs || d.theirs != "null" && outcome(d.ours+" = "+d.theirs, nil) == "true" && !strings.Contains(d.ours, "@") && number.MatchString(d.ours) {
		return true
	}
	ours, ourErr := strconv.ParseFloat(d.ours, 64)
	theirs, theirErr := strconv.ParseFloat(d.theirs, 64)
	return ourErr == nil && theirErr == nil && inexact.MatchString(d.question) && math.Abs(ours-theirs) <= 1e-13*math.Abs(theirs)
}

var number = regexp.MustCompile(`^[-0-9.,\[\] ]+$`)

type knownDifference struct {
	pattern *regexp.Regexp
	seen    int
}

func loadKnownDifferences(t *testing.T) (known []*knownDifference) {
	content, err := os.ReadFile("testdata/oracle/differences")
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		line = strings.TrimSuffix(line, "\n")
		if line != "" && line[0] != '#' {
			known = append(known, &knownDifference{pattern: regexp.MustCompile(line)})
		}
	}
	return known
}
