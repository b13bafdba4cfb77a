package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The worker's node gives up on the shard after a second. A lease that the shard granted later would hide the job for an hour.
func TestAJobIsNotLeasedToAFetchThatWasGivenUp(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long"}}})
		w.sleep(time.Second)
		for _, n := range w.nodes {
			for _, l := range n.process.loopsOf(loop.Apply) {
				l.stall(1700 * time.Millisecond)
			}
		}
		_, response := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
			Type: "long", MaxJobs: 1, Timeout: time.Hour.Milliseconds(), RequestTimeout: 5000,
		}}})
		w.must(len(response.GetJobs().GetJobs()) == 1, "the poll got %v", response)
	})
	require.Empty(t, w.failures)
}
