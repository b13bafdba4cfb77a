package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The paused node is cut off too, so that it wakes without hearing of its successors.
func TestADeposedLeaderHandsOutNoJobs(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
			var started []uint64
			for range 24 {
				started = append(started, w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long"}}}).Key)
			}
			deposed := w.nodes[0]
			w.sever([]*node{deposed}, w.others(deposed))
			wakesAt := w.now + 20*time.Second
			w.spawn(func() { w.pause(deposed, 20*time.Second) })
			w.sleep(5 * time.Second)
			for _, key := range started {
				e, _ := w.exchange(w.nodes[1], &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
				w.must(e.OK(), "a cancellation got %s", e)
			}
			w.sleep(wakesAt - w.now)
			_, response := w.exchange(deposed, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
				Type: "long", MaxJobs: 100, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
			}}})
			w.must(response != nil && len(response.GetJobs().GetJobs()) == 0, "the poll got %v", response)
		})
		require.Empty(t, w.failures)
	})
}
