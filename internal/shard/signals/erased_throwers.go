package signals

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The retained signals of an erased thrower lose their variables; see erasure/copies.go.
//
// The steps:
//
//  1. Each retained signal that was thrown with variables has a row by which its thrower finds it, and which expires with it.
//  2. The shard of the name takes the variables out of its own, once every shard that is owed the signal has logged it.
//  3. If other shards may have it too, the erasure then goes through all of them. The directory does not say which, since they may have left it.

func thrownBy(thrower uint64) rows.Key {
	return rows.In(rows.TableRetained).Kind(retainedThrown).Number(thrower)
}

// onlyHere marks a signal that no other shard has. A split changes the slots, and so voids the mark.
func (rs *Retained) onlyHere() []byte { return rows.Key{}.Slot(rs.Slots.First).Slot(rs.Slots.Last) }

func (rs *Retained) noteThrown(key rows.Key, in *record.SignalInput, isShared bool) {
	thrower := api.ThrowerOf(in.Signal.RequestId)
	if thrower == 0 || len(in.Variables) == 0 {
		return
	}
	row := append(thrownBy(thrower), key...)
	if isShared {
		rs.Rows.Put(row, []byte{})
	} else {
		rs.Rows.Put(row, rs.onlyHere())
	}
	rs.expireLater(row, int64(2*len(row)))
}

// noteShared is told of a signal that its origin hands to another shard later.
func (rs *Retained) noteShared(in *record.SignalInput) {
	if thrower := api.ThrowerOf(in.Signal.RequestId); thrower != 0 {
		if row := append(thrownBy(thrower), retainedKey(retainedAtOrigin, in)...); len(rs.Rows.Get(row)) > 0 {
			rs.Rows.Put(row, []byte{})
		}
	}
}

// OnThrowerErased takes step 2 or 3. What it has no time for, it sends to its own shard again.
func (sd *Directory) OnThrowerErased(copies *record.ErasedCopies) {
	origin := keys.SlotOf(sd.Salt, copies.Signal)
	if !copies.IsPassedOn {
		isShared, isDone := sd.eraseRetained(copies, retainedAtOrigin)
		if isShared {
			sd.sendErasure(0, &record.ErasedCopies{Signal: copies.Signal, Thrower: copies.Thrower, IsPassedOn: true})
		}
		if !isDone {
			sd.sendErasure(origin, copies)
		}
		return
	}
	_, isDone := sd.eraseRetained(copies, retainedForWaits)
	if isDone && !sd.Slots.Contains(origin) { // A split may have left the origin's rows here too.
		_, isDone = sd.eraseRetained(copies, retainedAtOrigin)
	}
	if !isDone {
		sd.sendErasure(sd.Slots.First, copies)
	} else if next := sd.Slots.Last + 1; next < keys.Slots {
		sd.sendErasure(next, copies)
	}
}

// sendErasure always goes through the outbox, so that the rest of a long erasure has a commit of its own.
func (sd *Directory) sendErasure(slot uint32, copies *record.ErasedCopies) {
	sd.Outbox.Persist(&record.Envelope{Slot: slot, Erasure: &record.Erasure{Parent: keys.New(sd.Slots.First, 1), Copies: copies}})
}

// eraseRetained takes the variables out of a thrower's retained signals of one kind. It stops at one that
// some shard is yet to log, from which resumeErasure goes on.
func (sd *Directory) eraseRetained(copies *record.ErasedCopies, kind byte) (isShared, isDone bool) {
	prefix := len(thrownBy(copies.Thrower))
	all := append(thrownBy(copies.Thrower), retainedOf(kind, copies.Signal)...)
	found := sd.Rows.FirstKeys(all, all.End(), state.RowsPerItem)
	for n, row := range found {
		if n > 0 && sd.Meter.Exhausted() {
			return isShared, false
		}
		in := rows.Load[record.SignalInput](sd.Rows, row[prefix:])
		if in == nil {
			sd.Rows.Delete(row) // It has just expired.
			continue
		}
		if b := sd.BroadcastRow(in.Signal.Key); kind == retainedAtOrigin && b.GetUnlogged() > 0 {
			b.ErasedThrower = copies.Thrower
			sd.Rows.Put(rows.In(rows.TableBroadcast).Key(in.Signal.Key), sd.Encode(b))
			return isShared, true
		}
		isShared = isShared || !bytes.Equal(sd.Rows.Get(row), sd.Retained.onlyHere())
		in.Variables = nil
		sd.Rows.Put(row[prefix:], sd.Encode(in))
		sd.Rows.Delete(row)
	}
	return isShared, len(found) < state.RowsPerItem
}

// resumeErasure is called once all shards have logged a signal. The caller must save it.
func (sd *Directory) resumeErasure(b *record.Broadcast) {
	if b.ErasedThrower != 0 {
		sd.sendErasure(keys.SlotOf(sd.Salt, b.Name), &record.ErasedCopies{Signal: b.Name, Thrower: b.ErasedThrower})
		b.ErasedThrower = 0
	}
}
