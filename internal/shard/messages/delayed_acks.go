package messages

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This is the correlation buffer's part of outbox.ReplyBarriers, and of a call tree's unconfirmed waits.
//
// The problem: a message reaches an instance on another shard some time after the correlation buffer has it, and that
// can be any time. A deadline or the sender's next request must not close the wait first.
//
// The invariant: a wait that its correlation buffer has confirmed has no acknowledged message on its way to it.
//
// The steps:
//
//  1. A publication's acknowledgement is delayed for each consumer that has a wait. Those of all later messages
//     are then delayed too (Consumer.ack_delayed_from).
//  2. That ends when the process has taken the message, or the consumer has no wait any more.
//     Until then it does not expire for that process: for its sender, it has not been published yet.
//  3. The attempt is a part of the message's reply barrier, so the publication also waits for the taker's run.
//  4. A correlation buffer refuses further publications while MaxDelayedAcks of them wait for one consumer.
//
// That leaves the messages that were acknowledged before the correlation buffer heard of the wait:
//
//  5. The ack for the wait's update names the oldest of those that it may take. The update is sent again until
//     there is none, and the wait is unconfirmed for that long.

// MaxDelayedAcks is a few attempts' worth, so that only a consumer which is falling behind reaches it.
const MaxDelayedAcks = 4 * (MaxFollowing + 1)

// publicationResult returns the reply to a publication.
func (mb *CorrelationBuffers) publicationResult(b *buffer, buffered *record.BufferedMessage) state.Result {
	key := buffered.Message
	if b.StartsDue && !mb.ContinueMessageStarts(key) {
		return state.PutOff
	}
	oneTaker := len(b.Consumers) == 1 && b.Consumers[0].AttemptMessage == key && !b.Consumers[0].AttemptAwaited && !b.StartsDue
	return state.Result{Key: key, Barrier: key, OneTaker: oneTaker}
}

// Delays reports whether the publication of a message waits for some process to take it. unlogged is as in BarrierIsPending.
func (mb *CorrelationBuffers) Delays(key uint64, unlogged []*record.Confirmation) bool {
	if !mb.Applying {
		mb.Turn++
	}
	// This is asked several times for each message, so the memory of the variables is used again.
	msg := &mb.delayed
	*msg = record.Message{Variables: msg.Variables[:0]}
	row := mb.Rows.Get(rows.In(rows.TableMessage).Key(key))
	rows.Decode(row, msg)
	return row != nil && slices.ContainsFunc(mb.loadFor(key, msg).Consumers, func(consumer *record.Consumer) bool {
		if consumer.AttemptAwaited && consumer.AttemptMessage == key {
			return true
		}
		return isAckDelayed(consumer, msg.Position) && !takenBy(msg, consumer.ProcessId) && !hasTaken(consumer, msg.Position, unlogged)
	})
}

// isAckDelayed reports whether the message at a position is not acknowledged until a consumer has taken it.
func isAckDelayed(consumer *record.Consumer, position uint64) bool {
	return consumer.GetAckDelayedFrom() != 0 && position >= consumer.AckDelayedFrom
}

// isUnacknowledged reports whether a consumer has held a message ever since it was stored. One that a migration has
// handed over may have been acknowledged before that, because another instance of the former process took it.
func isUnacknowledged(consumer *record.Consumer, position uint64) bool {
	return isAckDelayed(consumer, position) && position > consumer.HandedThrough
}

// hasTaken reports whether the ack of a consumer's attempt says that the message at a position was taken.
func hasTaken(consumer *record.Consumer, position uint64, confirmations []*record.Confirmation) bool {
	return slices.ContainsFunc(confirmations, func(c *record.Confirmation) bool {
		return c.Ack.GetTookThrough() >= position && hasAttempt(consumer, func(o *record.PipelinedAttempt) bool {
			attempt := record.DeliveryAttempt{Subscription: o.To, Message: o.Message}
			return o.Position <= position && bytes.Equal(c.OutboxKey, outbox.Key(&record.Envelope{Slot: keys.Slot(o.To.Instance), DeliveryAttempt: &attempt}))
		})
	})
}

// mayOweAcknowledged reports whether a wait of the consumer may yet be offered a message that has
// been acknowledged. A delivery attempt of an unacknowledged message proves that no acknowledged one is left
// before it, unless an older subscription, with a claim to older messages, has arrived since, or
// a skipped message has been revived.
func mayOweAcknowledged(consumer *record.Consumer) bool {
	if consumer.AttemptTo == nil {
		return consumer.Searching
	}
	return !isUnacknowledged(consumer, consumer.AttemptPosition) || !SameWait(consumer.AttemptTo, consumer.First) || consumer.Cursor < consumer.SkippedThrough
}

