package feel

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type inquisitiveScope struct {
	jsonScope
	causes Causes
}

func (s *inquisitiveScope) Causes() *Causes { return &s.causes }

func TestAnEvaluationSaysWhyItGaveNull(t *testing.T) {
	for source, want := range map[string]string{
		`country > 100`:                  `">" gives null for the string "NL" and the number 100: convert one of them, as with number() or string()`,
		`not((country + 1) * 2 > 3)`:     `"+" gives null for the string "NL" and the number 1: convert one of them, as with number() or string()`,
		`amount / 0`:                     `"/" gives null for the number 250 and the number 0: nothing can be divided by zero`,
		`null + 1`:                       `"+" gives null for null and the number 1`,
		`-true`:                          `"-" gives null for the boolean true`,
		`order.Items[1].sku`:             `a context has no member "Items", but one named "items"`,
		`order.items.weight`:             `a context has no member "weight"`,
		`amount.total`:                   `the number 250 has no member "total"`,
		`order.items[4]`:                 `"[]" gives null for a list of length 3 and the number 4`,
		`amount[1]`:                      `what is filtered or indexed must be a list, and not the number 250`,
		`for x in order return x`:        `what a loop runs over must be a list, and not a context`,
		`for x in 1..1.5 return x`:       `a loop must count between whole numbers, and not the number 1.5`,
		`amount and true`:                `a condition must be true or false, and not the number 250`,
		`number("12,5")`:                 `number() gives null for the string "12,5": write it like 1234.5, or name its separators, as in number(text, ".", ",")`,
		`upper case(amount)`:             `upper case() gives null for the number 250: compare with upper case(string)`,
		`date("2031-04-31")`:             `date() gives null for the string "2031-04-31": the calendar has no such day`,
		`now() > @"2031-04-30T10:00:00"`: `">" gives null for the date and time 2027-03-01T00:30:00Z and the date and time 2031-04-30T10:00:00: give both a zone, or neither`,
		`missing.total + 1`:              ``,
		`amount + 1`:                     ``,
	} {
		scope := &inquisitiveScope{jsonScope: testScope}
		e, err := Compile(source)
		require.NoError(t, err)
		_, steps, err := e.Eval(scope, testNow)
		require.NoError(t, err)
		require.Equal(t, want, strings.Join(scope.causes.Texts(), "\n"), source)
		_, untold, _ := e.Eval(testScope, testNow)
		require.Equal(t, untold, steps, source)
	}
}

func TestEveryNullOfAnOperatorOrAFunctionHasACause(t *testing.T) {
	for _, example := range loadExamples(t) {
		scope := &inquisitiveScope{jsonScope: testScope}
		e, err := Compile(example.source)
		if err == nil && example.want == "null" && len(e.Variables()) == 0 && !strings.Contains(example.source, "null") {
			require.Equal(t, "null", outcome(example.source, scope))
			require.NotEmpty(t, scope.causes.Texts(), example.source)
		}
	}
}

func TestTheLatestCauseIsKept(t *testing.T) {
	scope := &inquisitiveScope{jsonScope: testScope}
	outcome(`[order.a, order.b, order.c, order.d, order.e, order.last]`, scope)
	require.Len(t, scope.causes.Texts(), maxCauses)
	require.Contains(t, scope.causes.Texts()[maxCauses-1], `"last"`)
}

func TestAWrongDateAndTimeIsToldItsFault(t *testing.T) {
	for text, want := range map[string]string{
		"2031-06-01": "no time of day", "2031-04-31T10:00:00Z": "no such day", "2031-06-01T10:00:00+0200": "offset like Z or +02:00",
		"2031-06-01 10:00:00": "like 2027-03-01T09:30:00Z", "2031-06-01T25:00:00Z": "time of day", "2031-06-01T10:00:61Z": "time of day",
		"2031-06-01T10:00:00@Mars": "zone is unknown", "12031-06-01T10:00:00Z": "year",
	} {
		_, err := ParseDateTime(text)
		require.ErrorContains(t, err, want, text)
	}
}
