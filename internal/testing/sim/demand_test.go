package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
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

// pollFor polls a node with leases of an hour, until it has so many jobs or the time is up. It returns how many it got.
func (w *world) pollFor(via *node, jobType string, jobs int, limit time.Duration) int {
	got := map[uint64]bool{}
	w.pollInto(got, via, jobType, jobs, limit)
	return len(got)
}

// pollInto is pollFor for a worker that may have some jobs already.
func (w *world) pollInto(got map[uint64]bool, via *node, jobType string, jobs int, limit time.Duration) {
	for until := w.now + limit; len(got) < jobs && w.now < until; w.sleep(10 * time.Millisecond) {
		_, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
			Type: jobType, MaxJobs: 4, Timeout: time.Hour.Milliseconds(), RequestTimeout: 1000,
		}}})
		for _, job := range response.GetJobs().GetJobs() {
			got[job.Key] = true
		}
	}
}

func TestNoJobIsLeasedToNobody(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(w *world, via *node){
		"slow links": func(w *world, via *node) {
			via.lag = 700 * time.Millisecond
			w.sleep(50 * time.Second)
			via.lag = 0
		},
		"lost replies": func(w *world, via *node) {
			for range 20 {
				w.sleep(w.between(50*time.Millisecond, 150*time.Millisecond))
				w.block(record.OneWay, w.others(via), []*node{via}, 300*time.Millisecond)
			}
		},
		"paused leaders": func(w *world, via *node) {
			for range 5 {
				w.sleep(w.between(50*time.Millisecond, 150*time.Millisecond))
				w.pause(w.others(via)[0], 700*time.Millisecond)
			}
		},
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			const jobs = 100
			w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
				w.startLongJobs(jobs)
				via := w.nodes[2]
				faults := taskGroup{scheduler: &w.scheduler}
				faults.spawn(func() { disturb(w, via) })
				got := w.pollFor(via, "long", jobs, 2*time.Minute)
				w.must(got == jobs, "the worker got %d of %d jobs", got, jobs)
				w.eventually(time.Minute, faults.idle)
			})
			require.Empty(t, w.failures)
		})
	}
}

// The poll hears of the job after one round trip, and gives its fetch up before a second one has ended.
// The read begins after the poll's answer, and reaches the leader before the news that the fetch was given up.
// In some runs the node suspects the distant leader just then, and sends no fetch.
func TestAPollThatMayHoldALeaseIsNotToldThatItHasNone(t *testing.T) {
	t.Parallel()
	leases := 0
	for seed := range uint64(24) {
		p := reliablePlan(1+seed%12, 3)
		p.lanes = 1
		lag := 700 * time.Millisecond
		if seed >= 12 {
			p.lanes = 3
			lag = 550 * time.Millisecond // Over slower links a quiet trunk is mostly suspect, and the case does not arise.
		}
		w := simulate(t, p, logs(), func(w *world) {
			w.awaitReady()
			w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
			key := w.startWith("long", "{}")
			replicas := w.shardOf(record.Key(key)).nodes
			leader := replicas[0]
			via := replicas[2]
			heal := w.slowLinks(via, lag)
			_, polled := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
				Type: "long", Worker: "distant", MaxJobs: 1, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
			}}})
			if seed >= 12 && len(polled.GetJobs().GetJobs()) > 0 {
				heal()
				return
			}
			_, read := w.exchange(leader, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}})
			waits := read.GetInstance().GetWaits()
			w.must(len(waits) == 1, "the read was answered with %v", read)
			if len(waits) == 1 && waits[0].Worker == "distant" {
				leases++
				w.must(polled.GetCode() == api.Code_UNKNOWN, "the poll was answered with %v", polled)
			}
			w.must(w.pollFor(leader, "long", 1, 2*time.Second) == 1, "the lease has not been ended")
			heal()
		})
		require.Empty(t, w.failures)
	}
	require.Positive(t, leases)
}

