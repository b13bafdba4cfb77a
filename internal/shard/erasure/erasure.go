// Package erasure deletes ended instances, on request or when their retention is over.
package erasure

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/documents"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/starts"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Eraser deletes ended instances before their retention is over. It owns rows.TableErased.
//
// The journal goes at once, as it would in a sweep. The request ids stay for the dedup window, or else
// the repeat of a start would create the instance again. So does the result of an awaited start; see starts/start.go.
// The change log gets a tombstone, from which the change feed tells its readers. A row in rows.TableErased passes the
// erasure on to the children that turn up later. The sweep that would have deleted the journal deletes that row.
//
// A child is kept for as long as its parent, unless it is erased by its own key. It has copies of its parent's
// data, and is a part of its history. The steps:
//
//  1. Whatever deletes a journal sends an Erasure to each child that it shows. One that is still active goes when it ends.
//  2. A child whose retention is over asks whether its parent is kept, and if so asks again later. So it goes
//     in the end even if its parent has been set aside, or has lost track of it.
type Eraser struct {
	*state.State
	Instances *instances.Table
	Starts    *starts.Table
	Outbox    *outbox.Outbox
	Barriers  *outbox.ReplyBarriers
}

func erasedKey(instance uint64) rows.Key { return rows.In(rows.TableErased).Key(instance) }

// byBatch begins a row of rows.TableErased that has the key of an operation before its causal context. Any other begins
// with 1.
const byBatch = 2

func splitErased(row []byte) (batch uint64, causal []byte) {
	if len(row) > 0 && row[0] == byBatch {
		return rows.Number(row[1:]), row[9:]
	}
	return 0, row[min(1, len(row)):]
}

// Erased reports whether an instance has been erased, and would otherwise still be kept.
func (e *Eraser) Erased(instance uint64) bool { return e.Rows.Get(erasedKey(instance)) != nil }

// IsUnfinished reports whether the erasure of an instance is still going through its auxiliary rows.
func (e *Eraser) IsUnfinished(instance uint64) bool { return len(e.Rows.Get(erasedKey(instance))) > 1 }

// Apply answers an Erase request.
func (e *Eraser) Apply(cmd *record.Command) state.Result {
	key, _ := cmd.Request.Target()
	id := cmd.Request.RequestId
	i := e.Instances.Get(key)
	barrier := outbox.BarrierFor(keys.Slot(key), key, id)
	switch isRepeat, refusal := e.Instances.Admit(cmd, i, key, 0); {
	case isRepeat:
		return state.Result{Barrier: barrier}
	case refusal.Code != api.Code_OK:
		return refusal
	case i.State == api.State_ACTIVE:
		return state.Refuse(api.Code_INVALID_STATE, "instance %d is active: cancel it, and then erase it", key)
	}
	e.Instances.SaveDedupRecord(i, id, process.DedupRecord{Target: key, Fingerprint: instances.FingerprintOf(cmd)})
	e.CausedBy(e.WithBarrier(barrier), func() { e.Erase(i, e.IDsEnd(i.StartedAt, e.Meta.Now), 0, cmd.Actor) })
	return state.Result{Barrier: barrier}
}

// Erase deletes an ended instance, and keeps its request ids until idsEnd. Its row in rows.TableErased has the current
// causal context and the batch operation, which may be zero, until all the chunks are deleted, because those may show
// further children.
func (e *Eraser) Erase(i *instances.Instance, idsEnd int64, batch uint64, actor string) {
	key := i.Key
	swept := i.IsChunked()
	e.Barriers.Add(e.Causal.Barriers)
	head := rows.Key{1}
	if batch != 0 {
		head = rows.Key{byBatch}.Number(batch)
	}
	e.Rows.Put(erasedKey(key), append(head, e.Encode(e.Causal.Record())...))
	tombstone := &record.Tombstone{State: i.State, StartedAt: i.StartedAt, EndedAt: i.EndedAt, ErasedAt: e.Meta.Now, Actor: actor}
	for definitionRange := range i.Definitions() {
		tombstone.Definitions = append(tombstone.Definitions, definitionRange.Key)
		tombstone.LastVersions = append(tombstone.LastVersions, definitionRange.Through)
	}
	e.deleteJournal(i, idsEnd, tombstone)
	if !swept {
		e.ClearAuxRows(state.SweepAux, rows.NumberValue(key)) // Even a short journal can have left user tasks there.
	}
}

// deleteJournal deletes an ended instance, and keeps its request ids until idsEnd. The tombstone is nil if its retention is over.
func (e *Eraser) deleteJournal(i *instances.Instance, idsEnd int64, tombstone *record.Tombstone) {
	key := i.Key
	e.keepBusinessID(i)
	for _, child := range slices.Collect(process.Children(key, i.Tail())) {
		e.eraseChild(key, child)
	}
	ids := append(rows.NumberValue(key), e.Starts.StartRow(i)...)
	if idsEnd <= e.Meta.Passed {
		e.ClearAuxRows(state.SweepIDs, ids)
	} else {
		e.Starts.KeepResult(i)
		e.Instances.SaveDedupRecords(i, i.Tail())
		e.Sweeps.At(idsEnd, state.SweepIDs, ids)
		if i.IsChunked() {
			e.ClearAuxRows(state.SweepAux, rows.NumberValue(key))
		}
	}
	e.Instances.Remove(key, tombstone)
}

