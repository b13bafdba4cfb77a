package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A jobCost is what it took to bring jobs to their workers.
type jobCost struct {
	mean, worst time.Duration
	// hints is for each job, in the whole cluster.
	hints float64
}

// runChains runs instances of ten tasks one after another. Each poll goes to the node that route names for the
// worker's turn. It returns how long a job waited after the reply to the request that made it.
func (w *world) runChains(workers int, route func(worker, turn int) *node) (cost jobCost) {
	const instances, tasks = 10, 10
	var sketch, path strings.Builder
	for n := range tasks {
		fmt.Fprintf(&sketch, "t%d: serviceTask; job link\n", n)
		fmt.Fprintf(&path, "t%d -> ", n)
	}
	w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Members) == w.size }), "no cluster is founded")
	w.awaitReady()
	w.deploy(sketched("chain", sketch.String()+"start -> "+path.String()+"end"))

	var taken []*api.Job
	var takenAt time.Duration
	over := false
	polling := taskGroup{scheduler: &w.scheduler}
	for worker := range workers {
		polling.spawn(func() {
			for turn := 0; !over; turn++ {
				_, response := w.exchange(route(worker, turn), &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
					Type: "link", MaxJobs: 8, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
				}}})
				if jobs := response.GetJobs().GetJobs(); len(jobs) > 0 {
					taken = append(taken, jobs...)
					takenAt = w.now
				}
			}
		})
	}
	w.sleep(time.Second)
	cost.hints = w.countDuring(jobHints, w.nodes, func() {
		for range instances {
			w.command(startOf("chain"))
			for range tasks {
				made := w.now
				for len(taken) == 0 {
					w.must(w.now-made < time.Minute, "a job has reached no worker")
					w.sleep(time.Millisecond)
				}
				wait := max(0, takenAt-made)
				cost.mean += wait / (instances * tasks)
				cost.worst = max(cost.worst, wait)
				job := taken[0]
				taken = taken[1:]
				w.command(completionOf(job))
			}
		}
	}) / (instances * tasks)
	over = true
	w.eventually(time.Minute, polling.idle)
	return cost
}

// A hint that is repeated comes after 50 ms at the least, so a mean well below that shows that the first one did its work.
func TestAJobReachesAnIdleWorkerWithoutWaitingForARepeatedHint(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 24} {
		for name, c := range map[string]struct {
			workers   int
			route     func(worker, turn int) int
			mostHints float64
		}{
			"one worker on one node":          {1, func(int, int) int { return 0 }, 1.5},
			"a worker on each node":           {size, func(worker, _ int) int { return worker }, 0.5},
			"one poll through each node":      {1, func(_, turn int) int { return turn }, float64(size)},
			"four polls through each of them": {4, func(worker, turn int) int { return worker + 4*turn + turn/size }, float64(size) / 2},
		} {
			t.Run(fmt.Sprint(size, " nodes, ", name), func(t *testing.T) {
				t.Parallel()
				var cost jobCost
				w := simulate(t, reliablePlan(1, size), logs(), func(w *world) {
					cost = w.runChains(c.workers, func(worker, turn int) *node { return w.nodes[c.route(worker, turn)%size] })
				})
				t.Logf("%+v", cost)
				require.Empty(t, w.failures)
				require.Less(t, cost.mean, 25*time.Millisecond)
				require.LessOrEqual(t, cost.hints, c.mostHints)
			})
		}
	}
}

// pollsToTake returns how many polls of one node it takes to get so many jobs.
func (w *world) pollsToTake(via *node, jobs, perPoll int) (polls int) {
	for got := 0; got < jobs; polls++ {
		w.must(polls < 2*jobs, "the worker got only %d jobs", got)
		_, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
			Type: "long", MaxJobs: int32(perPoll), Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
		}}})
		w.must(len(response.GetJobs().GetJobs()) <= perPoll, "a poll for %d jobs got %d", perPoll, len(response.GetJobs().GetJobs()))
		w.must(response.SizeVT() < 4<<20, "a poll got %d bytes", response.SizeVT())
		got += len(response.GetJobs().GetJobs())
	}
	return polls
}

