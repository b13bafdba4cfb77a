package shard

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// outbox sends envelopes, which are the only way in which shards affect each other. It owns
// tableOutbox.
//
// The problem: a step on one shard must have its effect on another exactly once, although leaders
// fail, the network repeats and reorders, and shards split.
//
// The invariant: an envelope is in the outbox from the commit that caused it until the receiver has
// committed it. Receiving it twice is the same as receiving it once.
//
// The steps:
//
//  1. The envelope is written in the same commit as its cause, and listed in Effects.Envelopes.
//  2. The leader sends it to the owner of its slot, again and again until it has a reply.
//  3. The receiver logs and applies it; see shard/receive.go.
//  4. The sender logs a Confirmation, which deletes the row unless a newer envelope has replaced it.
//     If a hold waits for the envelope and its consequences are not in place yet, a Settle takes its place.
//
// Neither side keeps sequence numbers or a channel for the other. Instead each kind of envelope
// states a fact that the receiver's own rows recognize the second time. That costs nothing as shards
// multiply, and a split only has to divide the rows.
//
// A local envelope, one for the shard's own slots, is normally received within the same commit and
// never written.
type outbox struct {
	*state
	holds *holdTable

	// local holds the envelopes that the shard has sent to itself and not yet received.
	local []*record.Envelope
}

// The kinds of outbox row that are looked for by prefix.
const outboxSubscriptionUpdate, outboxBroadcastRequest = 'w', 'a'

// OutboxKey returns the key of an envelope's row. The updates of one wait, or of one interest, share
// a key, so that the latest replaces any that is unconfirmed.
func OutboxKey(m *record.Envelope) []byte { return outboxKey(rows.In(tableOutbox), m) }

func outboxKey(key rows.Key, m *record.Envelope) rows.Key {
	key = key.Slot(m.Slot)
	switch {
	case m.Wait != nil:
		t := m.Wait.Subscription
		key = key.Kind(outboxSubscriptionUpdate).Number(t.Instance).Number(t.Wait)
		if m.Wait.AfterLoss != 0 { // See answerForClosedWait.
			return key.Time(t.OpenedAt)
		}
		return key
	case m.Offer != nil:
		return key.Kind('o').Number(m.Offer.Subscription.Instance).Number(m.Offer.Subscription.Wait).Number(m.Offer.Message)
	case m.Settle != nil:
		return key.Kind('z').Number(m.Settle.Serial)
	case m.StartedInstanceEnded != nil:
		return key.Kind('v').Number(m.StartedInstanceEnded.Instance)
	case m.Interest != nil:
		return key.Kind('i').Slot(m.Interest.FirstSlot).Text(m.Interest.Name)
	case m.Signal != nil:
		return key.Kind('s').Number(m.Signal.Key)
	case m.InstanceQuery != nil:
		return append(key.Kind('q'), m.InstanceQuery.Row...)
	case m.Decide != nil:
		return key.Kind('d').Number(m.Decide.Instance).Number(m.Decide.Wait)
	case m.Erasure != nil:
		return key.Kind('e').Number(m.Erasure.Child).Number(m.Erasure.Parent)
	case m.MessageStart != nil:
		return key.Kind('m').Number(m.MessageStart.Key).Number(m.MessageStart.Definition)
	case m.Call != nil:
		return key.Kind('c').Number(m.Call.Caller.Instance).Number(m.Call.Caller.Wait)
	case m.Child.GetReport() != 0:
		return key.Kind('H').Number(m.Child.Child)
	case m.Child != nil:
		return key.Kind('h').Number(m.Child.Caller.Instance).Number(m.Child.Caller.Wait)
	case m.Throw.GetAboutCall(): // The answer to a late question must not replace that to a question after a later loss.
		return key.Kind('l').Number(m.Throw.Thrower).Number(m.Throw.From).Number(m.Throw.AfterLoss)
	case m.Throw != nil:
		return key.Kind('t').Number(m.Throw.Thrower).Number(m.Throw.Wait).Number(m.Throw.From)
	case m.BroadcastRequest.GetConfirmed():
		return key.Kind('b').Text(m.BroadcastRequest.RequestId)
	case m.BroadcastRequest != nil:
		return key.Kind(outboxBroadcastRequest).Text(m.BroadcastRequest.Name).Text(m.BroadcastRequest.RequestId)
	case m.FanoutResult.Collected:
		return key.Kind('R').Number(m.FanoutResult.Signal).Slot(m.FanoutResult.Reach.FirstSlot).Number(m.FanoutResult.Reach.Newest)
	default:
		return key.Kind('r').Number(m.FanoutResult.Signal).Slot(m.FanoutResult.FirstSlot)
	}
}

