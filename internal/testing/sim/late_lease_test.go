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

func TestALeaseOutlivesAPlannedChangeOfLeader(t *testing.T) {
	t.Parallel()
	leaseOutlives(t, func(w *world, busy *node) {
		heal := w.slowLinks(busy, 30*time.Millisecond)
		w.sleep(40 * time.Second)
		heal()
	})
}

func TestALeaseOutlivesALeaderWhoseHostIsBusy(t *testing.T) {
	t.Parallel()
	leaseOutlives(t, func(w *world, busy *node) {
		w.stutter(busy, 250*time.Millisecond, 750*time.Millisecond, 36*time.Second)
	})
}

// leaseOutlives has a fault take the lead from a node, and keep it away for 36 s.
func leaseOutlives(t *testing.T, fault func(w *world, leader *node)) {
	again := 0
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		w.sleep(10 * time.Second)
		shard := w.groups()[1]
		busy := shard.nodes[0]
		via := shard.nodes[1]
		box := w.boxWhere(func(g group) bool { return g.id == shard.id })
		w.command(startAt("long", box, box))
		poll := func() []*api.Job {
			_, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
				Type: "long", MaxJobs: 2, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
			}}})
			return response.GetJobs().GetJobs()
		}
		leased := poll()
		w.must(len(leased) == 1 && len(poll()) == 0, "the job was not handed out once")
		w.must(busy.leads(shard.id), "%s does not lead its shard", busy)
		w.meanwhile(0, func() { fault(w, busy) })
		w.startThrough(shard.nodes[1:], 36*time.Second)
		w.must(!busy.leads(shard.id), "%s still leads", busy)
		for _, job := range poll() {
			w.must(job.Key == leased[0].Key, "there is a second job")
			again++
		}
		_, response := w.exchange(via, &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: leased[0].Key}}})
		w.must(response != nil && response.Code == api.Code_OK, "the first worker's result got %v", response)
	})
	require.Zero(t, again, "the job was handed out again")
}
