package sender

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// This file is what a Sender does with an ack.

// askAgainSoon is the least time before an envelope is sent again.
const askAgainSoon = 5 * time.Millisecond

// onStored takes the first ack of an envelope. Nothing depends on that of a delivery attempt, so the leader asks for the second at once,
// and logs them together. That saves the publication a commit. If the question fails, a Settle in the outbox takes over.
func (s *Sender) onStored(sent *inFlightEnvelope, ack *record.Ack) {
	if ack.SizeVT() == 0 {
		ack = nil
	}
	if !sent.IsAttempt || ack.GetUnsettled() == 0 || sent.destination.waiting+sent.weight > maxWaiting {
		s.confirm(sent, ack)
		return
	}
	sent.waiting = sent.weight
	sent.destination.waiting += sent.waiting
	question, _ := (&record.Command{Envelope: &record.Envelope{Slot: sent.Slot, Settle: &record.Settle{ReplyBarrier: ack.Unsettled}}}).MarshalVT()
	s.Node.Deliver(sent.Slot, nil, question, func(_ *record.Ack, outcome term.Outcome) {
		s.After(0, func() {
			if outcome == term.Logged {
				ack.Unsettled = 0
			}
			s.confirm(sent, ack)
		})
	})
}

// confirm queues a confirmation. Those that arrive together are logged as one command.
func (s *Sender) confirm(sent *inFlightEnvelope, ack *record.Ack) {
	if len(s.confirming) == 0 {
		s.After(0, s.logConfirmations)
	}
	if sent.Other.GetSignal() != nil && sent.destination.load >= window/2 {
		ack = cmp.Or(ack, new(record.Ack))
		ack.Crowded = true
	}
	if ack.GetOwed() != nil {
		// The delivery attempt normally replaces this envelope. If the message goes to another wait, a young one learns that soon.
		age := time.Duration(s.Shard.Now()-sent.OpenedAt) * time.Millisecond
		sent.askAgainAfter = min(max(age, askAgainSoon), askAgainAfter)
	}
	isAll := shard.IsSettled(ack) && (!sent.IsAttempt || ack.GetTookThrough() != 0)
	for _, barrier := range sent.Barriers {
		switch pending := s.replies.pending[barrier]; {
		case pending == nil:
		case isAll && len(pending) == 1 && pending[0].awaits == sent.Serial:
			s.replies.release(barrier)
		default:
			s.unlogged[barrier] = append(s.unlogged[barrier], sent.Confirmation(ack))
			s.ackedBarriers = append(s.ackedBarriers, barrier)
		}
	}
	s.confirming = append(s.confirming, sent)
	s.confirmations = appendConfirmation(s.confirmations, sent.Confirmation(ack))
}

// appendConfirmation adds a confirmation to an encoded command.
func appendConfirmation(command []byte, c *record.Confirmation) []byte {
	if c.Plain {
		c.Ack = nil
	}
	size := c.SizeVT()
	command = protowire.AppendVarint(protowire.AppendTag(command, record.CommandConfirmations, protowire.BytesType), uint64(size))
	command = append(command, make([]byte, size)...)
	_, _ = c.MarshalToSizedBufferVT(command)
	return command
}

// logConfirmations proposes the queued confirmations, and sends the replies that only those still hold back.
func (s *Sender) logConfirmations() {
	batch := s.confirming
	slices.Sort(s.ackedBarriers)
	barriers := slices.Compact(s.ackedBarriers)
	s.ProposeEncoded(flow.Ticket{Flow: flow.Own}, bytes.Clone(s.confirmations), func(ok bool) { s.onLogged(batch, barriers, ok) })
	for _, barrier := range barriers {
		if s.replies.waitFor(barrier) && !s.Shard.BarrierIsPending(barrier, s.unlogged[barrier]...) {
			s.replies.release(barrier)
		}
	}
	s.confirming = make([]*inFlightEnvelope, 0, min(len(batch), window))
	s.confirmations = s.confirmations[:0]
	s.ackedBarriers = nil
}

func (s *Sender) onLogged(batch []*inFlightEnvelope, barriers []uint64, ok bool) {
	serials := make(map[uint64]bool, min(len(barriers), len(batch)))
	for _, sent := range batch {
		if len(barriers) > 0 {
			serials[sent.Serial] = true
		}
		if sent.askAgainAfter != 0 {
			s.retryLater(*sent, sent.askAgainAfter)
		} else {
			s.endAttempt(*sent, ok)
		}
	}
	for _, barrier := range barriers {
		s.unlogged[barrier] = slices.DeleteFunc(s.unlogged[barrier], func(c *record.Confirmation) bool { return serials[c.Serial] })
		if len(s.unlogged[barrier]) == 0 {
			delete(s.unlogged, barrier)
		}
	}
	if ok {
		for _, sent := range batch {
			s.catchUp(sent.destination)
		}
	}
}

// ackOf returns the part of a command's ack that answers one of its envelopes.
func ackOf(envelope int, whole *record.Ack) *record.Ack {
	if envelope < len(whole.GetEach()) {
		return whole.Each[envelope]
	}
	return whole
}
