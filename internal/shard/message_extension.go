package shard

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An instance can come back to one mailbox again and again: in a loop, from one wait to the next, or
// after something else has closed its wait.
//
// The problem: a message that is in line behind others, or is held up between two shards, grows old
// although its taker keeps coming back for it. Nobody can tell at its publication whether it will be
// reached in time. Holding its acknowledgement is no remedy, because a job between two waits may take
// days, and that job's own worker may be the sender.
//
// The rule: when an instance leaves a wait and may come back, each message to which that wait had a
// claim begins its time to live again, for that instance alone. So a message in line expires only if
// the instance stays away for the whole of its time to live. That is measured between two events of the
// instance, so the lag between the shards does not count.
//
// The steps:
//
//  1. The closing of a wait says when it closed, if the model lets a wait for the same message follow.
//     That includes a wait which took a message from its instance's inbox as it opened.
//  2. The time for which the wait was open is added to the stays of its instance, and to those of the consumer.
//     This changes no message, so it costs the same behind any number of them.
//  3. A message's expiry is worked out from the stays when it is needed. Those of an instance decide what it may
//     take. Those of the consumer decide how long the message is in line for any instance, which
//     is what the cursor, the status and the sweep go by.
//  4. A mailbox refuses publications while maxInLine messages are in line for a consumer, and the first
//     of them has outlived its own time to live. The sender may be the worker for whose job the instance is
//     waiting. So the refusals end halfway through an extension, and cannot themselves let the line expire.
const (
	maxInLine = maxDelayedAcks
	maxStays  = 16
)

// noteDeparture extends the messages that are in line, if an update says that a wait has closed and
// another may follow. Updates may be repeated, and may come in any order.
func (mb *mailboxTable) noteDeparture(b *mailbox, consumer *record.Consumer, update *record.SubscriptionUpdate, answersOffer bool) {
	if update.LeftAt == 0 {
		return
	}
	lineIsEmpty := consumer.Cursor == b.Last || answersOffer && update.Took != 0 && update.TookThrough == b.Last
	if lineIsEmpty && consumer.SkippedThrough == 0 {
		consumer.Stays = nil
		return
	}
	t := update.Subscription
	if known := mb.findSubscription(b, consumer, t); known != nil {
		t = known // Only that has the leeway.
	}
	since := claimedSince(t)
	consumer.Stays = withStay(consumer.Stays, &record.Stay{Since: since, Until: update.LeftAt})
	stays := mb.addInstanceStay(b, staysKey(b, consumer, t.Instance), &record.Stay{Since: since, Until: update.LeftAt})
	mb.extendSkipped(b, consumer, t.Instance, claim{since: since, consumer: consumer, stays: stays})
}

// extendSkipped moves the cursor back to the skipped messages and extends them, if a wait that has closed had a claim to one.
func (mb *mailboxTable) extendSkipped(b *mailbox, consumer *record.Consumer, instance uint64, c claim) {
	last := mb.lastTaken(b, consumer, instance)
	if last >= consumer.SkippedThrough {
		return
	}
	cursor, skips := rewound(consumer, c.since)
	oldest, _ := mb.walk(b, max(cursor, last), c, notTakenBy(consumer), func(uint64, int64) {})
	if oldest == nil || oldest.Position > consumer.SkippedThrough {
		return
	}
	// The instance's later stays may have arrived first, when nothing yet joined them to the message.
	consumer.SkippedExtendedAt = max(consumer.SkippedExtendedAt, c.stays[len(c.stays)-1].Until)
	consumer.Cursor = cursor
	consumer.Skips = skips
}

func staysKey(b *mailbox, consumer *record.Consumer, instance uint64) rows.Key {
	return b.key.Under(tableStays).Text(consumer.ProcessId).Key(instance)
}

// instanceStays returns the stays of an instance that can still extend a message.
func (mb *mailboxTable) instanceStays(b *mailbox, consumer *record.Consumer, instance uint64) []*record.Stay {
	if len(consumer.Stays) == 0 {
		return nil // The line has been empty since the last departure.
	}
	return rows.Load[record.InstanceStays](mb.rows, staysKey(b, consumer, instance)).GetStays()
}

// addInstanceStay adds a stay to an instance's row, and returns all the stays in it.
func (mb *mailboxTable) addInstanceStay(b *mailbox, key rows.Key, added *record.Stay) []*record.Stay {
	keptUntil := added.Until + max(b.LongestLife, b.Newest.GetTimeToLive()) + mb.meta.Settings.DedupWindow
	row := rows.Load[record.InstanceStays](mb.rows, key)
	if row == nil {
		row = new(record.InstanceStays)
		mb.sweeps.at(keptUntil, sweepStays, key)
	}
	row.Stays = withStay(row.Stays, added)
	row.KeptUntil = max(row.KeptUntil, keptUntil)
	mb.rows.Put(key, mb.encode(row))
	return row.Stays
}

