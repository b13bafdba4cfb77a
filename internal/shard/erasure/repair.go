package erasure

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The problem: an accepted loss can bring back a spread child whose parent stays erased. The parent's journal, which named
// the child, is gone, so no repeat of the erasure would find it.
//
// The rule: the losing shard asks about the parent of each such child. One that has been erased answers with the erasure.
//
// A parent can also have lost its child, and nothing then leads from their business id to that. So every shard makes this walk,
// and reports the children whose parents are in lost slots, ended ones too; see outlasting_children.go.

// BeginRepair schedules the walk over the instances that the shard has now.
func (e *Eraser) BeginRepair() { e.askLater(0, e.Meta.Block) }

func (e *Eraser) askLater(after, lastBlock uint64) {
	e.Sweeps.Soon(state.SweepLostErasures, rows.Key(nil).Number(after).Number(lastBlock))
}

// AskAboutErasedParents goes on with that walk, and returns how many instances it has read.
func (e *Eraser) AskAboutErasedParents(cursor []byte) (visited int) {
	lastBlock := rows.Number(cursor[8:])
	found, more := e.Instances.InstancesAfter(rows.Number(cursor), state.RowsPerItem)
	for _, key := range found {
		if keys.Block(key) > lastBlock {
			break
		}
		if i := e.Instances.Get(key); i != nil && i.Caller.Instance != 0 && !e.Slots.Contains(keys.Slot(i.Caller.Instance)) {
			e.repairChild(i.Instance)
		}
		e.Instances.Release()
		visited++
		if isLast := visited == len(found); isLast && more || !isLast && e.Meter.Exhausted() {
			e.askLater(key, lastBlock)
			break
		}
	}
	return visited
}

func (e *Eraser) repairChild(child *process.Instance) {
	parent := child.Caller.Instance
	if e.IsInLostSlots(child.Key) {
		e.Outbox.Send(&record.Envelope{Slot: keys.Slot(parent), InstanceQuery: &record.InstanceQuery{Instance: parent, Row: questionRow(parent, child.Key)}})
	}
	if e.IsInLostSlots(parent) {
		e.ReportOutlastingChild(child, 0)
	}
}

// questionRow is longer than the row that askAboutParent names.
func questionRow(parent, child uint64) rows.Key {
	return rows.In(rows.TableErased).Slot(keys.Slot(child)).Number(parent).Number(child)
}

// Where a questionRow has the child.
const askingChildAt = 12

// IsAboutErasedParent reports whether a query, which may be nil, is one of that walk's.
func IsAboutErasedParent(query *record.InstanceQuery) bool {
	return len(query.GetRow()) > askingChildAt && query.Row[0] == rows.TableErased
}

// OnQueryAboutErasedParent is harmless twice.
func (e *Eraser) OnQueryAboutErasedParent(query *record.InstanceQuery) {
	if e.Erased(query.Instance) {
		e.eraseChild(query.Instance, rows.Number(query.Row[askingChildAt:]))
	}
}
