package messages

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

const (
	// shortWalk is how many buffered messages are cheaper to walk over than to search. maxSkips bounds
	// Consumer.skips.
	shortWalk = 32
	maxSkips  = 8
	// SegmentLength is how many positions share a running maximum of their expiries, by which expired messages are
	// jumped over. One message that lives long thus has only the rest of its own segment walked.
	SegmentLength = 2048
)

func bufferedKey(b *buffer, position uint64) rows.Key {
	return b.key.Under(rows.TableBuffered).Number(position)
}

func messageIDKey(b *buffer, id string) rows.Key { return b.key.Under(rows.TableMessageID).Text(id) }

// newestID returns the id of the newest message, which it fills in if the correlation buffer's row has left it out.
func (mb *CorrelationBuffers) newestID(b *buffer) string {
	if b.Newest.MessageId == "" {
		b.Newest.MessageId = mb.Message(b.Newest.Message).MessageId
	}
	return b.Newest.MessageId
}

// bufferedWithID returns the buffered message that has a message id, or nil.
func (mb *CorrelationBuffers) bufferedWithID(b *buffer, id string) *record.BufferedMessage {
	if b.Newest != nil && mb.newestID(b) == id {
		return b.Newest
	}
	if b.OlderCount == 0 {
		return nil
	}
	return rows.Load[record.BufferedMessage](mb.Rows, messageIDKey(b, id))
}

// addBuffered gives a message the next position. The newest message is part of the correlation buffer's row, so
// the one that it displaces gets rows of its own.
func (mb *CorrelationBuffers) addBuffered(b *buffer, buffered *record.BufferedMessage) {
	if older := b.Newest; older != nil {
		id := mb.newestID(b)
		value := mb.Encode(older)
		mb.Rows.Insert(bufferedKey(b, older.Position), value)
		if !older.Renewal { // The id goes on naming the message's first position.
			mb.Rows.Insert(messageIDKey(b, id), value)
		}
		b.OlderCount++
		b.LongestLife = max(b.LongestLife, older.TimeToLive, buffered.TimeToLive)
	}
	b.append(buffered)
}

