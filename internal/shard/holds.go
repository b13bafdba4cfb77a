package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A request is acknowledged only once the signal waits that it leads to are open, so
// that a signal sent straight afterwards finds them. Until then its reply is held.
//
// An instance is held while a wait of its awaits the directory, or while it has work left,
// such as a decision or the rest of a step, that may lead to such a wait.
//
// A wait is chained if ending it may lead there, and then the hold is passed back: the
// instance's holds up the reply to the mail that moved it, so that stays unconfirmed, which
// holds the publication, the broadcast, the parent or the child that sent it. The mailbox must
// know of a chained wait for that, so until it does the instance is held too.
//
// Whether calls, or the ends of instances that messages started, can lead there depends on
// other models, even on ones deployed later. So a wait is filed with the relays that would
// chain it, and whoever ends it compares those with what is deployed by then.
//
// Parent and child never hold each other. The child's last news withdraws the call. A throw that
// comes while the call is held is answered at once, and its echo holds the child for all but that call.
//
// A signal that an instance throws holds nothing. Its takers may be throwing to that instance in turn.
//
// Models without chained waits pay for none of this.

// forCaller is added to a child's key in the hold of its call. No key has this bit.
const forCaller = 1 << 63

// HasBarrier reports whether a Result.Hold still stands.
func (s *Shard) HasBarrier(key uint64) bool {
	defer s.instances.release()
	if key&forCaller != 0 {
		return s.holdsCall(s.instance(key &^ forCaller))
	}
	b := s.broadcastRow(key)
	return b.GetUnlogged() > 0 || b.GetContested() || s.held(s.instance(key)) || s.passes.chaining(key) || s.messageHeld(key)
}

// exits returns the relays that an instance's end, or a throw of its, may set off.
func exits(inst *process.Instance) uint32 {
	switch {
	case inst.Caller.Instance != 0:
		return record.ByCall
	case inst.StartCorrelationKey != "":
		return record.BySuccession
	}
	return 0
}

// relays returns those that the end of a wait may set off.
func relays(inst *process.Instance, w *process.Wait) (relays uint32) {
	if w.Leads()&bpmn.ToChild != 0 {
		relays = record.ByCall
	}
	if w.Leads()&bpmn.ToParent != 0 {
		relays |= exits(inst)
	}
	return relays
}

// relayed reports whether one of some relays may lead to a wait for a signal.
func (s *Shard) relayed(relays uint32) bool { return s.meta.BarrierPaths&relays != 0 }

// goals returns those by which an instance's course may open a wait for a signal.
func (s *Shard) goals(inst *process.Instance) bpmn.Goals {
	goals := bpmn.ToSignal
	if s.relayed(record.ByCall) {
		goals |= bpmn.ToChild
	}
	if s.relayed(exits(inst)) {
		goals |= bpmn.ToParent
	}
	return goals
}

// chained reports whether the end of a wait may open one for a signal.
func (s *Shard) chained(inst *process.Instance, w *process.Wait) bool {
	return w.Leads()&s.goals(inst) != 0
}

// hold returns the key that a reply about an instance may have to wait for, or zero.
func (s *Shard) hold(i *instance) uint64 {
	if i != nil && (s.relayed(exits(i.Instance)) || i.nears&s.goals(i.Instance) != 0) {
		return i.Key
	}
	return 0
}

// held is only right between commits, when no local mail is under way.
func (s *Shard) held(i *instance) bool {
	return s.holdsCall(i) || s.hold(i) != 0 && s.rows.Get(annex(i.Key, annexEchoes)) != nil
}

// holdsCall reports whether an instance is held by anything but echoes.
func (s *Shard) holdsCall(i *instance) bool {
	return s.hold(i) != 0 && (i.HeadsFor(s.goals(i.Instance)) || s.rows.Get(annex(i.Key, annexHolds)) != nil)
}

// countHolding notes that a mail has entered or left the outbox.
func (s *Shard) countHolding(m *record.Envelope, entered bool) {
	if m.GetBarrierInstance() == 0 {
		return
	}
	key := annex(m.BarrierInstance, annexHolds)
	count := uint64(0)
	if m.Throw.GetEcho() {
		key = annex(m.BarrierInstance, annexEchoes)
	}
	if row := s.rows.Get(key); row != nil {
		count = number(row)
	}
	switch {
	case entered:
		s.rows.Put(key, numberValue(count+1))
	case count > 1:
		s.rows.Put(key, numberValue(count-1))
	default:
		if count == 1 { // Otherwise it has been swept with its instance.
			s.rows.Delete(key)
		}
		s.reviews = append(s.reviews, m.BarrierInstance)
	}
}

// stopHolding leaves a mail in the outbox, if it is there, without its hold.
func (s *Shard) stopHolding(key rowKey) {
	if m := load[record.Envelope](s.rows, key); m.GetBarrierInstance() != 0 {
		s.countHolding(m, false)
		m.BarrierInstance = 0
		s.rows.Put(key, s.encode(m))
	}
}

