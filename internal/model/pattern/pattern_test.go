package pattern

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The examples are in package feel, and the comparison with Java in oracle_test.go.

type exhausted struct{}

// run returns all matches and the steps that they took, unless those are over a limit.
func run(source, s string, limit int) (matches [][]int, steps int, err error) {
	defer func() {
		if r := recover(); r != nil && r != (exhausted{}) {
			panic(r)
		}
	}()
	p, err := Parse(source, "", func(more int) {
		steps += more
		if more < 0 || steps > limit {
			panic(exhausted{})
		}
	})
	if err == nil {
		matches, err = p.FindAll(s)
	}
	if err == nil && len(matches) > 0 {
		replacement, _ := p.Replacement(s)
		replacement.Append(nil, s, matches[0])
	}
	return matches, steps, err
}

// An empty look-ahead changes no match, but has all assertions tested by markers in place of Go's own.
func FuzzMarkersAndGosAssertionsAgree(f *testing.F) {
	g := generator{rand.New(rand.NewPCG(1, 2))}
	for range 3000 {
		f.Add(g.pattern(), g.text())
	}
	f.Fuzz(func(t *testing.T, source, s string) {
		const limit = 200_000
		plain, steps, err := run(source, s, limit)
		_, again, _ := run(source, s, limit)
		require.Equal(t, steps, again)
		marked, markedSteps, markedErr := run("(?=)"+source, s, limit)
		if err == nil && markedErr == nil && max(steps, markedSteps) <= limit {
			require.Equal(t, plain, marked)
		}
	})
}