func TestAWorkerGetsItsJobBesideVeryManyJobTypes(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("many", `work: serviceTask; job ="a"+name+string(n); each n =for i in 1..1100 return i`+"\nstart -> work"),
			sketched("plain", "work: serviceTask; job =name\nstart -> work"))
		for n := range 12 {
			w.startWith("many", fmt.Sprintf(`{"name":"%d-"}`, n))
		}
		w.sleep(5 * time.Second)
		startPlain := func(jobType string) {
			for range 6 {
				w.startWith("plain", fmt.Sprintf(`{"name":%q}`, jobType))
			}
		}
		mustGet := func(jobType string, jobs int) {
			got := w.pollFor(w.nodes[0], jobType, jobs, 5*time.Second)
			w.must(got == jobs, "the worker got %d of %d jobs of type %s", got, jobs, jobType)
		}
		for range 2 { // The second jobs find their type wanted already.
			startPlain("before")
			mustGet("before", 6)
		}
		startPlain("after")
		w.nodes[1].kill()
		w.sleep(5 * time.Second)
		mustGet("after", 6)
		mustGet("a11-999", 1)
	})
	require.Empty(t, w.failures)
}

// startLongJobs makes jobs of the type "long" on all shards.
func (w *world) startLongJobs(jobs int) {
	w.awaitReady()
	w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
	for range jobs {
		w.command(startOf("long"))
	}
}

func TestAFetchThatTheNetworkRepeatsIsServedOnce(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		const jobs = 200
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.startLongJobs(jobs)
			terms := map[uint64]uint64{}
			for _, g := range w.groups() {
				terms[g.id] = w.nodes[1].replica(g.id).Term
			}
			w.baseLinkQuality = linkQuality{repeats: 0.3, reorders: 0.3, delay: 20 * time.Millisecond}
			got := w.pollFor(w.nodes[2], "long", jobs, time.Minute)
			w.must(got == jobs, "the worker got %d of %d jobs", got, jobs)
			// Such links can make a leader pass the lead on, which ends its leases.
			again := map[uint64]bool{}
			w.pollInto(again, w.nodes[1], "long", jobs, 5*time.Second)
			for _, job := range slices.Sorted(maps.Keys(again)) {
				shard := w.shardOf(record.Key(job)).id
				w.must(w.nodes[1].replica(shard).Term > terms[shard], "a job has gone to a second worker")
			}
			w.must(slices.ContainsFunc(w.groups()[1:], func(g group) bool { return w.nodes[1].replica(g.id).Term == terms[g.id] }), "no shard has kept its term")
		})
		require.Empty(t, w.failures)
	})
}

// The node names the fetch to the next leader, so the first never hears that it was given up.
func TestALeaderThatReturnsHasNoLeasesOfFetchesThatWereGivenUp(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		const jobs = 200
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.startLongJobs(jobs)
			held := map[uint64]bool{}
			for _, leader := range w.nodes[:2] {
				w.pollInto(held, w.nodes[2], "long", len(held)+40, time.Minute)
				heal := w.cut([]*node{leader}, w.others(leader))
				w.pollInto(held, w.nodes[2], "long", len(held)+24, time.Second)
				w.sleep(10 * time.Second)
				heal()
				w.sleep(time.Minute)
			}
			w.pollInto(held, w.nodes[2], "long", jobs, time.Minute)
			w.must(len(held) == jobs, "the worker got %d of %d jobs", len(held), jobs)
		})
		require.Empty(t, w.failures)
	})
}

func TestNoJobIsLeasedToNobodyWhileShardsSplitAndMove(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		const jobs = 400
		w := simulate(t, movingPlan(seed, 3), logs(), func(w *world) {
			w.startLongJobs(jobs)
			via := w.nodes[2]
			shards := len(w.catalog().Shards)
			growth := taskGroup{scheduler: &w.scheduler}
			growth.spawn(func() {
				w.join(2)
				w.settle(2 * time.Minute)
			})
			held := map[uint64]bool{}
			for !growth.idle() {
				w.pollInto(held, via, "long", len(held)+1, time.Second)
				heal := w.cut(w.others(via), []*node{via})
				w.after(w.between(100*time.Millisecond, 600*time.Millisecond), heal)
				w.pollInto(held, via, "long", len(held)+1, time.Second)
				w.sleep(w.between(0, time.Second))
			}
			w.must(len(w.catalog().Shards) > shards, "no shard has split")
			w.pollInto(held, via, "long", jobs, time.Minute)
			w.must(len(held) == jobs, "the worker got %d of %d jobs", len(held), jobs)
		})
		require.Empty(t, w.failures)
	})
}