// answerThrow holds the reply to a throw for the parent, unless that waits for this reply.
func (s *Shard) answerThrow(m *record.Envelope) Result {
	switch t := m.Throw; {
	case m.BarrierInstance == 0:
		return Result{}
	case !t.Echo && s.pendingCall(t.To).GetBarrierInstance() != 0:
		return Result{Receipt: &record.Receipt{Early: true}}
	default:
		return Result{Barrier: s.hold(s.instance(t.To.Instance))}
	}
}

// echo sends a throw once more. Only its reply matters.
func (s *Shard) echo(m *record.Envelope) {
	t := m.Throw
	s.post(&record.Envelope{Slot: m.Slot, BarrierInstance: m.BarrierInstance, Throw: &record.Throw{Thrower: t.Thrower, Wait: t.Wait, From: t.From, To: t.To, Echo: true}})
}

// holdOfExit returns what the mail of an instance's end or throw is to hold.
func (s *Shard) holdOfExit(i *instance) uint64 {
	if s.relayed(exits(i.Instance)) {
		return i.Key
	}
	return 0
}

// openings begins the keys of the instances that a chained pass has left held.
func openings(p *pass) rowKey { return in(tableOpening).number(p.Serial) }

// reviewHolds ends a commit by releasing the instances that are no longer held, and
// the passes that waited for them.
func (s *Shard) reviewHolds() {
	for len(s.reviews) > 0 {
		slices.Sort(s.reviews)
		for _, key := range slices.Compact(s.reviews) {
			i := s.instance(key)
			if (i == nil || i.Caller.Instance != 0) && !s.holdsCall(i) {
				s.effects.Released = append(s.effects.Released, key|forCaller)
			}
			if !s.held(i) {
				s.releaseInstance(key)
			}
			s.instances.release()
		}
		s.reviews = s.reviews[:0]
		for _, p := range slices.Clone(s.passes.walked) {
			if !s.any(openings(p)) {
				s.endPass(p)
			}
		}
		s.deliverLocalMail()
	}
}

func (s *Shard) releaseInstance(key uint64) {
	s.effects.Released = append(s.effects.Released, key)
	for _, p := range s.passes.all() {
		if row := openings(p).key(key); p.LeadsToSignalWait && s.rows.Get(row) != nil {
			s.rows.Delete(row)
		}
	}
}

// published answers a publication. Its holds come one after another, so each has it repeated.
func (s *Shard) published(cmd *record.Command, b *mailbox, key uint64) Result {
	if b.StartsDue && !s.continueMessageStarts(key) {
		return putOff
	}
	if !b.LeadsToSignalWait && len(cmd.Definitions) == 0 {
		if b.holdsPublications() {
			return Result{Key: key, Barrier: key}
		}
		return Result{Key: key}
	}
	s.deliverLocalMail()
	msg := s.message(key)
	b = s.mailboxOf(key, msg)
	hold := b.chainedOffer(msg.Position)
	if len(msg.Unconfirmed) > 0 || b.holdsPublication(msg) {
		hold = key
	}
	for _, d := range msg.Deliveries {
		if s.startedBy(msg, d.ProcessId) != nil && s.held(s.instance(d.InstanceKey)) {
			hold = d.InstanceKey
		}
	}
	return Result{Key: key, Barrier: hold, Provisional: hold != 0}
}

// chainedOffer returns a message on offer that lies no later than a position, or zero.
func (b *mailbox) chainedOffer(position uint64) uint64 {
	for _, l := range b.Consumers {
		if b.LeadsToSignalWait && l.OfferedTo != nil && l.OfferedPosition <= position {
			return l.OfferedMessage
		}
	}
	return 0
}

func (s *Shard) messageHeld(key uint64) bool {
	msg := s.message(key)
	if msg == nil {
		return false
	}
	b := s.mailboxOf(key, msg)
	onChainedOffer := b.LeadsToSignalWait && slices.ContainsFunc(b.Consumers, func(l *record.Consumer) bool { return l.OfferedMessage == key })
	return len(msg.Unconfirmed) > 0 || onChainedOffer || b.holdsPublication(msg)
}

func (s *Shard) awaitConfirmation(key uint64, msg *record.Message, t *record.Subscription) {
	if !slices.ContainsFunc(msg.Unconfirmed, func(u *record.Subscription) bool { return sameWait(t, u) }) {
		msg.Unconfirmed = append(msg.Unconfirmed, t)
		s.rows.Put(in(tableMessage).key(key), s.encode(msg))
	}
}

func (s *Shard) offerConfirmed(o *record.Offer) {
	if msg := s.message(o.Message); msg != nil {
		msg.Unconfirmed = slices.DeleteFunc(msg.Unconfirmed, func(t *record.Subscription) bool { return sameWait(t, o.Subscription) })
		s.rows.Put(in(tableMessage).key(o.Message), s.encode(msg))
	}
	s.effects.Released = append(s.effects.Released, o.Message)
}
