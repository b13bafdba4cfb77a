package shard

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

const (
	// shortWalk is how many buffered messages are cheaper to walk over than to search. maxSkips bounds
	// Consumer.skips.
	shortWalk = 32
	maxSkips  = 8
	// segmentLength is how many positions share a running maximum of their expiries, by which expired messages are
	// jumped over. One message that lives long thus has only the rest of its own segment walked.
	segmentLength = 2048
)

func bufferedKey(b *mailbox, position uint64) rows.Key {
	return b.key.Under(tableBuffered).Number(position)
}

func messageIDKey(b *mailbox, id string) rows.Key { return b.key.Under(tableMessageID).Text(id) }

// bufferedWithID returns the buffered message that has a message id, or nil.
func (mb *mailboxTable) bufferedWithID(b *mailbox, id string) *record.BufferedMessage {
	if b.Newest != nil && b.Newest.MessageId == id {
		return b.Newest
	}
	if b.OlderCount == 0 {
		return nil
	}
	return rows.Load[record.BufferedMessage](mb.rows, messageIDKey(b, id))
}

// addBuffered gives a message the next position. The newest message is part of the mailbox's row, so
// the one that it displaces gets rows of its own.
func (mb *mailboxTable) addBuffered(b *mailbox, buffered *record.BufferedMessage) {
	if older := b.Newest; older != nil {
		value := mb.encode(older)
		mb.rows.Insert(bufferedKey(b, older.Position), value)
		if !older.Renewal { // The id goes on naming the message's first position.
			mb.rows.Insert(messageIDKey(b, older.MessageId), value)
		}
		b.OlderCount++
		b.LongestLife = max(b.LongestLife, older.TimeToLive, buffered.TimeToLive)
	}
	if b.Last == 0 {
		b.FirstMessage = buffered.Message
	}
	if b.Last%segmentLength == 0 {
		b.LatestExpiry = 0
		b.SegmentLife = 0
	}
	b.Last++
	b.LatestExpiry = max(b.LatestExpiry, buffered.ExpiresAt)
	b.SegmentLife = max(b.SegmentLife, buffered.TimeToLive)
	buffered.SegmentLife = b.SegmentLife
	buffered.Position = b.Last
	buffered.LatestExpiry = b.LatestExpiry
	b.Newest = buffered
}

func (mb *mailboxTable) removeBuffered(b *mailbox, position uint64) {
	if b.Newest.GetPosition() == position {
		b.Newest = nil
		return
	}
	if b.OlderCount == 0 {
		panic(fmt.Sprintf("shard: mailbox %q/%q has no row to remove for position %d of %d", b.name, b.correlationKey, position, b.Last))
	}
	mb.rows.Delete(bufferedKey(b, position))
	b.OlderCount--
}

// scanBuffer visits the buffered messages after a position, in order.
func (mb *mailboxTable) scanBuffer(b *mailbox, afterPosition uint64, visit func(*record.BufferedMessage) bool) {
	more := true
	if b.OlderCount > 0 && (b.Newest == nil || afterPosition+1 < b.Newest.Position) {
		mb.rows.Scan(bufferedKey(b, afterPosition+1), b.key.Under(tableBuffered).End(), func(_, value []byte) bool {
			buffered := new(record.BufferedMessage)
			rows.Decode(value, buffered)
			more = visit(buffered)
			return more
		})
	}
	if more && b.Newest != nil && b.Newest.Position > afterPosition {
		visit(b.Newest)
	}
}

func (mb *mailboxTable) bufferedAfter(b *mailbox, position uint64) (first *record.BufferedMessage) {
	mb.scanBuffer(b, position, func(buffered *record.BufferedMessage) bool {
		first = buffered
		return false
	})
	return first
}

// A claim says which buffered messages a wait or a start may take.
type claim struct {
	// since is when the claim began. It does not cover a message that had expired by then.
	since int64
	// consumer is that of a wait, and nil for a start. Its messages from Consumer.held_from on
	// are not acknowledged yet, and so do not expire.
	consumer *record.Consumer
	// stays extend the messages. They are those of the wait's instance, or the consumer's if ofProcess is set.
	stays     []*record.Stay
	ofProcess bool
	// instance is that of the wait, if the claim is one subscription's.
	instance uint64
	// after is the last position that came before the claim in the log, or zero if only times count.
	after uint64
	// away, if set, is a gap in the claim. It does not cover a message that came and expired within that.
	away *record.Stay
}

// lastBeforeClaim returns claim.after for a claim that begins now.
func (mb *mailboxTable) lastBeforeClaim(b *mailbox) uint64 {
	if mb.ClockMayStand {
		return b.Last
	}
	return 0
}

// wants reports whether a message has reached neither the process nor, under another process, the instance.
func (c claim) wants(msg *record.Message) bool {
	return !slices.ContainsFunc(msg.Deliveries, func(d *api.Delivery) bool {
		return d.ProcessId == c.consumer.ProcessId || d.InstanceKey == c.instance
	})
}

