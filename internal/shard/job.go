package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// jobQueues keeps one queue of open jobs for each job type, oldest first. It owns tableJob.
//
// A job has a row exactly while its wait is open, its instance is not suspended and no result of it is queued. Which worker holds a job is not stored: leases live
// in the leader's memory, and the leader follows the queues through Effects.Jobs.
type jobQueues struct {
	*state
}

// A JobPlace is a job's place in the queue of its type.
type JobPlace struct {
	Since int64
	Key   uint64
}

// Compare orders places as the queue does. Of the jobs of one millisecond, those with older keys come first.
func (p JobPlace) Compare(q JobPlace) int {
	return cmp.Or(cmp.Compare(p.Since, q.Since), cmp.Compare(keys.Age(p.Key), keys.Age(q.Key)))
}

// A JobChange says that a job can be activated from now on, or no longer.
type JobChange struct {
	Type   string
	Place  JobPlace
	Queued bool
	// Batch is set if the shard's own work caused it, such as a timer or a signal's fan-out.
	Batch *record.Work
	// Withheld says that the job left its queue because its instance was suspended. Its lease goes on.
	Withheld bool
	// Lease, if set, says instead that the job's lease is to end in so many milliseconds.
	Lease *int64
}

func jobKey(jobType string, p JobPlace) rows.Key {
	return rows.In(tableJob).Text(jobType).Time(p.Since).Number(keys.Age(p.Key))
}

func (jq *jobQueues) enqueue(inst *process.Instance, w *process.Wait) {
	if !inst.Suspended() {
		jq.insert(inst, w)
	}
}

func (jq *jobQueues) insert(inst *process.Instance, w *process.Wait) {
	place := JobPlace{w.OpenedAt, w.JobKey}
	jq.rows.Insert(jobKey(w.Name, place), rows.NumberValue(inst.Key))
	jq.effects.Jobs = append(jq.effects.Jobs, JobChange{Type: w.Name, Place: place, Queued: true})
}

func (jq *jobQueues) dequeue(inst *process.Instance, w *process.Wait) {
	place := JobPlace{w.OpenedAt, w.JobKey}
	if !inst.Suspended() {
		jq.rows.Delete(jobKey(w.Name, place))
	}
	jq.effects.Jobs = append(jq.effects.Jobs, JobChange{Type: w.Name, Place: place})
}

// withhold takes an open job out of its queue, if it is there.
func (jq *jobQueues) withhold(w *process.Wait) {
	if place := (JobPlace{w.OpenedAt, w.JobKey}); jq.rows.Get(jobKey(w.Name, place)) != nil {
		jq.rows.Delete(jobKey(w.Name, place))
		jq.effects.Jobs = append(jq.effects.Jobs, JobChange{Type: w.Name, Place: place, Withheld: true})
	}
}

// restore undoes withhold, unless there is still a reason for that.
func (jq *jobQueues) restore(inst *process.Instance, w *process.Wait) {
	if !inst.Suspended() && jq.rows.Get(queuedResultKey(inst, w.JobKey)) == nil && jq.rows.Get(jobKey(w.Name, JobPlace{w.OpenedAt, w.JobKey})) == nil {
		jq.insert(inst, w)
	}
}

func queuedResultKey(inst *process.Instance, job uint64) rows.Key {
	return annex(inst.Key, annexJobResult).Number(job)
}

// reserve withholds a job because its result is queued, unless it has an earlier one.
func (jq *jobQueues) reserve(inst *process.Instance, job uint64, requestID string) {
	if w := inst.JobWait(job); w != nil && jq.rows.Get(queuedResultKey(inst, job)) == nil {
		jq.rows.Insert(queuedResultKey(inst, job), []byte(requestID))
		jq.withhold(w)
	}
}

// hasOtherResult reports whether a job is reserved for another request.
func (jq *jobQueues) hasOtherResult(inst *process.Instance, job uint64, requestID string) bool {
	first := jq.rows.Get(queuedResultKey(inst, job))
	return first != nil && string(first) != requestID
}

// release undoes reserve. The job is still open only if its result was refused.
func (jq *jobQueues) release(inst *process.Instance, job uint64) {
	jq.rows.Delete(queuedResultKey(inst, job))
	if w := inst.JobWait(job); w != nil {
		jq.restore(inst, w)
	}
}

// update applies an UpdateJob request. A new timeout concerns only the lease, so it is passed to the
// leader.
func (jq *jobQueues) update(inst *process.Instance, cause process.Cause, op *api.UpdateJob) ([]byte, *process.Refusal) {
	step, refusal := jq.runner.UpdateJob(inst, cause, op)
	if w := inst.JobWait(op.JobKey); refusal == nil && op.Timeout != nil && w != nil {
		jq.effects.Jobs = append(jq.effects.Jobs, JobChange{Type: w.Name, Place: JobPlace{w.OpenedAt, w.JobKey}, Lease: op.Timeout})
	}
	return step, refusal
}

// Jobs visits the queue of a type from a place on. The shard knows nothing of leases, so this
// includes the jobs that workers hold.
func (jq *jobQueues) Jobs(jobType string, from JobPlace, visit func(place JobPlace, instance uint64) bool) {
	jq.rows.Scan(jobKey(jobType, from), rows.In(tableJob).Text(jobType).End(), func(key, value []byte) bool {
		return visit(JobPlace{int64(rows.Number(key[len(key)-16:])), keys.FromAge(key[len(key)-8:])}, rows.Number(value))
	})
}

// JobTypes returns the first types that have jobs, up to a limit, at the cost of one seek for each.
func (jq *jobQueues) JobTypes(limit int) []string {
	var types []string
	for from := rows.In(tableJob); ; {
		found := jq.rows.FirstKeys(from, rows.In(tableJob).End(), 1)
		if len(found) == 0 || len(types) == limit {
			return types
		}
		prefix := found[0][:rows.SkipText(found[0], 1)]
		types = append(types, rows.TextAt(prefix, 1))
		from = prefix.End()
	}
}
