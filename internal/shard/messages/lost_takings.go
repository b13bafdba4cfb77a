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
//  1. One envelope goes round the takers in the lost slots, and comes back with the takings that their journals lack.
//  2. Once all have answered, those messages join their lines again, in order, and with the expiry that they had.
//
// The sweep's cursor has the batch's first row, and in step 2 also its last message.

// ReviewDeliveries is that sweep. It returns how many messages it has read.
func (mb *Mailboxes) ReviewDeliveries(cursor []byte) int {
	last, from, current := mb.ReadLossCursor(cursor)
	switch {
	case !current:
		return 0
	case last == 0:
		return mb.doubtBatch(from)
	default:
		return mb.requeueBatch(from, last)
	}
}

// messagesFrom returns the keys of a batch of messages.
func (mb *Mailboxes) messagesFrom(from rows.Key) (found []uint64) {
	for _, row := range mb.Rows.FirstKeys(from, rows.In(rows.TableMessage).End(), takingsPerEnvelope) {
		found = append(found, keys.FromAge(row[1:]))
	}
	return found
}

func (mb *Mailboxes) doubtBatch(from rows.Key) (read int) {
	doubts := new(record.Takings)
	var last uint64
	for _, key := range mb.messagesFrom(from) {
		if read > 0 && (mb.Meter.Exhausted() || len(doubts.List) >= takingsPerEnvelope) {
			break
		}
		read++
		last = key
		msg := mb.Message(key)
		for _, d := range msg.Deliveries {
			if mb.Slots.Contains(keys.Slot(key)) && mb.isInDoubt(msg, d) {
				doubts.List = append(doubts.List, takingOf(key, msg, d))
			}
		}
	}
	switch {
	case len(doubts.List) > 0:
		slices.SortStableFunc(doubts.List, func(a, b *record.Taking) int { return cmp.Compare(a.Delivery.InstanceKey, b.Delivery.InstanceKey) })
		doubts.Cursor = mb.LossCursor(last, from)
		mb.sendDoubts(doubts)
	case read > 0:
		mb.Sweeps.Soon(state.SweepDoubts, mb.LossCursor(0, rows.After(RowKey(last))))
	}
	return read
}

func (mb *Mailboxes) sendDoubts(doubts *record.Takings) {
	mb.Outbox.Send(&record.Envelope{Slot: keys.Slot(doubts.List[0].Delivery.InstanceKey), Doubts: doubts})
}

// OnDoubts answers for the first of some takings, and changes nothing. It first lets the shard announce its waits again,
// so that a message finds its wait and does not start an instance instead.
func (mb *Mailboxes) OnDoubts(doubts *record.Takings) state.Result {
	if rows.Number(doubts.Cursor) > mb.LatestLoss() || mb.Meta.Losses.GetUnannounced() != nil {
		return state.Result{Provisional: true}
	}
	receipt := new(record.Receipt)
	rest := doubts.List
	for more := true; more; {
		n := 1
		for n < len(rest) && rest[n].Delivery.InstanceKey == rest[0].Delivery.InstanceKey {
			n++
		}
		lost, unread := mb.lookFor(rest[:n])
		mb.Instances.Release()
		receipt.LostTakings = append(receipt.LostTakings, lost...)
		receipt.UnreadTakings = unread
		rest = rest[n:]
		more = len(unread) == 0 && len(rest) > 0 && mb.Slots.Contains(keys.Slot(rest[0].Delivery.InstanceKey)) && !mb.Meter.Exhausted()
	}
	for _, t := range rest {
		receipt.UnreadTakings = append(receipt.UnreadTakings, proto.CloneOf(t))
	}
	return state.Result{Receipt: receipt}
}

// OnDoubtsAnswered takes the answer. It leaves out a message whose repeat has asked too, since that may have been taken again.
func (mb *Mailboxes) OnDoubtsAnswered(doubts *record.Takings, receipt *record.Receipt) {
	if _, _, current := mb.ReadLossCursor(doubts.Cursor); !current {
		return
	}
	unread := receipt.GetUnreadTakings()
	for n, t := range receipt.GetLostTakings() {
		if n > 0 && mb.Meter.Exhausted() {
			unread = slices.Concat(receipt.LostTakings[n:], unread) // They are asked about again.
			break
		}
		if msg := mb.Message(t.Message); msg != nil && mb.Slots.Contains(keys.Slot(t.Message)) && mb.isInDoubt(msg, t.Delivery) {
			mb.forgetTaking(msg, t)
		}
	}
	if len(unread) > 0 {
		mb.sendDoubts(&record.Takings{List: unread, Cursor: doubts.Cursor})
	} else {
		mb.Sweeps.Soon(state.SweepDoubts, doubts.Cursor)
	}
}

func (mb *Mailboxes) requeueBatch(from rows.Key, last uint64) (read int) {
	for _, key := range mb.messagesFrom(from) {
		if bytes.Compare(RowKey(key), RowKey(last)) > 0 {
			break
		}
		if read > 0 && mb.Meter.Exhausted() {
			mb.Sweeps.Soon(state.SweepDoubts, mb.LossCursor(last, RowKey(key)))
			return read
		}
		if msg := mb.Message(key); msg.LostByTaker && mb.Slots.Contains(keys.Slot(key)) && !mb.requeue(key, msg) {
			mb.Sweeps.At(mb.Meta.Now, state.SweepDoubts, mb.LossCursor(last, RowKey(key)))
			return read
		}
		read++
	}
	mb.Sweeps.Soon(state.SweepDoubts, mb.LossCursor(0, rows.After(RowKey(last))))
	return read
}

// requeue gives a message a second place in its buffer, and reports false if that has to wait. The message counts as
// acknowledged. So one that has expired must not get behind one that a consumer holds, where it would not expire.
func (mb *Mailboxes) requeue(key uint64, msg *record.Message) bool {
	b := mb.loadFor(key, msg)
	hasExpired := isPast(msg, msg.ExpiresAt, mb.Meta.Now)
	holds := func(consumer *record.Consumer) bool { return consumer.HeldFrom != 0 }
	if mb.awaitsRecall() || b.offering(msg) || hasExpired && slices.ContainsFunc(b.Consumers, holds) {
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
