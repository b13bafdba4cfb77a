package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestLeasesOutlastGrowthDrainsAndRollingRestarts(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-6", func(t *testing.T, seed uint64) {
		const jobs = 300
		runScript(t, movingPlan(seed, 3), func(w *world) {
			w.startLongJobs(jobs)
			via := w.nodes[2]
			w.must(w.pollFor(via, "long", jobs, time.Minute) == jobs, "not all jobs were handed out")
			mustHoldAfter := func(change string) {
				again := w.pollFor(via, "long", jobs, 3*time.Second)
				w.must(again == 0, "after %s, %d jobs went to a second worker", change, again)
			}
			w.join(3)
			w.settle(2 * time.Minute)
			mustHoldAfter("growth")
			w.must(w.drain(w.nodes[0], false), "the drain was refused")
			w.sleep(2 * time.Second)
			w.settle(2 * time.Minute)
			mustHoldAfter("a drain")
			for _, n := range w.nodes[1:] {
				w.stopAsPlanned(record.Kill, n)()
				w.must(w.eventually(time.Minute, n.ready), "%s is not ready", n)
				w.sleep(w.between(0, 2*time.Second))
			}
			mustHoldAfter("a rolling restart")
		})
	})
}

func TestAHandoverPassesOnMoreLeasesThanFitAMessage(t *testing.T) {
	t.Parallel()
	const jobs = 12_000
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		w.startLongJobs(0)
		w.startMany("long", jobs)
		ask := &api.ActivateJobs{Type: "long", Worker: strings.Repeat("w", 250), MaxJobs: 500, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000}
		for got, until := 0, w.now+time.Minute; got < jobs && w.now < until; {
			got += len(w.poll(w.nodes[2], ask))
		}
		w.must(w.pollFor(w.nodes[2], "long", 1, time.Second) == 0, "not all jobs were handed out")
		w.stopAsPlanned(record.Kill, w.nodes[0])
		again := w.pollFor(w.nodes[2], "long", jobs, 5*time.Second)
		w.must(again == 0, "%d jobs went to a second worker", again)
	})
}

// poll pauses after a failure. The simulation itself demands that every poll is answered.
func (w *world) poll(via *node, ask *api.ActivateJobs) []*api.Job {
	_, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: proto.CloneOf(ask)}})
	if response == nil || response.Code != api.Code_OK {
		w.sleep(100 * time.Millisecond)
	}
	return response.GetJobs().GetJobs()
}

// The rule of dispatch. Beside the jobs that are watched, there are instances that always have another job for the workers.
func TestAFreeJobAndAWaitingWorkerMeetWithinABound(t *testing.T) {
	t.Parallel()
	for draw := range uint64(6) {
		eachSeed(t, fmt.Sprint("draw-", draw), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(100*seed+draw, 3+int(draw%3)), func(w *world) { w.checkMeetings(draw) })
		})
	}
}

// checkMeetings draws workers, limits, delays and faults. The kind decides only whether there are a limit and slow links.
func (w *world) checkMeetings(kind uint64) {
	const watched, lease = 12, 10 * time.Second
	w.deploy(sketched("carrier", carrierModel), sketched("loop", "call: serviceTask; job call\nagain: exclusiveGateway\nstart -> again -> call -> again"))
	// A job may have to wait out a lease that went to a node which has died, and its type's pause after a failover.
	bound := lease + 10*time.Second
	if kind%2 == 1 {
		w.limitCalls(oneOf(w.rand, int32(0), 200), int32(20+w.rand.IntN(100)))
	}
	workerNodes := []*node{w.anyNode(), w.anyNode()}[:1+w.rand.IntN(2)]
	loops := 8 * len(w.nodes)
	if kind >= 4 {
		loops = 3 * len(w.nodes)
		defer w.slowLinks(workerNodes[0], w.between(200*time.Millisecond, 450*time.Millisecond))()
		bound += watched * 5 * time.Second // Each draw takes six round trips, and may bring a job of a loop.
	}
	w.startMany("loop", loops)
	waiting := 0
	done := map[uint64]bool{}
	stopped := false
	workers := taskGroup{scheduler: &w.scheduler}
	for _, via := range workerNodes {
		ask := &api.ActivateJobs{Type: "call", MaxJobs: oneOf(w.rand, int32(1), 1, 4), Timeout: lease.Milliseconds(), RequestTimeout: oneOf(w.rand, int64(-1), 1000, 3000), WithLease: w.rand.IntN(4) == 0}
		if kind >= 4 {
			ask.RequestTimeout = 3000
		}
		pause := w.between(10*time.Millisecond, 50*time.Millisecond)
		for range 1 + w.rand.IntN(2) {
			workers.spawn(func() {
				for ; !stopped; w.sleep(pause) {
					for _, job := range w.poll(via, ask) {
						if job.Definition.ProcessId == "carrier" && !done[job.Key] {
							done[job.Key] = true
							waiting--
						}
						workers.spawn(func() {
							w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key, LeaseToken: job.LeaseToken}}})
						})
					}
				}
			})
		}
	}
	for round := range 3 {
		w.sleep(w.between(0, 10*time.Second))
		waiting += watched
		w.queueCalls(watched, 0, "a")
		fault := oneOf(w.rand,
			func() {},
			func() { w.pause(w.anyNode(), w.between(100*time.Millisecond, 3*time.Second)) },
			func() { w.keepDown(record.Kill, "", w.anyNode(), w.between(0, 3*time.Second)) },
			func() {
				n := w.anyNode()
				w.block(record.Partition, []*node{n}, w.others(n), w.between(100*time.Millisecond, 3*time.Second))
			})
		if round > 0 {
			fault()
		}
		w.must(w.eventually(bound, func() bool { return waiting <= 0 }), "in round %d, %d jobs have not met a worker in %s", round, waiting, bound)
	}
	stopped = true
	w.must(w.eventually(time.Minute, workers.idle), "a worker never ended")
}

func TestAWorkerWithLongPausesGetsAnUrgentJobOfAnotherNodeFirst(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		w.deploy(sketched("carrier", carrierModel))
		w.queueCalls(60, 0, "a")
		for range 8 {
			w.sleep(10 * time.Second)
			w.queueCalls(1, 10, "urgent")
			w.sleep(time.Second)
			jobs := w.pollCalls(w.nodes[0], 1, time.Hour)
			w.must(len(jobs) == 1 && jobs[0].FairnessKey == "urgent", "the poll got %v", jobs)
		}
	})
}

func TestALimitedTypeFlowsOverLongLinks(t *testing.T) {
	t.Parallel()
	const jobs = 40
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		w.deploy(sketched("carrier", carrierModel))
		w.limitCalls(0, 1000)
		w.queueCalls(jobs, 0, "a")
		for _, n := range w.nodes {
			defer w.slowLinks(n, 120*time.Millisecond)()
		}
		w.sleep(5 * time.Second)
		got := w.pollFor(w.nodes[0], "call", jobs, time.Minute)
		w.must(got == jobs, "the worker got %d of %d jobs", got, jobs)
	})
}

func TestALeaseTokenServesAsTheRequestIDOfItsResult(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		w.startLongJobs(1)
		job := w.poll(w.nodes[0], &api.ActivateJobs{Type: "long", MaxJobs: 1, Timeout: time.Hour.Milliseconds(), WithLease: true})[0]
		_, response := w.exchange(w.nodes[0], &api.Request{RequestId: job.LeaseToken, Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key, LeaseToken: job.LeaseToken}}})
		w.must(response != nil && response.Code == api.Code_OK, "the result got %v", response)
	})
}