// forgetStays deletes an instance's stays, unless later ones have been added since this sweep was scheduled.
func (mb *mailboxTable) forgetStays(key rows.Key) {
	if keptUntil := rows.Load[record.InstanceStays](mb.rows, key).GetKeptUntil(); keptUntil > mb.meta.Passed {
		mb.sweeps.at(keptUntil, sweepStays, key)
	} else {
		mb.rows.Delete(key)
	}
}

// withStay adds a stay to a list, and joins it with those that it touches.
func withStay(stays []*record.Stay, added *record.Stay) []*record.Stay {
	stays = slices.DeleteFunc(stays, func(other *record.Stay) bool {
		touches := other.Since <= added.Until && added.Since <= other.Until
		if touches {
			added.Since = min(added.Since, other.Since)
			added.Until = max(added.Until, other.Until)
		}
		return touches
	})
	at, _ := slices.BinarySearchFunc(stays, added, func(a, b *record.Stay) int { return cmp.Compare(a.Since, b.Since) })
	stays = slices.Insert(stays, at, added)
	if len(stays) <= maxStays {
		return stays
	}
	n := leastTellingAbsence(stays)
	stays[n-1].Until = stays[n].Until
	return slices.Delete(stays, n, n+1)
}

// leastTellingAbsence returns the stay before which an absence is best forgotten. That is the oldest absence
// which is no longer than a later one, because a message that it lets expire does not outlast the later one either.
// If each is shorter than the one before, it is the last but one, and a message may live longer than it should.
func leastTellingAbsence(stays []*record.Stay) int {
	chosen := len(stays) - 2
	longest := int64(0)
	for n := len(stays) - 1; n > 0; n-- {
		absence := stays[n].Since - stays[n-1].Until
		if absence <= longest {
			chosen = n
		}
		longest = max(longest, absence)
	}
	return chosen
}

// expiryThrough returns what some stays make of an expiry.
func expiryThrough(stays []*record.Stay, expiresAt, timeToLive int64) int64 {
	for _, stay := range stays {
		if stay.Since <= expiresAt {
			expiresAt = max(expiresAt, stay.Until+timeToLive)
		}
	}
	return expiresAt
}

// earliestReaching is the inverse of expiryThrough. It returns the earliest expiry that some stays extend up to a moment.
func earliestReaching(stays []*record.Stay, moment, timeToLive int64) int64 {
	for _, stay := range slices.Backward(stays) {
		if stay.Until+timeToLive >= moment {
			moment = min(moment, stay.Since)
		}
	}
	return moment
}

// extendedExpiry returns when a message expires for the last instance of a consumer's process.
func extendedExpiry(consumer *record.Consumer, buffered *record.BufferedMessage) int64 {
	expiry := expiryThrough(consumer.Stays, buffered.ExpiresAt, buffered.TimeToLive)
	if buffered.Position <= consumer.SkippedThrough {
		return min(expiry, max(buffered.ExpiresAt, consumer.SkippedExtendedAt+buffered.TimeToLive))
	}
	return expiry
}

// expiryOf returns when a message expires for the last of the processes that have not taken it.
func (mb *mailboxTable) expiryOf(b *mailbox, msg *record.Message) int64 {
	expiry := msg.ExpiresAt
	for _, consumer := range b.Consumers {
		if len(consumer.Stays) > 0 && msg.Position > consumer.Cursor && !takenBy(msg, consumer.ProcessId) {
			expiry = max(expiry, extendedExpiry(consumer, mb.bufferedAfter(b, msg.Position-1)))
		}
	}
	return expiry
}

// overdueConsumer returns a consumer whose line is full and is kept alive only by extensions, or nil.
func (mb *mailboxTable) overdueConsumer(b *mailbox) *record.Consumer {
	for _, consumer := range b.Consumers {
		passed := max(consumer.Cursor, consumer.OfferedPosition)
		if len(consumer.Stays) == 0 || b.Last-passed < maxInLine {
			continue
		}
		first := mb.bufferedAfter(b, passed)
		if first == nil || first.ExpiresAt >= mb.meta.Now {
			continue
		}
		if consumer.OfferedTo != nil || extendedExpiry(consumer, first)-mb.meta.Now > first.TimeToLive/2 {
			return consumer
		}
	}
	return nil
}
