package sim

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestANodeThatHasJustStartedRefusesAtOnceWhatHasLongBeenDown(t *testing.T) {
	t.Parallel()
	refusalTakes := func(restart bool) (took time.Duration) {
		w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.stop(record.Kill, w.nodes[1])
			w.stop(record.Kill, w.nodes[2])
			w.sleep(10 * time.Second)
			if restart {
				w.stop(record.Kill, w.nodes[0])()
				w.sleep(1500 * time.Millisecond)
			}
			began := w.now
			w.call(w.nodes[0], w.waiter())
			took = w.now - began
		})
		require.Empty(t, w.failures)
		require.Equal(t, http.StatusServiceUnavailable, w.history.Calls[len(w.history.Calls)-1].Status)
		return took
	}
	require.Less(t, refusalTakes(false), time.Second)
	took := refusalTakes(true)
	require.Less(t, took, 7500*time.Millisecond, knownissue.Worse)
	knownissue.Expect(t, "restarted-node-refuses-slowly", `is not less than "1s"`, func(t testing.TB) { require.Less(t, took, time.Second) })
}
