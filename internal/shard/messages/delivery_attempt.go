package messages

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// An instance that loops on one correlation key must not pay a round trip between two shards for each
// message. It must also take the messages in order, which several attempts in flight at once could not
// ensure. So one attempt carries a run of messages:
//
//  1. The correlation buffer offers its next message to its first subscription. If that wait stays open, or may
//     be followed at once by another, the attempt also carries the next messages, in order.
//  2. The wait takes the first. For as long as the instance is then waiting at the same correlation buffer
//     again, it takes the next, in a step of its own. The correlation buffer never learns of the waits in
//     between.
//  3. The answer lists what was taken, which with what was passed over is the beginning of the run, and names the wait
//     with which the instance has come back. The rest of the run is offered again.
//
// The length of a run follows what the last one delivered, so that little is sent in vain to an
// instance that could come back but does not.
const (
	MaxFollowing      = 511
	maxFollowingBytes = 256 << 10
	followingGrowth   = 4
)

// attempt sends a message, and perhaps those after it, to a subscription.
func (mb *CorrelationBuffers) attempt(b *buffer, consumer *record.Consumer, next match) {
	t := next.subscription
	buffered := next.buffered
	if consumer.AttemptTo != nil {
		panic(fmt.Sprintf("shard: message %d is offered to %q while message %d still is", buffered.Message, consumer.ProcessId, consumer.AttemptMessage))
	}
	consumer.AttemptTo = t
	consumer.AttemptMessage = buffered.Message
	consumer.AttemptPosition = buffered.Position
	consumer.AttemptThrough = buffered.Position
	consumer.AttemptSerial = mb.NextSerial()
	consumer.AttemptAfterLoss = mb.LatestLoss()
	consumer.AttemptedAt = mb.Meta.Now
	consumer.AttemptWithheld = b.mayHaveOlderRelative(t)
	if !consumer.AttemptWithheld {
		mb.sendFirstAttempt(b, consumer, next)
	}
}

// inFlightAttempt returns what a consumer's first attempt, which must exist, was made of.
func (mb *CorrelationBuffers) inFlightAttempt(b *buffer, consumer *record.Consumer) match {
	return match{consumer.AttemptTo, mb.bufferedAfter(b, consumer.AttemptPosition-1), mb.Message(consumer.AttemptMessage)}
}

func (mb *CorrelationBuffers) sendFirstAttempt(b *buffer, consumer *record.Consumer, next match) {
	t := next.subscription
	consumer.AttemptWithheld = false
	m := mb.attemptEnvelope(b, consumer, next, consumer.AttemptSerial)
	mayPassOver := t.TakenBefore != 0 && api.HasReceivers(m.Variables)
	if (t.Returns || t.StaysOpen) && !t.Once || mayPassOver {
		mb.addFollowing(b, consumer, m)
	}
	if following := m.DeliveryAttempt.Following; len(following) > 0 {
		consumer.AttemptThrough = following[len(following)-1].Position
	}
	mb.sendAttempt(consumer, m)
}

func (mb *CorrelationBuffers) attemptEnvelope(b *buffer, consumer *record.Consumer, next match, serial uint64) *record.Envelope {
	attempt := mb.Attempts.New(mb.Turn, record.DeliveryAttempt{
		Name: b.name, CorrelationKey: b.correlationKey, ProcessId: consumer.ProcessId, Subscription: next.subscription,
		Message: next.buffered.Message, MessageId: next.message.MessageId, Position: next.buffered.Position, StoredAt: storedAt(next.buffered),
		HasTimeToLive: next.buffered.TimeToLive > 0, StoredSerial: next.buffered.StoredSerial,
		Serial: serial, AckDelayedFrom: consumer.AckDelayedFrom, HandedThrough: consumer.HandedThrough,
		NothingOwed: !mayOweAcknowledged(consumer), AfterLoss: mb.LatestLoss(),
	})
	return mb.Envelopes.New(mb.Turn, record.Envelope{Slot: keys.Slot(next.subscription.Instance), Variables: next.message.Variables, DeliveryAttempt: attempt})
}

// sendAttempt makes a delivery attempt a part of the reply barriers of its unacknowledged messages.
func (mb *CorrelationBuffers) sendAttempt(consumer *record.Consumer, m *record.Envelope) {
	var publications state.CausalContext
	include := func(message, position uint64) {
		if isAckDelayed(consumer, position) {
			publications.Barriers = append(publications.Barriers, message)
		}
	}
	include(m.DeliveryAttempt.Message, m.DeliveryAttempt.Position)
	for _, next := range m.DeliveryAttempt.Following {
		include(next.Message, next.Position)
	}
	if mb.LatestLoss() != 0 {
		// This may replace the same attempt with a longer run, which the instance may have taken.
		replaced := mb.Outbox.Pending(m).GetCausal().GetBarriers()
		publications.Barriers = slices.Compact(slices.Sorted(slices.Values(append(publications.Barriers, replaced...))))
	}
	mb.Outbox.SendFor(publications, m)
}

