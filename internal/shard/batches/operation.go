// Package batches applies a shard's parts of batch operations.
package batches

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/erasure"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/requests"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/signals"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Operations holds the shard's parts of batch operations. It owns rows.TableBatch and rows.TableBatchTurn.
//
// The problem: one request may change millions of instances. Each must be changed once, although leaders
// fail and shards split meanwhile. Only the view's index can find the instances cheaply, but it differs
// between replicas, so applying the log must not read it.
//
// The invariant: every instance before a part's cursor has had its turn, and no other has. Instances
// are ordered by age, and the cursor is committed together with the changes that moved it.
//
// The steps:
//
//  1. A node has every shard log the operation (update). The shard notes its youngest key, so that
//     the operation ends however many instances start later.
//  2. The leader searches its index from the cursor on, and logs what it finds as a slice; see
//     shardhost/batch_runner.go.
//  3. Every replica gives the slice's instances their turns until it has done enough for one entry
//     (ApplySlice). An instance that has changed since the search is judged by the filter again. Slices
//     are numbered, and one that was made for an earlier cursor is ignored.
//  4. An instance that is not at rest gets its turn as an input, and the part is not complete until it has had that.
//     Like a slice, a turn changes an instance only while the part is active; see turn.go.
//
// Both successors of a split keep the part, and go on from its cursor with their own instances.
type Operations struct {
	*state.State
	NewJudge  func(api.Search_Kind, []*api.Condition) Judge
	Instances *instances.Table
	Requests  *requests.Handler
	Eraser    *erasure.Eraser
	Fanouts   *signals.Fanouts
	// DeliverLocal does what the steps so far have led to on this shard.
	DeliverLocal func()
	CallTrees    *calltrees.Table

	// slicing is the part whose slice is being applied, or nil.
	slicing *record.BatchPart
}

// The kinds of row in rows.TableBatch, with the rest of each key and, after the arrow, the value.
const (
	batchByKey     = 'k' // operation → its BatchPart
	batchByAge     = 'l' // time until the end of time, operation → operation
	batchActive    = 'a' // operation → operation
	batchSuspended = 's' // operation → operation
)

const (
	day = 24 * 3600 * state.Second
	// batchLife is how long a part is kept beyond the dedup window, whether or not it has ended.
	batchLife = 30 * day
	// sliceWork is the work after which a slice stops. It is a small share of an entry's budget.
	sliceWork = process.BatchWork / 2
)

func batchKey(kind byte, operation uint64) rows.Key {
	return rows.In(rows.TableBatch).Kind(kind).Number(operation)
}

func batchAgeKey(b *api.Batch) rows.Key {
	return rows.In(rows.TableBatch).Kind(batchByAge).Time(math.MaxInt64 - b.CreatedAt).Number(b.Key)
}

// load returns a part or nil. If the part was last saved before a split, only one successor inherits its counts.
func (bo *Operations) load(operation uint64) *record.BatchPart {
	part := rows.Load[record.BatchPart](bo.Rows, batchKey(batchByKey, operation))
	if part == nil {
		return nil
	}
	if !bo.Slots.Contains(part.Slot) {
		part.Slot = bo.Slots.First
		part.Batch.Expected = 0
		part.Batch.Completed = 0
		part.Batch.Failed = 0
		part.Batch.Failures = slices.DeleteFunc(part.Batch.Failures, func(f *api.BatchFailure) bool { return f.InstanceKey == 0 })
	}
	part.Batch.Failures = slices.DeleteFunc(part.Batch.Failures, bo.isForeign)
	return part
}

// current is load, except that it returns the part whose slice is being applied as it is by now.
func (bo *Operations) current(operation uint64) *record.BatchPart {
	if bo.slicing.GetBatch().GetKey() == operation {
		return bo.slicing
	}
	return bo.load(operation)
}

func (bo *Operations) save(part *record.BatchPart) {
	bo.Rows.Put(batchKey(batchByKey, part.Batch.Key), bo.Encode(part))
}

