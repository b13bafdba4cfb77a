package shard

import "github.com/millrace-io/millrace/internal/schema/record"

// An instance can loop on one correlation key and do other work, such as a job, between its waits.
//
// The problem: if messages come faster than that loop goes round, they queue until they expire, although
// each was acknowledged. Holding the acknowledgements, as for a loop that comes straight back, is no remedy.
// Nobody waits while the job runs, the job may take days, and its own worker may be the sender.
//
// The rule: a publication is refused if the loop, at its recent pace, would need more than half the message's
// time to live to come to it. A message that is next in line is never refused.
//
// The steps:
//
//  1. A consumer notes the time and the instance of each offer.
//  2. When that instance has taken the message, has left, and subscribes again, the time since then is one turn of its loop.
//     That includes the way between the two shards, so a longer way refuses more and expires no more.
//  3. The pace is forgotten once the loop has had no offer for paceLife, because it may have ended.
//
// This is an estimate. It cannot protect the messages that come before the first turn has been measured,
// or that wait behind a turn which is much longer than the last ones. A refusal can itself cause such a
// turn, if the sender is the loop's own worker.
const (
	paceLife = 10 * second
	// paceMargin is how much slower the loop may become without losing a message.
	paceMargin = 2
)

// beginTurn notes the offer that a consumer has just made. Most mailboxes get only one message, and store
// nothing for this.
//
// An offer to a wait that the loop has left begins no turn. A repeated opening queues such a wait again,
// and the opening of a wait that has a barrier is repeated as a rule.
func (mb *mailboxTable) beginTurn(b *mailbox, consumer *record.Consumer) {
	if t := consumer.OfferedTo; t.Instance == consumer.LastTaker && t.Wait <= consumer.LeftWait {
		return
	}
	consumer.LeftWait = 0
	if b.Last == 1 {
		return
	}
	if consumer.LastTaker != consumer.OfferedTo.Instance {
		consumer.Pace = 0
	}
	consumer.LastTaker = consumer.OfferedTo.Instance
	consumer.LastOfferedAt = mb.meta.Now
}

// noteDeparture looks at the answer to an offer, to see whether the instance has left for other work.
func noteDeparture(consumer *record.Consumer, answer *record.SubscriptionUpdate) {
	switch {
	case answer.Took == 0 || consumer.LastTaker == 0:
	case answer.Closed && answer.Successor == nil:
		consumer.LeftWait = answer.Subscription.Wait
	default:
		consumer.Pace = 0
	}
}

// measurePace looks at an update to see whether that instance is back. The pace rises at once, and falls slowly.
func (mb *mailboxTable) measurePace(consumer *record.Consumer, update *record.SubscriptionUpdate) {
	t := update.Subscription
	if consumer.LeftWait == 0 || t.Instance != consumer.LastTaker || t.Wait <= consumer.LeftWait {
		return
	}
	consumer.LeftWait = 0
	if turn := mb.meta.Now - consumer.LastOfferedAt; turn <= paceLife {
		consumer.Pace = max(turn, (3*consumer.Pace+turn)/4)
	}
}

// outpacedConsumer returns a consumer whose loop would come too late for a new message, and how long it
// needs until then. It returns nil if there is none.
func (mb *mailboxTable) outpacedConsumer(b *mailbox, timeToLive int64) (_ *record.Consumer, wait int64) {
	for _, consumer := range b.Consumers {
		queued := int64(b.Last - max(consumer.Cursor, consumer.OfferedPosition))
		wait := (queued + 1) * consumer.Pace
		if queued > 0 && paceMargin*wait > timeToLive && mb.meta.Now-consumer.LastOfferedAt <= paceLife {
			return consumer, wait
		}
	}
	return nil, 0
}
