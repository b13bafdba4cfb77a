package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A mailbox keeps nothing of a closed wait. So if the update about its opening arrives after the one
// about its closing, because it was overtaken or repeated, the consumer queues a stale subscription.
// The next message would remove that, at the cost of one offer, but none may ever come.
//
// One number finds them all. A stale subscription opened no later than some wait that is known to
// have closed, and Meta.closed_through is the latest such time. An opening that is no later than that
// is suspect, and a sweep asks its instance about it. One that arrives in good time costs nothing.

// reviewAfter lets most waits that were suspected wrongly end without being asked.
const reviewAfter = 60 * second

// suspectStale looks at each update that has come through an outbox, and schedules a review if it may
// be stale.
func (mb *mailboxTable) suspectStale(update *record.SubscriptionUpdate) {
	if update.Successor != nil {
		mb.suspectStale(openingOfSuccessor(update))
	}
	switch t := update.Subscription; {
	case update.Closed:
		mb.meta.ClosedThrough = max(mb.meta.ClosedThrough, t.OpenedAt)
	case update.Took != 0:
	// The closing of a wait on this shard may have been a local envelope, which is not seen here.
	case t.OpenedAt <= mb.meta.ClosedThrough || mb.Slots.Contains(keys.Slot(t.Instance)):
		mb.sweeps.at(mb.meta.Now+reviewAfter, sweepSubscription, mb.encode(update))
	}
}

// reviewSubscription sends a subscription that is still queued an offer without a message. Only a
// closed wait answers that.
func (mb *mailboxTable) reviewSubscription(encodedNews []byte) {
	var update record.SubscriptionUpdate
	rows.Decode(encodedNews, &update)
	b := mb.load(keys.SlotOf(mb.Salt, update.CorrelationKey), update.Name, update.CorrelationKey, "")
	if consumer := b.consumer(update.ProcessId); mb.isSubscribed(b, consumer, update.Subscription) || mb.parked(b, consumer, update.Subscription) != nil {
		mb.outbox.send(&record.Envelope{Slot: keys.Slot(update.Subscription.Instance), Offer: &record.Offer{
			Name: update.Name, CorrelationKey: update.CorrelationKey, ProcessId: update.ProcessId, Subscription: update.Subscription,
		}})
	}
}
