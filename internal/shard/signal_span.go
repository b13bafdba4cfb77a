package shard

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A signal is for the slots that were in its name's directory. The shards that registered those slots
// may have split since. So a broadcast keeps track of spans of slots, and not of shards. Each span
// has one envelope, which goes to its first slot. If the receiver does not own the whole span, its
// receipt says where it ends, and the span is divided there.

// ProbableBorder returns a receipt that confirms nothing, and only has a signal's envelope divided at
// a slot. A leader that knows where a shard ends logs it before sending, so that a shard which is
// down delays only its own slots.
func ProbableBorder(rest uint32) *record.Receipt { return &record.Receipt{Rest: rest, Unsent: true} }

// onSignal receives a signal. Its receipt says where this shard ends, if the envelope was for more slots, and how busy it is.
func (sd *signalDirectory) onSignal(m *record.Envelope) *record.Receipt {
	sd.fanouts.onSignal(m)
	receipt := &record.Receipt{Unfinished: sd.fanouts.isUnfinished(m.Signal.Key), Load: sd.fanouts.loadOf(m.Signal.Name)}
	if m.LastSlot > sd.Slots.Last {
		receipt.Rest = sd.Slots.Last + 1
	}
	if receipt.SizeVT() == 0 {
		return nil
	}
	return receipt
}

func signalEnvelope(signal *record.Signal, span *record.Span, variables []byte) *record.Envelope {
	return &record.Envelope{Slot: span.First, LastSlot: span.Last, Signal: signal, Variables: variables}
}

// sendToSpans sends a signal to the spans that begin within some slots.
func (sd *signalDirectory) sendToSpans(b *record.Broadcast, signal *record.Signal, slots keys.Range) {
	for _, span := range b.Delivering {
		if slots.Contains(span.First) {
			b.Unlogged++
			sd.outbox.sendFor(causeOfBroadcast(b), signalEnvelope(signal, span, b.Variables))
		}
	}
}

// divide makes a span begin at a slot, if one holds it.
func divide(b *record.Broadcast, slot uint32) {
	at := slices.IndexFunc(b.Delivering, func(span *record.Span) bool { return span.First < slot && slot <= span.Last })
	if at >= 0 {
		b.Delivering = slices.Insert(b.Delivering, at+1, &record.Span{First: slot, Last: b.Delivering[at].Last})
		b.Delivering[at].Last = slot - 1
		b.Shards = b.Shards + 1
	}
}

// onSignalConfirmed counts a signal's envelope as logged, and sends new ones to the slots that it did
// not reach.
func (sd *signalDirectory) onSignalConfirmed(m *record.Envelope, receipt *record.Receipt) {
	b := sd.broadcastRow(m.Signal.Key)
	sd.noteLoad(b, m.Slot, receipt)
	if rest := receipt.GetRest(); rest != 0 {
		unreached := keys.Range{First: rest, Last: m.LastSlot}
		if receipt.Unsent {
			unreached.First = m.Slot
		}
		divide(b, rest)
		sd.sendToSpans(b, m.Signal, unreached)
	}
	sd.countLogged(m.Signal.Key, b)
	sd.saveBroadcast(m.Signal.Key, b)
}

// delays reports whether a key is that of a signal with deliveries or starts left. Some confirmations that are
// not in the log yet may show that all its fan-outs have ended.
//
// If so, the broadcast can be acknowledged at once. The signal is committed here, and its deliveries on every shard
// that is owed it, and that is all that an acknowledgement promises. Should the confirmations be lost, the
// next leader sends the envelopes again, and their receivers recognize them.
func (sd *signalDirectory) delays(key uint64, unlogged []*record.Confirmation) bool {
	b := sd.broadcastRow(key)
	left := len(b.GetDelivering())
	if left == 0 || len(unlogged) < left {
		return left+len(b.GetUnstarted()) > 0
	}
	for _, c := range unlogged {
		if sd.outbox.unconfirmed(c.OutboxKey, c.Serial).GetSignal() != nil && isSettled(c.Receipt) && !c.Receipt.GetUnfinished() && c.Receipt.GetLoad() == nil {
			left--
		}
	}
	return left+len(b.Unstarted) > 0
}

// countLogged counts one envelope of a broadcast as logged.
func (sd *signalDirectory) countLogged(key uint64, b *record.Broadcast) {
	if b.Unlogged == 0 {
		panic(fmt.Sprintf("shard: signal %d was logged by more shards than the %d that it was sent to", key, b.Shards))
	}
	b.Unlogged--
}

// onFanoutResult removes a shard's slots from a broadcast. That shard will forget the signal in time,
// so any envelope to those slots is withdrawn from the outbox.
func (sd *signalDirectory) onFanoutResult(r *record.FanoutResult) {
	b := sd.broadcastRow(r.Signal)
	if r.Collected {
		sd.noteCollected(r, b)
		return
	}
	reached := keys.Range{First: r.FirstSlot, Last: r.LastSlot}
	var recalled []*record.Envelope
	overlaps := false
	for _, span := range b.GetDelivering() {
		if span.Last < reached.First || span.First > reached.Last {
			continue
		}
		overlaps = true
		if m := sd.outbox.pending(signalEnvelope(&record.Signal{Key: r.Signal}, span, nil)); m != nil {
			sd.outbox.remove(OutboxKey(m), m)
			recalled = append(recalled, m)
		}
	}
	if !overlaps {
		return
	}
	sd.noteCost(b, r)
	divide(b, reached.First)
	divide(b, reached.Last+1)
	b.Delivering = slices.DeleteFunc(b.Delivering, func(span *record.Span) bool { return reached.Contains(span.First) })
	b.Delivered = b.Delivered + r.Instances
	if r.Reach != nil {
		b.Reaches = addReach(b.Reaches, r.Reach)
	}
	for _, m := range recalled {
		sd.sendToSpans(b, m.Signal, keys.Range{First: m.Slot, Last: m.LastSlot})
		sd.countLogged(r.Signal, b)
	}
	if len(b.Delivering) == 0 {
		sd.effects.Released = append(sd.effects.Released, r.Signal)
	}
	sd.saveBroadcast(r.Signal, b)
}
