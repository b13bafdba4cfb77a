package messages

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Offers beside a consumer's first.
//
// The problem: with one offer in flight, the instances that share a correlation key cost a round trip each. But with
// several, a message whose wait has closed could go on to an instance that has already taken a later one.
//
// The invariant: the messages that are on offer together are all unacknowledged. None was sent after another's
// acknowledgement, so they may be taken in any order. And each is for an instance that waits here only once, so
// a loop still gets its messages in the order in which they were stored.
//
// The steps:
//
//  1. While the first offer is of one such message, each of the next goes to the oldest wait that has no offer.
//  2. When the first is answered, the oldest of the others takes its place.
//  3. A message that is not taken is left behind. No further offer is made until all are answered, and it then goes first.

// MaxBeside bounds those offers, which are all in the mailbox's row.
const MaxBeside = 32

// offerBeside makes the offers that a consumer with an unanswered one can add.
func (mb *Mailboxes) offerBeside(b *mailbox, consumer *record.Consumer) {
	if consumer.OfferedTo == nil {
		return
	}
	last := max(consumer.OfferedThrough, consumer.BesideThrough)
	room := min(b.Last-last, uint64(MaxBeside-len(consumer.Beside)))
	isPlain := consumer.OfferedPosition == consumer.Cursor+1 && consumer.OfferedThrough == consumer.OfferedPosition && consumer.OfferedTo.Once
	if room == 0 || consumer.Queued <= uint64(len(consumer.Beside)) || !isPlain || consumer.LeftBehind || mayOweAcknowledged(consumer) {
		return
	}
	for _, t := range mb.withoutOffer(b, consumer, int(room)) {
		last++
		isOffered := hasOffer(consumer, func(o *record.OpenOffer) bool { return o.To.Instance == t.Instance })
		buffered := mb.bufferedAfter(b, last-1)
		if buffered.GetPosition() != last || !t.Once || isOffered || mb.Meter.Exhausted() {
			return
		}
		msg := mb.messageOf(b, buffered)
		if c := mb.claimOf(b, consumer, t); msg.FirstPosition != 0 || !c.Covers(buffered) || !c.wants(msg) || mb.lastTaken(b, consumer, t) >= last {
			return
		}
		m := mb.offerEnvelope(b, consumer, match{t, buffered, msg}, mb.NextSerial())
		consumer.Beside = append(consumer.Beside, &record.OpenOffer{To: t, Message: buffered.Message, Position: last, Serial: m.Offer.Serial, AfterLoss: m.Offer.AfterLoss})
		consumer.BesideThrough = last
		mb.sendOffer(consumer, m)
	}
}

// withoutOffer returns up to some number of the oldest subscriptions behind the first that have no offer.
func (mb *Mailboxes) withoutOffer(b *mailbox, consumer *record.Consumer, limit int) (found []*record.Subscription) {
	var offered [][]byte
	for _, o := range consumer.Beside {
		offered = append(offered, appendPlace(nil, o.To))
	}
	prefix := b.key.Under(rows.TableMessageSubscription).Text(consumer.ProcessId)
	mb.Rows.Scan(prefix, prefix.End(), func(key, value []byte) bool {
		if !slices.ContainsFunc(offered, func(place []byte) bool { return bytes.Equal(place, key[len(prefix):]) }) {
			found = append(found, rows.Parse[record.Subscription](value))
		}
		return len(found) < limit
	})
	return found
}

// firstOffer returns the consumer's first offer, which must exist, in the form of the others.
func firstOffer(consumer *record.Consumer) *record.OpenOffer {
	return &record.OpenOffer{To: consumer.OfferedTo, Message: consumer.OfferedMessage, Position: consumer.OfferedPosition, Serial: consumer.OfferSerial}
}

// hasOffer reports whether any unanswered offer of a consumer meets a condition.
func hasOffer(consumer *record.Consumer, meets func(*record.OpenOffer) bool) bool {
	return consumer.OfferedTo != nil && (meets(firstOffer(consumer)) || slices.ContainsFunc(consumer.Beside, meets))
}

func answers(update *record.SubscriptionUpdate, o *record.OpenOffer) bool {
	return SameWait(o.To, update.Subscription) && (update.Closed || update.Took == o.Message || update.DeclinedBefore > o.Serial)
}

// endAnsweredOffer ends the offer that an update answers, and reports whether there is one.
func (mb *Mailboxes) endAnsweredOffer(b *mailbox, consumer *record.Consumer, update *record.SubscriptionUpdate) bool {
	if consumer.OfferedTo == nil {
		return false
	}
	if first := firstOffer(consumer); answers(update, first) {
		mb.endOffer(b, consumer, first, update)
		replaceFirstOffer(consumer)
		return true
	}
	n := slices.IndexFunc(consumer.Beside, func(o *record.OpenOffer) bool { return answers(update, o) })
	if n >= 0 {
		mb.endOffer(b, consumer, consumer.Beside[n], update)
		consumer.Beside = slices.Delete(consumer.Beside, n, n+1)
	}
	return n >= 0
}

// replaceFirstOffer puts the oldest of the other offers, if any, in the place of the first.
func replaceFirstOffer(consumer *record.Consumer) {
	var next *record.OpenOffer
	if len(consumer.Beside) > 0 {
		next = consumer.Beside[0]
		consumer.Beside = slices.Delete(consumer.Beside, 0, 1)
		if !consumer.LeftBehind && consumer.Cursor == consumer.OfferedPosition {
			consumer.Cursor = next.Position - 1 // All between the two were taken.
		}
	} else {
		consumer.BesideThrough = 0
		consumer.OfferedAt = 0
	}
	consumer.OfferedTo = next.GetTo()
	consumer.OfferedMessage = next.GetMessage()
	consumer.OfferedPosition = next.GetPosition()
	consumer.OfferedThrough = next.GetPosition()
	consumer.OfferSerial = next.GetSerial()
	consumer.OfferedAfterLoss = next.GetAfterLoss()
	consumer.OfferAwaited = false
	consumer.OfferWithheld = false
}
