package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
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

// The worker's node is cut off while activations are being stored, for longer than any of its calls waits.
func TestAJobWhoseActivationReachedNoWorkerIsFreeUnderEveryLeader(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"fenced", "limited"} {
		eachSeed(t, kind, func(t *testing.T, seed uint64) {
			const jobs = 1500
			runScript(t, reliablePlan(seed, 3), func(w *world) {
				w.deploy(sketched("carrier", carrierModel))
				if kind == "limited" {
					w.limitCalls(0, jobs)
				}
				w.queueCalls(jobs, 0, "a")
				via := w.nodes[0]
				got := map[uint64]bool{}
				take := func(most int32) {
					for _, job := range w.poll(via, &api.ActivateJobs{Type: "call", MaxJobs: most, Timeout: time.Hour.Milliseconds(), RequestTimeout: 1000, WithLease: kind == "fenced"}) {
						got[job.Key] = true
					}
				}
				for _, outage := range []time.Duration{7 * time.Second, 1500 * time.Millisecond, 7 * time.Second, 15 * time.Second} {
					w.sleep(5 * time.Second)
					workers := taskGroup{scheduler: &w.scheduler}
					for range 4 {
						workers.spawn(func() {
							for until := w.now + 60*time.Millisecond; w.now < until; {
								take(2)
							}
						})
					}
					w.sleep(w.between(40*time.Millisecond, 50*time.Millisecond))
					w.block(record.Partition, []*node{via}, w.others(via), outage)
					w.must(w.eventually(time.Minute, workers.idle), "a worker never ended")
				}
				w.sleep(15 * time.Second)
				for _, n := range w.nodes {
					w.stopAsPlanned(record.Kill, n)()
					w.must(w.eventually(time.Minute, n.ready), "%s is not ready", n)
				}
				for until := w.now + 30*time.Second; len(got) < jobs && w.now < until; {
					take(100)
				}
				w.must(len(got) == jobs, "the worker got %d of %d jobs", len(got), jobs)
			})
		})
	}
}
