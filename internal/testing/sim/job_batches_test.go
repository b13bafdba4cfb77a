package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Some instances have more jobs than a page of the search, or than one turn can update.
func TestABatchUpdatesEachMatchingJobOnceThroughAFailoverAndASplit(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		runScript(t, movingPlan(seed, 3), func(w *world) {
			w.deploy(sketched("manifest", "call: serviceTask; job call; priority =modulo(item, 2); each item =for i in 1..parcels return i\nstart -> call -> end"))
			w.deploy(sketched("other", "pack: serviceTask; job pack; priority =1\nstart -> pack -> end"))
			matching := 0
			for n := range 100 {
				parcels := 2 * (1 + n%3)
				if n%25 == 0 {
					parcels = 1200
				}
				matching += parcels / 2
				for _, process := range []string{"manifest", "other"} {
					w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: process, Variables: fmt.Appendf(nil, `{"parcels":%d}`, parcels)}}})
				}
			}
			w.sleep(5 * time.Second)
			ofType := func(jobType string) *api.Condition {
				return &api.Condition{Field: api.FieldType, Operands: []*api.Operand{{Text: jobType}}}
			}
			priority := func(operator api.Condition_Operator, value int64) *api.Condition {
				return &api.Condition{Field: api.FieldPriority, Operator: operator, Operands: []*api.Operand{{Number: value}}}
			}
			// An updated job still meets this filter.
			plan := &api.BatchPlan{Type: api.BatchPlan_UPDATE_JOB, Conditions: []*api.Condition{ofType("call"), priority(api.Condition_AT_LEAST, 1)}, Priority: new(int32(7))}
			created := w.sendUntilAnswered(&api.Request{RequestId: "batch", Op: &api.Request_CreateBatch{CreateBatch: plan}}, w.nodes...).GetBatches().Batches[0]
			all(w, []func(){func() { w.keepDown(record.Kill, "", w.anyNode(), 3*time.Second) }, func() { w.join(2) }}, func(f func()) { f() })
			w.settle(time.Minute)
			var batch *api.Batch
			for began := w.now; batch.GetState() != api.Batch_COMPLETED; w.sleep(time.Second) {
				w.must(w.now-began < time.Minute, "the operation is %v", batch)
				batch = w.sendUntilAnswered(&api.Request{Op: &api.Request_GetBatches{GetBatches: &api.GetBatches{BatchKey: created.Key}}}, w.nodes...).GetBatches().Batches[0]
			}
			w.must(batch.Completed == uint64(matching) && batch.Failed == 0, "of %d jobs, %d were updated and %d failed: %v", matching, batch.Completed, batch.Failed, batch.Failures)
			count := func(conditions ...*api.Condition) int {
				open := &api.Condition{Field: api.FieldState, Operands: []*api.Operand{{Text: "CREATED"}}}
				return len(w.allPages(&api.Search{Kind: api.Search_JOBS, Conditions: append(conditions, open), Limit: 1000}))
			}
			found := [3]int{count(priority(api.Condition_IN, 7)), count(priority(api.Condition_IN, 0)), count(ofType("pack"), priority(api.Condition_IN, 1))}
			w.must(found == [3]int{matching, matching, 100}, "the priorities 7, 0 and 1 have %v jobs", found)
			// A node's first poll has no hints, so the order is exact only within each shard.
			shardOf := func(key uint64) uint64 { return w.catalog().Owner(keys.Slot(key)).Id }
			urgent := map[uint64]int{}
			for _, item := range w.allPages(&api.Search{Kind: api.Search_JOBS, Conditions: []*api.Condition{priority(api.Condition_IN, 7)}, Limit: 1000}) {
				urgent[shardOf(item.Place.Key)]++
			}
			for range 10 {
				for _, job := range w.pollCalls(w.anyNode(), 32, time.Hour) {
					left := urgent[shardOf(job.Key)]
					w.must(job.Priority == 7 == (left > 0), "a job of priority %d came while its shard had %d of priority 7", job.Priority, left)
					urgent[shardOf(job.Key)]--
				}
			}
		})
	})
}
