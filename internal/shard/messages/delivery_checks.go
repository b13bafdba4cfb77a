package messages

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The problem: an instance's shard can lose the step in which it took a message that was acknowledged long before. Its
// sender has no reason to repeat that message.
//
// The steps, for one batch of a shard's messages at a time, oldest first. No request waits for them.
//
//  1. One envelope goes round the takers in the lost slots, and comes back with the deliveries that their journals
//     lack.
//  2. Once all have answered, those messages join their lines again, in order, and with the expiry that they had.
//
// The sweep's cursor has the batch's first row, and in step 2 also its last message.

// ReviewDeliveries is that sweep. It returns how many messages it has read.
func (mb *CorrelationBuffers) ReviewDeliveries(cursor []byte) int {
	last, from, current := mb.ReadLossCursor(cursor)
	switch {
	case !current:
		return 0
	case last == 0:
		return mb.checkBatch(from)
	default:
		return mb.requeueBatch(from, last)
	}
}

// messagesFrom returns the keys of a batch of messages.
func (mb *CorrelationBuffers) messagesFrom(from rows.Key) (found []uint64) {
	for _, row := range mb.Rows.FirstKeys(from, rows.In(rows.TableMessage).End(), deliveriesPerEnvelope) {
		found = append(found, keys.FromAge(row[1:]))
	}
	return found
}

func (mb *CorrelationBuffers) checkBatch(from rows.Key) (read int) {
	checks := new(record.DeliveryRecords)
	var last uint64
	for _, key := range mb.messagesFrom(from) {
		if read > 0 && (mb.Meter.Exhausted() || len(checks.List) >= deliveriesPerEnvelope) {
			break
		}
		read++
		last = key
		msg := mb.Message(key)
		for _, d := range msg.Deliveries {
			if mb.Slots.Contains(keys.Slot(key)) && mb.isInDoubt(msg, d) {
				checks.List = append(checks.List, deliveryRecordOf(key, msg, d))
			}
		}
	}
	switch {
	case len(checks.List) > 0:
		slices.SortStableFunc(checks.List, func(a, b *record.DeliveryRecord) int {
			return cmp.Compare(a.Delivery.InstanceKey, b.Delivery.InstanceKey)
		})
		checks.Cursor = mb.LossCursor(last, from)
		mb.sendDeliveryChecks(checks)
	case read > 0:
		mb.Sweeps.Soon(state.SweepDeliveryChecks, mb.LossCursor(0, rows.After(RowKey(last))))
	}
	return read
}

func (mb *CorrelationBuffers) sendDeliveryChecks(checks *record.DeliveryRecords) {
	mb.Outbox.Send(&record.Envelope{Slot: keys.Slot(checks.List[0].Delivery.InstanceKey), DeliveryChecks: checks})
}

// OnDeliveryChecks answers for the first of some deliveries, and changes nothing. It first lets the shard announce its
// waits again, so that a message finds its wait and does not start an instance instead.
func (mb *CorrelationBuffers) OnDeliveryChecks(checks *record.DeliveryRecords) state.Result {
	if rows.Number(checks.Cursor) > mb.LatestLoss() || mb.Meta.Losses.GetUnannounced() != nil {
		return state.Result{Provisional: true}
	}
	ack := new(record.Ack)
	rest := checks.List
	for more := true; more; {
		n := 1
		for n < len(rest) && rest[n].Delivery.InstanceKey == rest[0].Delivery.InstanceKey {
			n++
		}
		lost, unread := mb.lookFor(rest[:n])
		mb.Instances.Release()
		ack.LostDeliveries = append(ack.LostDeliveries, lost...)
		ack.UnreadDeliveries = unread
		rest = rest[n:]
		more = len(unread) == 0 && len(rest) > 0 && mb.Slots.Contains(keys.Slot(rest[0].Delivery.InstanceKey)) && !mb.Meter.Exhausted()
	}
	for _, t := range rest {
		ack.UnreadDeliveries = append(ack.UnreadDeliveries, proto.CloneOf(t))
	}
	return state.Result{Ack: ack}
}

// OnDeliveryChecksAnswered takes the answer. It leaves out a message whose repeat has asked too, since that may have been taken again.
func (mb *CorrelationBuffers) OnDeliveryChecksAnswered(checks *record.DeliveryRecords, ack *record.Ack) {
	if _, _, current := mb.ReadLossCursor(checks.Cursor); !current {
		return
	}
	unread := ack.GetUnreadDeliveries()
	for n, t := range ack.GetLostDeliveries() {
		if n > 0 && mb.Meter.Exhausted() {
			unread = slices.Concat(ack.LostDeliveries[n:], unread) // They are asked about again.
			break
		}
		if msg := mb.Message(t.Message); msg != nil && mb.Slots.Contains(keys.Slot(t.Message)) && mb.isInDoubt(msg, t.Delivery) {
			mb.forgetDelivery(msg, t)
		}
	}
	if len(unread) > 0 {
		mb.sendDeliveryChecks(&record.DeliveryRecords{List: unread, Cursor: checks.Cursor})
	} else {
		mb.Sweeps.Soon(state.SweepDeliveryChecks, checks.Cursor)
	}
}

func (mb *CorrelationBuffers) requeueBatch(from rows.Key, last uint64) (read int) {
	for _, key := range mb.messagesFrom(from) {
		if bytes.Compare(RowKey(key), RowKey(last)) > 0 {
			break
		}
		if read > 0 && mb.Meter.Exhausted() {
			mb.Sweeps.Soon(state.SweepDeliveryChecks, mb.LossCursor(last, RowKey(key)))
			return read
		}
		if msg := mb.Message(key); msg.LostByTaker && mb.Slots.Contains(keys.Slot(key)) && !mb.requeue(key, msg) {
			mb.Sweeps.At(mb.Meta.Now, state.SweepDeliveryChecks, mb.LossCursor(last, RowKey(key)))
			return read
		}
		read++
	}
	mb.Sweeps.Soon(state.SweepDeliveryChecks, mb.LossCursor(0, rows.After(RowKey(last))))
	return read
}

// requeue gives a message a second place in its buffer, and reports false if that has to wait. The message counts as
// acknowledged. So one that has expired must not get behind one that a consumer holds, where it would not expire.
func (mb *CorrelationBuffers) requeue(key uint64, msg *record.Message) bool {
	b := mb.loadFor(key, msg)
	hasExpired := isPast(msg, msg.ExpiresAt, mb.Meta.Now)
	holds := func(consumer *record.Consumer) bool { return consumer.AckDelayedFrom != 0 }
	if mb.AwaitsReconciliation() || b.attempting(msg) || hasExpired && slices.ContainsFunc(b.Consumers, holds) {
		return false
	}
	again := proto.CloneOf(mb.bufferedAfter(b, msg.Position-1))
	again.MessageId = msg.MessageId
	again.Renewal = true
	mb.moveToEnd(b, msg)
	msg.LostByTaker = hasExpired // A repeat may still have to renew it.
	mb.Rows.Put(RowKey(key), mb.Encode(msg))
	mb.addBuffered(b, again)
	mb.advanceConsumers(b, key)
	mb.Save(b)
	return true
}
