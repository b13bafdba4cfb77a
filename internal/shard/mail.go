package shard

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Envelopes is the one way in which shards affect each other. It is written to the
// outbox in the same commit as its cause, and the leader sends it until a
// Confirmation is logged.
//
// Neither side keeps anything for the other: no sequence numbers, no channel.
// Instead each kind of mail states a fact that the receiver's own rows recognise
// the second time. That costs nothing as shards multiply, and a split has only to
// part the rows.

// localMailPerCommit ends a chain of mail that a shard sends itself, such as an
// instance looping through a deep buffer. The rest goes round by the outbox.
const localMailPerCommit = 4096

// The kinds of outbox row that are looked for by prefix.
const mailWait, mailAnnouncement = 'w', 'a'

// OutboxKey returns where a mail waits. News of one wait or one interest shares a
// key, so that the latest replaces what has not been confirmed.
func OutboxKey(m *record.Envelope) []byte { return outboxKey(in(tableOutbox), m) }

func outboxKey(key rowKey, m *record.Envelope) rowKey {
	key = key.slot(m.Slot)
	switch {
	case m.Wait != nil:
		return key.kind(mailWait).number(m.Wait.Subscription.Instance).number(m.Wait.Subscription.Wait)
	case m.Offer != nil:
		return key.kind('o').number(m.Offer.Subscription.Instance).number(m.Offer.Subscription.Wait).number(m.Offer.Message)
	case m.StartedInstanceEnded != nil:
		return key.kind('v').number(m.StartedInstanceEnded.Instance)
	case m.Interest != nil:
		return key.kind('i').slot(m.Interest.FirstSlot).text(m.Interest.Name)
	case m.Signal != nil:
		return key.kind('s').number(m.Signal.Key)
	case m.Decide != nil:
		return key.kind('d').number(m.Decide.Instance).number(m.Decide.Wait)
	case m.Call != nil:
		return key.kind('c').number(m.Call.Caller.Instance).number(m.Call.Caller.Wait)
	case m.Child != nil:
		return key.kind('h').number(m.Child.Caller.Instance).number(m.Child.Caller.Wait)
	case m.Throw != nil:
		return key.kind('t').number(m.Throw.Thrower).number(m.Throw.Wait).number(m.Throw.From)
	case m.BroadcastRequest != nil:
		return key.kind(mailAnnouncement).text(m.BroadcastRequest.Name).text(m.BroadcastRequest.RequestId)
	default:
		return key.kind('r').number(m.Reached.Signal).slot(m.Reached.FirstSlot)
	}
}

// post takes mail for this shard past the outbox, unless a node has to look up its binding.
func (s *Shard) post(m *record.Envelope) {
	if s.Slots.Contains(m.Slot) && m.Binding == nil {
		s.localMail = append(s.localMail, m)
	} else {
		s.file(m)
	}
}

func (s *Shard) file(m *record.Envelope) {
	variables := m.Variables
	following := m.FollowingVariables
	m.Variables = nil
	m.FollowingVariables = nil
	m.Serial = s.nextSerial()
	m.BarrierPaths = s.meta.BarrierPaths
	s.countHolding(m, true)
	key := outboxKey(in(tableOutbox), m)
	if replaced := load[record.Envelope](s.rows, key); replaced == nil {
		s.rows.Insert(key, s.encode(m))
	} else {
		s.countHolding(replaced, false)
		s.rows.Put(key, s.encode(m))
	}
	m.Variables = variables
	m.FollowingVariables = following
	s.effects.Envelopes = append(s.effects.Envelopes, m)
}

// deliverLocalMail runs between commands, when no instance or mailbox is half changed.
func (s *Shard) deliverLocalMail() {
	since := s.runner.Work()
	var unanswered []*record.Envelope
	for next := 0; next < len(s.localMail); next++ {
		m := s.localMail[next]
		// A signal costs little until it is delivered, and must arrive before the instances that it starts.
		if s.localQuota == 0 || s.spent(since) && m.Signal == nil {
			s.file(m)
			continue
		}
		s.localQuota = max(0, s.localQuota-1-len(m.FollowingVariables))
		// What a wait's news is held for is local too, and done within this commit.
		if result := s.receive(m, nil); result.PutOff || result.Barrier != 0 && m.Wait == nil {
			s.file(m)
		} else if result.Receipt.GetAskAgain() {
			unanswered = append(unanswered, m)
		} else {
			s.confirmed(m, result.Receipt)
		}
		s.instances.release()
	}
	for _, m := range unanswered {
		s.fileIfUnanswered(m)
	}
	clear(s.localMail)
	s.localMail = s.localMail[:0]
}

