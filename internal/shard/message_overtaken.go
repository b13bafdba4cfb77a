package shard

import (
	"bytes"
	"slices"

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
//  1. A consumer keeps a row for each instance that takes a message, with the
//     last position taken. The row is deleted together with the message at that position, unless
//     the mailbox has others, which may be older. It then stays for as long as the instance is kept.
//  2. A departure that extends skipped messages moves the cursor back to them (message_extension.go).
//  3. If the first subscription has overtaken the message at the cursor, or has no claim to it, the cursor
//     stays there. The offer then goes to the first subscription that may take a skipped message. If none may, it
//     is for a later message, so the other instances are not held up.
//  4. An instance that may take none of the skipped messages does not extend them. They therefore expire,
//     and free the cursor, once those that could take them stay away.

// searchPage is how many subscriptions a search of the queue reads between two looks at the meter.
const searchPage = 128

// A match is a message and the subscription to which it is to be offered. It has no message if there is none.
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
	last := mb.lastTaken(b, consumer, first)
	if last < oldest.Position && c.covers(oldest) && c.wants(msg) {
		return match{first, oldest, msg}
	}

	searchedAfter := max(last, consumer.Cursor)
	// A message that the instance has taken under another process is skipped too, and left to the other subscriptions.
	var isLeftToOthers bool
	wants := func(msg *record.Message) bool {
		isLeftToOthers = !c.wants(msg) && !takenBy(msg, consumer.ProcessId)
		return c.wants(msg)
	}
	buffered, msg := mb.walk(b, searchedAfter, c, wants, func(position uint64, expiredAt int64) {
		if expiredAt != 0 {
			noteSkipped(consumer, position)
		} else if isLeftToOthers {
			noteSkipped(consumer, position)
			searchedAfter = position
		}
	})
	if buffered == nil || buffered.Position > consumer.SkippedThrough {
		if other := mb.searchQueue(b, consumer, searchedAfter, oldest.Message); other.buffered != nil {
			return other
		}
	}
	return match{first, buffered, msg}
}

// searchQueue looks behind the first subscription for one that may take a skipped message. The first may take none
// after the position searchedAfter. The search goes on from where it last stopped. If the meter is exhausted, a sweep
// continues it, for which pending is any message of the mailbox.
func (mb *mailboxTable) searchQueue(b *mailbox, consumer *record.Consumer, searchedAfter, pending uint64) match {
	for {
		page := mb.unsearched(b, consumer)
		for _, t := range page {
			if m := mb.skippedMatch(b, consumer, t, searchedAfter); m.buffered != nil {
				return m
			}
			consumer.SearchFrom = rows.After(appendPlace(nil, t))
		}
		if len(page) < searchPage {
			return match{}
		}
		if mb.meter.Exhausted() {
			consumer.Searching = true
			mb.putOffStarts(b, pending)
			return match{}
		}
	}
}

// skippedMatch finds the oldest skipped message that a subscription behind the first may take.
func (mb *mailboxTable) skippedMatch(b *mailbox, consumer *record.Consumer, t *record.Subscription, searchedAfter uint64) match {
	after := max(mb.lastTaken(b, consumer, t), consumer.Cursor)
	if after >= consumer.SkippedThrough {
		return match{}
	}
	c := mb.claimOf(b, consumer, t)
	if len(c.stays) == 0 && after >= searchedAfter {
		return match{} // The first subscription may take all that t may.
	}
	buffered, msg := mb.walk(b, after, c, c.wants, func(uint64, int64) {})
	if buffered == nil || buffered.Position > consumer.SkippedThrough {
		return match{}
	}
	return match{t, buffered, msg}
}

// unsearched returns the next page of the subscriptions that searchQueue has not ruled out, in order.
func (mb *mailboxTable) unsearched(b *mailbox, consumer *record.Consumer) (page []*record.Subscription) {
	prefix := b.key.Under(tableMessageSubscription).Text(consumer.ProcessId)
	mb.rows.Scan(slices.Concat(prefix, consumer.SearchFrom), prefix.End(), func(_, value []byte) bool {
		t := new(record.Subscription)
		rows.Decode(value, t)
		page = append(page, t)
		return len(page) < searchPage
	})
	return page
}

// includeInSearch has searchQueue look at a subscription that has just been queued.
func includeInSearch(consumer *record.Consumer, t *record.Subscription) {
	if place := appendPlace(nil, t); bytes.Compare(place, consumer.SearchFrom) < 0 {
		consumer.SearchFrom = place
	}
}

// noteSkipped records that a wait has passed over the message at a position as expired. That message keeps the extensions that it has had.
func noteSkipped(consumer *record.Consumer, position uint64) {
	if position <= consumer.SkippedThrough {
		return
	}
	consumer.SkippedThrough = position
	consumer.SkippedExtendedAt = lastDeparture(consumer.Reaches)
	consumer.SearchFrom = nil
}

// lastTakenKey includes the first message, because a row can outlast its mailbox, and the positions of the next begin again.
func lastTakenKey(b *mailbox, consumer *record.Consumer, instance uint64) rows.Key {
	return b.key.Under(tableLastTaken).Text(consumer.ProcessId).Key(instance).Key(b.FirstMessage)
}

// lastTaken returns a position up to which a subscription may be offered no message, because its instance may have taken a later one.
func (mb *mailboxTable) lastTaken(b *mailbox, consumer *record.Consumer, t *record.Subscription) uint64 {
	if consumer.SkippedThrough == 0 {
		return 0 // No message has been overtaken.
	}
	return max(t.TakenBefore, mb.recordedTaken(b, consumer, t.Instance))
}

// recordedTaken returns the position in an instance's row, or zero if it has none.
func (mb *mailboxTable) recordedTaken(b *mailbox, consumer *record.Consumer, instance uint64) uint64 {
	if row := mb.rows.Get(lastTakenKey(b, consumer, instance)); row != nil {
		return rows.Number(row)
	}
	return 0
}

// noteTaken records that an instance has taken the message at a position.
func (mb *mailboxTable) noteTaken(b *mailbox, consumer *record.Consumer, instance, position uint64) {
	mb.rows.Put(lastTakenKey(b, consumer, instance), rows.NumberValue(position))
}

// noteStarted records that the message at a position has started an instance. That instance has overtaken
// the earlier messages which could not start it, such as those from before its process was deployed.
func (mb *mailboxTable) noteStarted(b *mailbox, consumer *record.Consumer, instance, position uint64) {
	mb.noteTaken(b, consumer, instance, position)
	if consumer.Cursor < position {
		noteSkipped(consumer, position-1)
	}
}

// forgetLastTaken deletes the rows that name a message which has just left the buffer. If any other message is
// left, it returns their keys instead.
func (mb *mailboxTable) forgetLastTaken(b *mailbox, msg *record.Message) (kept [][]byte) {
	for _, delivery := range msg.Deliveries {
		consumer := b.consumer(delivery.ProcessId)
		last := mb.recordedTaken(b, consumer, delivery.InstanceKey)
		switch key := lastTakenKey(b, consumer, delivery.InstanceKey); {
		case last == 0 || last != msg.Position && last != msg.FirstPosition:
		case b.Newest == nil && b.OlderCount == 0:
			mb.rows.Delete(key)
		default:
			kept = append(kept, bytes.Clone(key))
		}
	}
	return kept
}

// deleteLastTaken deletes a row that forgetLastTaken has returned.
func (mb *mailboxTable) deleteLastTaken(row []byte) { mb.rows.Delete(row) }