func TestAPollIsFilledFromSeveralShards(t *testing.T) {
	t.Parallel()
	const jobs, perPoll = 64, 32
	polls := 0
	p := reliablePlan(1, 3)
	p.cores = 8
	runScript(t, p, func(w *world) {
		w.startLongJobs(jobs)
		for got := 0; got < jobs; polls++ {
			w.must(polls < 2*jobs, "the worker got only %d jobs", got)
			got += len(w.activate("long", perPoll))
		}
	})
	require.LessOrEqual(t, polls, 4*jobs/perPoll)
}

func TestAPollOfSeveralShardsIsNoLargerThanAPollOfOne(t *testing.T) {
	t.Parallel()
	const jobs = 24
	p := reliablePlan(1, 3)
	p.cores = 8
	runScript(t, p, func(w *world) {
		w.startLongJobs(0)
		for range jobs {
			w.startWith("long", fmt.Sprintf(`{"bulk":%q}`, slices.Repeat([]byte("x"), 900<<10)))
		}
		w.pollsToTake(w.nodes[0], jobs, jobs)
	})
}

func TestASilentShardKeepsBackNoJobsOfThePollsOtherShards(t *testing.T) {
	t.Parallel()
	const jobs = 120
	p := reliablePlan(1, 3)
	p.cores = 8
	runScript(t, p, func(w *world) {
		via := w.nodes[0]
		w.startLongJobs(0)
		w.pollFor(via, "long", 1, time.Millisecond) // Every shard hears of this worker, and then tells its node of jobs.
		w.startMany("long", jobs)
		heal := w.slowLinks(w.nodes[2], 300*time.Millisecond)
		got := map[uint64]bool{}
		began := w.now
		_, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
			Type: "long", MaxJobs: jobs, Timeout: time.Hour.Milliseconds(),
		}}})
		for _, job := range response.GetJobs().GetJobs() {
			got[job.Key] = true
		}
		w.must(len(got) > jobs/4 && w.now-began < 200*time.Millisecond, "the poll got %d jobs after %s", len(got), w.now-began)
		w.must(response.GetJobs().InDoubt, "the poll is not told that the slow shards may have leased jobs to it")
		w.pollInto(got, via, "long", jobs, 30*time.Second)
		w.must(len(got) == jobs, "the worker got %d of %d jobs while some shards were slow", len(got), jobs)
		heal()
	})
}

// The worker's own node has a new job for each poll, so no poll ever waits.
func TestAWorkerWithRoomToSpareGetsTheJobsOfOtherNodes(t *testing.T) {
	t.Parallel()
	const rounds, perRound = 20, 24
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.startLongJobs(0)
		got := 0
		for range rounds {
			w.startMany("long", perRound)
			w.sleep(time.Second)
			_, response := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
				Type: "long", MaxJobs: 4 * perRound, Timeout: time.Hour.Milliseconds(),
			}}})
			got += len(response.GetJobs().GetJobs())
		}
		w.must(got >= (rounds-1)*perRound, "the worker got %d of %d jobs", got, rounds*perRound)
	})
}

// Each node's worker is away for a moment after every poll, as a real one is.
func TestJobsStayOnANodeWhoseWorkerKeepsPolling(t *testing.T) {
	t.Parallel()
	const size, jobs = 12, 6000
	var hints float64
	w := simulate(t, reliablePlan(1, size), logs(), func(w *world) {
		w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Members) == w.size }), "no cluster is founded")
		w.awaitReady()
		w.deploy(sketched("p", "work: serviceTask; job work\nstart -> work -> end"))
		taken := 0
		tasks := taskGroup{scheduler: &w.scheduler}
		for _, n := range w.nodes {
			tasks.spawn(func() {
				for taken < jobs {
					_, response := w.exchange(n, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
						Type: "work", MaxJobs: 32, Timeout: time.Hour.Milliseconds(), RequestTimeout: 2000,
					}}})
					taken += len(response.GetJobs().GetJobs())
					w.sleep(5 * time.Millisecond)
				}
			})
		}
		tasks.spawn(func() {
			for range jobs {
				tasks.spawn(func() { w.command(startOf("p")) })
				w.sleep(500 * time.Microsecond)
			}
		})
		w.sleep(500 * time.Millisecond)
		hints = w.countDuring(jobHints, w.nodes, func() { w.sleep(time.Second) }) / 2000
		w.must(w.eventually(time.Minute, tasks.idle), "only %d jobs were taken", taken)
	})
	require.Empty(t, w.failures)
	t.Log(hints)
	require.Less(t, hints, 0.02)
}