// addFollowing adds to a delivery attempt the messages after its first. It leaves one for each other
// subscription in the queue.
func (mb *CorrelationBuffers) addFollowing(b *buffer, consumer *record.Consumer, m *record.Envelope) {
	o := m.DeliveryAttempt
	behind := b.Last - o.Position
	if behind <= consumer.Queued {
		return
	}
	limit := int(min(behind-consumer.Queued, MaxFollowing, followingGrowth*uint64(consumer.LastFollowing+1)))
	c := mb.claimOf(b, consumer, o.Subscription)
	size := 0
	mb.ScanBuffer(b, o.Position, func(buffered *record.BufferedMessage) bool {
		if !c.Covers(buffered) || buffered.Renewal && carries(o, buffered.Message) {
			return false
		}
		msg := mb.messageOf(b, buffered)
		size += len(msg.Variables)
		if !c.wants(msg) || size > maxFollowingBytes {
			return false
		}
		o.Following = append(o.Following, &record.FollowingMessage{
			Message: buffered.Message, MessageId: msg.MessageId, Position: buffered.Position, StoredAt: storedAt(buffered),
			HasTimeToLive: buffered.TimeToLive > 0, StoredSerial: buffered.StoredSerial,
		})
		m.FollowingVariables = append(m.FollowingVariables, msg.Variables)
		return len(o.Following) < limit
	})
}

func carries(o *record.DeliveryAttempt, message uint64) bool {
	return o.Message == message || slices.ContainsFunc(o.Following, func(f *record.FollowingMessage) bool { return f.Message == message })
}

// Several instances of one process can wait at one correlation buffer.
//
// The problem: a message can be extended for one of them and have expired for another, which skips it and
// takes a later one. An outage can even hide the intervals of the first until afterwards. The skipped
// message must still be delivered, but not to the instance that has overtaken it.
//
// The steps:
//
//  1. A consumer keeps a row for each instance that takes one of several messages, with the
//     last position taken. The row is deleted together with the message at that position, unless
//     the correlation buffer has others, which may be older. It then stays for as long as the instance is kept.
//  2. A departure that extends skipped messages moves the cursor back to them (ttl_extension.go).
//  3. If the first subscription has overtaken the message at the cursor, or has no claim to it, the cursor
//     stays there. The attempt then goes to the first subscription that may take a skipped message. If none may, it
//     is for a later message, so the other instances are not held up.
//  4. An instance that may take none of the skipped messages does not extend them. They therefore expire,
//     and free the cursor, once those that could take them stay away.

// SearchPage is how many subscriptions a search of the queue reads between two looks at the meter.
const SearchPage = 128

// A match is a message and the subscription to which it is to be offered. It has no message if there is none.
type match struct {
	subscription *record.Subscription
	buffered     *record.BufferedMessage
	message      *record.Message
}

