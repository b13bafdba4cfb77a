package shard

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A publication is normally acknowledged as soon as its mailbox has it, and reaches its taker later.
// If the taker is on another shard, "later" can be any time, and two promises would then break:
//
//   - The taker's deadline could pass, although the message was acknowledged before it.
//   - An instance that loops on the key could come back to wait only after the message had expired.
//
// The invariant is that a lane with such a wait has no acknowledged message stranded behind an offer.
// The mailbox keeps it for new messages, by holding their acknowledgements:
//
//  1. A wait's news says whether it has a deadline, and whether its instance may come straight back.
//  2. A publication is held if the lane has a wait with a deadline, or if it has to queue behind an offer
//     while the lane has a wait that may come back. All later ones are then held too (Lane.hold_from).
//  3. It is acknowledged once the process has taken it, or the lane has no such wait any more. Until
//     then it does not expire for that process: for its sender, it has not been published yet.
//  4. A lane that holds maxDelayedAcks refuses further ones.
//
// That leaves the messages that were acknowledged before the mailbox heard of the wait:
//
//  5. The mailbox does not confirm the news of a wait with a deadline while one of those may be owed to
//     it. The news stays in the outbox, and is sent again.
//  6. A deadline always fires on time. If the wait's news is still in the outbox then, the wait has had
//     no answer, and its journal says that a message may have been missed.
//
// Other waits pay for none of this.

// maxDelayedAcks is a few offers' worth, so that only a lane which is falling behind reaches it.
const maxDelayedAcks = 4 * (maxFollowing + 1)

func countSubscription(consumer *record.Consumer, t *record.Subscription) {
	if t.HasDeadline {
		consumer.WithDeadline++
	}
	if t.Returns {
		consumer.Returning++
	}
}

func uncountSubscription(consumer *record.Consumer, t *record.Subscription) {
	if t.HasDeadline && consumer.WithDeadline == 0 || t.Returns && consumer.Returning == 0 {
		panic(fmt.Sprintf("shard: the wait %v is not counted in its lane %v", t, consumer))
	}
	if t.HasDeadline {
		consumer.WithDeadline--
	}
	if t.Returns {
		consumer.Returning--
	}
}

// mustDelayAck reports whether a message that arrives now begins a lane's hold.
func mustDelayAck(consumer *record.Consumer) bool {
	return consumer.WithDeadline > 0 || consumer.Returning > 0 && consumer.OfferedTo != nil
}

// mayOweAcknowledged reports whether a wait of the lane may yet be offered a message that has been
// acknowledged. An offer of a held message proves that none is left before it, unless an
// older wait, with a claim to older messages, has been heard of since.
func mayOweAcknowledged(consumer *record.Consumer) bool {
	if consumer.OfferedTo == nil {
		return false
	}
	offersUnacknowledged := consumer.HoldFrom != 0 && consumer.OfferedPosition >= consumer.HoldFrom
	return !offersUnacknowledged || !sameWait(consumer.OfferedTo, consumer.First)
}

// delaysAcks reports whether any acknowledgement may be held.
func (b *mailbox) delaysAcks() bool {
	return slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool { return consumer.HoldFrom != 0 })
}

// delaysAckOf reports whether the acknowledgement of a message waits for some process to take it.
func (b *mailbox) delaysAckOf(msg *record.Message) bool {
	return slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool {
		return consumer.HoldFrom != 0 && msg.Position >= consumer.HoldFrom && !takenBy(msg, consumer.ProcessId)
	})
}

// congestedConsumer returns a lane that holds as many publications as it may, or nil.
func (b *mailbox) congestedConsumer() *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.HoldFrom != 0 && b.Last+1-max(consumer.HoldFrom, consumer.OfferedPosition) >= maxDelayedAcks {
			return consumer
		}
	}
	return nil
}

// releasePublications ends a lane's hold. Renewals are never refused, so there can be more than it
// releases here. Their senders are answered when they ask again.
func (mb *mailboxTable) releasePublications(b *mailbox, consumer *record.Consumer) {
	released := 0
	mb.scanBuffer(b, max(consumer.HoldFrom-1, consumer.Cursor), func(buffered *record.BufferedMessage) bool {
		mb.effects.Released = append(mb.effects.Released, buffered.Message)
		released++
		return released < maxDelayedAcks+maxFollowing
	})
	consumer.HoldFrom = 0
}

// Answered implements process.Host.
func (ph *processHost) Answered(inst *process.Instance, w *process.Wait) bool {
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
	// A wait that stays open has news in the outbox after each offer, so the offer says it too.
	return ph.rows.Get(OutboxKey(update)) == nil || ph.messageWaits.took(inst.Key, w.ID).GetNothingOwed()
}

// persistIfUnanswered is for news that a mailbox on this shard did not confirm. Most often the local mail
// that followed has settled the matter. Otherwise the news goes round by the outbox like any other.
func (mb *mailboxTable) persistIfUnanswered(m *record.Envelope) {
	update := m.Wait
	b := mb.load(m.Slot, update.Name, update.CorrelationKey, "")
	consumer := b.consumer(update.ProcessId)
	if mayOweAcknowledged(consumer) && mb.isSubscribed(b, consumer, update.Subscription) && mb.rows.Get(OutboxKey(m)) == nil {
		mb.outbox.persist(m)
	}
}