// follow sends an envelope as a further link of the present cause.
func (ob *outbox) follow(m *record.Envelope) { ob.sendFor(ob.cause.onward(), m) }

// sendFor sends an envelope with a cause, whose holds then stand until the envelope is settled.
func (ob *outbox) sendFor(c cause, m *record.Envelope) {
	switch {
	case c.late:
		m.Cause = &record.Cause{Holds: c.holds, Links: c.links, From: c.from, Late: true, Thrown: uint64(c.thrown)}
	case len(c.holds) > 0:
		m.Cause = &record.Cause{Holds: c.holds, Links: c.links, Thrown: uint64(c.thrown)}
	}
	ob.send(m)
}

// send queues an envelope. A local one bypasses the outbox, unless a node has to look up its binding.
func (ob *outbox) send(m *record.Envelope) {
	if !ob.Slots.Contains(m.Slot) || m.Binding != nil {
		ob.persist(m)
		return
	}
	if m.Wait != nil {
		ob.withdraw(OutboxKey(m))
	}
	if holds := m.Cause.GetHolds(); len(holds) > 0 {
		m.Serial = ob.nextSerial()
		ob.holds.add(holds)
	}
	ob.local = append(ob.local, m)
}

// persist writes an envelope to the outbox. The row leaves out the variables, which the message's or
// the broadcast's row has.
func (ob *outbox) persist(m *record.Envelope) {
	variables := m.Variables
	following := m.FollowingVariables
	m.Variables = nil
	m.FollowingVariables = nil
	m.Serial = ob.nextSerial()
	ob.holds.add(m.Cause.GetHolds())
	key := outboxKey(rows.In(tableOutbox), m)
	ob.withdraw(key)
	ob.rows.Insert(key, ob.encode(m))
	m.Variables = variables
	m.FollowingVariables = following
	ob.effects.Envelopes = append(ob.effects.Envelopes, m)
}

// persistLocal moves a local envelope to the outbox.
func (ob *outbox) persistLocal(m *record.Envelope) {
	ob.persist(m)
	ob.holds.remove(m.Cause.GetHolds())
}

// withdraw deletes the envelope with an outbox key, if there is one.
func (ob *outbox) withdraw(key []byte) {
	if m := rows.Load[record.Envelope](ob.rows, key); m != nil {
		ob.remove(key, m)
	}
}

// remove deletes the row of an envelope.
func (ob *outbox) remove(key []byte, m *record.Envelope) {
	ob.rows.Delete(key)
	ob.holds.remove(m.Cause.GetHolds())
}

// Confirmation returns what the sender of an envelope is to log once the receiver has committed it.
func Confirmation(m *record.Envelope, receipt *record.Receipt) *record.Confirmation {
	plain := m.Cause == nil && (m.Offer != nil || m.Wait != nil && m.Wait.AskingFamily == 0)
	return &record.Confirmation{OutboxKey: OutboxKey(m), Serial: m.Serial, Receipt: receipt, Plain: plain}
}

// confirm removes an envelope from the outbox, unless its wait is still owed a message. It ignores a confirmation
// that is repeated, or whose envelope has been replaced. tell passes the receipt to the part that sent it.
func (ob *outbox) confirm(c *record.Confirmation, tell func(*record.Envelope, *record.Receipt)) {
	switch row := ob.rows.Get(c.OutboxKey); {
	case row == nil || serialOf(row) != c.Serial:
	case c.Plain:
		ob.rows.Delete(c.OutboxKey)
	default:
		m := rows.Parse[record.Envelope](row)
		if c.Receipt.GetOwed() == nil {
			ob.remove(c.OutboxKey, m)
		}
		tell(m, c.Receipt)
		ob.settleLater(m, c.Receipt.GetUnsettled())
	}
}

