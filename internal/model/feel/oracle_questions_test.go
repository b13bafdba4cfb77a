//go:build oracle

package feel

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The operands that questions are made of, by kind.
var (
	numbers   = []string{"0", "1", "2", "3", "-1", "-2", "10", "2.5", "-2.5", "0.125", "1234.5678"}
	texts     = []string{`""`, `"a"`, `"b"`, `"a,b, c"`, `" Pad "`, `"12.50"`, `"Äß"`, `"[a-c]+"`, `"(a)(,)"`, `"$2$1"`, `"i"`, `","`, `"."`}
	isoTexts  = []string{`"2027-03-01"`, `"23:59:01"`, `"10:00:00+02:00"`, `"2027-03-01T10:00:00"`, `"2027-03-28T01:30:00Z"`, `"PT36H"`, `"P1Y2M"`, `"-P1D"`, `"Europe/Berlin"`, `"{\"a\":[1,null]}"`}
	patterns  = []string{`"^.{1,2000}$"`, `"\\p{Alpha}"`, `"\\p{IsLatin}\\Z"`, `"(?=[A-Z,])"`, `"(?<!a)[,.]"`, `"(?iu)ä"`, `"[a-z&&[^b]]"`, `"\\h*+"`, `"(?<n>.)(.)$"`}
	booleans  = []string{"true", "false", "null"}
	dates     = []string{`@"2027-03-01"`, `@"2028-02-29"`, `@"2026-12-31"`, `@"2027-03-01T10:00:00"`, `@"2027-03-27T12:00:00@Europe/Berlin"`, `@"2027-03-01T23:30:00-05:00"`}
	times     = []string{`@"10:00:00"`, `@"23:30:15"`, `@"10:00:00+02:00"`, `@"09:00:00Z"`}
	durations = []string{`@"PT0S"`, `@"PT2H"`, `@"P1DT12H"`, `@"-PT90M"`, `@"P1M"`, `@"P1Y6M"`, `@"-P2Y"`}
	lists     = []string{"[]", "[1]", "[3,1,2]", "[1,2,2,5]", `["b","a","b"]`, "[1,null]", "[true,false]", "[true,null]", "[[1,2],[3,[4]]]", `[{key:"a",value:1}]`, `[{a:1},{a:2,b:3}]`, `[@"2027-03-01",@"2026-12-31"]`}
	contexts  = []string{"{}", "{a:1}", "{a:{b:2},b:null}", `{b:"x",a:[1]}`}
	intervals = []string{"[1..3]", "(1..3)", "[1..2)", "(2..10]", "[3..10]", "[2..2]"}
	functions = []string{"function(x,y) x < y", "function(x,y) x > y"}

	anything = slices.Concat(numbers[:5], texts[:3], isoTexts[:1], booleans, dates, times, durations, lists, contexts)
)

// operandsFor says what a parameter of a built-in function is meant to be given.
func operandsFor(function, parameter string) []string {
	switch parameter {
	case "n", "scale", "number", "dividend", "divisor", "start position", "length", "position", "size", "point", "point1", "point2":
		return numbers
	case "year", "month", "day", "hour", "minute", "second":
		return []string{"0", "1", "2", "12", "29", "31", "60", "2028"}
	case "pattern":
		return slices.Concat(texts, patterns)
	case "string", "input", "replacement", "flags", "delimiter", "prefix", "suffix", "key", "grouping separator", "decimal separator":
		return texts
	case "list", "lists", "keys", "entries", "contexts":
		return lists
	case "context":
		return contexts
	case "range", "range1", "range2":
		return intervals
	case "date", "to":
		return dates
	case "time":
		return times
	case "offset":
		return durations[:4]
	case "precedes":
		return functions
	case "mode":
		return []string{`"UP"`, `"DOWN"`, `"CEILING"`, `"FLOOR"`, `"HALF_UP"`, `"half_down"`, `"HALF_EVEN"`, `"UNNECESSARY"`, `"other"`}
	case "match":
		if function != "index of" {
			return texts
		}
	}
	return slices.Concat(anything, texts[3:], isoTexts[1:])
}

// oracleQuestions returns the examples, every operator and property on all operands, and
// calls of every function with arguments that are mostly of the right kind.
func oracleQuestions(t *testing.T) (questions []string) {
	for _, e := range loadExamples(t) {
		// The oracle has no budgets, and would never finish these.
		if !strings.HasPrefix(e.place, "testdata/budgets") {
			questions = append(questions, e.source)
		}
	}
	for _, a := range anything {
		for _, b := range slices.Concat(anything, numbers[5:]) {
			for _, operator := range strings.Fields("+ - * / ** = != < <= > >= and or in") {
				questions = append(questions, fmt.Sprintf("(%s) %s (%s)", a, operator, b))
			}
			for _, form := range []string{"%s", "< %s", ">= %s", "not(%s)", "? = %s", "2, %s", "not(2, > %s)", "[%s..%[1]s]", "{x: %s}.x"} {
				questions = append(questions, a+passes+fmt.Sprintf(form, b))
			}
			questions = append(questions, fmt.Sprintf("(%s)[%s]", a, b), fmt.Sprintf("(%s) between (%s) and (%[1]s)", a, b))
		}
		for _, property := range strings.Split("year,month,day,weekday,hour,minute,second,time offset,timezone,years,months,days,hours,minutes,seconds,a", ",") {
			questions = append(questions, fmt.Sprintf("(%s).%s", a, property))
		}
		for _, typeName := range typeNames {
			questions = append(questions, fmt.Sprintf("(%s) instance of %s", a, typeName))
		}
		for _, form := range []string{"-(%s)", "if %s then 1 else 2", "for x in %s return x", "some x in %s satisfies x", "every x in %s satisfies x > 1", "(%s)[item > 1]"} {
			questions = append(questions, fmt.Sprintf(form, a))
		}
	}
	questions = append(questions, randomCalls()...)
	return slices.Compact(slices.Sorted(slices.Values(questions)))
}

func randomCalls() (calls []string) {
	const callsPerSignature = 400
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range slices.Sorted(maps.Keys(builtins)) {
		for _, b := range builtins[name] {
			for range callsPerSignature {
				var arguments []string
				for _, parameter := range b.parameters[:b.required+random.IntN(len(b.parameters)-b.required+1)] {
					operands := operandsFor(name, parameter)
					if random.IntN(10) == 0 {
						operands = anything
					}
					arguments = append(arguments, operands[random.IntN(len(operands))])
				}
				calls = append(calls, name+"("+strings.Join(arguments, ", ")+")")
			}
		}
	}
	return calls
}
