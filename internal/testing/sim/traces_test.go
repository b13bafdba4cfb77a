package sim

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var tracesFile = flag.String("traces", "", "a file of the seeds' traces: written if it is absent, and compared with otherwise")

// A trace sums up every frame and answer of a run, with its time. A change that is meant to leave
// behaviour alone can be shown to, by writing the traces before it and comparing them after it:
//
//	go test ./internal/testing/sim -run Traces -seeds 20 -traces /tmp/traces
func TestTracesAreUnchanged(t *testing.T) {
	if *tracesFile == "" {
		return
	}
	plans := []func(uint64) plan{drawPlan, drawPlan, drawMovingPlan, drawPlan, drawRelayingPlan}
	all := seeds(*seedCount)
	lines := make([]string, len(all))
	t.Run("all", func(t *testing.T) {
		for i, seed := range all {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := simulate(t, plans[seed%uint64(len(plans))](seed), logs(), (*world).storm)
				lines[i] = fmt.Sprintf("%d %016x", seed, w.trace.Sum64())
			})
		}
	})
	stored, err := os.ReadFile(*tracesFile)
	if os.IsNotExist(err) {
		require.NoError(t, os.WriteFile(*tracesFile, []byte(strings.Join(lines, "\n")), 0o644))
		return
	}
	require.NoError(t, err)
	require.Subset(t, strings.Split(string(stored), "\n"), lines)
}