// settleLater sends the Settle that takes the place of an envelope, if a hold of its receiver's stands for it.
func (ob *outbox) settleLater(m *record.Envelope, hold uint64) {
	if holds := m.Cause.GetHolds(); hold != 0 && len(holds) > 0 {
		ob.persist(&record.Envelope{Slot: m.Slot, Cause: &record.Cause{Holds: holds}, Settle: &record.Settle{Hold: hold, Serial: m.Serial}})
	}
}

// serialOf reads Envelope.serial from a row of the outbox without decoding the row. At most the slot
// comes before it.
func serialOf(row []byte) uint64 {
	const serialField = 2
	if field, _, size := protowire.ConsumeField(row); field < serialField {
		row = row[size:]
	}
	serial, _ := protowire.ConsumeVarint(row[protowire.SizeTag(serialField):])
	return serial
}

// visit visits the envelopes for some slots, beginning after the outbox key given, if any.
func (ob *outbox) visit(slots keys.Range, afterKey []byte, visit func(*record.Envelope) bool) {
	from := rows.In(tableOutbox).Slot(slots.First)
	if afterKey != nil {
		from = rows.After(afterKey)
	}
	ob.rows.Scan(from, rows.In(tableOutbox).Slot(slots.Last+1), func(_, value []byte) bool { return visit(rows.Parse[record.Envelope](value)) })
}

// visitUpdates visits the first SubscriptionUpdates of an instance for one slot, and returns how many.
func (ob *outbox) visitUpdates(slot uint32, instance uint64, limit int, visit func(*record.Envelope)) (visited int) {
	prefix := rows.In(tableOutbox).Slot(slot).Kind(outboxSubscriptionUpdate).Number(instance)
	ob.rows.Scan(prefix, prefix.End(), func(_, value []byte) bool {
		visit(rows.Parse[record.Envelope](value))
		visited++
		return visited < limit
	})
	return visited
}

// hasRoomToThrow reports whether it has fewer thrown signals of a name than some number and some bytes.
func (ob *outbox) hasRoomToThrow(name string, count, size int) bool {
	thrown := rows.In(tableOutbox).Slot(keys.SlotOf(ob.Salt, name)).Kind(outboxBroadcastRequest).Text(name)
	ob.rows.Scan(thrown, thrown.End(), func(_, envelope []byte) bool {
		count--
		size -= len(envelope)
		return count > 0 && size > 0
	})
	return count > 0 && size > 0
}

// all yields every envelope to a conversion, which may change the outbox meanwhile.
func (ob *outbox) all(yield func(*record.Envelope) bool) {
	for _, key := range ob.rows.FirstKeys(rows.In(tableOutbox), rows.In(tableOutbox).End(), math.MaxInt) {
		if m := rows.Load[record.Envelope](ob.rows, key); m != nil && !yield(m) {
			return
		}
	}
}

// pending returns the envelope that has the outbox key of another, or nil.
func (ob *outbox) pending(like *record.Envelope) *record.Envelope {
	return rows.Load[record.Envelope](ob.rows, OutboxKey(like))
}

// rewrite stores a change to a pending envelope, without sending it anew.
func (ob *outbox) rewrite(m *record.Envelope) { ob.rows.Put(OutboxKey(m), ob.encode(m)) }

// unconfirmed returns the envelope with an outbox key and a serial, or nil if it has been confirmed or replaced.
func (ob *outbox) unconfirmed(key []byte, serial uint64) *record.Envelope {
	if row := ob.rows.Get(key); row != nil && serialOf(row) == serial {
		return rows.Parse[record.Envelope](row)
	}
	return nil
}

// minSeenFor is the least time that a shard remembers a signal or a call, however short the dedup
// window. No copy of an envelope is in flight for so long.
const minSeenFor = int64(time.Hour / time.Millisecond)

// arrivedWith returns the cause of an envelope on the shard that receives it. If the sender holds a reply for it,
// it gets a hold here.
func (ob *outbox) arrivedWith(m *record.Envelope) cause {
	sent := m.Cause
	if sent == nil {
		return ob.unheld()
	}
	c := cause{links: sent.Links, from: ob.meta.Now, late: sent.Late, arrival: ob.moment(), thrown: nameSet(sent.Thrown)}
	if sent.Late {
		c.from = ob.localTime(m, sent.From)
	}
	if len(sent.Holds) > 0 {
		c.holds = []uint64{holdOfEnvelope(m)}
	}
	return c
}
