package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// limitCalls returns once every node has heard of the limit.
func (w *world) limitCalls(perSecond, maxActive int32) {
	w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_SetJobLimit{SetJobLimit: &api.JobLimit{Type: "call", PerSecond: perSecond, MaxActive: maxActive}}}, w.nodes...)
	w.sleep(2 * time.Second)
}

// ownerOfCalls returns the node that leads the shard which owns the limit.
func (w *world) ownerOfCalls() *node {
	for {
		m := w.catalog()
		slot := keys.SlotOf(m.Salt, "call")
		for _, p := range m.Shards {
			at := slices.IndexFunc(w.nodes, func(n *node) bool { return n.process != nil && n.leads(p.Id) })
			if at >= 0 && p.FirstSlot <= slot && slot <= p.LastSlot {
				return w.nodes[at]
			}
		}
		w.sleep(100 * time.Millisecond)
	}
}

// callWorkers runs five workers that do not pace themselves, until stop is called.
func (w *world) callWorkers(handle func(*api.Job)) (stop func()) {
	workers := taskGroup{scheduler: &w.scheduler}
	stopped := false
	for range 5 {
		workers.spawn(func() {
			for !stopped {
				for _, job := range w.pollCalls(w.anyNode(), 32, 15*time.Second) {
					workers.spawn(func() { handle(job) })
				}
			}
		})
	}
	return func() {
		stopped = true
		w.must(w.eventually(time.Minute, workers.idle), "a worker never ended")
	}
}

func (w *world) completeCall(job *api.Job) {
	w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}})
}

// busiestSecond returns the most moments in any second, less what the way to a worker can take.
func (w *world) busiestSecond(moments []time.Duration) (most int) {
	for i, at := range moments {
		end, _ := slices.BinarySearch(moments, at+time.Second-w.linkLatency)
		most = max(most, end-i)
	}
	return most
}

func TestACarriersLimitHoldsThroughTheLossOfItsOwnerWithUrgentParcelsFirst(t *testing.T) {
	t.Parallel()
	eachSeed(t, "9-nodes", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 9), func(w *world) {
			w.deploy(sketched("carrier", carrierModel))
			w.limitCalls(50, 0)
			w.queueCalls(2000, 0, "big")
			var activated []time.Duration
			lastOf := map[string]time.Duration{}
			countOf := map[string]int{}
			stop := w.callWorkers(func(job *api.Job) {
				activated = append(activated, w.now)
				lastOf[job.FairnessKey] = w.now
				countOf[job.FairnessKey]++
				w.completeCall(job)
			})
			mustFlow := func() {
				began := w.now
				before := len(activated)
				clear(countOf)
				w.queueCalls(20, 10, "premium")
				w.queueCalls(20, 0, "small")
				w.sleep(10*time.Second - (w.now - began))
				t.Logf("%d in 10 s; premium after %s, small after %s", len(activated)-before, lastOf["premium"]-began, lastOf["small"]-began)
				w.must(len(activated)-before > 450, "10 s had %d activations", len(activated)-before)
				w.must(countOf["premium"] == 20 && lastOf["premium"]-began < 2*time.Second, "%d premium parcels took %s", countOf["premium"], lastOf["premium"]-began)
				w.must(countOf["small"] == 20 && lastOf["small"]-began < 5*time.Second, "%d of a small customer took %s", countOf["small"], lastOf["small"]-began)
			}
			w.sleep(4 * time.Second)
			mustFlow()
			restart := w.stop(record.Kill, w.ownerOfCalls())
			w.sleep(8 * time.Second)
			mustFlow()
			restart()
			stop()
			w.must(w.busiestSecond(activated) <= 50, "a second had %d activations", w.busiestSecond(activated))
		})
	})
}

