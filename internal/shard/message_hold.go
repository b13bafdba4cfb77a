package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This is the mailbox's part of ackBarriers.
//
// The problem: a message reaches an instance on another shard some time after the mailbox has it, and that
// can be any time. If it were acknowledged at once, a deadline or the sender's next request could close
// the wait first, and the sender's next message could expire before the wait for it had opened.
//
// The invariant: a wait that its mailbox has confirmed has no acknowledged message on its way to it.
//
// The steps:
//
//  1. A publication's acknowledgement is delayed for each consumer that has a wait. Those of all later messages
//     are then delayed too (Consumer.barrier_from).
//  2. That ends when the process has taken the message, or the consumer has no wait any more.
//     Until then it does not expire for that process: for its sender, it has not been published yet.
//  3. The publication also waits until the offer that delivered it is confirmed (Mailbox.awaited_offers).
//     The instance's shard replies to that offer when the instance's barrier has ended.
//  4. A mailbox refuses further publications while maxDelayedAcks of them wait in either way.
//
// A publication that may meet a wait of which the mailbox has not heard also waits for that; see message_horizon.go.
// That leaves the messages that were acknowledged before the wait opened:
//
//  5. The mailbox does not confirm a wait's update while one of those may be owed to it. The update stays in
//     the outbox, where it blocks its instance's barrier, and is sent again.
//  6. A deadline always fires on time. If the wait's update is still in the outbox then, the wait has
//     had no answer, and its journal says that a message may have been missed.

// maxDelayedAcks is a few offers' worth, so that only a consumer which is falling behind reaches it.
const maxDelayedAcks = 4 * (maxFollowing + 1)

// publicationResult returns the reply to a publication. One that can start instances, or that the horizon has passed, can
// meet several barriers, one after another. So its reply is provisional: the command is repeated to find the next.
func (mb *mailboxTable) publicationResult(cmd *record.Command, b *mailbox, key uint64) Result {
	if b.StartsDue && !mb.continueMessageStarts(key) {
		return putOff
	}
	if len(cmd.Definitions) == 0 && !cmd.AfterHorizon {
		// A wait that arrives later in this commit may take the message, and raise its barrier.
		if b.delaysAcks() || cmd.AwaitsHorizon {
			return Result{Key: key, Barrier: key, ListsTakers: cmd.AwaitsHorizon}
		}
		return Result{Key: key}
	}
	mb.outbox.deliverLocal()
	msg := mb.message(key)
	b = mb.loadFor(key, msg)
	if b.barrierStands(key, msg) {
		return Result{Key: key, Barrier: key, Provisional: true}
	}
	for _, d := range msg.Deliveries {
		if mb.startedBy(msg, d.ProcessId) != nil && mb.barriers.blocks(mb.instances.get(d.InstanceKey)) {
			return Result{Key: key, Barrier: d.InstanceKey, Provisional: true}
		}
	}
	if cmd.AwaitsHorizon {
		return mb.takersOf(b, key, msg)
	}
	return Result{Key: key}
}

// delaysAcks reports whether the barrier of any message may stand.
func (b *mailbox) delaysAcks() bool {
	return len(b.AwaitedOffers) > 0 || slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool { return consumer.BarrierFrom != 0 })
}

// barrierStands reports whether the barrier that is named by a message's key still stands.
func (b *mailbox) barrierStands(key uint64, msg *record.Message) bool {
	isAwaited := func(consumer *record.Consumer) bool { return consumer.OfferAwaited && consumer.OfferedMessage == key }
	carries := func(o *record.AwaitedOffer) bool {
		return o.First <= msg.Position && msg.Position <= o.Last || o.First <= msg.FirstPosition && msg.FirstPosition <= o.Last
	}
	return b.delaysAckOf(msg) || slices.ContainsFunc(b.AwaitedOffers, carries) || slices.ContainsFunc(b.Consumers, isAwaited)
}

// delaysAckOf reports whether the acknowledgement of a message waits for some process to take it.
func (b *mailbox) delaysAckOf(msg *record.Message) bool {
	return slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool {
		return consumer.BarrierFrom != 0 && msg.Position >= consumer.BarrierFrom && !takenBy(msg, consumer.ProcessId)
	})
}

