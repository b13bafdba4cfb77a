package shard

import (
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Several instances of one process can wait at one mailbox.
//
// The problem: a message can be extended for one of them and have expired for another, which skips it and
// takes a later one. An outage can even hide the stays of the first until afterwards. The skipped
// message must still be delivered, but not to the instance that has overtaken it.
//
// The steps:
//
//  1. Once a consumer has skipped any message, it keeps a row for each instance that takes one, with the
//     last position taken. The row is deleted together with the message at that position.
//  2. A departure that extends skipped messages moves the cursor back to them (message_extension.go).
//  3. If the first subscription has overtaken the message at the cursor, or has no claim to it, the cursor
//     stays there. The offer is then the oldest message that any subscription may take, so the other
//     instances are not held up.
//  4. An instance that may take none of the skipped messages does not extend them. They therefore expire,
//     and free the cursor, once those that could take them stay away.

// maxOvertakers bounds how far the queue is searched. A subscription behind that many instances
// which may not take its message keeps its claim, and is served as the queue moves up.
const maxOvertakers = 128

// A match is a message and the subscription to which it is to be offered. It is zero if there is none.
type match struct {
	subscription *record.Subscription
	buffered     *record.BufferedMessage
	message      *record.Message
}

// nextMatch chooses the next offer of a consumer that has a subscription.
func (mb *mailboxTable) nextMatch(b *mailbox, consumer *record.Consumer) match {
	first := consumer.First
	oldest, msg := mb.nextForWait(b, consumer, claimOfProcess(consumer))
	if oldest == nil {
		return match{}
	}
	c := mb.claimOf(b, consumer, first)
	last := mb.lastTaken(b, consumer, first.Instance)
	if last < oldest.Position && c.covers(oldest) {
		return match{first, oldest, msg}
	}

	searchedAfter := max(last, consumer.Cursor)
	best := mb.matchAfter(b, first, c, searchedAfter)
	for _, t := range mb.queuedAfterFirst(b, consumer, maxOvertakers) {
		// Beyond the skipped messages, the first subscription may take all that t may.
		after := max(mb.lastTaken(b, consumer, t.Instance), consumer.Cursor)
		if after >= consumer.SkippedThrough {
			continue
		}
		c := mb.claimOf(b, consumer, t)
		if len(c.stays) == 0 && after >= searchedAfter {
			continue // An earlier subscription may take all that t may.
		}
		searchedAfter = min(searchedAfter, after)
		other := mb.matchAfter(b, t, c, after)
		if other.buffered != nil && (best.buffered == nil || other.buffered.Position < best.buffered.Position) {
			best = other
		}
		if best.buffered.GetPosition() == oldest.Position {
			break
		}
	}
	return best
}

// matchAfter finds the oldest message after a position that a subscription's claim covers, and leaves the cursor where it is.
func (mb *mailboxTable) matchAfter(b *mailbox, t *record.Subscription, c claim, position uint64) match {
	consumer := c.consumer
	buffered, msg := mb.walk(b, position, c, notTakenBy(consumer), func(position uint64, expiredAt int64) {
		if expiredAt != 0 {
			noteSkipped(consumer, position)
		}
	})
	if buffered == nil {
		return match{}
	}
	return match{t, buffered, msg}
}

// queuedAfterFirst returns up to limit of the subscriptions that have rows of their own, in order.
func (mb *mailboxTable) queuedAfterFirst(b *mailbox, consumer *record.Consumer, limit int) (queued []*record.Subscription) {
	prefix := b.key.Under(tableMessageSubscription).Text(consumer.ProcessId)
	mb.rows.Scan(prefix, prefix.End(), func(_, value []byte) bool {
		t := new(record.Subscription)
		rows.Decode(value, t)
		queued = append(queued, t)
		return len(queued) < limit
	})
	return queued
}

// noteSkipped records that a wait has passed over the message at a position as expired. That message keeps the extensions that it has had.
func noteSkipped(consumer *record.Consumer, position uint64) {
	if position <= consumer.SkippedThrough {
		return
	}
	consumer.SkippedThrough = position
	if n := len(consumer.Stays); n > 0 {
		consumer.SkippedExtendedAt = consumer.Stays[n-1].Until
	}
}

func lastTakenKey(b *mailbox, consumer *record.Consumer, instance uint64) rows.Key {
	return b.key.Under(tableLastTaken).Text(consumer.ProcessId).Key(instance)
}

// lastTaken returns a position up to which an instance may be offered no message, because it may have taken a later one.
func (mb *mailboxTable) lastTaken(b *mailbox, consumer *record.Consumer, instance uint64) uint64 {
	if consumer.SkippedThrough == 0 {
		return 0 // No message has been overtaken.
	}
	if row := mb.rows.Get(lastTakenKey(b, consumer, instance)); row != nil {
		return rows.Number(row)
	}
	return consumer.ForgottenTaken
}

// noteTaken records that an instance has taken the message at a position.
func (mb *mailboxTable) noteTaken(b *mailbox, consumer *record.Consumer, instance, position uint64) {
	if consumer.SkippedThrough != 0 {
		mb.rows.Put(lastTakenKey(b, consumer, instance), rows.NumberValue(position))
	}
}

// forgetLastTaken deletes the rows that name a message which is being deleted.
func (mb *mailboxTable) forgetLastTaken(b *mailbox, msg *record.Message) {
	for _, delivery := range msg.Deliveries {
		consumer := b.consumer(delivery.ProcessId)
		if last := mb.lastTaken(b, consumer, delivery.InstanceKey); last != 0 && (last == msg.Position || last == msg.FirstPosition) {
			mb.rows.Delete(lastTakenKey(b, consumer, delivery.InstanceKey))
			consumer.ForgottenTaken = max(consumer.ForgottenTaken, last)
		}
	}
}