func (bo *Operations) setState(b *api.Batch, state api.Batch_State) {
	if b.State == api.Batch_SUSPENDED {
		bo.Rows.Delete(batchKey(batchSuspended, b.Key))
	}
	b.State = state
	if state == api.Batch_ACTIVE {
		bo.Rows.Put(batchKey(batchActive, b.Key), rows.NumberValue(b.Key))
	} else {
		bo.Rows.Delete(batchKey(batchActive, b.Key))
	}
	if state == api.Batch_SUSPENDED {
		bo.Rows.Put(batchKey(batchSuspended, b.Key), rows.NumberValue(b.Key))
	}
	if b.Ended() {
		b.EndedAt = bo.Meta.Now
	}
	if b.Ended() && b.Plan.QuotesErasedData() {
		bo.redact(b)
	}
}

// Update creates the shard's part unless it exists, and adds the orders that it lacks. It is idempotent.
func (bo *Operations) Update(sent *api.Batch) state.Result {
	part := bo.load(sent.Key)
	switch {
	case part != nil && part.Batch.Fingerprint != sent.Fingerprint:
		return state.Refuse(api.Code_REQUEST_ID_REUSED, "the request id was used before for another batch operation: give this one a new id")
	case part == nil && sent.CreatedAt != 0 && bo.Meta.Now > sent.CreatedAt+batchLife-day:
		// The shard may have done its part and forgotten it, and must not do it again.
		return state.Refuse(api.Code_NOT_FOUND, "batch operation %d is no longer kept", sent.Key)
	case part == nil:
		b := &api.Batch{Key: sent.Key, Plan: sent.Plan, Fingerprint: sent.Fingerprint, Actor: sent.Actor, CreatedAt: bo.Meta.Now}
		part = &record.BatchPart{Batch: b, LastBlock: bo.Meta.Block, Slot: bo.Slots.First}
		if sent.PredatesRestore {
			part.LastBlock = bo.Meta.SkippedBlock
		}
		bo.Rows.Put(batchAgeKey(b), rows.NumberValue(b.Key))
		bo.Sweeps.At(bo.Meta.Now+bo.Meta.Settings.DedupWindow+batchLife, state.SweepBatch, rows.NumberValue(b.Key))
	}
	part.Batch.AddOrders(sent.Orders)
	if !part.Batch.Ended() {
		bo.setState(part.Batch, part.Batch.OrderedState())
	}
	if part.Batch.Plan.Redacted && !part.Batch.Ended() {
		detail := "a shard heard of this operation only after the others had ended it and dropped its filter: create it again, with a new request id"
		part.Batch.Failures = []*api.BatchFailure{{Detail: detail}}
		bo.setState(part.Batch, api.Batch_FAILED)
	}
	bo.save(part)
	return state.Result{Ack: &record.Ack{BatchSlotsEnd: bo.Slots.Last + 1}}
}

// Forget deletes some of the turns that a part has put by, and returns how many. Once there are none, it deletes the part.
func (bo *Operations) Forget(operation uint64) (deleted int) {
	all := turnsPutBy(operation)
	for _, key := range bo.Rows.FirstKeys(all, all.End(), state.RowsPerItem) {
		bo.Rows.Delete(key)
		deleted++
	}
	if deleted > 0 {
		return deleted
	}
	b := bo.load(operation).Batch
	bo.forgetFailures(b)
	bo.Rows.Delete(batchAgeKey(b))
	bo.Rows.Delete(batchKey(batchActive, operation))
	bo.Rows.Delete(batchKey(batchSuspended, operation))
	bo.Rows.Delete(batchKey(batchByKey, operation))
	return 0
}

// ApplySlice gives the instances of a slice their turns, as far as the work allows, and moves the cursor.
func (bo *Operations) ApplySlice(slice *record.BatchSlice) {
	part := bo.load(slice.BatchKey)
	if part == nil || part.Batch.State != api.Batch_ACTIVE || part.Slices != slice.Number {
		return
	}
	if slice.Refusal != "" {
		part.Batch.Failures = append(part.Batch.Failures, &api.BatchFailure{Detail: slice.Refusal})
		bo.setState(part.Batch, api.Batch_FAILED)
		bo.save(part)
		return
	}
	if part.Slices == 0 {
		part.Batch.Expected = slice.Expected
	}
	part.Slices++
	bo.slicing = part
	run := newSliceRun(bo, part)
	run.giveTurnsPutBy()
	run.walk(slice)
	bo.slicing = nil
	bo.saveProgress(part)
}