// receive is given the command that brought the mail, with what its binding names, or nil.
func (s *Shard) receive(m *record.Envelope, cmd *record.Command) (result Result) {
	if !s.addresseeIsCaughtUp(m) {
		return putOff
	}
	definitions := cmd.GetDefinitions()
	switch {
	case m.Wait != nil:
		for _, earlier := range m.Before {
			s.suspectGhost(earlier)
			s.hearOfWait(m.Slot, earlier)
		}
		result = s.hearOfWait(m.Slot, m.Wait)
	case m.Offer != nil:
		s.considerOffer(m)
		if m.Offer.Subscription.LeadsToSignalWait && m.Offer.Message != 0 {
			result.Barrier = s.hold(s.instance(m.Offer.Subscription.Instance))
		}
	case m.StartedInstanceEnded != nil:
		result = s.hearOfVacancy(m)
	case m.Interest != nil:
		result.Receipt = s.hearOfInterest(m.Interest)
	case m.Signal != nil && m.Signal.Key == 0:
		if !s.hearDetour(m) {
			result.Code = api.Code_NOT_FOUND
		}
		result.Receipt = s.rest(m)
	case m.Signal != nil:
		result.Receipt = s.rest(m)
		if !s.hearSignal(m) {
			result.Receipt = &record.Receipt{Rest: result.Receipt.GetRest(), Declined: true}
		} else if s.passes.chaining(m.Signal.Key) {
			result.Barrier = m.Signal.Key
		}
	case m.BroadcastRequest != nil:
		result.Receipt = &record.Receipt{Signal: s.hearAnnouncement(m.Slot, m.BroadcastRequest, cmd)}
	case m.Reached != nil:
		s.hearOfReach(m.Reached)
	case m.Decide != nil:
		result.Provisional = s.decide(m.Decide, definitions)
	case m.Call != nil:
		if child := s.hearCall(m.Slot, m.Call, definitions); m.BarrierInstance != 0 && s.hold(s.instance(child)) != 0 {
			result.Barrier = child | forCaller
		}
	case m.Child != nil:
		s.hearOfChild(m.Child)
		if m.BarrierInstance != 0 {
			result.Barrier = s.hold(s.instance(m.Child.Caller.Instance))
		}
	case m.Throw != nil:
		s.hearThrow(m.Throw)
		result = s.answerThrow(m)
	}
	return result
}

// addresseeIsCaughtUp gives the instance that a mail may move the signals that it is owed, as
// far as the meter allows. It reports whether the mail can be received now.
func (s *Shard) addresseeIsCaughtUp(m *record.Envelope) bool {
	if len(s.passes.queue) == 0 {
		return true
	}
	var key uint64
	switch {
	case m.Offer != nil:
		key = m.Offer.Subscription.Instance
	case m.Decide != nil:
		key = m.Decide.Instance
	case m.Child != nil:
		key = m.Child.Caller.Instance
	case m.Throw.GetTo() != nil:
		key = m.Throw.To.Instance
	case m.Throw != nil:
		key = m.Throw.Thrower
	case m.Call.GetCancelled():
		if child := s.rows.Get(callKey(m.Slot, m.Call.Caller)); child != nil {
			key = number(child)
		}
	}
	if key == 0 {
		return true
	}
	i := s.instance(key)
	return i == nil || s.catchUp(i)
}

// Confirmation returns what the sender of a mail is to log once the receiver has.
func Confirmation(m *record.Envelope, receipt *record.Receipt) *record.Confirmation {
	plain := receipt == nil && m.BarrierInstance == 0 && (m.Wait != nil || m.Offer != nil && !m.Offer.Subscription.LeadsToSignalWait)
	return &record.Confirmation{OutboxKey: OutboxKey(m), Serial: m.Serial, Receipt: receipt, Plain: plain}
}

func (s *Shard) confirm(c *record.Confirmation) {
	switch row := s.rows.Get(c.OutboxKey); {
	case row == nil || serialOf(row) != c.Serial:
	case c.Plain:
		s.rows.Delete(c.OutboxKey)
	default:
		m := new(record.Envelope)
		decode(row, m)
		s.rows.Delete(c.OutboxKey)
		s.countHolding(m, false)
		s.confirmed(m, c.Receipt)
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

func (s *Shard) confirmed(m *record.Envelope, receipt *record.Receipt) {
	switch {
	case m.Offer != nil && m.Offer.Subscription.LeadsToSignalWait:
		s.offerConfirmed(m.Offer)
	case m.BroadcastRequest != nil:
		s.announced(m.BroadcastRequest, receipt.GetSignal())
		s.confirmThrow(m)
	case m.Interest != nil:
		s.interestConfirmed(m.Interest, receipt.GetPast())
	case m.Signal != nil:
		s.signalConfirmed(m, receipt)
	case m.Reached != nil:
		s.reachConfirmed(m.Reached)
	case m.Child != nil:
		s.childNewsConfirmed(m.Child)
	case receipt.GetEarly():
		s.echo(m)
	}
}

// Outbox visits the unconfirmed mail for some slots, beginning after the outbox
// key given, if any.
func (s *Shard) Outbox(slots keys.Range, afterKey []byte, visit func(*record.Envelope) bool) {
	from := in(tableOutbox).slot(slots.First)
	if afterKey != nil {
		from = after(afterKey)
	}
	s.rows.Scan(from, in(tableOutbox).slot(slots.Last+1), func(_, value []byte) bool {
		m := new(record.Envelope)
		decode(value, m)
		// A message or signal is only swept once this mail has had its effect.
		if m.Offer != nil {
			m.Variables = s.message(m.Offer.Message).GetVariables()
			for _, next := range m.Offer.Following {
				m.FollowingVariables = append(m.FollowingVariables, s.message(next.Message).GetVariables())
			}
		} else if m.Signal != nil {
			m.Variables = s.broadcastRow(m.Signal.Key).GetVariables()
		}
		return visit(m)
	})
}