// expiry returns when a message expires for whoever has the claim.
func (c claim) expiry(buffered *record.BufferedMessage) int64 {
	if c.ofProcess {
		return extendedExpiry(c.consumer, buffered)
	}
	return expiryThrough(c.stays, buffered.ExpiresAt, buffered.TimeToLive)
}

// covers reports whether a message had not expired when the claim began.
func (c claim) covers(buffered *record.BufferedMessage) bool {
	since := c.since
	if buffered.TimeToLive == 0 && c.after != 0 && buffered.Position <= c.after {
		since++ // A running clock would have moved on.
	}
	if c.away != nil && storedAt(buffered) > c.away.Since {
		since = max(since, c.away.Until)
	}
	return buffered.ExpiresAt >= since || isHeld(c.consumer, buffered.Position) || c.expiry(buffered) >= since
}

// earliestExpiry returns a time before which no acknowledged message that the claim covers was to expire.
func (c claim) earliestExpiry(b *mailbox) int64 {
	return earliestReaching(c.stays, c.since, b.LongestLife)
}

func claimedSince(t *record.Subscription) int64 { return t.OpenedAt - t.Lateness - t.Leeway }

// claimOf returns the claim of one subscription.
func (mb *mailboxTable) claimOf(b *mailbox, consumer *record.Consumer, t *record.Subscription) claim {
	return claim{since: claimedSince(t), consumer: consumer, stays: mb.instanceStays(b, consumer, t), instance: t.Instance, after: t.QueuedAfter, away: t.Away}
}

// claimOfProcess returns a claim that covers all that any of a consumer's subscriptions may take.
func claimOfProcess(consumer *record.Consumer) claim {
	return claim{since: claimedSince(consumer.First), consumer: consumer, stays: consumer.Stays, ofProcess: true}
}

// expiryUpTo returns a time by which a message, and all before it in its segment, had expired for whoever has the claim.
func (c claim) expiryUpTo(buffered *record.BufferedMessage) int64 {
	return c.expiry(&record.BufferedMessage{Position: buffered.Position, ExpiresAt: buffered.LatestExpiry, TimeToLive: buffered.SegmentLife})
}

// skipExpired does a binary search from a position to at most last, which is in the segment that follows it. It jumps over
// messages that had all expired before the claim began, and returns the new position and a time by which those had expired.
func (mb *mailboxTable) skipExpired(b *mailbox, position, last uint64, c claim) (_ uint64, expiredAt int64) {
	if from := c.consumer.GetHeldFrom(); from != 0 {
		last = min(last, from-1)
	}
	jumpPast := func(after uint64) bool {
		probe := mb.bufferedAfter(b, after)
		if probe == nil || probe.Position > last || c.expiryUpTo(probe) >= c.since {
			return false
		}
		position = probe.Position
		expiredAt = c.expiryUpTo(probe)
		return true
	}
	if last <= position+shortWalk || !jumpPast(position) || jumpPast(last-1) {
		return position, expiredAt
	}
	for high := last; high > position+shortWalk; {
		if middle := position + (high-position)/2; !jumpPast(middle) {
			high = middle
		}
	}
	return position, expiredAt
}

// nextForWait returns the oldest message that the consumer's process has not taken, and that had not
// expired when a wait opened. It moves the cursor over the messages before that one, so that a deep
// buffer is walked only once.
func (mb *mailboxTable) nextForWait(b *mailbox, consumer *record.Consumer, c claim) (*record.BufferedMessage, *record.Message) {
	// A subscription that was slow to arrive may have a claim to messages that a later one skipped.
	consumer.Cursor, consumer.Skips = rewound(consumer, c.since)
	return mb.walk(b, consumer.Cursor, c, c.wants,
		func(position uint64, expiredAt int64) {
			if expiredAt != 0 {
				recordSkip(consumer, expiredAt)
				noteSkipped(consumer, position)
			}
			consumer.Cursor = position
		})
}

// recordSkip keeps a mark for each of the last few seconds in which skipped messages expired, so that
// a subscription which is a little late moves the cursor back only a little.
func recordSkip(consumer *record.Consumer, expiredAt int64) {
	if n := len(consumer.Skips); n > 0 && expiredAt/second <= consumer.Skips[n-1].Until/second {
		consumer.Skips[n-1].Until = max(consumer.Skips[n-1].Until, expiredAt)
		return
	}
	consumer.Skips = append(consumer.Skips, &record.Skip{After: consumer.Cursor, Until: expiredAt})
	if len(consumer.Skips) > maxSkips {
		consumer.Skips[1].After = consumer.Skips[0].After
		consumer.Skips = consumer.Skips[1:]
	}
}

// rewound returns the cursor and the skips that a consumer had before it first skipped a message that
// was still alive at since.
func rewound(consumer *record.Consumer, since int64) (uint64, []*record.Skip) {
	for n, skip := range consumer.Skips {
		if since <= skip.Until {
			return skip.After, consumer.Skips[:n]
		}
	}
	return consumer.Cursor, consumer.Skips
}

