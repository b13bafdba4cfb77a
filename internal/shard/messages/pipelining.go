package messages

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Pipelining: delivery attempts that are in flight together with a consumer's first.
//
// The problem: with one attempt in flight, the instances that share a correlation key cost a round trip each. But with
// several, a message whose wait has closed could go on to an instance that has already taken a later one.
//
// The invariant: the messages that are in flight together are all unacknowledged. None was sent after another's
// acknowledgement, so they may be taken in any order. And each is for an instance that waits here only once, so
// a loop still gets its messages in the order in which they were stored.
//
// The steps:
//
//  1. While the first attempt is of one such message, each of the next goes to the oldest wait that has no attempt in
//     flight.
//  2. When the first is answered, the oldest of the others takes its place.
//  3. A message that is not taken is left behind. No further attempt is made until all are answered, and it then goes
//     first.

// MaxPipelined bounds those attempts, which are all in the correlation buffer's row.
const MaxPipelined = 32

// pipelineAttempts makes the attempts that a consumer with an unanswered one can add.
func (mb *CorrelationBuffers) pipelineAttempts(b *buffer, consumer *record.Consumer) {
	if consumer.AttemptTo == nil {
		return
	}
	last := max(consumer.AttemptThrough, consumer.PipelinedThrough)
	room := min(b.Last-last, uint64(MaxPipelined-len(consumer.Pipelined)))
	isPlain := consumer.AttemptPosition == consumer.Cursor+1 && consumer.AttemptThrough == consumer.AttemptPosition && consumer.AttemptTo.Once
	if room == 0 || consumer.Queued <= uint64(len(consumer.Pipelined)) || !isPlain || consumer.LeftBehind || mayOweAcknowledged(consumer) {
		return
	}
	for _, t := range mb.withoutAttempt(b, consumer, int(room)) {
		last++
		isAttempted := hasAttempt(consumer, func(o *record.PipelinedAttempt) bool { return o.To.Instance == t.Instance })
		buffered := mb.bufferedAfter(b, last-1)
		if buffered.GetPosition() != last || !t.Once || isAttempted || mb.Meter.Exhausted() {
			return
		}
		msg := mb.messageOf(b, buffered)
		if c := mb.claimOf(b, consumer, t); msg.FirstPosition != 0 || !c.Covers(buffered) || !c.wants(msg) || mb.lastTaken(b, consumer, t) >= last {
			return
		}
		m := mb.attemptEnvelope(b, consumer, match{t, buffered, msg}, mb.NextSerial())
		consumer.Pipelined = append(consumer.Pipelined, &record.PipelinedAttempt{To: t, Message: buffered.Message, Position: last, Serial: m.DeliveryAttempt.Serial, AfterLoss: m.DeliveryAttempt.AfterLoss})
		consumer.PipelinedThrough = last
		mb.sendAttempt(consumer, m)
	}
}

// withoutAttempt returns up to some number of the oldest subscriptions behind the first that have no attempt in flight.
func (mb *CorrelationBuffers) withoutAttempt(b *buffer, consumer *record.Consumer, limit int) (found []*record.Subscription) {
	var inFlightAttempt [][]byte
	for _, o := range consumer.Pipelined {
		inFlightAttempt = append(inFlightAttempt, appendPlace(nil, o.To))
	}
	prefix := b.key.Under(rows.TableMessageSubscription).Text(consumer.ProcessId)
	mb.Rows.Scan(prefix, prefix.End(), func(key, value []byte) bool {
		if !slices.ContainsFunc(inFlightAttempt, func(place []byte) bool { return bytes.Equal(place, key[len(prefix):]) }) {
			found = append(found, rows.Parse[record.Subscription](value))
		}
		return len(found) < limit
	})
	return found
}

// firstAttempt returns the consumer's first attempt, which must exist, in the form of the others.
func firstAttempt(consumer *record.Consumer) *record.PipelinedAttempt {
	return &record.PipelinedAttempt{To: consumer.AttemptTo, Message: consumer.AttemptMessage, Position: consumer.AttemptPosition, Serial: consumer.AttemptSerial}
}

// hasAttempt reports whether any unanswered attempt of a consumer meets a condition.
func hasAttempt(consumer *record.Consumer, meets func(*record.PipelinedAttempt) bool) bool {
	return consumer.AttemptTo != nil && (meets(firstAttempt(consumer)) || slices.ContainsFunc(consumer.Pipelined, meets))
}

func answers(update *record.SubscriptionUpdate, o *record.PipelinedAttempt) bool {
	return SameWait(o.To, update.Subscription) && (update.Closed || update.Took == o.Message || update.DeclinedBefore > o.Serial)
}

// endAnsweredAttempt ends the attempt that an update answers, and reports whether there is one.
func (mb *CorrelationBuffers) endAnsweredAttempt(b *buffer, consumer *record.Consumer, update *record.SubscriptionUpdate) bool {
	if consumer.AttemptTo == nil {
		return false
	}
	if first := firstAttempt(consumer); answers(update, first) {
		mb.endAttempt(b, consumer, first, update)
		replaceFirstAttempt(consumer)
		return true
	}
	n := slices.IndexFunc(consumer.Pipelined, func(o *record.PipelinedAttempt) bool { return answers(update, o) })
	if n >= 0 {
		mb.endAttempt(b, consumer, consumer.Pipelined[n], update)
		consumer.Pipelined = slices.Delete(consumer.Pipelined, n, n+1)
	}
	return n >= 0
}

// replaceFirstAttempt puts the oldest of the other attempts, if any, in the place of the first.
func replaceFirstAttempt(consumer *record.Consumer) {
	var next *record.PipelinedAttempt
	if len(consumer.Pipelined) > 0 {
		next = consumer.Pipelined[0]
		consumer.Pipelined = slices.Delete(consumer.Pipelined, 0, 1)
		if !consumer.LeftBehind && consumer.Cursor == consumer.AttemptPosition {
			consumer.Cursor = next.Position - 1 // All between the two were taken.
		}
	} else {
		consumer.PipelinedThrough = 0
		consumer.AttemptedAt = 0
	}
	consumer.AttemptTo = next.GetTo()
	consumer.AttemptMessage = next.GetMessage()
	consumer.AttemptPosition = next.GetPosition()
	consumer.AttemptThrough = next.GetPosition()
	consumer.AttemptSerial = next.GetSerial()
	consumer.AttemptAfterLoss = next.GetAfterLoss()
	consumer.AttemptAwaited = false
	consumer.AttemptWithheld = false
}
