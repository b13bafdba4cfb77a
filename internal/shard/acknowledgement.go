package shard

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A publication is normally acknowledged as soon as its mailbox has it, and reaches its taker later.
// If the taker is on another shard, "later" can be any time, and two promises would then break:
//
//   - The taker's deadline could pass, although the message was acknowledged before it.
//   - An instance that loops on the key could come back to wait only after the message had expired.
//
// The invariant is that a lane with such a wait has no acknowledged message stranded behind an offer.
// The mailbox keeps it for new messages, by holding their acknowledgements:
//
//  1. A wait's news says whether it has a deadline, and whether its instance may come straight back.
//  2. A publication is held if the lane has a wait with a deadline, or if it has to queue behind an offer
//     while the lane has a wait that may come back. All later ones are then held too (Lane.hold_from).
//  3. It is acknowledged once the process has taken it, or the lane has no such wait any more. Until
//     then it does not expire for that process: for its sender, it has not been published yet.
//  4. A lane that holds maxHeldPublications refuses further ones.
//
// That leaves the messages that were acknowledged before the mailbox heard of the wait:
//
//  5. The mailbox does not confirm the news of a wait with a deadline while one of those may be owed to
//     it. The news stays in the outbox, and is sent again.
//  6. A deadline always fires on time. If the wait's news is still in the outbox then, the wait has had
//     no answer, and its journal says that a message may have been missed.
//
// Other waits pay for none of this.

// maxHeldPublications is a few offers' worth, so that only a lane which is falling behind reaches it.
const maxHeldPublications = 4 * (maxFollowing + 1)

func countTaker(l *record.Consumer, t *record.Subscription) {
	if t.HasDeadline {
		l.WithDeadline++
	}
	if t.Returns {
		l.Returning++
	}
}

func uncountTaker(l *record.Consumer, t *record.Subscription) {
	if t.HasDeadline && l.WithDeadline == 0 || t.Returns && l.Returning == 0 {
		panic(fmt.Sprintf("shard: the wait %v is not counted in its lane %v", t, l))
	}
	if t.HasDeadline {
		l.WithDeadline--
	}
	if t.Returns {
		l.Returning--
	}
}

// mustHoldPublication reports whether a message that arrives now begins a lane's hold.
func mustHoldPublication(l *record.Consumer) bool {
	return l.WithDeadline > 0 || l.Returning > 0 && l.OfferedTo != nil
}

// mayOweAcknowledged reports whether a wait of the lane may yet be offered a message that has been
// acknowledged. An offer of a held message proves that none is left before it, unless an
// older wait, with a claim to older messages, has been heard of since.
func mayOweAcknowledged(l *record.Consumer) bool {
	if l.OfferedTo == nil {
		return false
	}
	offersHeld := l.HoldFrom != 0 && l.OfferedPosition >= l.HoldFrom
	return !offersHeld || !sameWait(l.OfferedTo, l.First)
}

// holdsPublications reports whether any acknowledgement may be held.
func (b *mailbox) holdsPublications() bool {
	return slices.ContainsFunc(b.Consumers, func(l *record.Consumer) bool { return l.HoldFrom != 0 })
}

// holdsPublication reports whether the acknowledgement of a message waits for some process to take it.
func (b *mailbox) holdsPublication(msg *record.Message) bool {
	return slices.ContainsFunc(b.Consumers, func(l *record.Consumer) bool {
		return l.HoldFrom != 0 && msg.Position >= l.HoldFrom && !takenBy(msg, l.ProcessId)
	})
}

// congestedLane returns a lane that holds as many publications as it may, or nil.
func (b *mailbox) congestedLane() *record.Consumer {
	for _, l := range b.Consumers {
		if l.HoldFrom != 0 && b.Last+1-max(l.HoldFrom, l.OfferedPosition) >= maxHeldPublications {
			return l
		}
	}
	return nil
}

// releasePublications ends a lane's hold. Renewals are never refused, so there can be more than it
// releases here. Their senders are answered when they ask again.
func (s *Shard) releasePublications(b *mailbox, l *record.Consumer) {
	released := 0
	s.letters(b, max(l.HoldFrom-1, l.Cursor), func(letter *record.BufferedMessage) bool {
		s.effects.Released = append(s.effects.Released, letter.Message)
		released++
		return released < maxHeldPublications+maxFollowing
	})
	l.HoldFrom = 0
}

// Answered implements process.Host.
func (x *processHost) Answered(inst *process.Instance, w *process.Wait) bool {
	s := (*Shard)(x)
	if !inst.HasDeadline(w) {
		return false // A migration gave its call a deadline, of which its mailbox was never told.
	}
	news := s.waitNews(inst, w)
	isNews := func(m *record.Envelope) bool { return sameWait(m.GetWait().GetSubscription(), news.Wait.Subscription) }
	if w.OpenedAt == s.meta.Now && slices.ContainsFunc(s.localMail, isNews) {
		return false
	}
	// A wait that stays open has news in the outbox after each offer, so the offer says it too.
	return s.rows.Get(OutboxKey(news)) == nil || s.took(inst.Key, w.ID).GetNothingOwed()
}

// fileIfUnanswered is for news that a mailbox on this shard did not confirm. Most often the local mail
// that followed has settled the matter. Otherwise the news goes round by the outbox like any other.
func (s *Shard) fileIfUnanswered(m *record.Envelope) {
	news := m.Wait
	b := s.mailbox(m.Slot, news.Name, news.CorrelationKey, "")
	l := b.lane(news.ProcessId)
	if mayOweAcknowledged(l) && s.queued(b, l, news.Subscription) && s.rows.Get(OutboxKey(m)) == nil {
		s.file(m)
	}
}

// timeOut terminates a child whose call was ended by a deadline.
func (s *Shard) timeOut(child *instance) {
	s.timingOut = true
	s.record(child, s.runner.TimeOut(child.Instance, process.Cause{Time: s.meta.Now}))
	s.timingOut = false
}
