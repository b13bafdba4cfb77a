package shard

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A publication is normally acknowledged as soon as its mailbox has it, and reaches the waiting
// instance later. If that instance is on another shard, "later" can be any time, and three things
// could go wrong:
//
//   - The wait's deadline could pass, although the message was acknowledged before it.
//   - The instance could reach its next wait, at any mailbox, only after the message for that one had expired.
//   - Something else could close the wait and open it again, after the message had expired.
//
// The invariant: a consumer with such a wait has no acknowledged message stranded behind an offer.
// For new messages, the mailbox keeps it by delaying their acknowledgements:
//
//  1. A subscription says whether its wait has a deadline, whether another wait may follow
//     its message, and whether it may be reopened. The closing of such a wait names the one that follows it.
//  2. A publication's acknowledgement is delayed if the consumer has a wait of any of those three kinds.
//     Those of all later messages are then delayed too (Consumer.barrier_from).
//  3. It is acknowledged once the process has taken it, or the consumer has no wait any more.
//     Until then it does not expire for that process: for its sender, it has not been published yet.
//  4. A mailbox refuses further publications while one consumer delays maxDelayedAcks of them behind its offer.
//
// That leaves the messages that were acknowledged before the mailbox knew of the wait:
//
//  5. The mailbox does not confirm the subscription of a wait with a deadline while one of those may
//     be owed to it. The update stays in the outbox, and is sent again.
//  6. A deadline always fires on time. If the wait's update is still in the outbox then, the wait has
//     had no answer, and its journal says that a message may have been missed.
//
// Other waits pay for none of this.

// maxDelayedAcks is a few offers' worth, so that only a consumer which is falling behind reaches it.
const maxDelayedAcks = 4 * (maxFollowing + 1)

func countSubscription(consumer *record.Consumer, t *record.Subscription) {
	if t.HasDeadline {
		consumer.WithDeadline++
	}
	if t.Followed {
		consumer.Followed++
	}
	if t.Reopens {
		consumer.Reopening++
	}
}

func uncountSubscription(consumer *record.Consumer, t *record.Subscription) {
	if t.HasDeadline && consumer.WithDeadline == 0 || t.Followed && consumer.Followed == 0 || t.Reopens && consumer.Reopening == 0 {
		panic(fmt.Sprintf("shard: the wait %v is not counted in its consumer %v", t, consumer))
	}
	if t.HasDeadline {
		consumer.WithDeadline--
	}
	if t.Followed {
		consumer.Followed--
	}
	if t.Reopens {
		consumer.Reopening--
	}
}

// mustDelayAck reports whether a consumer must delay the acknowledgement of a message that arrives
// now.
func mustDelayAck(consumer *record.Consumer) bool {
	return consumer.WithDeadline > 0 || consumer.Reopening > 0 || consumer.Followed > 0
}

// mayOweAcknowledged reports whether a wait of the consumer may yet be offered a message that has
// been acknowledged. An offer of an unacknowledged message proves that no acknowledged one is left
// before it, unless an older subscription, with a claim to older messages, has arrived since, or
// a skipped message has been revived.
func mayOweAcknowledged(consumer *record.Consumer) bool {
	if consumer.OfferedTo == nil {
		return false
	}
	offersUnacknowledged := consumer.BarrierFrom != 0 && consumer.OfferedPosition >= consumer.BarrierFrom
	return !offersUnacknowledged || !sameWait(consumer.OfferedTo, consumer.First) || consumer.Cursor < consumer.SkippedThrough
}

// delaysAcks reports whether any consumer may be delaying an acknowledgement.
func (b *mailbox) delaysAcks() bool {
	return slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool { return consumer.BarrierFrom != 0 })
}

// delaysAckOf reports whether the acknowledgement of a message waits for some process to take it.
func (b *mailbox) delaysAckOf(msg *record.Message) bool {
	return slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool {
		return consumer.BarrierFrom != 0 && msg.Position >= consumer.BarrierFrom && !takenBy(msg, consumer.ProcessId)
	})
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

// Answered implements process.Host. It reports whether the mailbox has said that it owes a wait no
// acknowledged message.
func (ph *processHost) Answered(inst *process.Instance, w *process.Wait) bool {
	if w.Kind == process.ChildWait {
		return ph.calls.answered(inst, w)
	}
	if !inst.HasDeadline(w) {
		return false // A migration gave its call a deadline, of which its mailbox was never told.
	}
	update := ph.messageWaits.updateFor(inst, w)
	isUpdate := func(m *record.Envelope) bool {
		return sameWait(m.GetWait().GetSubscription(), update.Wait.Subscription)
	}
	if w.OpenedAt == ph.meta.Now && slices.ContainsFunc(ph.outbox.local, isUpdate) {
		return false
	}
	// A wait that stays open has an update in the outbox after each offer, so the offer gives the answer
	// too.
	return ph.rows.Get(OutboxKey(update)) == nil || ph.messageWaits.took(inst.Key, w.ID).GetNothingOwed()
}

// persistIfUnanswered is for a local update that the mailbox did not confirm. Most often the local
// envelopes that followed it have settled the matter. Otherwise it goes to the outbox, to be sent
// again like any other.
func (mb *mailboxTable) persistIfUnanswered(m *record.Envelope) {
	update := m.Wait
	b := mb.load(m.Slot, update.Name, update.CorrelationKey, "")
	consumer := b.consumer(update.ProcessId)
	if mayOweAcknowledged(consumer) && mb.isSubscribed(b, consumer, update.Subscription) && mb.rows.Get(OutboxKey(m)) == nil {
		mb.outbox.persist(m)
	}
}
