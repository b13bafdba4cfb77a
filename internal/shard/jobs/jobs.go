// Package jobs keeps the queues from which a shard's leader hands out jobs.
package jobs

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Queues keeps one queue of open jobs for each job type, in the order of state.JobPosition. It owns rows.TableJob and rows.TableLease.
//
// A job has a row exactly while its wait is open, its instance is not suspended and no result of it is queued. Leases live
// in the leader's memory, except as leases.go says, and the leader follows the queues through Effects.Jobs.
type Queues struct {
	*state.State
}

func positionOf(w *process.Wait) state.JobPosition {
	terms := w.JobTerms()
	position := state.JobPosition{Since: w.OpenedAt, Key: w.Key, JobLine: state.JobLine{Priority: terms.Priority}}
	if terms.FairnessKey != "" {
		position.Group = xxhash.Sum64String(terms.FairnessKey)>>1 | 1
	}
	return position
}

// jobKey is small enough to be inlined, so that the key stays on the stack.
func jobKey(jobType string, p state.JobPosition) rows.Key {
	return appendJob(rows.In(rows.TableJob), jobType, p)
}

func appendJob(key rows.Key, jobType string, p state.JobPosition) rows.Key {
	return appendPlace(key.Text(jobType), p)
}

func appendPlace(key rows.Key, p state.JobPosition) rows.Key {
	if p.JobLine != (state.JobLine{}) {
		key = key.Time(p.Band()).Number(uint64(math.MaxInt32 - int64(p.Priority))).Number(p.Group)
	}
	return key.Time(p.Since).Number(keys.Age(p.Key))
}

// placeIn undoes appendPlace.
func placeIn(fields []byte) state.JobPosition {
	end := len(fields)
	position := state.JobPosition{Since: int64(rows.Number(fields[end-16:])), Key: keys.FromAge(fields[end-8:])}
	if end > 16 {
		position.Priority = int32(math.MaxInt32 - int64(rows.Number(fields[8:])))
		position.Group = rows.Number(fields[16:])
	}
	return position
}

func (jq *Queues) Enqueue(inst *process.Instance, w *process.Wait) {
	if !inst.Suspended() {
		jq.insert(inst, w)
	}
}

func (jq *Queues) insert(inst *process.Instance, w *process.Wait) {
	position := positionOf(w)
	jq.Rows.Insert(jobKey(w.Name, position), rows.NumberValue(inst.Key))
	jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: w.Name, Position: position, Queued: true})
}

func (jq *Queues) Dequeue(inst *process.Instance, w *process.Wait) {
	position := positionOf(w)
	if !inst.Suspended() {
		jq.Rows.Delete(jobKey(w.Name, position))
	}
	jq.dropLease(w)
	jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: w.Name, Position: position})
}

// Withhold takes an open job out of its queue, if it is there.
func (jq *Queues) Withhold(w *process.Wait) { jq.withholdAt(w.Name, positionOf(w)) }

func (jq *Queues) withholdAt(jobType string, position state.JobPosition) (wasQueued bool) {
	wasQueued = jq.Rows.Get(jobKey(jobType, position)) != nil
	if wasQueued {
		jq.Rows.Delete(jobKey(jobType, position))
		jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: jobType, Position: position, Withheld: true})
	}
	return wasQueued
}

// Restore undoes withhold, unless there is still a reason for that.
func (jq *Queues) Restore(inst *process.Instance, w *process.Wait) {
	if !inst.Suspended() && jq.Rows.Get(queuedResultKey(inst, w.Key)) == nil && jq.Rows.Get(jobKey(w.Name, positionOf(w))) == nil {
		jq.insert(inst, w)
	}
}

func queuedResultKey(inst *process.Instance, job uint64) rows.Key {
	return rows.Aux(inst.Key, rows.AuxJobResult).Number(job)
}

// Reserve withholds a job because its result is queued, unless it has an earlier one, or the result is from a worker that is fenced off.
func (jq *Queues) Reserve(inst *process.Instance, job uint64, requestID, leaseToken string) {
	w := inst.JobWait(job)
	if !inst.AcceptsResult(job) || jq.Rows.Get(queuedResultKey(inst, job)) != nil || w != nil && w.JobTerms().LeaseToken != leaseToken {
		return
	}
	jq.Rows.Insert(queuedResultKey(inst, job), []byte(requestID))
	if w != nil {
		jq.Withhold(w)
		jq.endStoredLease(w)
	}
}

// HasOtherResult reports whether a job is reserved for another request.
func (jq *Queues) HasOtherResult(inst *process.Instance, job uint64, requestID string) bool {
	first := jq.Rows.Get(queuedResultKey(inst, job))
	return first != nil && string(first) != requestID
}

// Release undoes reserve. The job is still open only if its result was refused.
func (jq *Queues) Release(inst *process.Instance, job uint64, requestID string) {
	if jq.HasOtherResult(inst, job, requestID) {
		return
	}
	jq.Rows.Delete(queuedResultKey(inst, job))
	if w := inst.JobWait(job); w != nil {
		jq.Restore(inst, w)
	}
}

// Update applies an UpdateJob request. A new timeout concerns only the lease, so it is passed to the
// leader.
func (jq *Queues) Update(inst *process.Instance, causal process.Cause, op *api.UpdateJob) ([]byte, *process.Refusal) {
	w := inst.JobWait(op.JobKey)
	if w == nil {
		return jq.Runner.UpdateJob(inst, causal, op)
	}
	if refusal := jq.refusalOfLease(inst, op); refusal != nil {
		return nil, refusal
	}
	before := positionOf(w)
	step, refusal := jq.Runner.UpdateJob(inst, causal, op)
	if inst.JobWait(op.JobKey) == nil { // The step has gone on with other tokens, and those have ended the job.
		jq.withholdAt(w.Name, before)
		return step, refusal
	}
	if positionOf(w) != before {
		jq.move(inst, w, before)
	}
	if refusal == nil {
		jq.storeLease(inst, w, op)
	}
	if refusal == nil && op.Timeout != nil {
		jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: w.Name, Position: positionOf(w), Lease: op.Timeout, Definition: inst.DefinitionKey})
	}
	return step, refusal
}

// move follows a change of priority. The job keeps its age.
func (jq *Queues) move(inst *process.Instance, w *process.Wait, from state.JobPosition) {
	jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: w.Name, Position: positionOf(w), Moved: true})
	if jq.withholdAt(w.Name, from) {
		jq.insert(inst, w)
	}
}

// Jobs visits the queue of a type from a place on. The shard knows nothing of leases, so this
// includes the jobs that workers hold.
func (jq *Queues) Jobs(jobType string, from state.JobPosition, visit func(position state.JobPosition, instance uint64) bool) {
	jq.Rows.Scan(jobKey(jobType, from), rows.In(rows.TableJob).Text(jobType).End(), func(key, value []byte) bool {
		return visit(placeIn(key[rows.SkipText(key, 1):]), rows.Number(value))
	})
}

// JobTypes returns the first types that have jobs, up to a limit, at the cost of one seek for each.
func (jq *Queues) JobTypes(limit int) []string {
	var types []string
	for from := rows.In(rows.TableJob); ; {
		found := jq.Rows.FirstKeys(from, rows.In(rows.TableJob).End(), 1)
		if len(found) == 0 || len(types) == limit {
			return types
		}
		prefix := found[0][:rows.SkipText(found[0], 1)]
		types = append(types, rows.TextAt(prefix, 1))
		from = prefix.End()
	}
}
