// Package keptid remembers the ids of messages and signals for as long as the instances that they have reached.
package keptid

import (
	"bytes"
	"crypto/sha256"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Table remembers the ids of messages and signals that have been deleted. It owns rows.TableKeptID.
//
// The problem: a message or a signal is deleted after the dedup window, but an instance that it has started or reached can
// be kept for much longer. A repeat would then take effect again. That instance may be on another shard.
//
// The invariant: an id is remembered for at least state.MinIDLife, and for as long as any of those instances is kept.
//
// The steps:
//
//  1. The sweep of a message or a signal leaves a small row with its first answer and its instances.
//  2. Another sweep sends an InstanceQuery about the first of those. It changes nothing, and so is harmless twice.
//  3. The ack says when to ask again, or that the instance is gone. The row is deleted once all are gone.
//
// A signal can reach millions of instances, so its row has ranges that include them: the oldest and the newest on each shard.
type Table struct {
	*state.State
	Outbox *outbox.Outbox
	// ForgetLastTaken deletes a row that a correlation buffer has left to an id.
	ForgetLastTaken func(row []byte)
}

// hashBytes of SHA-256 stand for the texts of a message. Nobody can find other texts with the hash of a given message, and
// a shard would need some 2^48 ids in one slot for two to meet by chance.
const hashBytes = 12

// OfMessage returns the row of a message's id. Its key is stored twice for days, and is sent with each question, so it has a
// hash in place of the texts. An earlier release's row has the texts, and stays as it is.
func (ki *Table) OfMessage(slot uint32, name, correlationKey, id string) rows.Key {
	var room [256]byte
	inFull := append(rows.Key(room[:0]), rows.TableKeptID).Slot(slot).Kind('m').Text(name).Text(correlationKey).Text(id)
	if ki.Meta.UnmarkedUntil != 0 && ki.Rows.Get(inFull) != nil {
		return bytes.Clone(inFull)
	}
	hash := sha256.Sum256(inFull)
	return append(rows.In(rows.TableKeptID).Slot(slot).Kind('h'), hash[:hashBytes]...)
}

func OfSignal(slot uint32, name, id string) rows.Key {
	return rows.In(rows.TableKeptID).Slot(slot).Kind('s').Text(name).Text(id)
}

// keptStatusKey is the row of the status of a message that needed a receiver, whose sender's answer is made from that.
func keptStatusKey(message uint64) rows.Key {
	return rows.In(rows.TableKeptID).Slot(keys.Slot(message)).Kind('k').Key(message)
}

// OfStart is the row of the instance that a message from another shard has started.
func OfStart(slot uint32, start *record.MessageStart) rows.Key {
	return rows.In(rows.TableKeptID).Slot(slot).Kind('r').Key(start.Key).Number(start.Definition)
}

// KeepStatus stores the last status of the message of an id that is about to be kept.
func (ki *Table) KeepStatus(id *record.KeptID, status *api.MessageStatus) {
	id.HasStatus = true
	ki.Rows.Put(keptStatusKey(id.Key), ki.Encode(status))
}

// Status returns what KeepStatus has stored, or nil.
func (ki *Table) Status(message uint64) *api.MessageStatus {
	return rows.Load[api.MessageStatus](ki.Rows, keptStatusKey(message))
}

// Keep remembers the id of a request that was stored at some time, if there is still a reason to.
func (ki *Table) Keep(row rows.Key, id *record.KeptID, storedAt int64) {
	if storedAt+state.MinIDLife > ki.Meta.Passed {
		ki.Rows.Put(row, ki.Encode(id))
		ki.Sweeps.At(storedAt+state.MinIDLife, state.SweepKeptID, row)
	} else if len(id.Instances)+len(id.Reaches) > 0 {
		ki.Rows.Put(row, ki.Encode(id))
		ki.Review(row)
	}
}

// Prolong keeps an id that is kept until a copy of its message has gone.
func (ki *Table) Prolong(row rows.Key, copiedUntil int64) {
	id := rows.Load[record.KeptID](ki.Rows, row)
	id.CopiedUntil = max(id.CopiedUntil, copiedUntil)
	ki.Rows.Put(row, ki.Encode(id))
}

// Answer returns the reply to a request whose id is kept in a row, and reports whether there is such a row.
func (ki *Table) Answer(row rows.Key, requestID string, fingerprint uint64) (_ state.Result, known bool) {
	switch id := rows.Load[record.KeptID](ki.Rows, row); {
	case id == nil || len(id.Survivors) > 0:
		return state.Result{}, false
	case id.Fingerprint != fingerprint:
		return state.Reused(requestID), true
	default:
		return state.Result{Key: id.Key}, true
	}
}

// Review asks about a row's first instance or range, or deletes the row if it has none left.
func (ki *Table) Review(row rows.Key) {
	id := rows.Load[record.KeptID](ki.Rows, row)
	query := &record.InstanceQuery{Row: bytes.Clone(row)}
	switch {
	case id.GetCopiedUntil() > ki.Meta.Passed:
		ki.Sweeps.At(id.CopiedUntil, state.SweepKeptID, row)
	case len(id.GetInstances()) > 0:
		query.Instance = id.Instances[0]
		ki.Outbox.Send(&record.Envelope{Slot: keys.Slot(query.Instance), InstanceQuery: query})
	case len(id.GetReaches()) > 0:
		query.Reach = id.Reaches[0]
		ki.Outbox.Send(&record.Envelope{Slot: query.Reach.FirstSlot, InstanceQuery: query})
	default:
		if id.GetHasStatus() {
			ki.Rows.Delete(keptStatusKey(id.Key))
		}
		for _, lastTaken := range id.GetLastTakenRows() {
			ki.ForgetLastTaken(lastTaken)
		}
		ki.Rows.Delete(row)
	}
}

// OnQueryConfirmed receives the time until which an instance is kept, which is zero if it is gone. A row has one query at a time.
func (ki *Table) OnQueryConfirmed(query *record.InstanceQuery, ack *record.Ack) {
	if until := ack.GetKeptUntil(); until != 0 {
		// The instance's own sweep may take all of its second, and a question before that would only have to be repeated.
		ki.Sweeps.At(max(until+state.Second, ki.Meta.Passed), state.SweepKeptID, query.Row)
		return
	}
	id := rows.Load[record.KeptID](ki.Rows, query.Row)
	switch {
	case len(id.GetInstances()) > 0 && id.Instances[0] == query.Instance:
		id.Instances = id.Instances[1:]
	case query.Reach == nil || len(id.GetReaches()) == 0:
		return
	case ack.GetRest() != 0:
		id.Reaches[0].FirstSlot = ack.Rest
	default:
		id.Reaches = id.Reaches[1:]
	}
	ki.Rows.Put(query.Row, ki.Encode(id))
	ki.Review(query.Row)
}

// MaxReaches bounds the row of a wide signal.
const MaxReaches = 16

// AddReach adds a range of instances to a list. If that is full, the last range grows to include it.
func AddReach(reaches []*record.Reach, r *record.Reach) []*record.Reach {
	if len(reaches) < MaxReaches {
		return append(reaches, r)
	}
	last := reaches[MaxReaches-1]
	last.FirstSlot = min(last.FirstSlot, r.FirstSlot)
	last.LastSlot = max(last.LastSlot, r.LastSlot)
	last.Oldest = min(last.Oldest, r.Oldest)
	last.Newest = max(last.Newest, r.Newest)
	return reaches
}
