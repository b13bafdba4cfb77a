package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// eraser deletes ended instances before their retention is over. It owns tableErased.
//
// The journal goes at once, as it would in a sweep. The request ids stay for the dedup window, or else
// the repeat of a start would create the instance again. So does the result of an awaited start; see start_awaited.go.
// The change log still names the instance, so a row in tableErased tells the change feed that these events
// were not lost by accident. The sweep that would have deleted the journal deletes that row.
//
// A child is kept for as long as its parent, unless it is erased by its own key. It has copies of its parent's
// data, and is a part of its history. The steps:
//
//  1. Whatever deletes a journal sends an Erasure to each child that it shows. One that is still active goes when it ends.
//  2. A child whose retention is over asks whether its parent is kept, and if so asks again later. So it goes
//     in the end even if its parent has been set aside, or has lost track of it.
type eraser struct {
	*state
	instances *instanceTable
	starts    *startTable
	outbox    *outbox
	holds     *holdTable
}

func erasedKey(instance uint64) rows.Key { return rows.In(tableErased).Key(instance) }

// Erased reports whether an instance has been erased, and would otherwise still be kept.
func (e *eraser) Erased(instance uint64) bool { return e.rows.Get(erasedKey(instance)) != nil }

// apply answers an Erase request.
func (e *eraser) apply(cmd *record.Command) Result {
	key, noun := cmd.Request.Target()
	id := cmd.Request.RequestId
	i := e.instances.get(key)
	hold := holdFor(keys.Slot(key), key, id)
	switch fingerprint := e.instances.receipt(i, key, key, id); {
	case fingerprint == cmd.Fingerprint:
		return Result{Hold: hold}
	case fingerprint != 0:
		return reused(id)
	case i == nil:
		return notFound(noun, key)
	case i.State == api.State_ACTIVE:
		return refuse(api.Code_INVALID_STATE, "instance %d is active: cancel it, and then erase it", key)
	}
	e.instances.fileReceipt(key, id, process.Receipt{Target: key, Fingerprint: cmd.Fingerprint})
	e.causedBy(e.heldBy(hold), func() { e.erase(i, e.meta.Now+e.idLife()) })
	return Result{Hold: hold}
}

// erase deletes an ended instance, and keeps its request ids until idsEnd. Its row in tableErased has the present cause
// until all the chunks are deleted, because those may show further children.
func (e *eraser) erase(i *instance, idsEnd int64) {
	key := i.Key
	swept := i.isChunked()
	e.holds.add(e.cause.holds)
	e.rows.Put(erasedKey(key), append([]byte{1}, e.encode(e.cause.record())...))
	e.deleteJournal(i, idsEnd)
	if !swept {
		e.clearAnnex(sweepAnnex, rows.NumberValue(key)) // Even a short journal can have left user tasks there.
	}
}

// deleteJournal deletes an ended instance, and keeps its request ids until idsEnd.
func (e *eraser) deleteJournal(i *instance, idsEnd int64) {
	key := i.Key
	for _, child := range slices.Collect(process.Children(key, i.tail())) {
		e.eraseChild(key, child)
	}
	ids := append(rows.NumberValue(key), e.starts.startRow(i)...)
	if idsEnd <= e.meta.Passed {
		e.clearAnnex(sweepIDs, ids)
	} else {
		e.starts.keepResult(i)
		e.instances.fileReceipts(key, i.tail())
		e.sweeps.at(idsEnd, sweepIDs, ids)
		if i.isChunked() {
			e.clearAnnex(sweepAnnex, rows.NumberValue(key))
		}
	}
	e.instances.remove(key)
}

