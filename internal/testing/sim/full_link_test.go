package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// noise returns variables of about a size that hardly compress.
func (w *world) noise(size int) []byte {
	variables := []byte(`{"noise":"`)
	for len(variables) < size {
		variables = fmt.Appendf(variables, "%x", w.rand.Uint64())
	}
	return append(variables, `"}`...)
}

// failuresOverLossyLinks publishes messages of 60 KB over links of 1 MiB/s that lose 2% of their frames. It returns the share that failed in several runs.
func failuresOverLossyLinks(t *testing.T, every time.Duration) float64 {
	var sent, failed float64
	for seed := range uint64(4) {
		runScript(t, reliablePlan(1+seed, 3), func(w *world) {
			w.sleep(5 * time.Second)
			for _, n := range w.nodes {
				n.narrow.bytesPerSecond = 1 << 20
			}
			w.baseLinkQuality = linkQuality{loss: 0.02}
			for range 30 * time.Second / every {
				message := &api.Publish{Name: "large", CorrelationKey: w.fresh("key"), TimeToLive: 60_000, Variables: w.noise(60_000)}
				sent++
				w.meanwhile(0, func() {
					_, response := w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Op: &api.Request_Publish{Publish: message}})
					if response == nil || response.Code != api.Code_OK {
						failed++
					}
				})
				w.sleep(every)
			}
			w.sleep(clientTimeout)
		})
	}
	t.Logf("%.0f of %.0f failed", failed, sent)
	return failed / sent
}

func TestLinksThatAreThreeQuartersFullBearAFewLostFrames(t *testing.T) {
	t.Parallel()
	require.Less(t, failuresOverLossyLinks(t, 70*time.Millisecond), 0.15)
}

func TestNearlyFullLinksBearAFewLostFrames(t *testing.T) {
	t.Parallel()
	failures := failuresOverLossyLinks(t, 62*time.Millisecond)
	require.Less(t, failures, 0.8, knownissue.Worse)
	knownissue.Expect(t, "copies-fill-link", func(t testing.TB) { require.Less(t, failures, 0.01) })
}
