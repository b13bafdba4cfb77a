package shard

import (
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The wait of a suspended instance is parked. This file owns tableParked.
//
// The problem: a suspension may last for days. A publication cannot wait for it, and other instances of the process
// should get the message meanwhile. But if none does, the message must still be there at the resumption.
//
// The invariant: a parked subscription is not in its consumer's queue, and has a row here instead. While it has
// a claim to a message, that is not swept, does not read as expired, and starts no other instance for its key.
//
// The steps:
//
//  1. A suspended instance declines an offer, and says that its wait is parked. So it does for its unconfirmed waits.
//  2. At the resumption it announces the wait again, with a higher epoch. That is queued like any subscription
//     that was slow to arrive, and so claims all that it would have.

func parkedPrefix(b *mailbox, processID string) rows.Key {
	return b.key.Under(tableParked).Text(processID)
}

// parked returns a subscription as it was parked, or nil.
func (mb *mailboxTable) parked(b *mailbox, consumer *record.Consumer, t *record.Subscription) *record.Subscription {
	if consumer.Parked == 0 {
		return nil
	}
	return rows.Load[record.Subscription](mb.rows, appendPlace(parkedPrefix(b, consumer.ProcessId), t))
}

func (mb *mailboxTable) park(b *mailbox, consumer *record.Consumer, t *record.Subscription) {
	mb.unpark(b, consumer, t)
	mb.rows.Insert(appendPlace(parkedPrefix(b, consumer.ProcessId), t), mb.encode(t))
	consumer.Parked++
}

func (mb *mailboxTable) unpark(b *mailbox, consumer *record.Consumer, t *record.Subscription) {
	if mb.parked(b, consumer, t) != nil {
		mb.rows.Delete(appendPlace(parkedPrefix(b, consumer.ProcessId), t))
		consumer.Parked--
	}
}

// isReserved reports whether any process has a parked wait that may take a message.
func (mb *mailboxTable) isReserved(b *mailbox, msg *record.Message) bool {
	for _, consumer := range b.Consumers {
		if mb.isReservedFor(b, consumer, msg) {
			return true
		}
	}
	return false
}

// isReservedFor goes by the oldest of a process's parked waits.
func (mb *mailboxTable) isReservedFor(b *mailbox, consumer *record.Consumer, msg *record.Message) bool {
	if consumer.Parked == 0 {
		return false
	}
	all := parkedPrefix(b, consumer.ProcessId)
	c := mb.claimOf(b, consumer, rows.Load[record.Subscription](mb.rows, mb.rows.FirstKeys(all, all.End(), 1)[0]))
	return c.wants(msg) && c.covers(mb.bufferedAfter(b, msg.Position-1))
}
