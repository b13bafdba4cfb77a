package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestTimersAreOnTimeWhenTheLinksOfTwoNodesSlowDown(t *testing.T) {
	t.Parallel()
	var latest time.Duration
	const ms = time.Millisecond
	for i, gap := range []time.Duration{0, 50 * ms, 100 * ms, 100 * ms, 150 * ms, 6 * time.Second, 6 * time.Second} {
		latest = max(latest, timersThrough(t, uint64(i+1), func(w *world) {
			defer w.slowLinks(w.nodes[1], 500*ms)()
			w.sleep(gap)
			defer w.slowLinks(w.nodes[2], time.Second)()
			w.sleep(15 * time.Second)
		}))
	}
	require.LessOrEqual(t, latest, 25*time.Second, knownissue.Worse)
	knownissue.Expect(t, "lead-passed-on-old-news", `is not less than or equal to "5s"`, func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}
