package shard

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Envelopes is the one way in which shards affect each other. It is written to the
// outbox in the same commit as its cause, and the leader sends it until a
// Confirmation is logged.
//
// Neither side keeps anything for the other: no sequence numbers, no channel.
// Instead each kind of mail states a fact that the receiver's own rows recognise
// the second time. That costs nothing as shards multiply, and a split has only to
// part the rows.
type outbox struct {
	*state
	instances *instanceTable
	mailboxes *mailboxTable
	inbox     *inbox
	barriers  *ackBarriers

	// local holds the envelopes that the shard has sent to itself and not yet received.
	local []*record.Envelope
	// localQuota is how many more of those the current commit may receive.
	localQuota int
}

// localEnvelopesPerCommit ends a chain of mail that a shard sends itself, such as an
// instance looping through a deep buffer. The rest goes round by the outbox.
const localEnvelopesPerCommit = 4096

// The kinds of outbox row that are looked for by prefix.
const outboxSubscriptionUpdate, outboxBroadcastRequest = 'w', 'a'

// OutboxKey returns where a mail waits. News of one wait or one interest shares a
// key, so that the latest replaces what has not been confirmed.
func OutboxKey(m *record.Envelope) []byte { return outboxKey(rows.In(tableOutbox), m) }

func outboxKey(key rows.Key, m *record.Envelope) rows.Key {
	key = key.Slot(m.Slot)
	switch {
	case m.Wait != nil:
		return key.Kind(outboxSubscriptionUpdate).Number(m.Wait.Subscription.Instance).Number(m.Wait.Subscription.Wait)
	case m.Offer != nil:
		return key.Kind('o').Number(m.Offer.Subscription.Instance).Number(m.Offer.Subscription.Wait).Number(m.Offer.Message)
	case m.StartedInstanceEnded != nil:
		return key.Kind('v').Number(m.StartedInstanceEnded.Instance)
	case m.Interest != nil:
		return key.Kind('i').Slot(m.Interest.FirstSlot).Text(m.Interest.Name)
	case m.Signal != nil:
		return key.Kind('s').Number(m.Signal.Key)
	case m.Decide != nil:
		return key.Kind('d').Number(m.Decide.Instance).Number(m.Decide.Wait)
	case m.Call != nil:
		return key.Kind('c').Number(m.Call.Caller.Instance).Number(m.Call.Caller.Wait)
	case m.Child != nil:
		return key.Kind('h').Number(m.Child.Caller.Instance).Number(m.Child.Caller.Wait)
	case m.Throw != nil:
		return key.Kind('t').Number(m.Throw.Thrower).Number(m.Throw.Wait).Number(m.Throw.From)
	case m.BroadcastRequest != nil:
		return key.Kind(outboxBroadcastRequest).Text(m.BroadcastRequest.Name).Text(m.BroadcastRequest.RequestId)
	default:
		return key.Kind('r').Number(m.Reached.Signal).Slot(m.Reached.FirstSlot)
	}
}

// send takes mail for this shard past the outbox, unless a node has to look up its binding.
func (ob *outbox) send(m *record.Envelope) {
	if ob.Slots.Contains(m.Slot) && m.Binding == nil {
		ob.local = append(ob.local, m)
	} else {
		ob.persist(m)
	}
}

func (ob *outbox) persist(m *record.Envelope) {
	variables := m.Variables
	following := m.FollowingVariables
	m.Variables = nil
	m.FollowingVariables = nil
	m.Serial = ob.nextSerial()
	m.BarrierPaths = ob.meta.BarrierPaths
	ob.barriers.countEnvelope(m, true)
	key := outboxKey(rows.In(tableOutbox), m)
	if replaced := rows.Load[record.Envelope](ob.rows, key); replaced == nil {
		ob.rows.Insert(key, ob.encode(m))
	} else {
		ob.barriers.countEnvelope(replaced, false)
		ob.rows.Put(key, ob.encode(m))
	}
	m.Variables = variables
	m.FollowingVariables = following
	ob.effects.Envelopes = append(ob.effects.Envelopes, m)
}

// deliverLocal runs between commands, when no instance or mailbox is half changed.
func (ob *outbox) deliverLocal() {
	since := ob.runner.Work()
	var unanswered []*record.Envelope
	for next := 0; next < len(ob.local); next++ {
		m := ob.local[next]
		// A signal costs little until it is delivered, and must arrive before the instances that it starts.
		if ob.localQuota == 0 || ob.batchSpent(since) && m.Signal == nil {
			ob.persist(m)
			continue
		}
		ob.localQuota = max(0, ob.localQuota-1-len(m.FollowingVariables))
		// What a wait's news is held for is local too, and done within this commit.
		if result := ob.inbox.receive(m, nil); result.PutOff || result.Barrier != 0 && m.Wait == nil {
			ob.persist(m)
		} else if result.Receipt.GetAskAgain() {
			unanswered = append(unanswered, m)
		} else {
			ob.inbox.onConfirmed(m, result.Receipt)
		}
		ob.instances.cache.release()
	}
	for _, m := range unanswered {
		ob.mailboxes.persistIfUnanswered(m)
	}
	clear(ob.local)
	ob.local = ob.local[:0]
}

// Confirmation returns what the sender of a mail is to log once the receiver has.
func Confirmation(m *record.Envelope, receipt *record.Receipt) *record.Confirmation {
	plain := receipt == nil && m.BarrierInstance == 0 && (m.Wait != nil || m.Offer != nil && !m.Offer.Subscription.LeadsToSignalWait)
	return &record.Confirmation{OutboxKey: OutboxKey(m), Serial: m.Serial, Receipt: receipt, Plain: plain}
}

func (ob *outbox) confirm(c *record.Confirmation) {
	switch row := ob.rows.Get(c.OutboxKey); {
	case row == nil || serialOf(row) != c.Serial:
	case c.Plain:
		ob.rows.Delete(c.OutboxKey)
	default:
		m := new(record.Envelope)
		rows.Decode(row, m)
		ob.rows.Delete(c.OutboxKey)
		ob.barriers.countEnvelope(m, false)
		ob.inbox.onConfirmed(m, c.Receipt)
	}
}

// serialOf reads Mail.serial from a row of the outbox, where at most the slot comes before it.
func serialOf(row []byte) uint64 {
	const serialField = 2
	if field, _, size := protowire.ConsumeField(row); field < serialField {
		row = row[size:]
	}
	serial, _ := protowire.ConsumeVarint(row[protowire.SizeTag(serialField):])
	return serial
}

// Outbox visits the unconfirmed mail for some slots, beginning after the outbox
// key given, if any.
func (s *Shard) Outbox(slots keys.Range, afterKey []byte, visit func(*record.Envelope) bool) {
	from := rows.In(tableOutbox).Slot(slots.First)
	if afterKey != nil {
		from = rows.After(afterKey)
	}
	s.rows.Scan(from, rows.In(tableOutbox).Slot(slots.Last+1), func(_, value []byte) bool {
		m := new(record.Envelope)
		rows.Decode(value, m)
		// A message or signal is only swept once this mail has had its effect.
		if m.Offer != nil {
			m.Variables = s.mailboxes.message(m.Offer.Message).GetVariables()
			for _, next := range m.Offer.Following {
				m.FollowingVariables = append(m.FollowingVariables, s.mailboxes.message(next.Message).GetVariables())
			}
		} else if m.Signal != nil {
			m.Variables = s.directory.broadcastRow(m.Signal.Key).GetVariables()
		}
		return visit(m)
	})
}
