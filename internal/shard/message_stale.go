package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A mailbox keeps nothing of a closed wait, so news of its opening that comes
// later, overtaken or repeated, puts a ghost in the queue. A message would drive
// it out, at the cost of one offer, but none may ever come.
//
// One number finds them all: a ghost opened no later than some wait that is known
// to have closed. News that comes in good time has not, and costs nothing.

// reviewAfter lets most waits that were suspected wrongly end without being asked.
const reviewAfter = 60 * second

// suspectStale sees the news that has come by way of an outbox.
func (mb *mailboxTable) suspectStale(update *record.SubscriptionUpdate) {
	if update.Successor != nil {
		mb.suspectStale(openingOfSuccessor(update))
	}
	switch t := update.Subscription; {
	case update.Closed:
		mb.meta.ClosedThrough = max(mb.meta.ClosedThrough, t.OpenedAt)
	case update.Took != 0:
	// The closing of a wait on this shard may have passed the outbox by.
	case t.OpenedAt <= mb.meta.ClosedThrough || mb.Slots.Contains(keys.Slot(t.Instance)):
		mb.sweeps.at(mb.meta.Now+reviewAfter, sweepSubscription, mb.encode(update))
	}
}

// reviewSubscription makes a wait that is still queued an offer of nothing, which only a
// closed one answers.
func (mb *mailboxTable) reviewSubscription(encodedNews []byte) {
	var update record.SubscriptionUpdate
	rows.Decode(encodedNews, &update)
	b := mb.load(keys.SlotOf(mb.Salt, update.CorrelationKey), update.Name, update.CorrelationKey, "")
	if mb.isSubscribed(b, b.consumer(update.ProcessId), update.Subscription) {
		mb.outbox.send(&record.Envelope{Slot: keys.Slot(update.Subscription.Instance), Offer: &record.Offer{
			Name: update.Name, CorrelationKey: update.CorrelationKey, ProcessId: update.ProcessId, Subscription: update.Subscription,
		}})
	}
}
