package search

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestPatternsAgreeWithRegularExpressions(t *testing.T) {
	// Each part of a pattern, its meaning, and a text that it matches.
	parts := [][3]string{{"a", "a", "a"}, {"b", "b", "b"}, {"€", "€", "€"}, {`\*`, `\*`, "*"}, {"?", ".", "é"}, {"*", ".*", ""}, {"*", ".*", "ab"}}
	random := rand.New(rand.NewPCG(1, 1))
	outcomes := map[bool]int{}
	for range 3000 {
		var source, expression, text string
		for range random.IntN(1 << random.IntN(9)) {
			part := parts[random.IntN(len(parts))]
			source += part[0]
			expression += part[1]
			if random.IntN(40) == 0 {
				part = parts[random.IntN(len(parts))]
			}
			text += part[2]
		}
		want := regexp.MustCompile("(?s)^" + expression + "$").MatchString(text)
		got, _ := compile(source).match(text)
		require.Equal(t, want, got, "%q on %q", source, text)
		outcomes[got]++
	}
	require.Greater(t, min(outcomes[true], outcomes[false]), 300)
}

func TestAFilterStopsComparingOnceItsMeterIsExceeded(t *testing.T) {
	meter := &Meter{Limit: time.Millisecond}
	filter := NewMeteredFilter([]*api.Condition{{Operator: api.Condition_LIKE, Operands: []*api.Operand{{Text: "*b*"}}}}, meter)
	values := make([]string, 200)
	for i := range values {
		values[i] = strings.Repeat("a", 10_000)
	}
	require.Equal(t, Fails, filter.Judge(func(c Condition) Verdict { return c.Texts(values...) }))
	require.True(t, meter.Exceeded())
	require.Less(t, meter.Spent, meter.Limit*11/10)
}

func BenchmarkPatterns(b *testing.B) {
	text := strings.Repeat("anchor chain ", 10_000/13)
	for name, source := range map[string]string{"short": "*chair*", "longest": "*" + strings.Repeat("?", 254) + "!"} {
		b.Run(name, func(b *testing.B) {
			p := compile(source)
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				p.match(text)
			}
		})
	}
}
