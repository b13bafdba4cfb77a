package batches

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A MatchingJob is an open job that meets a filter. Its rank is the version at which it was created.
type MatchingJob struct{ Key, Rank uint64 }

// updateJobs goes on with an instance's jobs, and reports whether it is done. Like resolveIncidents it may take many turns,
// and so keeps its place in the same cursor. Each job is counted by itself.
func (r *sliceRun) updateJobs(i *instances.Instance, turn *record.BatchTurn) bool {
	judgement := r.judgeAgain(i)
	if refusal := judgement.Refusal; refusal != nil {
		r.count(i.Key, state.Result{Code: refusal.Code, Detail: refusal.Detail})
		return true
	}
	cursor := turn.Incidents
	isFirst := true
	for _, job := range judgement.Jobs {
		if job.Rank <= cursor.After || job.Rank > cursor.Through {
			continue
		}
		path, _ := i.PathOfKey(job.Key)
		if !isFirst && (r.spent() || !r.CallTrees.Admits(i, &record.Input{Batch: turn, Path: []byte(path)})) {
			return false
		}
		update := &api.UpdateJob{JobKey: job.Key, Retries: r.plan.Retries, Priority: r.plan.Priority}
		r.count(i.Key, r.send(i, &api.Request{Op: &api.Request_UpdateJob{UpdateJob: update}}))
		cursor.After = job.Rank
		isFirst = false
	}
	return true
}
