package workload

import (
	"slices"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	// batchRate is how many of batchStories begin each second, and batchStream numbers their stream of choices.
	batchRate, batchStream = 0.5, 170
	// cohort is how many instances are started for one batch operation, which puts a few on each shard.
	cohort = 16
)

var batchStories = []func(*actor){(*actor).modifyCohort}

// batchBody moves an instance from its task to the same task. It therefore still meets the filter
// afterwards, and a second turn would show in its journal.
func batchBody(r record.Request) object {
	return object{
		"filter":           object{"processDefinitionId": r.Process, "variables": []object{{"name": "box", "value": strconv.Quote(r.Box)}}},
		"moveInstructions": []object{{"sourceElementId": "muster", "targetElementId": "muster"}},
	}
}

// modifyCohort starts instances before, during and after the creation of a batch operation, and follows that to its end.
func (a *actor) modifyCohort() {
	box := a.fresh("box")
	draft := func(a *actor) { a.start(draftee, record.Request{Box: box}) }
	a.together(slices.Repeat([]func(*actor){draft}, cohort)...)
	var created record.Call
	a.together(draft, func(a *actor) {
		created = a.write(record.Request{Op: record.Batch, Process: a.prefix + draftee, Box: box})
	})
	if created.OK() {
		a.together(draft, draft)
		a.followBatch(created.Key)
	}
}

// followBatch records a batch operation once it has ended, or as it was last seen when the run gives up.
func (a *actor) followBatch(key record.Key) {
	status := record.Status{Op: record.Batch, Key: key}
	for {
		var answer struct {
			State, EndDate           string
			OperationsCompletedCount int
			OperationsTotalCount     int
		}
		if reply := a.exchange(a.ctx, a.anyNode(), get("/v2/batch-operations/%d", key), &answer); reply.Conclusive() {
			status.Exchange = reply.Exchange
			status.Complete = answer.State == "COMPLETED"
			status.Delivered = answer.OperationsCompletedCount
			status.Total = answer.OperationsTotalCount
		}
		if answer.EndDate != "" || !nap.For(a.ctx, 300*time.Millisecond) {
			break
		}
	}
	a.log.Write(record.Entry{Status: &status})
}
