package feel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkEval(b *testing.B) {
	for _, c := range []struct{ name, source string }{
		{"variable", `customsRef`},
		{"duration", `duration(hold)`},
		{"concatenation", `"port-closed-" + port`},
		{"date-and-time", `date and time(releaseAt)`},
		{"condition", `amount > 100 and country = "NL"`},
		{"filter", `sum(order.items[price > 5].price)`},
		{"pattern", `matches(customsRef, "^C-\d+$")`},
	} {
		e, err := Compile(c.source)
		require.NoError(b, err)
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if v, _, err := e.Eval(testScope, testNow); v == nil {
					b.Fatalf("got null and error %v", err)
				}
			}
		})
	}
}

func BenchmarkCompile(b *testing.B) {
	for b.Loop() {
		_, err := Compile(`if amount > 100 and country = "NL" then duration(hold) else @"PT1H"`)
		require.NoError(b, err)
	}
}
