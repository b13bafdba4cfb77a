package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// unheardClaims lists the claims to messages of which their mailboxes may not have heard. It owns tableUnheard.
//
// The problem: a mailbox cannot tell a wait that it has not heard of from no wait at all. A request that opens a wait is held until
// the mailbox has heard, but a timer is not, and a worker or a reader can learn of the wait meanwhile. So on its own the mailbox can
// neither say that a message has expired, nor that a publication has reached all who were waiting for it.
//
// The invariant: a shard has a row for each envelope in its outbox that may be the first news of a claim. A mailbox's
// horizon is the least time among its rows on all shards, and of those shards' own times. The mailbox knows of every claim that began before its horizon.
//
// The steps:
//
//  1. A node that needs a horizon logs a HorizonQuery in every shard. One round of those serves all its requests; see
//     engine/horizon.go. Being logged, a query comes after every entry with an earlier time.
//  2. A message whose time to live is over reads as buffered and overdue. The node then finds the horizon, and
//     logs it in an Expiry. If it lies after the message's expiry, the message reads as expired from then on.
//  3. A publication is marked if any process can wait for its name, as far as its node or its shard knows. Its reply lists
//     the processes that have taken it.
//  4. If one of those that can wait is missing, the node waits until the horizon has passed the publication, and repeats it.
//     The repeat waits for the offers that have been made meanwhile, and so for all that they lead to.
type unheardClaims struct {
	*state
}

// maxHorizonMailboxes bounds the answer to one query.
const maxHorizonMailboxes = 256

// MailboxHash stands for a mailbox in a HorizonQuery. Mailboxes that share one only wait for each other.
func MailboxHash(name, correlationKey string) uint64 {
	return xxhash.Sum64(rows.Key(make([]byte, 0, 128)).Text(name).Text(correlationKey))
}

// unheardKey returns the key of an envelope's row, or nil if it has none. A wait that has taken a message has been heard of,
// and the answer for one that may be forgotten claims nothing.
func unheardKey(m *record.Envelope) rows.Key {
	if update := m.Wait; update != nil && update.Took == 0 && update.AfterLoss == 0 {
		t := update.Subscription
		return rows.In(tableUnheard).Number(MailboxHash(update.Name, update.CorrelationKey)).Time(claimedSince(t)).Key(t.Instance).Number(t.Wait)
	}
	if ended := m.StartedInstanceEnded; ended != nil {
		return rows.In(tableUnheard).Number(MailboxHash(ended.Name, ended.CorrelationKey)).Time(ended.Since).Key(ended.Instance).Number(math.MaxUint64)
	}
	return nil
}

// add is called for each envelope that enters the outbox.
func (uc *unheardClaims) add(m *record.Envelope) {
	if key := unheardKey(m); key != nil {
		uc.rows.Insert(key, []byte{1})
	}
}

// remove is called for each envelope that leaves the outbox.
func (uc *unheardClaims) remove(m *record.Envelope) {
	if key := unheardKey(m); key != nil {
		uc.rows.Delete(key)
	}
}

// horizon answers a query. It reads at most two rows of each mailbox.
func (uc *unheardClaims) horizon(q *record.HorizonQuery) *record.Horizon {
	h := &record.Horizon{Passed: uc.meta.Passed, Now: uc.meta.Now, LastSlot: uc.Slots.Last, LastMailbox: q.LastMailbox}
	rowsOf := func(mailbox uint64) rows.Key { return rows.In(tableUnheard).Number(mailbox) }
	for from := rowsOf(q.FirstMailbox); from != nil; {
		start := from
		from = nil
		uc.rows.Scan(start, rowsOf(q.LastMailbox).End(), func(key, _ []byte) bool {
			mailbox := rows.Number(key[1:])
			listed := len(h.Mailboxes)
			switch {
			case listed > 0 && h.Mailboxes[listed-1] == mailbox:
				if mailbox < q.LastMailbox {
					from = rowsOf(mailbox + 1)
				}
			case listed == maxHorizonMailboxes:
				h.LastMailbox = mailbox - 1
			default:
				h.Mailboxes = append(h.Mailboxes, mailbox)
				h.ClaimedSince = append(h.ClaimedSince, int64(rows.Number(key[9:])))
				return true
			}
			return false
		})
	}
	return h
}

// hasLapsed reports whether a message had expired by some time for all the claims that its mailbox knows of.
func (mb *mailboxTable) hasLapsed(key uint64, msg *record.Message, by int64) bool {
	if !isPast(msg, msg.ExpiresAt, by) {
		return false
	}
	b := mb.loadFor(key, msg)
	return !b.offering(msg) && !b.StartsDue && isPast(msg, max(mb.expiryOf(b, msg), mb.expiryIfSkipped(b, msg)), by)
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

// expire applies an Expiry.
func (mb *mailboxTable) expire(expiry *record.Expiry) Result {
	key := expiry.Message
	msg := mb.message(key)
	if msg == nil {
		return notFound("message", key)
	}
	if !msg.Expired && len(msg.Deliveries) == 0 && mb.hasLapsed(key, msg, expiry.Horizon) {
		msg.Expired = true
		mb.rows.Put(rows.In(tableMessage).Key(key), mb.encode(msg))
	}
	return Result{Message: mb.status(key, msg, mb.meta.Passed)}
}

// publishBeforeHorizon applies a publication, and tells its node if it needs the horizon. The node may have missed a deployment.
func (mb *mailboxTable) publishBeforeHorizon(cmd *record.Command, op *api.Publish) Result {
	cmd.AwaitsHorizon = cmd.AwaitsHorizon || mb.lacksTaker(op.Name, nil)
	result := mb.publish(cmd, op)
	if cmd.AwaitsHorizon && !result.ListsTakers && mb.lacksTaker(op.Name, result.Receipt.GetTakers()) {
		result.Receipt = cmp.Or(result.Receipt, new(record.Receipt))
		result.Receipt.NeedsHorizon = true
	}
	return result
}

// lacksTaker reports whether a process that can wait for a message name is not among some takers.
func (mb *mailboxTable) lacksTaker(name string, takers []string) bool {
	return slices.ContainsFunc(mb.startEvents.catchers(name), func(id string) bool { return !slices.Contains(takers, id) })
}

// Takers returns the receipt of a publication whose barrier has ended. It is for use between commits, and saves
// the commit that a repeat would take.
func (s *Shard) Takers(message uint64) *record.Receipt {
	msg := s.mailboxes.message(message)
	takers := processesOf(msg.GetDeliveries())
	return &record.Receipt{Takers: takers, NeedsHorizon: msg == nil || s.mailboxes.lacksTaker(msg.Name, takers)}
}

func processesOf(deliveries []*api.Delivery) (ids []string) {
	for _, d := range deliveries {
		ids = append(ids, d.ProcessId)
	}
	return ids
}

// takersOf answers a publication that awaits the horizon. The mailbox may have heard of a wait after it had the message.
// It has not delayed the acknowledgement then, so the reply waits here while the message is in line behind an offer.
func (mb *mailboxTable) takersOf(b *mailbox, key uint64, msg *record.Message) Result {
	for _, consumer := range b.Consumers {
		if consumer.OfferedTo != nil && consumer.OfferedPosition <= msg.Position && !takenBy(msg, consumer.ProcessId) {
			return mb.awaitAnswer(b, consumer, key)
		}
	}
	return Result{Key: key, Receipt: &record.Receipt{Takers: processesOf(msg.Deliveries)}}
}
