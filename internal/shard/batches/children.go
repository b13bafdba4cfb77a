package batches

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A child goes with its parent, perhaps before its own turn. The operation counts it then, if it meets the filter.
// If the child's shard has not logged the operation yet, the erasure is put by as a turn, which the part takes first.

// partWait is how long such a turn waits for its part, which may never come.
const partWait = 30 * state.Second

// OnErasure is Eraser.OnErasure for the child of an instance that an operation has erased.
func (bo *Operations) OnErasure(m *record.Erasure) {
	i := bo.Instances.Get(m.Child)
	switch part := bo.current(m.Batch); {
	case i == nil:
	case part == nil:
		bo.Rows.Put(turnsPutBy(m.Batch).Key(i.Key), bo.Encode(&record.BatchTurn{Batch: m.Batch, FollowsParent: true}))
		bo.Sweeps.At(bo.Meta.Now+partWait, state.SweepErasedParent, rows.Key(nil).Number(i.Key).Number(m.Batch))
	default:
		newSliceRun(bo, part).eraseChild(i)
		bo.save(part)
	}
}

// EraseAnyway is the sweep that OnErasure schedules.
func (bo *Operations) EraseAnyway(argument []byte) {
	m := &record.Erasure{Child: rows.Number(argument), Batch: rows.Number(argument[8:])}
	bo.Rows.Delete(turnsPutBy(m.Batch).Key(m.Child))
	if bo.load(m.Batch) == nil {
		bo.Eraser.OnErasure(&record.Erasure{Child: m.Child})
	} else {
		bo.OnErasure(m)
	}
}

func (r *sliceRun) eraseChild(i *instances.Instance) {
	if part := r.part; !part.Walked && !part.Batch.Plan.Redacted && keys.Block(i.Key) <= part.LastBlock && r.judgeAgain(i).Matches {
		part.Batch.Completed++
	}
	r.Eraser.OnErasure(&record.Erasure{Child: i.Key, Batch: r.part.Batch.Key})
}
