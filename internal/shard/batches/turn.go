package batches

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A turn that an instance before the cursor has yet to take is in one of two places. It is queued at the instance's
// call tree, or it is put by, because it came up while its operation was suspended. Either way it has a row in
// rows.TableBatchTurn.

// turnsPutBy is the prefix of the rows that hold the turns themselves. No key of an operation has the highest bit.
func turnsPutBy(operation uint64) rows.Key { return queuedTurns(operation | 1<<63) }

func queuedTurns(operation uint64) rows.Key { return rows.In(rows.TableBatchTurn).Number(operation) }

// queue leaves a turn to the call tree of an instance.
func (bo *Operations) queue(i *instances.Instance, in *record.Input) {
	bo.Rows.Put(queuedTurns(in.Batch.Batch).Key(in.Instance), []byte{})
	bo.CallTrees.Enqueue(i.Instance, in)
}

// Take gives an instance, which may be nil, the turn that was queued for it.
func (bo *Operations) Take(i *instances.Instance, in *record.Input) {
	bo.Rows.Delete(queuedTurns(in.Batch.Batch).Key(in.Instance))
	part := bo.current(in.Batch.Batch)
	if part == nil || part.Batch.Ended() {
		return
	}
	if part.Batch.State == api.Batch_SUSPENDED {
		bo.Rows.Put(turnsPutBy(part.Batch.Key).Key(in.Instance), bo.Encode(in.Batch))
		return
	}
	if i != nil && !newSliceRun(bo, part).change(i, in.Batch) {
		next := &record.Input{Instance: i.Key, Batch: in.Batch, At: bo.Meta.Now, Path: in.Path}
		if in.Batch.WithCaller {
			next.At = in.At
		}
		bo.queue(i, next)
	}
	bo.saveProgress(part)
}

// IsVoid reports whether a queued turn would change nothing if it were taken now.
func (bo *Operations) IsVoid(in *record.Input) bool {
	part := bo.load(in.Batch.Batch)
	if part == nil || part.Batch.State != api.Batch_ACTIVE {
		return true
	}
	i := bo.Instances.Get(in.Instance)
	return i == nil || i.Version != in.Batch.Version && !newSliceRun(bo, part).judgeAgain(i).Matches
}

func (bo *Operations) hasTurnsLeft(operation uint64) bool {
	return bo.Rows.Any(queuedTurns(operation)) || bo.Rows.Any(turnsPutBy(operation))
}

// giveTurnsPutBy goes on with them as far as the work allows.
func (r *sliceRun) giveTurnsPutBy() {
	all := turnsPutBy(r.part.Batch.Key)
	for given := true; given && !r.spent(); r.endTurn() {
		first := r.Rows.FirstKeys(all, all.End(), 1)
		if len(first) == 0 {
			return
		}
		given = r.giveTurn(keys.FromAge(first[0][len(all):]), rows.Load[record.BatchTurn](r.Rows, first[0]))
		if given {
			r.Rows.Delete(first[0])
		}
	}
}