func (bo *Operations) saveProgress(part *record.BatchPart) {
	if part.Walked && part.Batch.State == api.Batch_ACTIVE && !bo.hasTurnsLeft(part.Batch.Key) {
		bo.setState(part.Batch, api.Batch_COMPLETED)
	}
	bo.save(part)
}

// NextBatch returns the part of the active operation that follows a key, or else of the first, so that
// operations take turns. It leaves out those that only wait for queued turns, and returns nil if none is left.
func (bo *Operations) NextBatch(after uint64) (next *record.BatchPart) {
	bo.Rows.Scan(batchKey(batchActive, after+1), rows.In(rows.TableBatch).Kind(batchActive).End(), func(_, operation []byte) bool {
		if part := bo.load(rows.Number(operation)); !part.Walked || bo.Rows.Any(turnsPutBy(part.Batch.Key)) || !bo.Rows.Any(queuedTurns(part.Batch.Key)) {
			next = part
		}
		return next == nil
	})
	if next == nil && after != 0 {
		return bo.NextBatch(0)
	}
	return next
}

// Read answers a GetBatches request, but for the coverage. It lists more operations than a client gets, because shards may
// have logged them in different orders.
func (bo *Operations) Read(operation uint64, scope *api.Scope) *api.Batches {
	answer := new(api.Batches)
	if operation != 0 {
		if part := bo.load(operation); part != nil && scope.HasBatch(part.Batch.Plan) {
			bo.explainFailures(part.Batch)
			part.Batch.PredatesRestore = part.LastBlock < bo.Meta.SkippedBlock && bo.wasLastRolledBackByRestore()
			answer.Batches = []*api.Batch{part.Batch}
		}
		return answer
	}
	limit := 2 * api.MaxListedBatches
	if scope != nil {
		limit = api.MaxSiftedBatches
	}
	for _, key := range bo.listed(limit) {
		part := bo.load(key)
		if part == nil {
			bookkeeping.Broken("shard: the list of batch operations has the key %d, but no part", key)
			continue
		}
		b := part.Batch
		if !scope.HasBatch(b.Plan) {
			continue
		}
		tenants := api.ScopeOfTenants(b.Plan.Scope().GetTenants()...)
		b.Plan = &api.BatchPlan{Type: b.Plan.Type, Conditions: []*api.Condition{tenants.Condition()}}
		b.Orders = nil
		b.Failures = nil
		answer.Batches = append(answer.Batches, b)
	}
	return answer
}

// wasLastRolledBackByRestore reports whether Meta.SkippedBlock is where a restore, and not an accepted loss, has begun a new history.
func (bo *Operations) wasLastRolledBackByRestore() bool {
	return bo.Meta.Generation > 0 && len(bo.Meta.Losses.GetRollbacks()) == int(bo.Meta.RollbacksBeforeRestore)+1
}

// listed returns the keys of the newest operations, and then of the others that have not ended.
func (bo *Operations) listed(limit int) (operations []uint64) {
	for _, kind := range []byte{batchByAge, batchActive, batchSuspended} {
		all := rows.In(rows.TableBatch).Kind(kind)
		for _, row := range bo.Rows.FirstKeys(all, all.End(), limit) {
			if key := rows.Number(row[len(row)-8:]); !slices.Contains(operations, key) {
				operations = append(operations, key)
			}
		}
	}
	return operations
}

// Convert leaves the incidents that a batch operation had begun to resolve to their instance's queue.
func Convert(bo *Operations) {
	all := rows.In(rows.TableBatch).Kind(batchByKey)
	for _, key := range bo.Rows.FirstKeys(all, all.End(), math.MaxInt) {
		part := bo.load(rows.Number(key[len(all):]))
		left := part.Unfinished
		if left == nil || !bo.Slots.Contains(keys.Slot(left.Instance)) {
			continue
		}
		part.Unfinished = nil
		bo.save(part)
		if i := bo.Instances.Get(left.Instance); i != nil {
			bo.CallTrees.AdoptWork(i)
			bo.queue(i, &record.Input{Instance: i.Key, At: bo.Meta.Now, Batch: &record.BatchTurn{Batch: part.Batch.Key, Incidents: left}})
		}
	}
}
