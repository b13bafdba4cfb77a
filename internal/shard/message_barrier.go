package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// publicationResult returns the reply to a publication. A publication can meet several barriers, one
// after another, so a reply with a barrier is provisional: the command is repeated to find the next.
func (mb *mailboxTable) publicationResult(cmd *record.Command, b *mailbox, key uint64) Result {
	if b.StartsDue && !mb.continueMessageStarts(key) {
		return putOff
	}
	if !b.HasBarrier && len(cmd.Definitions) == 0 {
		if b.delaysAcks() {
			return Result{Key: key, Barrier: key}
		}
		return Result{Key: key}
	}
	mb.outbox.deliverLocal()
	msg := mb.message(key)
	b = mb.loadFor(key, msg)
	barrier := b.offerWithBarrier(msg.Position)
	if len(msg.Unconfirmed) > 0 || b.delaysAckOf(msg) {
		barrier = key
	}
	for _, d := range msg.Deliveries {
		if mb.startedBy(msg, d.ProcessId) != nil && mb.barriers.blocks(mb.instances.get(d.InstanceKey)) {
			barrier = d.InstanceKey
		}
	}
	return Result{Key: key, Barrier: barrier, Provisional: barrier != 0}
}

// offerWithBarrier returns a message on offer that lies no later than a position, if this mailbox
// has had a subscription with a barrier. Otherwise it returns zero.
func (b *mailbox) offerWithBarrier(position uint64) uint64 {
	for _, consumer := range b.Consumers {
		if b.HasBarrier && consumer.OfferedTo != nil && consumer.OfferedPosition <= position {
			return consumer.OfferedMessage
		}
	}
	return 0
}

// barrierStands reports whether the barrier that is named by a message's key still stands.
func (mb *mailboxTable) barrierStands(key uint64) bool {
	msg := mb.message(key)
	if msg == nil {
		return false
	}
	b := mb.loadFor(key, msg)
	offeredWithBarrier := slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool {
		return consumer.OfferedMessage == key && (b.HasBarrier || consumer.OfferAwaited)
	})
	return len(msg.Unconfirmed) > 0 || offeredWithBarrier || b.delaysAckOf(msg)
}

// awaitConfirmation makes a message's barrier stand until its offer to a subscription is confirmed.
func (mb *mailboxTable) awaitConfirmation(key uint64, msg *record.Message, t *record.Subscription) {
	if !slices.ContainsFunc(msg.Unconfirmed, func(u *record.Subscription) bool { return sameWait(t, u) }) {
		msg.Unconfirmed = append(msg.Unconfirmed, t)
		mb.rows.Put(rows.In(tableMessage).Key(key), mb.encode(msg))
	}
}

// onOfferConfirmed ends what awaitConfirmation began.
func (mb *mailboxTable) onOfferConfirmed(o *record.Offer) {
	if msg := mb.message(o.Message); msg != nil {
		msg.Unconfirmed = slices.DeleteFunc(msg.Unconfirmed, func(t *record.Subscription) bool { return sameWait(t, o.Subscription) })
		mb.rows.Put(rows.In(tableMessage).Key(o.Message), mb.encode(msg))
	}
	mb.effects.Released = append(mb.effects.Released, o.Message)
}
