package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/record"
)

// A request is acknowledged only once the signal waits that it leads to are open, so
// that a signal sent straight afterwards finds them. Until then its reply is held.
//
// An instance is held while a wait of its awaits the directory. A wait is chained if
// the model says that ending it may open such a wait, and then the hold is passed back:
// the instance's holds up the reply to the offer or the signal that moved it, so that
// mail stays unconfirmed, which holds the publication or the broadcast. For that to
// work the mailbox must know of a chained wait, so until it does the instance is held too.
//
// Models without chained waits pay for none of this.

// Holds reports whether a Result.Hold still stands.
func (s *Shard) Holds(key uint64) bool {
	defer s.instances.release()
	return s.held(s.instance(key)) || s.broadcastRow(key).GetUnlogged() > 0 || s.passes.chaining(key) || s.messageHeld(key)
}

// hold returns the key that a reply about this instance may have to wait for, or zero.
func (i *instance) hold() uint64 {
	if i != nil && i.held {
		return i.Key
	}
	return 0
}

// held is only right between commits, when no local mail is under way.
func (s *Shard) held(i *instance) bool {
	if i.hold() == 0 {
		return false
	}
	for w := range i.Waits() {
		if w.Pending || w.Kind == process.MessageWait && w.LeadsToSignal() &&
			opens(load[record.Mail](s.rows, OutboxKey(s.waitNews(i.Instance, w))).GetWait()) {
			return true
		}
	}
	return false
}

// openings begins the keys of the instances that a chained pass has left held.
func openings(p *pass) rowKey { return in(tableOpening).number(p.Serial) }

// reviewHolds ends a commit by releasing the instances that are no longer held, and
// the passes that waited for them.
func (s *Shard) reviewHolds() {
	for len(s.reviews) > 0 {
		slices.Sort(s.reviews)
		for _, key := range slices.Compact(s.reviews) {
			if !s.held(s.instance(key)) {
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
		if row := openings(p).key(key); p.Chained && s.rows.Get(row) != nil {
			s.rows.Delete(row)
		}
	}
}

// published answers a publication. Its holds come one after another, so each has it repeated.
func (s *Shard) published(cmd *record.Command, b *mailbox, key uint64) Result {
	if !b.Chained && len(cmd.Definitions) == 0 {
		return Result{Key: key}
	}
	s.deliverLocalMail()
	msg := s.message(key)
	hold := s.mailboxOf(key, msg).chainedOffer(msg.Position)
	if len(msg.Unconfirmed) > 0 {
		hold = key
	}
	for _, d := range msg.Deliveries {
		if s.startedBy(msg, d.ProcessId) != nil && s.held(s.instance(d.InstanceKey)) {
			hold = d.InstanceKey
		}
	}
	return Result{Key: key, Hold: hold, Provisional: hold != 0}
}

// chainedOffer returns a message on offer that lies no later than a position, or zero.
func (b *mailbox) chainedOffer(position uint64) uint64 {
	for _, l := range b.Lanes {
		if b.Chained && l.OfferedTo != nil && l.OfferedPosition <= position {
			return l.OfferedMessage
		}
	}
	return 0
}

func (s *Shard) messageHeld(key uint64) bool {
	msg := s.message(key)
	return msg != nil && (len(msg.Unconfirmed) > 0 || slices.ContainsFunc(s.mailboxOf(key, msg).Lanes, func(l *record.Lane) bool { return l.OfferedMessage == key }))
}

func (s *Shard) awaitConfirmation(key uint64, msg *record.Message, t *record.Taker) {
	if !slices.ContainsFunc(msg.Unconfirmed, func(u *record.Taker) bool { return sameWait(t, u) }) {
		msg.Unconfirmed = append(msg.Unconfirmed, t)
		s.rows.Put(in(tableMessage).key(key), s.encode(msg))
	}
}

func (s *Shard) offerConfirmed(o *record.Offer) {
	if msg := s.message(o.Message); msg != nil {
		msg.Unconfirmed = slices.DeleteFunc(msg.Unconfirmed, func(t *record.Taker) bool { return sameWait(t, o.Taker) })
		s.rows.Put(in(tableMessage).key(o.Message), s.encode(msg))
	}
	s.effects.Released = append(s.effects.Released, o.Message)
}