func TestARateIsNeverExceededUnderFaultsAndSplits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			w.deploy(sketched("carrier", carrierModel))
			w.limitCalls(8, 0)
			w.queueCalls(1500, 0, "big")
			var activated []time.Duration
			stop := w.callWorkers(func(job *api.Job) {
				activated = append(activated, w.now)
				w.completeCall(job)
			})
			faults := []func(){
				func() { w.pause(w.ownerOfCalls(), w.between(time.Second, 5*time.Second)) },
				func() { w.pause(w.anyNode(), w.between(100*time.Millisecond, 3*time.Second)) },
				func() { w.keepDown(record.Kill, "", w.ownerOfCalls(), 3*time.Second) },
				func() {
					owner := w.ownerOfCalls()
					w.block(record.Partition, []*node{owner}, w.others(owner), 6*time.Second)
				},
			}
			for round := range 6 {
				if round == 3 {
					w.join(2)
					w.settle(time.Minute)
				}
				w.sleep(w.between(time.Second, 5*time.Second))
				oneOf(w.rand, faults...)()
			}
			w.sleep(8 * time.Second)
			before := len(activated)
			w.sleep(5 * time.Second)
			stop()
			w.must(len(activated)-before >= 30, "5 s after the faults had %d activations, after %d", len(activated)-before, before)
			w.must(w.busiestSecond(activated) <= 8, "a second had %d activations", w.busiestSecond(activated))
		})
	})
}

func TestWorkersHoldNoMoreThanMaxActiveThroughSplitsCrashesAndAChangeOfTheLimit(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			w.deploy(sketched("carrier", carrierModel))
			w.limitCalls(0, 4)
			w.queueCalls(600, 0, "big")
			var held, most, done int
			stop := w.callWorkers(func(job *api.Job) {
				held++
				most = max(most, held)
				w.sleep(w.between(0, 4*time.Second))
				held--
				w.completeCall(job)
				done++
			})
			shards := len(w.catalog().Shards)
			w.sleep(5 * time.Second)
			w.join(2)
			w.settle(time.Minute)
			w.must(len(w.catalog().Shards) > shards, "no shard has split")
			for _, victim := range []func() *node{w.ownerOfCalls, w.anyNode, w.anyNode} {
				w.keepDown(record.Kill, "", victim(), 3*time.Second)
				w.sleep(6 * time.Second)
			}
			w.must(most == 4, "workers held up to %d", most)

			w.sleep(15 * time.Second) // The leases of polls whose nodes were killed run out.
			w.limitCalls(0, 9)
			before := done
			w.sleep(10 * time.Second)
			stop()
			w.must(most == 9 && done-before > 30, "workers held up to %d, and did %d in 10 s", most, done-before)
		})
	})
}

func TestALimitHoldsBackNoOtherTenantsJobsOfTheSameType(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("carrier", carrierModel))
		w.command(&api.Request{Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: &api.Tenant{Id: "acme", Name: "Acme"}}}})
		w.command(&api.Request{Op: &api.Request_SetJobLimit{SetJobLimit: &api.JobLimit{Type: api.Qualify("acme", "call"), PerSecond: 1}}})
		w.queueCalls(40, 0, "big")
		w.sleep(2 * time.Second)
		began := w.now
		for taken := 0; taken < 40; taken += len(w.pollCalls(w.nodes[0], 32, time.Hour)) {
			w.must(w.now-began < time.Second, "a second brought %d jobs", taken)
		}
	})
}

// Some calls can be recalled by a message whose shard is down, so the inputs of their instances queue.
func TestMaxActiveThroughTheOutageOfACorrelationKeysShard(t *testing.T) {
	t.Parallel()
	var during int
	runScript(t, reliablePlan(1, 9), func(w *world) {
		w.deploy(sketched("carrier", carrierModel), sketched("recallable", "call: serviceTask; job call\nrecall: boundaryEvent; on call; message recall =box\nstart -> call"))
		w.limitCalls(0, 2)
		w.sleep(4 * time.Second)
		handedOut := map[string]int{}
		stop := w.callWorkers(func(job *api.Job) {
			handedOut[job.Definition.ProcessId]++
			w.completeCall(job)
		})
		w.queueCalls(1, 0, "big")
		w.sleep(12 * time.Second)
		w.queueCalls(1, 0, "big") // The owner of the limit counts again.
		w.sleep(time.Second)
		m := w.catalog()
		needed := slices.Concat(m.Catalog.Replicas, m.Owner(keys.SlotOf(m.Salt, "call")).Replicas)
		var box string
		for box == "" || slices.Contains(needed, m.Owner(keys.SlotOf(m.Salt, box)).Replicas[0]) {
			box = w.fresh("box")
		}
		down := w.nodesOf(m, m.Owner(keys.SlotOf(m.Salt, box)).Replicas)
		restart := w.stopAll(record.Kill, down...)
		w.sleep(5 * time.Second)
		all(w, make([]int, 4), func(int) {
			w.exchange(w.ownerOfCalls(), &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "recallable", Variables: fmt.Appendf(nil, `{"box":%q}`, box)}}})
		})
		w.must(handedOut["recallable"] > 0, "no job has been handed out during the outage")
		all(w, make([]int, 5), func(int) {
			w.exchange(w.ownerOfCalls(), &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "carrier", Variables: []byte(`{"priority":0}`)}}})
		})
		w.sleep(5 * time.Second)
		during = handedOut["carrier"] - 2
		restart()
		w.sleep(8 * time.Second)
		w.must(handedOut["carrier"] == 7 && handedOut["recallable"] == 4, "after the outage workers have had %v", handedOut)
		stop()
	})
	require.Equal(t, 5, during, "other instances' jobs have waited")
}