// ClearAuxRows is a sweep that deletes a part of an instance's auxiliary rows, under the causal context of its erasure
// if there was one. Only one of the kind state.SweepIDs deletes the request ids.
func (e *Eraser) ClearAuxRows(kind byte, argument []byte) (deleted int) {
	instance := rows.Number(argument)
	found, more := e.Instances.AuxRows(instance, kind == state.SweepIDs)
	c := e.WithoutBarrier()
	row := e.Rows.Get(erasedKey(instance))
	if _, causal := splitErased(row); len(causal) > 0 {
		c = state.CausalContextOf(rows.Parse[record.CausalContext](causal))
	}
	e.CausedBy(c, func() {
		for _, key := range found {
			if key[rows.KindOfAuxAt] == rows.AuxChild {
				e.eraseChild(instance, keys.FromAge(key[rows.KindOfAuxAt+1:]))
			}
			if m := documents.ErasureFor(instance, key); m != nil && row != nil { // Documents outlive the retention.
				e.Outbox.Follow(m)
			}
			for _, child := range e.Instances.DeleteAuxRow(instance, key) {
				e.eraseChild(instance, child)
			}
		}
	})
	if more {
		e.Sweeps.Soon(kind, argument)
		return len(found)
	}
	if len(row) > 1 {
		if e.AwaitsReconciliation() { // Other shards may have documents whose attachments this one has lost.
			e.Sweeps.At(e.Meta.Now, kind, argument)
			return len(found)
		}
		e.Barriers.Remove(c.Barriers)
		e.Rows.Put(erasedKey(instance), []byte{1})
	}
	if kind == state.SweepIDs {
		e.Starts.ForgetStart(instance, argument[8:])
	}
	return len(found)
}

// forget deletes an instance's row in rows.TableErased, and reports false if that is still in use.
func (e *Eraser) forget(instance uint64) bool {
	if e.IsUnfinished(instance) {
		return false
	}
	e.Rows.Delete(erasedKey(instance))
	return true
}

func (e *Eraser) eraseChild(parent, child uint64) {
	row := e.Rows.Get(erasedKey(parent))
	batch, _ := splitErased(row)
	e.watchChild(parent, child)
	e.Outbox.Follow(&record.Envelope{Slot: keys.Slot(child), Erasure: &record.Erasure{Parent: parent, Child: child, Expired: row == nil, Batch: batch}})
}

// noteChild remembers the child of a cancelled spread call, which the parent's journal may not show.
func (e *Eraser) noteChild(parent, child uint64) {
	if e.Instances.Kept(parent) {
		e.Rows.Put(rows.Aux(parent, rows.AuxChild).Key(child), []byte{})
	} else {
		e.eraseChild(parent, child)
	}
}

func (e *Eraser) OnErasure(m *record.Erasure) {
	switch i := e.Instances.Get(m.Child); {
	case i == nil:
	case m.Expired:
		if i.State.Ended() && e.RetentionEnd(i.EndedAt) <= e.Meta.Passed {
			e.deleteJournal(i, e.IDsEnd(i.StartedAt, i.EndedAt), nil)
		}
	case i.State.Ended():
		e.Erase(i, e.IDsEnd(i.StartedAt, i.EndedAt), m.Batch, "")
	default:
		e.Rows.Put(rows.Aux(i.Key, rows.AuxParentGone), []byte{1})
	}
}

// ChildEnded erases a child whose Erasure came while it was active.
func (e *Eraser) ChildEnded(child uint64) {
	if e.Rows.Get(rows.Aux(child, rows.AuxParentGone)) != nil {
		e.Outbox.Follow(&record.Envelope{Slot: keys.Slot(child), Erasure: &record.Erasure{Parent: child, Child: child}})
	}
}

// askAboutParent is called when a child's retention is over. The query's row only names the child.
func (e *Eraser) askAboutParent(child *instances.Instance) {
	query := &record.InstanceQuery{Instance: child.Caller.Instance, Row: bytes.Clone(rows.In(rows.TableErased).Slot(keys.Slot(child.Key)).Number(child.Key))}
	e.Outbox.Send(&record.Envelope{Slot: keys.Slot(query.Instance), InstanceQuery: query})
}

// OnQueryConfirmed receives the time until which that parent is kept, which is zero if it is gone.
func (e *Eraser) OnQueryConfirmed(query *record.InstanceQuery, keptUntil int64) {
	child := query.Row[len(query.Row)-8:]
	switch i := e.Instances.Get(rows.Number(child)); {
	case i == nil:
		e.Sweeps.Soon(state.SweepJournal, child) // It may have been erased meanwhile, and have left a row.
	case keptUntil == 0:
		e.deleteJournal(i, e.IDsEnd(i.StartedAt, i.EndedAt), nil)
	default:
		// The pauses double, or the questions to a parent that calls for ever would grow without bound.
		e.Sweeps.At(max(keptUntil, 2*e.Meta.Now-i.EndedAt), state.SweepJournal, child)
	}
}

// ForgetJournal deletes an ended instance, unless it is a child. Its request ids stay for what is left
// of the dedup window. It reports false if it has to be called again.
func (e *Eraser) ForgetJournal(key uint64) bool {
	switch i := e.Instances.Get(key); {
	case i == nil:
		return e.forget(key) // It has been erased or set aside.
	case e.RetentionEnd(i.EndedAt) > e.Meta.Passed: // The retention has been raised since it ended.
		e.Sweeps.At(e.RetentionEnd(i.EndedAt), state.SweepJournal, rows.NumberValue(key))
	case i.Caller.Instance != 0:
		e.askAboutParent(i)
	default:
		e.deleteJournal(i, e.IDsEnd(i.StartedAt, i.EndedAt), nil)
	}
	return true
}

// HasAsked reports whether a query is one that askAboutParent has sent.
func HasAsked(query *record.InstanceQuery) bool { return query.Row[0] == rows.TableErased }
