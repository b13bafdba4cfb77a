package jobs

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A limit on the jobs that workers hold would be exceeded whenever a crash or a split lost leases. So the leases of such a
// type are stored before the workers get the jobs, and each leader begins with them. A row stays until its job has a result.

func leaseKey(w *process.Wait) rows.Key { return rows.In(rows.TableLease).Text(w.Name).Number(w.Key) }

// dropLease reports whether the job had a stored lease.
func (jq *Queues) dropLease(w *process.Wait) bool {
	stored := w.JobTerms().LeaseEnd != 0 && jq.Rows.Get(leaseKey(w)) != nil
	if stored {
		jq.Rows.Delete(leaseKey(w))
	}
	return stored
}

// endStoredLease is for a job whose result is queued. Its worker is done, and the result may wait for long, as for a
// shard that is down. So a few such jobs would otherwise hold back all others of their type.
func (jq *Queues) endStoredLease(w *process.Wait) {
	if jq.dropLease(w) {
		jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: w.Name, Position: positionOf(w)})
	}
}

// refusalOfLease refuses to store a lease that would count against the limit although no worker has anything to do for it.
func (jq *Queues) refusalOfLease(inst *process.Instance, op *api.UpdateJob) *process.Refusal {
	switch lease := op.StoredLease; {
	case lease == nil:
	case lease.NotAfter != 0 && jq.Meta.Passed > lease.NotAfter:
		return &process.Refusal{Code: api.Code_INVALID_STATE, Detail: "the activation has come too late"}
	case jq.Rows.Get(queuedResultKey(inst, op.JobKey)) != nil:
		return &process.Refusal{Code: api.Code_INVALID_STATE, Detail: "the job has a result already"}
	}
	return nil
}

// storeLease brings a job's row up to date after an update.
func (jq *Queues) storeLease(inst *process.Instance, w *process.Wait, op *api.UpdateJob) {
	end := w.JobTerms().LeaseEnd
	if end == 0 || !jq.dropLease(w) && op.StoredLease == nil && op.Timeout == nil {
		return
	}
	place := positionOf(w)
	jq.Rows.Insert(leaseKey(w), appendPlace(rows.Key(nil).Number(inst.Key).Number(inst.DefinitionKey).Time(end), place))
	if op.StoredLease != nil {
		jq.Effects.Jobs = append(jq.Effects.Jobs, state.JobChange{Type: w.Name, Position: place, Stored: true, Lease: new(end - jq.Meta.Now), Definition: inst.DefinitionKey})
	}
}

// StoredLeases visits those that end after some time, with the milliseconds that they have left.
func (jq *Queues) StoredLeases(now int64, visit func(state.JobChange)) {
	table := rows.In(rows.TableLease)
	jq.Rows.Scan(table, table.End(), func(key, value []byte) bool {
		if left := int64(rows.Number(value[16:])) - now; left > 0 {
			visit(state.JobChange{Type: rows.TextAt(key, 1), Position: placeIn(value[24:]), Stored: true, Lease: &left, Definition: rows.Number(value[8:])})
		}
		return true
	})
}
