package shard

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// An instance that loops on one correlation key must not pay a round trip between two shards for each
// message. It must also take the messages in order, which several offers in flight at once could not
// ensure. So one offer carries a run of messages:
//
//  1. The mailbox offers its next message to its first subscription. If that wait stays open, or may
//     be followed at once by another, the offer also carries the next messages, in order.
//  2. The wait takes the first. For as long as the instance is then waiting at the same mailbox
//     again, it takes the next, in a step of its own. The mailbox never learns of the waits in
//     between.
//  3. The answer lists what was taken, which is always the beginning of the run, and names the wait
//     with which the instance has come back. The rest of the run is offered again.
//
// The length of a run follows what the last one delivered, so that little is sent in vain to an
// instance that could come back but does not.
const (
	maxFollowing      = 511
	maxFollowingBytes = 256 << 10
	followingGrowth   = 4
)

// offer sends a message, and perhaps those after it, to a subscription.
func (mb *mailboxTable) offer(b *mailbox, consumer *record.Consumer, next match) {
	t := next.subscription
	buffered := next.buffered
	msg := next.message
	if consumer.OfferedTo != nil {
		panic(fmt.Sprintf("shard: message %d is offered to %q while message %d still is", buffered.Message, consumer.ProcessId, consumer.OfferedMessage))
	}
	consumer.OfferedTo = t
	consumer.OfferedMessage = buffered.Message
	consumer.OfferedPosition = buffered.Position
	consumer.OfferSerial = mb.nextSerial()
	consumer.OfferedAfterLoss = mb.latestLoss()
	o := &record.Offer{
		Name: b.name, CorrelationKey: b.correlationKey, ProcessId: consumer.ProcessId, Subscription: t,
		Message: buffered.Message, MessageId: msg.MessageId, Position: buffered.Position, StoredAt: storedAt(buffered),
		Serial: consumer.OfferSerial, HeldFrom: consumer.HeldFrom, NothingOwed: !mayOweAcknowledged(consumer), AfterLoss: mb.latestLoss(),
	}
	m := &record.Envelope{Slot: keys.Slot(t.Instance), Variables: msg.Variables, Offer: o}
	if t.Returns || t.StaysOpen {
		mb.addFollowing(b, consumer, m)
	}
	var publications cause
	include := func(message, position uint64) {
		consumer.OfferedThrough = position
		if isHeld(consumer, position) {
			publications.holds = append(publications.holds, message)
		}
	}
	include(o.Message, o.Position)
	for _, next := range o.Following {
		include(next.Message, next.Position)
	}
	if mb.latestLoss() != 0 {
		// This may replace the same offer with a longer run, which the instance may have taken.
		replaced := mb.outbox.pending(m).GetCause().GetHolds()
		publications.holds = slices.Compact(slices.Sorted(slices.Values(append(publications.holds, replaced...))))
	}
	mb.outbox.sendFor(publications, m)
}

// addFollowing adds to an offer the messages after its first. It leaves one for each other
// subscription in the queue.
func (mb *mailboxTable) addFollowing(b *mailbox, consumer *record.Consumer, m *record.Envelope) {
	o := m.Offer
	behind := b.Last - o.Position
	if behind <= consumer.Queued {
		return
	}
	limit := int(min(behind-consumer.Queued, maxFollowing, followingGrowth*uint64(consumer.LastFollowing+1)))
	c := mb.claimOf(b, consumer, o.Subscription)
	size := 0
	mb.scanBuffer(b, o.Position, func(buffered *record.BufferedMessage) bool {
		if !c.covers(buffered) || buffered.Renewal && carries(o, buffered.Message) {
			return false
		}
		msg := mb.messageOf(b, buffered)
		size += len(msg.Variables)
		if !c.wants(msg) || size > maxFollowingBytes {
			return false
		}
		o.Following = append(o.Following, &record.FollowingMessage{
			Message: buffered.Message, MessageId: msg.MessageId, Position: buffered.Position, StoredAt: storedAt(buffered),
		})
		m.FollowingVariables = append(m.FollowingVariables, msg.Variables)
		return len(o.Following) < limit
	})
}

func carries(o *record.Offer, message uint64) bool {
	return o.Message == message || slices.ContainsFunc(o.Following, func(f *record.FollowingMessage) bool { return f.Message == message })
}
