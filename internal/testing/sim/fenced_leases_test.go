package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestAWorkerWhoseJobWasHandedOutAgainIsRefusedThroughFailoversAndSplits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			const jobs = 30
			w.deploy(sketched("carrier", carrierModel))
			w.queueCalls(jobs, 1, "big")
			// tokens has those of each job, in the order in which workers got them.
			tokens := map[uint64][]string{}
			var order []uint64
			takeAll := func() {
				fresh := map[uint64]bool{}
				for end := w.now + time.Minute; len(fresh) < jobs; {
					w.must(w.now < end, "only %d jobs came again", len(fresh))
					_, response := w.exchange(w.anyNode(), &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
						Type: "call", MaxJobs: 8, Timeout: 5000, RequestTimeout: 500, WithLease: true,
					}}})
					for _, job := range response.GetJobs().GetJobs() {
						if tokens[job.Key] == nil {
							order = append(order, job.Key)
						}
						fresh[job.Key] = true
						tokens[job.Key] = append(tokens[job.Key], job.LeaseToken)
					}
					w.sleep(20 * time.Millisecond)
				}
			}
			takeAll()
			w.meanwhile(6*time.Second, func() { w.keepDown(record.Kill, "", w.anyNode(), 2*time.Second) })
			takeAll()
			w.sleep(10 * time.Second)
			w.join(2)
			takeAll()
			w.settle(time.Minute)
			takeAll()
			w.sleep(3 * time.Second)
			w.stopAll(record.Kill, w.nodes...)()
			for _, job := range order {
				for i, token := range tokens[job] {
					want := api.Code_INVALID_STATE
					if i == len(tokens[job])-1 {
						want = api.Code_OK
					}
					got := w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job, LeaseToken: token}}})
					w.must(got.Code == want, "token %d of %d got %v", i+1, len(tokens[job]), got)
				}
			}
		})
	})
}