// mayOweAcknowledged reports whether a wait of the consumer may yet be offered a message that has
// been acknowledged. An offer of an unacknowledged message proves that no acknowledged one is left
// before it, unless an older subscription, with a claim to older messages, has arrived since, or
// a skipped message has been revived.
func mayOweAcknowledged(consumer *record.Consumer) bool {
	if consumer.OfferedTo == nil {
		return consumer.Searching
	}
	offersUnacknowledged := consumer.BarrierFrom != 0 && consumer.OfferedPosition >= consumer.BarrierFrom
	return !offersUnacknowledged || !sameWait(consumer.OfferedTo, consumer.First) || consumer.Cursor < consumer.SkippedThrough
}

// congestedConsumer returns a consumer that delays as many acknowledgements as it may, or nil.
func (b *mailbox) congestedConsumer() *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.BarrierFrom != 0 && b.Last-max(consumer.BarrierFrom-1, consumer.OfferedPosition) >= maxDelayedAcks {
			return consumer
		}
	}
	return nil
}

// releasePublications acknowledges the messages that a consumer has delayed. Renewals are never
// refused, so there can be more than it releases here. Their senders are answered when they ask
// again.
func (mb *mailboxTable) releasePublications(b *mailbox, consumer *record.Consumer) {
	released := 0
	mb.scanBuffer(b, max(consumer.BarrierFrom-1, consumer.Cursor), func(buffered *record.BufferedMessage) bool {
		mb.effects.Released = append(mb.effects.Released, buffered.Message)
		released++
		return released < maxDelayedAcks+maxFollowing
	})
	consumer.BarrierFrom = 0
}

// awaitOffer makes the barriers of an offer's messages stand until it is confirmed. So do those up to replacedLast.
func (b *mailbox) awaitOffer(o *record.Offer, replacedLast uint64) {
	o.Awaited = true
	b.AwaitedOffers = append(b.AwaitedOffers, &record.AwaitedOffer{
		Instance: o.Subscription.Instance, Wait: o.Subscription.Wait, First: o.Position, Last: max(lastPosition(o), replacedLast),
	})
}

func lastPosition(o *record.Offer) uint64 {
	if n := len(o.Following); n > 0 {
		return o.Following[n-1].Position
	}
	return o.Position
}

// shortenAwaitedOffer leaves only the messages up to a position in the offer that began at first. It forgets
// the offer if none is left. It returns the position at which the offer ended before, or zero if it was not awaited.
func (b *mailbox) shortenAwaitedOffer(t *record.Subscription, first, last uint64) (formerLast uint64) {
	n := slices.IndexFunc(b.AwaitedOffers, func(o *record.AwaitedOffer) bool {
		return o.Instance == t.Instance && o.Wait == t.Wait && o.First == first
	})
	if n < 0 {
		return 0
	}
	formerLast = b.AwaitedOffers[n].Last
	if last < first {
		b.AwaitedOffers = slices.Delete(b.AwaitedOffers, n, n+1)
	} else {
		b.AwaitedOffers[n].Last = min(last, formerLast) // After a loss, the answer may be to a longer run.
	}
	return formerLast
}

// onOfferConfirmed ends what awaitOffer began.
func (mb *mailboxTable) onOfferConfirmed(o *record.Offer) {
	b := mb.load(keys.Slot(o.Message), o.Name, o.CorrelationKey, "")
	if last := b.shortenAwaitedOffer(o.Subscription, o.Position, 0); last > lastPosition(o) { // It has replaced a longer one.
		mb.scanBuffer(b, lastPosition(o), func(buffered *record.BufferedMessage) bool {
			mb.effects.Released = append(mb.effects.Released, buffered.Message)
			return buffered.Position < last
		})
	}
	mb.save(b)
	mb.effects.Released = append(mb.effects.Released, o.Message)
	for _, next := range o.Following {
		mb.effects.Released = append(mb.effects.Released, next.Message)
	}
}

// askAgainIfOwing answers an envelope that must not be confirmed while the consumer may owe an acknowledged message.
func askAgainIfOwing(consumer *record.Consumer) Result {
	if mayOweAcknowledged(consumer) {
		return Result{Receipt: &record.Receipt{AskAgain: true}}
	}
	return Result{}
}

// isUnanswered is for a local update that the mailbox did not confirm. Most often the local
// envelopes that followed it have settled the matter. Otherwise it has to go to the outbox, to be sent
// again like any other.
func (mb *mailboxTable) isUnanswered(m *record.Envelope) bool {
	update := m.Wait
	b := mb.load(m.Slot, update.Name, update.CorrelationKey, "")
	consumer := b.consumer(update.ProcessId)
	return mayOweAcknowledged(consumer) && mb.isSubscribed(b, consumer, update.Subscription) && mb.rows.Get(OutboxKey(m)) == nil
}