// nextForStart returns the oldest message that may start the consumer's process. It has a cursor of
// its own, because a message that was too old for a wait may still start an instance, and one that
// cannot start any may still go to a wait.
func (mb *mailboxTable) nextForStart(b *mailbox, consumer *record.Consumer) (*record.BufferedMessage, *record.Message) {
	settled, _ := rewound(consumer, consumer.StartedEndedAt)
	consumer.StartCursor = max(consumer.StartCursor, settled)
	return mb.walk(b, consumer.StartCursor, claim{since: consumer.StartedEndedAt, after: consumer.StartedEndedAfter},
		func(msg *record.Message) bool {
			return !takenBy(msg, consumer.ProcessId) && mb.startedBy(msg, consumer.ProcessId) != nil
		},
		func(position uint64, _ int64) { consumer.StartCursor = position })
}

// walk finds the first message after a position that the claim covers and that want accepts. It calls
// passed for what it leaves behind, with the expiry if that was the reason, and zero otherwise.
func (mb *mailboxTable) walk(b *mailbox, position uint64, c claim, want func(*record.Message) bool,
	passed func(position uint64, expiredAt int64)) (found *record.BufferedMessage, msg *record.Message) {
	for more := true; more; {
		last := min(b.Last, (position/segmentLength+1)*segmentLength)
		if to, expiredAt := mb.skipExpired(b, position, last, c); to > position {
			passed(to, expiredAt)
			position = to
		}
		more = false
		mb.scanBuffer(b, position, func(buffered *record.BufferedMessage) bool {
			if buffered.Position > last {
				position = buffered.Position - 1
				more = true
			} else if !c.covers(buffered) {
				passed(buffered.Position, c.expiry(buffered))
			} else if candidate := mb.messageOf(b, buffered); want(candidate) {
				found = buffered
				msg = candidate
			} else {
				passed(buffered.Position, 0)
			}
			return found == nil && !more
		})
	}
	return found, msg
}

func takenBy(msg *record.Message, processID string) bool {
	for _, d := range msg.Deliveries {
		if d.ProcessId == processID {
			return true
		}
	}
	return false
}

// offering reports whether a message is on offer, or in line behind one that is.
func (b *mailbox) offering(msg *record.Message) bool { return b.offerer(msg) != nil }

// offerer returns a consumer for which offering holds, or nil.
func (b *mailbox) offerer(msg *record.Message) *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.OfferedTo != nil && consumer.OfferedPosition <= msg.Position {
			return consumer
		}
	}
	return nil
}

// forgetMessage deletes a message. It reports false if the message may yet be taken, and
// the sweep is to be tried again soon.
func (mb *mailboxTable) forgetMessage(key uint64) bool {
	msg := mb.message(key)
	if msg == nil {
		return true // It has been withdrawn.
	}
	b := mb.loadFor(key, msg)
	if keptUntil := mb.expiryOf(b, msg) + mb.meta.Settings.DedupWindow; keptUntil > mb.meta.Passed {
		mb.sweeps.at(keptUntil, sweepMessage, rows.NumberValue(key)) // It was renewed or extended after this sweep was scheduled.
		return true
	}
	if mb.isReserved(b, msg) {
		mb.sweeps.at(mb.meta.Now+max(mb.meta.Settings.DedupWindow, second), sweepMessage, rows.NumberValue(key))
		return true
	}
	return mb.deleteUnlessOffered(b, key, msg)
}

// deleteUnlessOffered deletes a message, and reports false instead if it may be on its way to a wait or a start.
func (mb *mailboxTable) deleteUnlessOffered(b *mailbox, key uint64, msg *record.Message) bool {
	if b.offering(msg) || b.StartsDue || slices.ContainsFunc(msg.Deliveries, isStarting) {
		return false
	}
	id := &record.KeptID{Key: key, Fingerprint: mb.bufferedWithID(b, msg.MessageId).GetFingerprint()}
	if msg.FirstPosition != 0 || b.Newest.GetMessage() != key {
		mb.rows.Delete(messageIDKey(b, msg.MessageId))
	}
	if msg.FirstPosition != 0 {
		mb.removeBuffered(b, msg.FirstPosition)
	}
	mb.removeBuffered(b, msg.Position)
	id.LastTakenRows = mb.forgetLastTaken(b, msg)
	mb.keepID(id, msg)
	mb.rows.Delete(rows.In(tableMessage).Key(key))
	mb.save(b)
	return true
}

// keepID leaves the id of a message that is being deleted to keptIDs. One that nobody has taken can safely be published again.
func (mb *mailboxTable) keepID(id *record.KeptID, msg *record.Message) {
	if len(msg.Deliveries) == 0 {
		return
	}
	key := id.Key
	for _, d := range msg.Deliveries {
		id.Instances = append(id.Instances, d.InstanceKey)
	}
	if msg.NeedsReceiver {
		mb.keptIDs.keepStatus(id, mb.status(key, msg, mb.meta.Now))
	}
	mb.keptIDs.keep(keptMessageKey(keys.Slot(key), msg.Name, msg.CorrelationKey, msg.MessageId), id, msg.ExpiresAt)
}
