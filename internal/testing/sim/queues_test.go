package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// queue returns what the cluster says of a job type, which is nothing if it does not list it.
func (w *world) queue(jobType string) *api.JobQueue {
	queues := w.sendUntilAnswered(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}}, w.nodes...).GetCluster().Queues
	if at := slices.IndexFunc(queues, func(q *api.JobQueue) bool { return q.Type == jobType }); at >= 0 {
		return queues[at]
	}
	return new(api.JobQueue)
}

func TestAQueueShowsItsBacklogAndWhoPolls(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		// One instance's jobs are on one shard, and these are more than the census reads in a turn.
		const jobs = 5000
		w.deploy(sketched("wide", "pack: serviceTask; job engrave; each item =for i in 1..5000 return i\nstart -> pack -> end"))
		key := w.startMany("wide", 1)[0]
		w.sleep(20 * time.Second)
		q := w.queue("engrave")
		w.must(q.Waiting == jobs && !q.Counting && !q.Unserved() && len(q.Workers) == 0, "a young backlog is %v", q)

		w.sleep(45 * time.Second)
		q = w.queue("engrave")
		w.must(q.Unserved() && q.OldestAge > 60_000, "a backlog that nobody polls is %v", q)

		ask := &api.ActivateJobs{Type: "engrave", Worker: "ada", Timeout: 3_600_000, MaxJobs: 10}
		taken := len(w.sendUntilAnswered(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: ask}}, w.nodes...).GetJobs().Jobs)
		w.sleep(6 * time.Second)
		q = w.queue("engrave")
		w.must(taken > 0 && int(q.Waiting) == jobs-taken && !q.Unserved() && slices.Equal(q.Workers, []string{"ada"}), "after %d were taken it is %v", taken, q)
		held := slices.DeleteFunc(w.describe(key).Waits, func(wait *api.Wait) bool { return wait.LeasedUntil == 0 })
		w.must(len(held) == taken && held[0].Worker == "ada", "the jobs that are held are %v", held)

		// The leases end with their leader, and the next one counts afresh.
		w.stopAll(record.Reboot, w.nodes...)()
		w.sleep(80 * time.Second)
		q = w.queue("engrave")
		w.must(q.Waiting == jobs && q.Unserved() && len(q.Workers) == 0, "once its worker has gone it is %v", q)
	})
}

func TestJobsThatTrickleInWithoutAWorkerAreUnserved(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("narrow", "pack: serviceTask; job engrave\nstart -> pack -> end"))
		w.startMany("narrow", 1)
		w.sleep(50 * time.Second)
		q := w.queue("engrave")
		w.must(!q.Unserved(), "a job of 50 s is %v", q)

		w.startMany("narrow", 20) // Some of these reach shards that had no such job.
		w.sleep(15 * time.Second)
		q = w.queue("engrave")
		w.must(q.Waiting == 21 && q.Unserved(), "with a job of 65 s and later ones it is %v", q)
	})
}

// The shard that the worker has asked has no queue left, and so reports nothing of it.
func TestAWorkerThatTakesTheLastJobOfAShardCountsAsAWorker(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("narrow", "pack: serviceTask; job engrave\nstart -> pack -> end"))
		w.startMany("narrow", 20)
		w.sleep(65 * time.Second)
		w.must(w.queue("engrave").Unserved(), "jobs of 65 s are served")

		ask := &api.ActivateJobs{Type: "engrave", Worker: "ada", Timeout: 3_600_000, MaxJobs: 20}
		w.sendUntilAnswered(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: ask}}, w.nodes...)
		w.sleep(6 * time.Second)
		q := w.queue("engrave")
		w.must(q.Waiting > 0 && !q.Unserved(), "after the jobs of one shard were taken it is %v", q)
	})
}

// One node is first polled for more types than it lists. They are made up in one case, and have jobs in the other.
func TestAWorkerCountsAmongAnyNumberOfTypes(t *testing.T) {
	t.Parallel()
	const types = 2100
	for _, haveJobs := range []bool{false, true} {
		t.Run(fmt.Sprint("jobs-", haveJobs), func(t *testing.T) {
			t.Parallel()
			mustRecover(t, reliablePlan(1, 3), func(w *world) {
				poll := func(jobType string) {
					ask := &api.ActivateJobs{Type: jobType, Worker: "ada", Timeout: 3_600_000, MaxJobs: 20, RequestTimeout: 2000}
					w.sendUntilAnswered(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: ask}}, w.nodes[0])
				}
				w.deploy(sketched("narrow", "pack: serviceTask; job engrave\nstart -> pack -> end"))
				w.deploy(sketched("forgotten", "pack: serviceTask; job polish\nstart -> pack -> end"))
				w.deploy(sketched("varied", "pack: serviceTask; job =kind\nstart -> pack -> end"))
				w.startMany("narrow", 20)
				w.startMany("forgotten", 1)
				var kinds []string
				for n := range types {
					kinds = append(kinds, fmt.Sprint("kind-", n))
					if haveJobs {
						start := &api.Start{ProcessId: "varied", Variables: fmt.Appendf(nil, `{"kind":%q}`, kinds[n])}
						w.sendUntilAnswered(&api.Request{RequestId: kinds[n], Op: &api.Request_Start{Start: start}}, w.nodes...)
					}
				}
				w.sleep(65 * time.Second)
				for some := range slices.Chunk(kinds, 300) {
					all(w, some, poll)
				}
				w.sleep(65 * time.Second)
				w.must(w.queue("engrave").Unserved(), "old jobs are served")

				poll("engrave")
				w.sleep(6 * time.Second)
				q := w.queue("engrave")
				w.must(q.Waiting > 0 && !q.Unserved(), "after the jobs of one shard were taken it is %v", q)
				w.must(haveJobs || w.queue("polish").Unserved(), "made-up types hide that another has no worker")
			})
		})
	}
}