// clearAnnex is a sweep that deletes a part of an instance's annex, under the cause of its erasure if there was one.
// Only one of the kind sweepIDs deletes the request ids.
func (e *eraser) clearAnnex(kind byte, argument []byte) (deleted int) {
	instance := rows.Number(argument)
	found, more := e.instances.annexRows(instance, kind == sweepIDs)
	c := e.unheld()
	row := e.rows.Get(erasedKey(instance))
	if len(row) > 1 {
		c = causeOf(rows.Parse[record.Cause](row[1:]))
	}
	e.causedBy(c, func() {
		for _, key := range found {
			if key[annexKindAt] == annexChild {
				e.eraseChild(instance, keys.FromAge(key[annexKindAt+1:]))
			}
			for _, child := range e.instances.deleteAnnexRow(instance, key) {
				e.eraseChild(instance, child)
			}
		}
	})
	if more {
		e.sweeps.soon(kind, argument)
		return len(found)
	}
	if len(row) > 1 {
		e.holds.remove(c.holds)
		e.rows.Put(erasedKey(instance), []byte{1})
	}
	if kind == sweepIDs {
		e.starts.forgetStart(instance, argument[8:])
	}
	return len(found)
}

// forget deletes an instance's row in tableErased, and reports false if that is still in use.
func (e *eraser) forget(instance uint64) bool {
	if len(e.rows.Get(erasedKey(instance))) > 1 {
		return false
	}
	e.rows.Delete(erasedKey(instance))
	return true
}

func (e *eraser) eraseChild(parent, child uint64) {
	expired := e.rows.Get(erasedKey(parent)) == nil
	e.outbox.follow(&record.Envelope{Slot: keys.Slot(child), Erasure: &record.Erasure{Parent: parent, Child: child, Expired: expired}})
}

// noteChild remembers the child of a cancelled spread call, which the parent's journal may not show.
func (e *eraser) noteChild(parent, child uint64) {
	if e.instances.kept(parent) {
		e.rows.Put(annex(parent, annexChild).Key(child), []byte{})
	} else {
		e.eraseChild(parent, child)
	}
}

func (e *eraser) onErasure(m *record.Erasure) {
	switch i := e.instances.get(m.Child); {
	case i == nil:
	case m.Expired:
		if i.State.Ended() && i.EndedAt+e.meta.Settings.Retention <= e.meta.Passed {
			e.deleteJournal(i, i.EndedAt+e.idLife())
		}
	case i.State.Ended():
		e.erase(i, i.EndedAt+e.idLife())
	default:
		e.rows.Put(annex(i.Key, annexParentGone), []byte{1})
	}
}

// childEnded erases a child whose Erasure came while it was active.
func (e *eraser) childEnded(child uint64) {
	if e.rows.Get(annex(child, annexParentGone)) != nil {
		e.outbox.follow(&record.Envelope{Slot: keys.Slot(child), Erasure: &record.Erasure{Parent: child, Child: child}})
	}
}

// askAboutParent is called when a child's retention is over. The query's row only names the child.
func (e *eraser) askAboutParent(child *instance) {
	query := &record.InstanceQuery{Instance: child.Caller.Instance, Row: bytes.Clone(rows.In(tableErased).Slot(keys.Slot(child.Key)).Number(child.Key))}
	e.outbox.send(&record.Envelope{Slot: keys.Slot(query.Instance), InstanceQuery: query})
}

// onQueryConfirmed receives the time until which that parent is kept, which is zero if it is gone.
func (e *eraser) onQueryConfirmed(query *record.InstanceQuery, keptUntil int64) {
	child := query.Row[len(query.Row)-8:]
	switch i := e.instances.get(rows.Number(child)); {
	case i == nil:
		e.sweeps.soon(sweepJournal, child) // It may have been erased meanwhile, and have left a row.
	case keptUntil == 0:
		e.deleteJournal(i, i.EndedAt+e.idLife())
	default:
		// The pauses double, or the questions to a parent that calls for ever would grow without bound.
		e.sweeps.at(max(keptUntil, 2*e.meta.Now-i.EndedAt), sweepJournal, child)
	}
}

// forgetJournal deletes an ended instance, unless it is a child. Its request ids stay for what is left
// of the dedup window. It reports false if it has to be called again.
func (e *eraser) forgetJournal(key uint64) bool {
	switch i := e.instances.get(key); {
	case i == nil:
		return e.forget(key) // It has been erased or set aside.
	case i.Caller.Instance != 0:
		e.askAboutParent(i)
	default:
		e.deleteJournal(i, i.EndedAt+e.idLife())
	}
	return true
}

// hasAsked reports whether a query is one that askAboutParent has sent.
func hasAsked(query *record.InstanceQuery) bool { return query.Row[0] == tableErased }
