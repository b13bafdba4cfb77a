package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A signal is for the slots that were in its name's directory, which by then may belong
// to several shards. So a broadcast keeps count of spans of slots. Each has one mail,
// which goes to its first slot, and is divided when it turns out to cross a border.

// A ProbableBorder is a confirmation of nothing, by which a leader that knows where a
// shard ends has a mail divided before it is sent. A dead shard then holds up only itself.
func ProbableBorder(rest uint32) *record.Receipt { return &record.Receipt{Rest: rest, Unsent: true} }

// restOfSpan tells the sender of a signal where this shard ends, if the mail was for more.
func (sd *signalDirectory) restOfSpan(m *record.Envelope) *record.Receipt {
	if m.LastSlot <= sd.Slots.Last {
		return nil
	}
	return &record.Receipt{Rest: sd.Slots.Last + 1}
}

func signalEnvelope(signal *record.Signal, span *record.Span, variables []byte) *record.Envelope {
	return &record.Envelope{Slot: span.First, LastSlot: span.Last, Signal: signal, Variables: variables}
}

// sendToSpans sends a signal to the spans that begin within some slots.
func (sd *signalDirectory) sendToSpans(b *record.Broadcast, signal *record.Signal, slots keys.Range) {
	for _, span := range b.Delivering {
		if slots.Contains(span.First) {
			b.Unlogged++
			sd.outbox.send(signalEnvelope(signal, span, b.Variables))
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

// onSignalConfirmed ends a signal's mail, and sends others for the slots that it did not reach.
func (sd *signalDirectory) onSignalConfirmed(m *record.Envelope, receipt *record.Receipt) {
	b := sd.broadcastRow(m.Signal.Key)
	b.Contested = b.Contested || receipt.GetDeclined()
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

func (sd *signalDirectory) countLogged(key uint64, b *record.Broadcast) {
	b.Unlogged--
	if b.Unlogged == 0 {
		sd.effects.Released = append(sd.effects.Released, key)
	}
}

// onFanoutResult strikes a shard's slots off a broadcast. That shard will forget the signal
// in time, so no mail must be sent to them again.
func (sd *signalDirectory) onFanoutResult(r *record.FanoutResult) {
	b := sd.broadcastRow(r.Signal)
	reached := keys.Range{First: r.FirstSlot, Last: r.LastSlot}
	var recalled []*record.Envelope
	overlaps := false
	for _, span := range b.GetDelivering() {
		if span.Last < reached.First || span.First > reached.Last {
			continue
		}
		overlaps = true
		row := OutboxKey(signalEnvelope(&record.Signal{Key: r.Signal}, span, nil))
		if m := rows.Load[record.Envelope](sd.rows, row); m != nil {
			sd.rows.Delete(row)
			recalled = append(recalled, m)
		}
	}
	if !overlaps {
		return
	}
	divide(b, reached.First)
	divide(b, reached.Last+1)
	b.Delivering = slices.DeleteFunc(b.Delivering, func(span *record.Span) bool { return reached.Contains(span.First) })
	b.Delivered = b.Delivered + r.Instances
	b.Contested = b.Contested || r.Declined
	for _, m := range recalled {
		sd.sendToSpans(b, m.Signal, keys.Range{First: m.Slot, Last: m.LastSlot})
		sd.countLogged(r.Signal, b)
	}
	sd.saveBroadcast(r.Signal, b)
}
