package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A zone's nodes usually stand in a row on the ring of ids, and a cell has one of each zone.
func TestAWorkerGetsEveryJobAlthoughItsNeighboursAreDead(t *testing.T) {
	t.Parallel()
	const jobs = 60
	p := reliablePlan(*firstSeed, 12)
	// The founders are numbered by their addresses, as text.
	p.zones = map[string]string{}
	for at, n := range []int{1, 10, 11, 12, 2, 3, 4, 5, 6, 7, 8, 9} {
		p.zones[address(n-1)] = fmt.Sprint("zone", at/4)
	}
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		for range jobs {
			w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long"}}})
		}
		ring := w.nodesOf(w.catalog(), []uint64{5, 6, 7, 8, 9})
		for _, n := range ring[:4] {
			n.kill()
		}
		got := 0
		for until := w.now + 15*time.Second; got < jobs && w.now < until; {
			_, response := w.exchange(ring[4], &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
				Type: "long", MaxJobs: jobs, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
			}}})
			got += len(response.GetJobs().GetJobs())
		}
		w.must(got == jobs, "the worker got %d of %d jobs", got, jobs)
	})
	require.Empty(t, w.failures)
}
