package outbox

import (
	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/platform/reuse"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// ReplyBarriers keeps a reply back until the consequences of its request are in place. It owns rows.TableBarrier.
//
// The problem: a client sends its next request as soon as it has a reply, and that must find what the first has
// brought about. But a step reaches other shards only by envelopes, which the next request could overtake.
//
// The invariant: a reply barrier stands while anything that its own request has set off is unfinished. Nothing but a
// reply ever waits for a reply barrier, and barriers form a tree of causes, so they cannot deadlock.
//
// The steps:
//
//  1. A request or an envelope names a reply barrier, which a repeat names again. It goes with the causal context of
//     all that follows.
//  2. The reply barrier counts its parts: queued inputs, unfinished runs, pending signal waits and unconfirmed
//     envelopes. They are all in its own slot, so a split never divides them.
//  3. The receiver of an envelope replies as soon as it has stored it. If its own reply barrier stands then, a Settle
//     takes the envelope's place in the outbox, and the reply to that waits.
//  4. The leader keeps a reply until the reply barrier's name appears in Effects.Released and Shard.BarrierIsPending is
//     false.
//
// The reply barrier of a message or a signal is named by its key, and also stands while that is being delivered.
type ReplyBarriers struct {
	*state.State
	// OnFanoutSettled is told when a reply barrier ends that a fan-out waits for.
	OnFanoutSettled func(fanout, barrier uint64)

	// loaded has the reply barriers that the running command has yet to write. So a reply barrier
	// that ends within its command costs no row.
	loaded reuse.Table[barrier]
	// sole is the last reply barrier that Save has stored with one envelope as its only part.
	sole struct{ name, envelope uint64 }
	// rowless is a reply barrier that the running commit knows to have no row. Most commands concern only one.
	rowless uint64
	// stored is what Read has last decoded.
	stored record.ReplyBarrier
}

type barrier struct {
	record.ReplyBarrier
	name   uint64
	stored bool
	// envelope is the serial of an envelope, if the last change was to add that.
	envelope uint64
}

// synthetic is set in the name of a reply barrier that is not a message's or a signal's. No key has this bit.
const synthetic = 1 << 63

// IsOfDelivery reports whether a reply barrier is a message's or a signal's.
func IsOfDelivery(name uint64) bool { return name&synthetic == 0 }

// BarrierOfStart names the reply barrier of a request by the key that it has been given.
func BarrierOfStart(key uint64) uint64 { return synthetic | key }

// BarrierFor names the reply barrier of a request, by what it addresses and its id.
func BarrierFor(slot uint32, target uint64, id string) uint64 {
	return barrierNamed(slot, xxhash.Sum64(append(make(rows.Key, 0, 128).Number(target), id...)))
}

// BarrierOfEnvelope names the reply barrier that an envelope gets from its receiver. An envelope that replaces another
// gets its own, since it may follow from that one's consequences. Only a delivery attempt that is made again shares the
// reply barrier of the first.
func BarrierOfEnvelope(m *record.Envelope) uint64 {
	name := AppendKey(make(rows.Key, 0, 128), m)
	if m.DeliveryAttempt == nil {
		name = name.Number(m.Serial)
	}
	return barrierNamed(m.Slot, xxhash.Sum64(name))
}

func barrierNamed(slot uint32, hash uint64) uint64 {
	return synthetic | keys.New(slot, 0) | hash%keys.New(1, 0)
}

func SlotOfBarrier(name uint64) uint32 { return keys.Slot(name &^ synthetic) }

func barrierKey(name uint64) rows.Key { return rows.In(rows.TableBarrier).Number(name) }

// Begin says that a reply barrier is named by a new key, and so has no row. A commit calls it with zero.
func (ht *ReplyBarriers) Begin(name uint64) { ht.rowless = name }

func (ht *ReplyBarriers) row(name uint64) (row []byte) {
	if name != ht.rowless {
		row = ht.Rows.Get(barrierKey(name))
	}
	if row == nil {
		ht.rowless = name
	}
	return row
}

// Read returns a reply barrier without loading it for a change. The result is valid until the next call.
func (ht *ReplyBarriers) Read(name uint64) *record.ReplyBarrier {
	if h := ht.loaded.Get(name); h != nil {
		return &h.ReplyBarrier
	}
	ht.stored = record.ReplyBarrier{}
	rows.Decode(ht.row(name), &ht.stored)
	return &ht.stored
}

// Change returns a reply barrier that is written at the end of the command, unless it has no parts by then.
func (ht *ReplyBarriers) Change(name uint64) *record.ReplyBarrier {
	return &ht.change(name).ReplyBarrier
}

func (ht *ReplyBarriers) change(name uint64) *barrier {
	h := ht.loaded.Get(name)
	if h == nil {
		row := ht.row(name)
		h = ht.loaded.Add(name)
		h.name = name
		h.stored = row != nil
		rows.Decode(row, h)
	}
	h.envelope = 0
	return h
}

func (ht *ReplyBarriers) noteEnvelope(names []uint64, serial uint64) {
	if len(names) == 1 {
		ht.change(names[0]).envelope = serial
	}
}

// Awaits returns the serial of the one envelope that a reply barrier waits for, if the command that is ending has sent
// that after some serial. Otherwise it returns zero.
func (ht *ReplyBarriers) Awaits(name, after uint64) uint64 {
	if ht.sole.name != name || ht.sole.envelope <= after {
		return 0
	}
	return ht.sole.envelope
}

// Add gives each of some reply barriers one more part.
func (ht *ReplyBarriers) Add(names []uint64) {
	for _, name := range names {
		ht.Change(name).Parts++
	}
}

// Remove undoes add.
func (ht *ReplyBarriers) Remove(names []uint64) {
	for _, name := range names {
		h := ht.Change(name)
		if h.Parts == 0 {
			bookkeeping.Broken("shard: the reply barrier %#x in slot %d loses a part that it does not have", name, SlotOfBarrier(name))
			continue
		}
		h.Parts--
	}
}

// Counts reports whether a reply barrier has any part, apart from the envelopes that some confirmations have settled.
func (ht *ReplyBarriers) Counts(name uint64, unlogged ...*record.Confirmation) bool {
	parts := int(ht.Read(name).GetParts())
	if parts > len(unlogged) {
		return true
	}
	for _, c := range unlogged {
		if row := ht.Rows.Get(c.OutboxKey); row != nil && SerialOf(row) == c.Serial && IsSettled(c.Ack) {
			parts--
		}
	}
	return parts > 0
}

// IsSettled reports whether nothing is left of an envelope with some ack, which may be nil.
func IsSettled(r *record.Ack) bool {
	return r.GetUnsettled() == 0 && r.GetOwed() == nil && r.GetRest() == 0 && r.GetStarted() == 0
}

// Save writes the reply barriers that have changed, and announces those without parts. That can send envelopes.
func (ht *ReplyBarriers) Save() {
	for next := 0; next < len(ht.loaded.All); next++ {
		h := ht.loaded.All[next]
		if h.Parts == 1 && !h.stored {
			ht.sole.name = h.name
			ht.sole.envelope = h.envelope
		} else if h.name == ht.sole.name {
			ht.sole.name = 0
		}
		switch {
		case h.Parts > 0 && h.stored:
			ht.Rows.Put(barrierKey(h.name), ht.Encode(h))
			ht.Effects.Changed = append(ht.Effects.Changed, h.name)
		case h.Parts > 0:
			ht.Rows.Insert(barrierKey(h.name), ht.Encode(h))
			ht.rowless = 0
		case h.stored:
			ht.Rows.Delete(barrierKey(h.name))
		}
		ht.loaded.Forget(h.name)
		if h.Parts == 0 {
			ht.end(h)
		}
	}
	ht.loaded.Clear()
}

func (ht *ReplyBarriers) end(h *barrier) {
	ht.Effects.Released = append(ht.Effects.Released, h.name)
	if h.Fanout != 0 {
		ht.OnFanoutSettled(h.Fanout, h.name)
	}
}

// JoinFanout has a fan-out wait for a reply barrier that the running command has used, and reports false if there is
// none or it does already.
func (ht *ReplyBarriers) JoinFanout(name, fanout uint64) bool {
	h := ht.loaded.Get(name)
	if h == nil || h.Fanout != 0 {
		return false
	}
	h.Fanout = fanout
	return true
}
