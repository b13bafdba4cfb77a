package messages

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The answer to an offer in its receipt.
//
// The problem: most waits close by taking a message, and the update that says so is one envelope in three. The offer's receipt
// could say it instead. But a receipt can be lost, and the instance may have been erased by the time that the offer is repeated.
//
// The invariant: any other closing is in the outbox until the mailbox has logged it. So if neither has it,
// and the wait is gone, then the wait has taken the message that is on offer to it.
//
// That fails for a stale subscription, whose closing the mailbox has logged and forgotten. So only one that is
// known to be fresh is answered like this; see SuspectStale. It also fails where a shard has lost writes or an instance has been
// set aside, and there the journal decides.

// fitsReceipt reports whether a receipt can stand for the update about a wait that has taken an offer as it arrived, and closed.
func (a *offerTaking) fitsReceipt() bool {
	mw := a.waits
	o := a.envelope.Offer
	// A later wait could not carry the departure to the mailbox, so there must be no acknowledged message for that to extend.
	isAll := len(o.Following) == 0 && len(a.opened) == 0 && (o.IsLast || o.NothingOwed)
	// The mailbox's leader keeps an unsettled receipt back, and the run may be waiting for that mailbox.
	isSettled := len(mw.Cause.Holds) == 0 || !mw.Outbox.Holds.Counts(mw.Cause.Holds[0])
	return o.Subscription.Fresh && isAll && isSettled && !a.instance.IsChunked() // The last is for instances.Table.TookEarly.
}

// OnOfferConfirmed applies a receipt that stands for an update.
func (mb *Mailboxes) OnOfferConfirmed(o *record.Offer, receipt *record.Receipt) {
	if !receipt.GetClosed() {
		return
	}
	update := mb.Updates.New(mb.Turn, record.SubscriptionUpdate{Subscription: o.Subscription, Closed: true, Took: o.Message, TookThrough: o.Position})
	if receipt.LeftAt != 0 {
		update.LeftAt = receipt.LeftAt - receipt.ClockOffset
	}
	mb.SuspectStale(update)
	b := mb.Load(keys.Slot(o.Message), o.Name, o.CorrelationKey, "")
	consumer := b.Consumer(o.ProcessId)
	mb.applyUpdate(b, consumer, update)
	mb.advance(b, consumer)
	mb.Save(b)
}

// completeGone adds to the answer for a wait that is gone what the lost receipt of its offer has said, if there was one.
// The messages behind that offer are unacknowledged until now, so this is also when they are extended.
func (mb *Mailboxes) completeGone(answer *record.SubscriptionUpdate, o *record.OpenOffer) {
	if answer.Gone && o.To.Fresh && !mb.HasLostSince(claimedSince(o.To)) {
		answer.Took = o.Message
		answer.TookThrough = o.Position
		answer.LeftAt = mb.Meta.Now
	}
}
