package erasure

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// An outlasting child is one that may still be kept after its parent has been deleted. This file owns rows.TableOutlasting, and
// the auxiliary rows of the kind rows.AuxBusinessID.
//
// The problem: a search by business id asks only the id's shard, unless that has a sign of children. The root's row in the
// start table is one, but a child can outlast it: it may wait for a listener, or hear late of its cancellation.
//
// The invariant: while an instance that has inherited a business id is kept, the id's slot has its root's start, or a row here.
//
// The steps:
//
//  1. The commit that sends an Erasure to a child writes a row for it, under the parent's call tree. The root's is in the id's slot.
//  2. A spread call that is cancelled before it has named its child has a row until it is confirmed.
//  3. A sweep sends an InstanceQuery about the child of each row. The row goes once the child has gone, and has left no
//     rows under its own call tree. So a row in the id's slot stands for all that are below it on other shards.
//
// The rows have only a hash of the id. Two ids with one hash would cost a wider search, and no wrong answer.

// Where a key of rows.TableOutlasting has the hash, and the child.
const hashAt, childAt = 4, 20

func hashOf(businessID string) uint64 { return xxhash.Sum64String(businessID) }

func outlastingIn(slot uint32, hash uint64) rows.Key {
	return rows.In(rows.TableOutlasting).Slot(slot).Number(hash)
}

func outlastingUnder(callTree, hash uint64) rows.Key {
	return outlastingIn(keys.Slot(callTree), hash).Number(callTree)
}

// HasOutlastingChildren reports whether children with a business id of this shard's may be kept without their root.
func (e *Eraser) HasOutlastingChildren(businessID string) bool {
	return e.Rows.Any(outlastingIn(keys.SlotOf(e.Salt, businessID), hashOf(businessID)))
}

// keepBusinessID is called before a journal is deleted. Its row sorts after those that show children, and so goes after them.
func (e *Eraser) keepBusinessID(i *instances.Instance) {
	if i.BusinessID != "" && (i.Model.HasCalls || i.WasMigrated()) {
		e.Rows.Put(rows.Aux(i.Key, rows.AuxBusinessID), rows.Key(nil).Number(hashOf(i.BusinessID)).Number(i.CallTree()))
	}
}

// watchChild is step 1.
func (e *Eraser) watchChild(parent, child uint64) {
	if id := e.Rows.Get(rows.Aux(parent, rows.AuxBusinessID)); id != nil {
		e.watch(outlastingUnder(rows.Number(id[8:]), rows.Number(id)).Number(child))
	}
}

func (e *Eraser) watch(row rows.Key) {
	if e.Rows.Get(row) == nil {
		e.Rows.Put(row, rows.NumberValue(uint64(e.Meta.Now)))
		e.Sweeps.At(e.Meta.Now, state.SweepOutlasting, row)
	}
}

func cancelledCallKey(call *record.Call) rows.Key {
	return outlastingUnder(call.Caller.Instance, hashOf(call.BusinessId)).Number(0).Number(call.Caller.Wait)
}

// OnCallCancelled is step 2.
func (e *Eraser) OnCallCancelled(call *record.Call) {
	if call.BusinessId != "" {
		e.Rows.Put(cancelledCallKey(call), []byte{})
	}
}

// OnCancellationConfirmed receives the child of a cancelled spread call, which is zero if it has started none.
func (e *Eraser) OnCancellationConfirmed(call *record.Call, child uint64) {
	parent := call.Caller.Instance
	if child != 0 {
		e.noteChild(parent, child)
	}
	if call.BusinessId == "" {
		return
	}
	e.Rows.Delete(cancelledCallKey(call))
	if !e.Instances.Kept(parent) {
		e.WatchChildOf(call, child)
	}
}

// WatchChildOf writes the row of a cancelled call's child, if there is a call and a child.
func (e *Eraser) WatchChildOf(call *record.Call, child uint64) {
	if call.GetCancelled() && call.BusinessId != "" && child != 0 {
		e.watch(outlastingUnder(call.Caller.Instance, hashOf(call.BusinessId)).Number(child))
	}
}

// ReportOutlastingChild asks for a row in the id's slot, for a child that step 1 may never come to: an earlier release may have
// deleted its parent, or that may have lost the call. parent is zero in the latter case.
func (e *Eraser) ReportOutlastingChild(child *process.Instance, parent uint64) {
	if child.BusinessID != "" && !e.keeps(parent) {
		report := &record.OutlastingChild{Child: child.Key, CallTree: child.CallTree(), Parent: parent, Hash: hashOf(child.BusinessID)}
		e.Outbox.Send(&record.Envelope{Slot: keys.SlotOf(e.Salt, child.BusinessID), OutlastingChild: report})
	}
}

// OnOutlastingChild receives such a report. Its row is under no call tree, and ends with the child's own.
func (e *Eraser) OnOutlastingChild(slot uint32, m *record.OutlastingChild) {
	if !e.keeps(m.Parent) {
		e.watch(outlastingIn(slot, m.Hash).Number(0).Number(m.Child).Number(m.CallTree))
	}
}

func (e *Eraser) keeps(instance uint64) bool {
	return instance != 0 && e.Slots.Contains(keys.Slot(instance)) && e.Instances.Kept(instance)
}

// AskAboutOutlastingChild is the sweep of step 3. A row has one sweep or one query at a time.
func (e *Eraser) AskAboutOutlastingChild(row rows.Key) {
	child := rows.Number(row[childAt:])
	e.Outbox.Send(&record.Envelope{Slot: keys.Slot(child), InstanceQuery: &record.InstanceQuery{Instance: child, Row: bytes.Clone(row)}})
}

// IsAboutOutlastingChild reports whether a query, which may be nil, is one that AskAboutOutlastingChild has sent.
func IsAboutOutlastingChild(query *record.InstanceQuery) bool {
	return len(query.GetRow()) > 0 && query.Row[0] == rows.TableOutlasting
}

// AnswerAboutOutlastingChild gives the present time if the child, or an instance below it, may still have the business id.
func (e *Eraser) AnswerAboutOutlastingChild(query *record.InstanceQuery) *record.Ack {
	child := query.Instance
	var isLeft bool
	if i := e.Instances.Get(child); i != nil {
		isLeft = i.BusinessID != ""
	} else {
		isLeft = e.Rows.Any(outlastingUnder(rows.Number(query.Row[len(query.Row)-8:]), rows.Number(query.Row[hashAt:]))) ||
			e.Rows.Get(rows.Aux(child, rows.AuxBusinessID)) != nil || // Its chunks may show further children.
			e.Instances.IsSetAside(child) // Nothing will say which children it had.
	}
	if !isLeft {
		return new(record.Ack)
	}
	return &record.Ack{KeptUntil: e.Meta.Now}
}

// OnOutlastingChildAnswered deletes a row, or asks again later. The pauses double, up to half of the time for which an erasure
// leaves a business id. So the rows of a spread child's call tree, and then that of the child, go within that time.
func (e *Eraser) OnOutlastingChildAnswered(row rows.Key, ack *record.Ack) {
	if ack.GetKeptUntil() == 0 {
		e.Rows.Delete(row)
	} else if since := e.Rows.Get(row); since != nil {
		e.Sweeps.At(e.Meta.Now+min(e.Meta.Now-int64(rows.Number(since)), e.IdLife()/2), state.SweepOutlasting, row)
	}
}