// ackFor answers an update that asks what its wait is owed. It returns nil if that is nothing.
func (mb *CorrelationBuffers) ackFor(b *buffer, update *record.SubscriptionUpdate) *record.Ack {
	consumer := b.Consumer(update.ProcessId)
	if update.AskingCallTree == 0 || !mayOweAcknowledged(consumer) {
		return nil
	}
	t := mb.findSubscription(b, consumer, update.Subscription)
	if t == nil {
		return nil
	}
	c := mb.claimOf(b, consumer, t)
	cursor, _ := rewound(consumer, claimedSince(t))
	oldest, _ := mb.Walk(b, max(cursor, mb.lastTaken(b, consumer, t)), c, c.wants, func(uint64, int64) {})
	if oldest == nil || isUnacknowledged(consumer, oldest.Position) {
		return nil
	}
	return &record.Ack{Owed: &record.Owed{
		StoredAt: storedAt(oldest), Message: oldest.Message, Consumer: calltrees.ConsumerHash(b.name, b.correlationKey, consumer.ProcessId), AttemptSerial: consumer.AttemptSerial,
		Stalled: consumer.AttemptTo != nil && mb.Meta.Passed > consumer.AttemptedAt+mb.ForAnswer(calltrees.PreemptionTimeout),
	}}
}

// storedAt returns when a message was published or renewed.
func storedAt(buffered *record.BufferedMessage) int64 {
	return buffered.ExpiresAt - buffered.TimeToLive
}

// congestedConsumer returns a consumer that delays as many acknowledgements as it may, or nil.
func (b *buffer) congestedConsumer() *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.AckDelayedFrom != 0 && b.Last-max(consumer.AckDelayedFrom-1, consumer.AttemptPosition) >= MaxDelayedAcks {
			return consumer
		}
	}
	return nil
}

// releasePublications acknowledges the messages that a consumer has delayed. Renewals are never
// refused, so there can be more than it releases here. Their senders are answered when they ask
// again.
func (mb *CorrelationBuffers) releasePublications(b *buffer, consumer *record.Consumer) {
	released := 0
	mb.ScanBuffer(b, max(consumer.AckDelayedFrom-1, consumer.Cursor), func(buffered *record.BufferedMessage) bool {
		mb.Effects.Released = append(mb.Effects.Released, buffered.Message)
		released++
		return released < MaxDelayedAcks+MaxFollowing
	})
	consumer.AckDelayedFrom = 0
}

// Owes reports whether the wait of an update that has been received is still owed a message.
func (mb *CorrelationBuffers) Owes(m *record.Envelope) bool {
	return mb.ackFor(mb.Load(m.Slot, m.Wait.Name, m.Wait.CorrelationKey, ""), m.Wait) != nil
}

// Status describes a message for a client. Only a delivery is final: a correlation buffer cannot know that no wait has
// opened in time, short of asking every shard.
func (mb *CorrelationBuffers) Status(key uint64, msg *record.Message, now int64) *api.MessageStatus {
	status := &api.MessageStatus{
		Key: key, Name: msg.Name, CorrelationKey: msg.CorrelationKey, MessageId: msg.MessageId,
		PublishedAt: msg.PublishedAt, ExpiresAt: msg.ExpiresAt, Deliveries: slices.DeleteFunc(slices.Clone(msg.Deliveries), isStarting),
	}
	switch {
	case len(status.Deliveries) > 0:
		status.State = api.MessageStatus_DELIVERED
		status.Final = true
	case !isPast(msg, msg.ExpiresAt, now):
	case len(msg.Deliveries) > 0 || mb.isClaimed(mb.loadFor(key, msg), msg, now):
		status.Overdue = true
	default:
		status.State = api.MessageStatus_EXPIRED
	}
	return status
}

// isClaimed reports whether a wait or a start that the correlation buffer knows of may take a message after its time to
// live.
func (mb *CorrelationBuffers) isClaimed(b *buffer, msg *record.Message, now int64) bool {
	mb.prolongRefusals(b, now)
	return b.attempting(msg) || b.StartsDue || mb.isReserved(b, msg) || !isPast(msg, mb.expiryOf(b, msg, true), now)
}

// IsInFlight reports whether a delivery attempt of a message has yet to be answered. Its publication may have been
// acknowledged all the same, so a read of its status should wait for that answer.
func (mb *CorrelationBuffers) IsInFlight(key uint64) bool {
	msg := mb.Message(key)
	return msg != nil && slices.ContainsFunc(mb.loadFor(key, msg).Consumers, func(consumer *record.Consumer) bool {
		return hasAttempt(consumer, func(o *record.PipelinedAttempt) bool {
			return o.Position <= msg.Position && msg.Position <= max(o.Position, consumer.AttemptThrough)
		})
	})
}

// Describe returns the status of a message, or nil if nothing is known of it.
func (mb *CorrelationBuffers) Describe(key uint64, now int64) *api.MessageStatus {
	if msg := mb.Message(key); msg != nil {
		return mb.Status(key, msg, now)
	}
	return mb.KeptIDs.Status(key)
}