// nextMatch chooses the next attempt of a consumer that has a subscription.
func (mb *CorrelationBuffers) nextMatch(b *buffer, consumer *record.Consumer) match {
	first := consumer.First
	oldest, msg := mb.nextForWait(b, consumer, claimOfProcess(consumer))
	if oldest == nil {
		return match{}
	}
	c := mb.claimOf(b, consumer, first)
	last := mb.lastTaken(b, consumer, first)
	if last < oldest.Position && c.Covers(oldest) && c.wants(msg) {
		return match{first, oldest, msg}
	}

	searchedAfter := max(last, consumer.Cursor)
	// A message that the instance has taken under another process is skipped too, and left to the other subscriptions.
	var isLeftToOthers bool
	wants := func(msg *record.Message) bool {
		isLeftToOthers = !c.wants(msg) && !takenBy(msg, consumer.ProcessId)
		return c.wants(msg)
	}
	buffered, msg := mb.Walk(b, searchedAfter, c, wants, func(position uint64, expiredAt int64) {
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
// continues it, for which pending is any message of the correlation buffer.
func (mb *CorrelationBuffers) searchQueue(b *buffer, consumer *record.Consumer, searchedAfter, pending uint64) match {
	for {
		page := mb.unsearched(b, consumer)
		for _, t := range page {
			if m := mb.skippedMatch(b, consumer, t, searchedAfter); m.buffered != nil {
				return m
			}
			consumer.SearchFrom = rows.After(appendPlace(nil, t))
		}
		if len(page) < SearchPage {
			return match{}
		}
		if mb.Meter.Exhausted() {
			consumer.Searching = true
			mb.putOffStarts(b, pending)
			return match{}
		}
	}
}

// skippedMatch finds the oldest skipped message that a subscription behind the first may take.
func (mb *CorrelationBuffers) skippedMatch(b *buffer, consumer *record.Consumer, t *record.Subscription, searchedAfter uint64) match {
	after := max(mb.lastTaken(b, consumer, t), consumer.Cursor)
	if after >= consumer.SkippedThrough {
		return match{}
	}
	c := mb.claimOf(b, consumer, t)
	if len(c.Intervals) == 0 && after >= searchedAfter && len(consumer.First.CausedBy) == 0 && consumer.First.Away == nil && c.Since >= claimedSince(consumer.First) {
		return match{} // The first subscription may take all that t may.
	}
	buffered, msg := mb.Walk(b, after, c, c.wants, func(uint64, int64) {})
	if buffered == nil || buffered.Position > consumer.SkippedThrough {
		return match{}
	}
	return match{t, buffered, msg}
}

// unsearched returns the next page of the subscriptions that searchQueue has not ruled out, in order.
func (mb *CorrelationBuffers) unsearched(b *buffer, consumer *record.Consumer) (page []*record.Subscription) {
	prefix := b.key.Under(rows.TableMessageSubscription).Text(consumer.ProcessId)
	mb.Rows.Scan(slices.Concat(prefix, consumer.SearchFrom), prefix.End(), func(_, value []byte) bool {
		t := new(record.Subscription)
		rows.Decode(value, t)
		page = append(page, t)
		return len(page) < SearchPage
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

// lastTakenKey includes the first message, because a row can outlast its correlation buffer, and the positions of the
// next begin again.
func lastTakenKey(b *buffer, consumer *record.Consumer, instance uint64) rows.Key {
	return b.key.Under(rows.TableLastTaken).Text(consumer.ProcessId).Key(instance).Key(b.FirstMessage)
}

// lastTaken returns a position up to which a subscription may be offered no message, because its instance may have taken a later one.
func (mb *CorrelationBuffers) lastTaken(b *buffer, consumer *record.Consumer, t *record.Subscription) uint64 {
	if consumer.SkippedThrough == 0 {
		return 0 // No message has been overtaken.
	}
	return max(t.TakenBefore, mb.recordedTaken(b, consumer, t.Instance))
}

// recordedTaken returns the position in an instance's row, or zero if it has none.
func (mb *CorrelationBuffers) recordedTaken(b *buffer, consumer *record.Consumer, instance uint64) uint64 {
	if row := mb.Rows.Get(lastTakenKey(b, consumer, instance)); row != nil {
		return rows.Number(row)
	}
	return 0
}

// noteTaken records that an instance has taken the message at a position. A correlation buffer's only message overtakes
// nothing, and its own row says who has had it.
func (mb *CorrelationBuffers) noteTaken(b *buffer, consumer *record.Consumer, instance, position uint64) {
	if b.OlderCount > 0 {
		mb.Rows.Put(lastTakenKey(b, consumer, instance), rows.NumberValue(position))
	}
}

// noteStarted records that the message at a position has started an instance. That instance has overtaken
// the earlier messages which could not start it, such as those from before its process was deployed, unless one is for its waits.
func (mb *CorrelationBuffers) noteStarted(b *buffer, consumer *record.Consumer, instance, position uint64) {
	if consumer.LeftForWait > consumer.Cursor {
		return
	}
	mb.noteTaken(b, consumer, instance, position)
	if consumer.Cursor < position {
		noteSkipped(consumer, position-1)
	}
}

// forgetLastTaken deletes the rows that name a message which has just left the buffer. If any other message is
// left, it returns their keys instead.
func (mb *CorrelationBuffers) forgetLastTaken(b *buffer, msg *record.Message) (kept [][]byte) {
	for _, delivery := range msg.Deliveries {
		consumer := b.Consumer(delivery.ProcessId)
		last := mb.recordedTaken(b, consumer, delivery.InstanceKey)
		switch key := lastTakenKey(b, consumer, delivery.InstanceKey); {
		case last == 0 || last != msg.Position && last != msg.FirstPosition:
		case b.Newest == nil && b.OlderCount == 0:
			mb.Rows.Delete(key)
		default:
			kept = append(kept, bytes.Clone(key))
		}
	}
	return kept
}

// DeleteLastTaken deletes a row that forgetLastTaken has returned.
func (mb *CorrelationBuffers) DeleteLastTaken(row []byte) { mb.Rows.Delete(row) }
