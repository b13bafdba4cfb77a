package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// status describes a message for a client. Only a delivery is final: a mailbox cannot know that no wait has
// opened in time, short of asking every shard.
func (mb *mailboxTable) status(key uint64, msg *record.Message, now int64) *api.MessageStatus {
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

// isClaimed reports whether a wait or a start that the mailbox knows of may take a message after its time to live.
func (mb *mailboxTable) isClaimed(b *mailbox, msg *record.Message, now int64) bool {
	mb.prolongRefusals(b, now)
	return b.offering(msg) || b.StartsDue || mb.isReserved(b, msg) || !isPast(msg, max(mb.expiryOf(b, msg), mb.expiryIfSkipped(b, msg)), now)
}

// expiryIfSkipped is expiryOf for the processes whose cursors have passed a message. A wait whose
// subscription is late moves the cursor back, and may claim the message by an extension.
func (mb *mailboxTable) expiryIfSkipped(b *mailbox, msg *record.Message) (expiry int64) {
	for _, consumer := range b.Consumers {
		if len(consumer.Stays) > 0 && msg.Position <= consumer.Cursor && !takenBy(msg, consumer.ProcessId) {
			expiry = max(expiry, extendedExpiry(consumer, mb.bufferedAfter(b, msg.Position-1)))
		}
	}
	return expiry
}

// IsOnOffer reports whether an offer of a message has yet to be answered. Its publication may have been acknowledged
// all the same, so a read of its status should wait for that answer.
func (mb *mailboxTable) IsOnOffer(key uint64) bool {
	msg := mb.message(key)
	return msg != nil && slices.ContainsFunc(mb.loadFor(key, msg).Consumers, func(consumer *record.Consumer) bool {
		return consumer.OfferedTo != nil && consumer.OfferedPosition <= msg.Position && msg.Position <= consumer.OfferedThrough
	})
}

// describe returns the status of a message, or nil if nothing is known of it.
func (mb *mailboxTable) describe(key uint64, now int64) *api.MessageStatus {
	if msg := mb.message(key); msg != nil {
		return mb.status(key, msg, now)
	}
	return mb.keptIDs.status(key)
}
