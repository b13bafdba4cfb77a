package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const carrierModel = "call: serviceTask; job call; priority =priority; fairness =customer\nstart -> call -> end"

func (w *world) queueCalls(parcels, priority int, customer string) {
	for ; parcels > 0; parcels -= 50 {
		all(w, make([]int, min(parcels, 50)), func(int) {
			w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{
				ProcessId: "carrier", Variables: fmt.Appendf(nil, `{"priority":%d,"customer":%q}`, priority, customer),
			}}})
		})
	}
}

func (w *world) pollCalls(via *node, most int32, lease time.Duration) []*api.Job {
	_, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
		Type: "call", MaxJobs: most, Timeout: lease.Milliseconds(), RequestTimeout: 1000,
	}}})
	if response == nil || response.Code != api.Code_OK {
		w.sleep(100 * time.Millisecond)
	}
	return response.GetJobs().GetJobs()
}

func TestPriorityHoldsAcrossShardsForAWorkerWhosePollsAreAlwaysFull(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 5), func(w *world) {
			w.deploy(sketched("carrier", carrierModel))
			w.queueCalls(400, 0, "big")
			via := w.anyNode()
			for _, fault := range []func(){func() {}, func() { w.stopAll(record.Kill, w.others(via)[0])() }} {
				fault()
				for range 20 {
					w.pollCalls(via, 2, time.Hour)
					w.sleep(500 * time.Millisecond)
				}
				w.queueCalls(6, 5, "premium")
				w.queueCalls(6, 9, "express")
				w.sleep(300 * time.Millisecond)
				var got []int32
				for len(got) < 12 {
					for _, job := range w.pollCalls(via, 2, time.Hour) {
						got = append(got, job.Priority)
						w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}})
					}
				}
				w.must(fmt.Sprint(got[:12]) == "[9 9 9 9 9 9 5 5 5 5 5 5]", "the priorities came as %v", got)
			}
		})
	})
}
