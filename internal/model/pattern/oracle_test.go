//go:build oracle

package pattern

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

var seed = flag.Uint64("seed", 1, "of the generated patterns")

func TestGeneratedPatternsAgreeWithTheOracle(t *testing.T) {
	type question struct{ pattern, text string }
	g := generator{rand.New(rand.NewPCG(*seed, 0))}
	var questions []question
	var input strings.Builder
	for range 60_000 {
		source := g.pattern()
		for range 5 {
			q := question{source, g.text()}
			questions = append(questions, q)
			fmt.Fprintf(&input, "%x %x\n", q.pattern, q.text)
		}
	}
	java := exec.CommandContext(t.Context(), "java", "testdata/Oracle.java")
	java.Stdin = strings.NewReader(input.String())
	output, err := java.Output()
	require.NoError(t, err)
	answers := strings.Split(string(output), "\n")
	version, _ := strconv.Atoi(answers[0])
	counts := map[string]int{}
	for i, q := range questions {
		// Before Java 19, \b took the letters of all scripts for those of a word.
		if version < 19 && strings.Contains(strings.ToLower(q.pattern), `\b`) && strings.ContainsFunc(q.text, func(c rune) bool { return c > unicode.MaxASCII }) {
			continue
		}
		verdict, ours := compare(q.pattern, q.text, answers[i+1])
		counts[verdict]++
		if verdict == "different" && counts[verdict] <= 30 {
			t.Errorf("%q on %q: %v, and Java has %s", q.pattern, q.text, ours, answers[i+1])
		}
	}
	t.Log(counts)
	require.Greater(t, counts["the same"], 5*counts["not supported"])
}

func compare(source, s, answer string) (verdict string, ours any) {
	var theirs [][]int
	valid := json.Unmarshal([]byte(answer), &theirs) == nil
	p, err := Parse(source, "", func(int) {})
	var matches bool
	if err == nil {
		matches, err = p.Matches(s)
	}
	switch {
	case answer == "too slow":
		return "too slow for Java", nil
	case err != nil && !valid:
		return "invalid in both", nil
	case err != nil:
		return "not supported", nil
	case !valid || matches != (len(theirs) > 0):
		return "different", matches
	}
	all, err := p.FindAll(s)
	if err != nil {
		return "supported only by Matches", nil
	}
	same := slices.EqualFunc(all, theirs, func(a, b []int) bool {
		for group := range len(b) / 2 {
			if (group == 0 || p.groups[group-1].unsure == "") && !slices.Equal(a[2*group:][:2], b[2*group:][:2]) {
				return false
			}
		}
		return true
	})
	if !same {
		return "different", all
	}
	return "the same", nil
}