// A shard that is down cannot be counted again, so a permit that was held against it would lower the limit until it is back.
func TestAPermitThatIsLostWithItsNodeCountsAgainstNoShardWithoutJobs(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 12), func(w *world) {
		const limit = 5
		w.deploy(sketched("carrier", carrierModel))
		w.limitCalls(0, limit)
		w.queueCalls(1, 0, "big")
		stop := w.callWorkers(w.completeCall)
		w.sleep(12 * time.Second)
		stop()
		m := w.catalog()
		needed := slices.Concat(m.Catalog.Replicas, m.Owner(keys.SlotOf(m.Salt, "call")).Replicas)
		var spare [][]*node
		for _, p := range m.Shards {
			if !slices.Contains(needed, p.Replicas[0]) {
				spare = append(spare, w.nodesOf(m, p.Replicas))
			}
		}
		down := spare[0]
		via := spare[slices.IndexFunc(spare, func(cell []*node) bool { return !slices.Contains(down, cell[0]) })][0]
		restart := w.stopAll(record.Kill, down...)
		w.sleep(5 * time.Second)
		owner := w.ownerOfCalls()
		for range 40 {
			w.exchange(owner, &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "carrier", Variables: []byte(`{"priority":0}`)}}})
		}
		w.must(len(w.pollCalls(via, 1, time.Millisecond)) == 1, "the node has not heard of the jobs")
		w.sleep(time.Second)
		w.meanwhile(0, func() { w.block(record.OneWay, []*node{owner}, []*node{via}, 100*time.Millisecond) }) // It never hears that it has a permit.
		w.meanwhile(0, func() { w.pollCalls(via, limit, time.Second) })
		w.sleep(90 * time.Millisecond)
		defer w.stop(record.Kill, via)()
		w.sleep(5 * time.Second)
		got := w.pollFor(owner, "call", limit, 15*time.Second)
		w.must(got == limit, "a worker got %d jobs", got)
		restart()
	})
}

func TestANodeThatHasJustStartedObeysALimitThatWasSetWithoutIt(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 3), func(w *world) {
			w.deploy(sketched("carrier", carrierModel))
			w.queueCalls(100, 0, "big")
			late := w.nodes[0]
			restart := w.stop(record.Kill, late)
			w.sleep(5 * time.Second)
			for n := range 12 { // It takes the node several round trips to fetch these.
				model := sketched(fmt.Sprint("large-", n), "start -> end")
				model.Content = append(model.Content, strings.Repeat(" ", 1<<20)...)
				w.deploy(model)
			}
			w.limitCalls(0, 3)
			w.slowLinks(late, 50*time.Millisecond)
			restart()
			held := 0
			for until := w.now + 10*time.Second; w.now < until; {
				held += len(w.pollCalls(late, 32, time.Hour))
			}
			w.must(held == 3, "workers hold %d jobs", held)
		})
	})
}

func TestASignOfLifeCountsAsAWorkerAndTakesNoJob(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("carrier", carrierModel))
		w.queueCalls(5, 0, "big")
		w.sleep(90 * time.Second)
		_, answer := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{Type: "call", Worker: "busy", Holder: 1, Timeout: 1000}}})
		w.must(answer.Code == api.Code_OK && len(answer.GetJobs().GetJobs()) == 0, "the answer is %v", answer)
		w.sleep(5 * time.Second)
		queues := w.sendUntilAnswered(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}}, w.nodes...).GetCluster().Queues
		w.must(queues[0].Type == "call" && !queues[0].Unserved() && queues[0].Waiting == 5, "the queues are %v", queues)
	})
}
