package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A signal is for the slots that were in its name's directory, which by then may belong
// to several shards. So a broadcast keeps count of spans of slots. Each has one mail,
// which goes to its first slot, and is divided when it turns out to cross a border.

// A ProbableBorder is a confirmation of nothing, by which a leader that knows where a
// shard ends has a mail divided before it is sent. A dead shard then holds up only itself.
func ProbableBorder(rest uint32) *record.Receipt { return &record.Receipt{Rest: rest, Unsent: true} }

// rest tells the sender of a signal where this shard ends, if the mail was for more.
func (s *Shard) rest(m *record.Envelope) *record.Receipt {
	if m.LastSlot <= s.Slots.Last {
		return nil
	}
	return &record.Receipt{Rest: s.Slots.Last + 1}
}

func signalMail(signal *record.Signal, span *record.Span, variables []byte) *record.Envelope {
	return &record.Envelope{Slot: span.First, LastSlot: span.Last, Signal: signal, Variables: variables}
}

// mailSpans sends a signal to the spans that begin within some slots.
func (s *Shard) mailSpans(b *record.Broadcast, signal *record.Signal, slots keys.Range) {
	for _, span := range b.Delivering {
		if slots.Contains(span.First) {
			b.Unlogged++
			s.post(signalMail(signal, span, b.Variables))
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

// signalConfirmed ends a signal's mail, and sends others for the slots that it did not reach.
func (s *Shard) signalConfirmed(m *record.Envelope, receipt *record.Receipt) {
	b := s.broadcastRow(m.Signal.Key)
	b.Contested = b.Contested || receipt.GetDeclined()
	if rest := receipt.GetRest(); rest != 0 {
		unreached := keys.Range{First: rest, Last: m.LastSlot}
		if receipt.Unsent {
			unreached.First = m.Slot
		}
		divide(b, rest)
		s.mailSpans(b, m.Signal, unreached)
	}
	s.logged(m.Signal.Key, b)
	s.saveBroadcast(m.Signal.Key, b)
}

func (s *Shard) logged(key uint64, b *record.Broadcast) {
	b.Unlogged--
	if b.Unlogged == 0 {
		s.effects.Released = append(s.effects.Released, key)
	}
}

// hearOfReach strikes a shard's slots off a broadcast. That shard will forget the signal
// in time, so no mail must be sent to them again.
func (s *Shard) hearOfReach(r *record.FanoutResult) {
	b := s.broadcastRow(r.Signal)
	reached := keys.Range{First: r.FirstSlot, Last: r.LastSlot}
	var recalled []*record.Envelope
	overlaps := false
	for _, span := range b.GetDelivering() {
		if span.Last < reached.First || span.First > reached.Last {
			continue
		}
		overlaps = true
		row := OutboxKey(signalMail(&record.Signal{Key: r.Signal}, span, nil))
		if m := load[record.Envelope](s.rows, row); m != nil {
			s.rows.Delete(row)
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
		s.mailSpans(b, m.Signal, keys.Range{First: m.Slot, Last: m.LastSlot})
		s.logged(r.Signal, b)
	}
	s.saveBroadcast(r.Signal, b)
}
