package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A mailbox keeps nothing of a closed wait, so news of its opening that comes
// later, overtaken or repeated, puts a ghost in the queue. A message would drive
// it out, at the cost of one offer, but none may ever come.
//
// One number finds them all: a ghost opened no later than some wait that is known
// to have closed. News that comes in good time has not, and costs nothing.

// reviewAfter lets most waits that were suspected wrongly end without being asked.
const reviewAfter = 60 * second

// suspectGhost sees the news that has come by way of an outbox.
func (s *Shard) suspectGhost(news *record.SubscriptionUpdate) {
	if news.Successor != nil {
		s.suspectGhost(openingOfSuccessor(news))
	}
	switch t := news.Subscription; {
	case news.Closed:
		s.meta.ClosedThrough = max(s.meta.ClosedThrough, t.OpenedAt)
	case news.Took != 0:
	// The closing of a wait on this shard may have passed the outbox by.
	case t.OpenedAt <= s.meta.ClosedThrough || s.Slots.Contains(keys.Slot(t.Instance)):
		s.sweepAt(s.meta.Now+reviewAfter, sweepTaker, s.encode(news))
	}
}

// reviewTaker makes a wait that is still queued an offer of nothing, which only a
// closed one answers.
func (s *Shard) reviewTaker(encodedNews []byte) {
	var news record.SubscriptionUpdate
	decode(encodedNews, &news)
	b := s.mailbox(keys.SlotOf(s.Salt, news.CorrelationKey), news.Name, news.CorrelationKey, "")
	if s.queued(b, b.lane(news.ProcessId), news.Subscription) {
		s.post(&record.Envelope{Slot: keys.Slot(news.Subscription.Instance), Offer: &record.Offer{
			Name: news.Name, CorrelationKey: news.CorrelationKey, ProcessId: news.ProcessId, Subscription: news.Subscription,
		}})
	}
}