// append makes a message the newest.
func (b *buffer) append(buffered *record.BufferedMessage) {
	if b.Last == 0 {
		b.FirstMessage = buffered.Message
	}
	if b.Last%SegmentLength == 0 {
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

func (mb *CorrelationBuffers) removeBuffered(b *buffer, position uint64) {
	if b.Newest.GetPosition() == position {
		b.Newest = nil
		return
	}
	if b.OlderCount == 0 {
		panic(fmt.Sprintf("shard: correlation buffer %q/%q has no row to remove for position %d of %d", b.name, b.correlationKey, position, b.Last))
	}
	mb.Rows.Delete(bufferedKey(b, position))
	b.OlderCount--
}

// ScanBuffer visits the buffered messages after a position, in order.
func (mb *CorrelationBuffers) ScanBuffer(b *buffer, afterPosition uint64, visit func(*record.BufferedMessage) bool) {
	more := true
	if b.OlderCount > 0 && (b.Newest == nil || afterPosition+1 < b.Newest.Position) {
		mb.Rows.Scan(bufferedKey(b, afterPosition+1), b.key.Under(rows.TableBuffered).End(), func(_, value []byte) bool {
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

func (mb *CorrelationBuffers) bufferedAfter(b *buffer, position uint64) (first *record.BufferedMessage) {
	mb.ScanBuffer(b, position, func(buffered *record.BufferedMessage) bool {
		first = buffered
		return false
	})
	return first
}

// A Claim says which buffered messages a wait or a start may take.
type Claim struct {
	// Since is when the claim began. It does not cover a message that had expired by then.
	Since int64
	// consumer is that of a wait, and nil for a start. Its messages from Consumer.ack_delayed_from on
	// are not acknowledged yet, and so do not expire.
	consumer *record.Consumer
	// Intervals extend the messages. They are those of the wait's instance, or the consumer's if ofProcess is set.
	Intervals []*record.SubscriptionInterval
	ofProcess bool
	// instance is that of the wait, if the claim is one subscription's.
	instance uint64
	// serial orders Since within its millisecond, where the clock may stand still.
	serial uint64
	// causedBy has the messages in the causal history of the wait or the start.
	causedBy []uint64
	// unextended has those in the causal history of the waits that Intervals are of.
	unextended []uint64
	// away, if set, is a gap in the claim. It does not cover a message that came and expired within that.
	away *record.SubscriptionInterval
}

// wants reports whether a message has reached neither the process nor, under another process, the instance.
func (c Claim) wants(msg *record.Message) bool {
	return !slices.ContainsFunc(msg.Deliveries, func(d *api.Delivery) bool {
		return d.ProcessId == c.consumer.ProcessId || !isStarting(d) && d.InstanceKey == c.instance
	})
}

// expiry returns when a message expires for whoever has the claim.
func (c Claim) expiry(buffered *record.BufferedMessage) int64 {
	if c.ofProcess {
		return extendedExpiry(c.consumer, buffered)
	}
	if buffered.TimeToLive == 0 && slices.Contains(c.unextended, buffered.Message) {
		return buffered.ExpiresAt
	}
	return expiryThrough(c.Intervals, buffered.ExpiresAt, buffered.TimeToLive)
}

// Covers reports whether a message had not expired when the claim began.
func (c Claim) Covers(buffered *record.BufferedMessage) bool {
	if buffered.TimeToLive == 0 && slices.Contains(c.causedBy, buffered.Message) {
		return false
	}
	since := c.Since
	if buffered.TimeToLive == 0 && buffered.StoredSerial != 0 && buffered.StoredSerial <= c.serial {
		since++ // A running clock would have moved on.
	}
	if c.away != nil && storedAt(buffered) > c.away.Since {
		since = max(since, c.away.Until)
	}
	return buffered.ExpiresAt >= since || isAckDelayed(c.consumer, buffered.Position) || c.expiry(buffered) >= since
}

// earliestExpiry returns a time before which no acknowledged message that the claim covers was to expire.
func (c Claim) earliestExpiry(b *buffer) int64 {
	return earliestReaching(c.Intervals, c.Since, b.LongestLife)
}

func claimedSince(t *record.Subscription) int64 { return t.OpenedAt - t.Lateness - t.Leeway }

// claimOf returns the claim of one subscription.
func (mb *CorrelationBuffers) claimOf(b *buffer, consumer *record.Consumer, t *record.Subscription) Claim {
	intervals, unextended := mb.instanceIntervals(b, consumer, t)
	return Claim{
		Since: claimedSince(t), consumer: consumer, Intervals: intervalsAsOf(t, intervals), unextended: unextended,
		instance: t.Instance, serial: t.FromSerial, away: t.Away, causedBy: t.CausedBy,
	}
}

// claimOfProcess returns a claim that covers all that any of a consumer's subscriptions may take. They are queued
// without their leeways, so the first need not have the oldest claim.
func claimOfProcess(consumer *record.Consumer) Claim {
	since := claimedSince(consumer.First)
	if consumer.Queued > 0 {
		since -= max(0, consumer.MaxLeeway-consumer.First.Leeway) + consumer.First.Seniority
	}
	return Claim{Since: since, consumer: consumer, Intervals: consumer.Intervals, ofProcess: true}
}

// expiryUpTo returns a time by which a message, and all before it in its segment, had expired for whoever has the claim.
func (c Claim) expiryUpTo(buffered *record.BufferedMessage) int64 {
	return c.expiry(&record.BufferedMessage{Position: buffered.Position, ExpiresAt: buffered.LatestExpiry, TimeToLive: buffered.SegmentLife})
}

// skipExpired does a binary search from a position to at most last, which is in the segment that follows it. It jumps over
// messages that had all expired before the claim began, and returns the new position and a time by which those had expired.
func (mb *CorrelationBuffers) skipExpired(b *buffer, position, last uint64, c Claim) (_ uint64, expiredAt int64) {
	if from := c.consumer.GetAckDelayedFrom(); from != 0 {
		last = min(last, from-1)
	}
	jumpPast := func(after uint64) bool {
		probe := mb.bufferedAfter(b, after)
		if probe == nil || probe.Position > last || c.expiryUpTo(probe) >= c.Since {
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
func (mb *CorrelationBuffers) nextForWait(b *buffer, consumer *record.Consumer, c Claim) (*record.BufferedMessage, *record.Message) {
	// A subscription that was slow to arrive may have a claim to messages that a later one skipped.
	consumer.Cursor, consumer.Skips = rewound(consumer, c.Since)
	return mb.Walk(b, consumer.Cursor, c, c.wants,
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
	if n := len(consumer.Skips); n > 0 && expiredAt/state.Second <= consumer.Skips[n-1].Until/state.Second {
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
func (mb *CorrelationBuffers) nextForStart(b *buffer, consumer *record.Consumer) (*record.BufferedMessage, *record.Message) {
	settled, _ := rewound(consumer, consumer.StartedEndedAt)
	consumer.StartCursor = max(consumer.StartCursor, settled)
	return mb.Walk(b, consumer.StartCursor, Claim{Since: consumer.StartedEndedAt, serial: consumer.StartedEndedSerial, causedBy: consumer.StartedEndedHistory.GetMessages()},
		func(msg *record.Message) bool {
			if takenBy(msg, consumer.ProcessId) {
				return false
			}
			starts := mb.startedBy(msg, consumer.ProcessId) != nil
			if !starts && api.HasReceivers(msg.Variables) && api.AudienceOf(msg.Variables).Wait(consumer.ProcessId) != nil {
				consumer.LeftForWait = msg.Position
			}
			return starts
		},
		func(position uint64, _ int64) { consumer.StartCursor = position })
}

// Walk finds the first message after a position that the claim covers and that want accepts. It calls
// passed for what it leaves behind, with the expiry if that was the reason, and zero otherwise.
func (mb *CorrelationBuffers) Walk(b *buffer, position uint64, c Claim, want func(*record.Message) bool,
	passed func(position uint64, expiredAt int64)) (found *record.BufferedMessage, msg *record.Message) {
	for more := true; more; {
		last := min(b.Last, (position/SegmentLength+1)*SegmentLength)
		if to, expiredAt := mb.skipExpired(b, position, last, c); to > position {
			passed(to, expiredAt)
			position = to
		}
		more = false
		mb.ScanBuffer(b, position, func(buffered *record.BufferedMessage) bool {
			if buffered.Position > last {
				position = buffered.Position - 1
				more = true
			} else if !c.Covers(buffered) {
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

// attempting reports whether a message is in flight, or in line behind one that is.
func (b *buffer) attempting(msg *record.Message) bool { return b.attemptingConsumer(msg) != nil }

// attemptingConsumer returns a consumer for which attempting holds, or nil.
func (b *buffer) attemptingConsumer(msg *record.Message) *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.AttemptTo != nil && (consumer.AttemptPosition <= msg.Position || consumer.LeftBehind && isAckDelayed(consumer, msg.Position)) {
			return consumer
		}
	}
	return nil
}

// ForgetMessage deletes a message. It reports false if the message may yet be taken, and
// the sweep is to be tried again soon.
func (mb *CorrelationBuffers) ForgetMessage(key uint64) bool {
	msg := mb.Message(key)
	if msg == nil {
		return true // It has been withdrawn.
	}
	b := mb.loadFor(key, msg)
	if keptUntil := mb.DedupEnd(msg.PublishedAt, mb.expiryOf(b, msg, false)); keptUntil > mb.Meta.Passed {
		mb.Sweeps.At(keptUntil, state.SweepMessage, rows.NumberValue(key)) // It was renewed or extended after this sweep was scheduled.
		return true
	}
	if mb.isReserved(b, msg) || mb.isPinned(b, msg) {
		mb.Sweeps.At(mb.Meta.Now+max(mb.Meta.Settings.DedupWindow, state.Second), state.SweepMessage, rows.NumberValue(key))
		return true
	}
	return mb.deleteUnlessInFlight(b, key, msg)
}

// deleteUnlessInFlight deletes a message, and reports false instead if it may be on its way to a wait or a start.
func (mb *CorrelationBuffers) deleteUnlessInFlight(b *buffer, key uint64, msg *record.Message) bool {
	if b.attempting(msg) || b.StartsDue || slices.ContainsFunc(msg.Deliveries, isStarting) {
		return false
	}
	id := &record.KeptID{Key: key, Fingerprint: mb.bufferedWithID(b, msg.MessageId).GetFingerprint()}
	if msg.FirstPosition != 0 || b.Newest.GetMessage() != key {
		mb.Rows.Delete(messageIDKey(b, msg.MessageId))
	}
	if msg.FirstPosition != 0 {
		mb.removeBuffered(b, msg.FirstPosition)
	}
	mb.removeBuffered(b, msg.Position)
	id.LastTakenRows = mb.forgetLastTaken(b, msg)
	mb.keepID(id, msg)
	mb.Rows.Delete(rows.In(rows.TableMessage).Key(key))
	mb.Save(b)
	return true
}

// keepID leaves the id of a message that is being deleted to keptIDs. One that nobody has taken can safely be published again.
func (mb *CorrelationBuffers) keepID(id *record.KeptID, msg *record.Message) {
	if len(msg.Deliveries) == 0 && msg.CopiedUntil == 0 {
		return
	}
	key := id.Key
	id.CopiedUntil = msg.CopiedUntil
	id.Processes = mb.processesOf(msg)
	for _, d := range msg.Deliveries {
		id.Instances = append(id.Instances, d.InstanceKey)
	}
	if msg.NeedsReceiver {
		mb.KeptIDs.KeepStatus(id, mb.Status(key, msg, mb.Meta.Now))
	}
	mb.KeptIDs.Keep(mb.KeptIDs.OfMessage(keys.Slot(key), msg.Name, msg.CorrelationKey, msg.MessageId), id, max(msg.ExpiresAt, msg.CopiedUntil))
}

// A message that has no receiver yet may be for a live instance, and those must go on. So a shard still buffers some
// thousands of small ones on a nearly full disk. MessageOverhead is about what the rows of one take besides its content.
const MaxBufferedWhileFull, MaxMessageWhileFull, MessageOverhead = 4 << 20, 32 << 10, 512

// reserveForMessage reports whether a nearly full disk can spare the room to buffer a message, and counts it if so.
func (mb *CorrelationBuffers) reserveForMessage(op *api.Publish) bool {
	size := int64(MessageOverhead + op.SizeVT())
	if size > MaxMessageWhileFull || mb.Meta.BufferedWhileFull+size > MaxBufferedWhileFull {
		return false
	}
	mb.Meta.BufferedWhileFull += size
	return true
}
