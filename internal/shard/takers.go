package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file is the instance's side of message correlation; mailbox.go is the other.
// The instance tells the mailbox how its wait stands whenever that changes, and
// that news doubles as the answer to an offer.

// maxEarlierNews bounds what the opening of one wait reads and carries.
const maxEarlierNews = 64

func (s *Shard) waitNews(inst *process.Instance, w *process.Wait) *record.Envelope {
	return &record.Envelope{
		Slot: keys.SlotOf(s.Salt, w.CorrelationKey),
		Wait: &record.SubscriptionUpdate{
			Name:           w.Name,
			CorrelationKey: w.CorrelationKey,
			ProcessId:      w.ProcessID(),
			Subscription:   &record.Subscription{Instance: inst.Key, Wait: w.ID, OpenedAt: w.OpenedAt, LeadsToSignalWait: s.chained(inst, w), BarrierPaths: relays(inst, w)},
		},
	}
}

// openWaitNews is waitNews for a wait that is open.
func (s *Shard) openWaitNews(inst *process.Instance, w *process.Wait) *record.Envelope {
	news := s.waitNews(inst, w)
	taker := news.Wait.Subscription
	taker.Leeway = s.meta.Now - s.meta.Passed
	taker.HasDeadline = inst.HasDeadline(w)
	taker.Returns = w.Returns()
	taker.StaysOpen = w.StaysOpen()
	return news
}

func (s *Shard) awaitMessage(inst *process.Instance, w *process.Wait) {
	if !s.answering.putsOffOpening(inst, w) {
		s.post(s.opening(inst, w))
	}
}

func (s *Shard) opening(inst *process.Instance, w *process.Wait) *record.Envelope {
	news := s.openWaitNews(inst, w)
	if news.Wait.Subscription.LeadsToSignalWait {
		news.BarrierInstance = inst.Key
	}
	if hasOtherMessageWait(inst, w) {
		news.Before = s.earlierNews(news)
	}
	return news
}

// migrate tells their mailboxes of the waits that stay open through a migration, since the new
// model may give them a deadline or bring them back.
func (s *Shard) migrate(inst *process.Instance, cause process.Cause, op *api.Migrate) ([]byte, *process.Refusal) {
	before := inst.Version
	step, refusal := s.runner.Migrate(inst, cause, op)
	if refusal != nil {
		return nil, refusal
	}
	for w := range inst.Waits() {
		if w.Kind != process.MessageWait || w.ID > before || !inst.HasDeadline(w) && !w.Returns() {
			continue
		}
		// This replaces the wait's last news in the outbox, and so must say all that that did.
		news := s.opening(inst, w)
		if copyTook(news.Wait, s.took(inst.Key, w.ID)) {
			news.BarrierInstance = 0
		}
		s.post(news)
	}
	return step, nil
}

func hasOtherMessageWait(inst *process.Instance, w *process.Wait) bool {
	for other := range inst.Waits() {
		if other.Kind == process.MessageWait {
			return other.OpenedAt < w.OpenedAt // None is older than the first.
		}
	}
	return false
}

// earlierNews returns the unconfirmed openings of an instance's earlier waits at the
// mailbox of a new one. If one came after the new wait had taken a message, it could
// claim an older message that had expired in between, and the instance would have
// the two out of order.
func (s *Shard) earlierNews(m *record.Envelope) (earlier []*record.SubscriptionUpdate) {
	prefix := in(tableOutbox).slot(m.Slot).kind(mailWait).number(m.Wait.Subscription.Instance)
	visited := 0
	s.rows.Scan(prefix, prefix.end(), func(_, value []byte) bool {
		var pending record.Envelope
		decode(value, &pending)
		if w := pending.Wait; opens(w) && w.Name == m.Wait.Name && w.CorrelationKey == m.Wait.CorrelationKey && w.Subscription.OpenedAt < m.Wait.Subscription.OpenedAt {
			earlier = append(earlier, w)
		}
		visited++
		return visited < maxEarlierNews
	})
	return earlier
}

// opens reports whether news is that of a wait's opening.
func opens(news *record.SubscriptionUpdate) bool {
	return news != nil && !news.Closed && news.Took == 0
}

func (s *Shard) stopAwaitingMessage(inst *process.Instance, w *process.Wait) {
	if s.answering.coversClosing(inst, w) {
		return
	}
	news := s.waitNews(inst, w)
	news.Wait.Closed = true
	if copyTook(news.Wait, s.took(inst.Key, w.ID)) {
		s.rows.Delete(tookKey(inst.Key, w.ID))
	}
	s.post(news)
}

func tookKey(instance, wait uint64) rowKey { return annex(instance, annexTook).number(wait) }

// took returns what a wait that stayed open took from the last offer that it accepted, or nil.
func (s *Shard) took(instance, wait uint64) *record.SubscriptionUpdate {
	return load[record.SubscriptionUpdate](s.rows, tookKey(instance, wait))
}

// copyTook reports whether there was anything to copy.
func copyTook(to, from *record.SubscriptionUpdate) bool {
	if from == nil {
		return false
	}
	to.Took = from.Took
	to.TookFollowing = from.TookFollowing
	to.TookThrough = from.TookThrough
	return true
}

// answerForClosedWait says that a wait is gone. The news of its closing says what it
// took, which nothing else here remembers, so until that is confirmed it is the
// answer. It is sent again, since it may have arrived before the offer was made.
func (s *Shard) answerForClosedWait(answer *record.Envelope) {
	taker := answer.Wait.Subscription
	for _, m := range s.localMail {
		if w := m.GetWait(); w.GetClosed() && sameWait(w.Subscription, taker) {
			return
		}
	}
	answer.Wait.Closed = true
	key := OutboxKey(answer)
	if pending := load[record.Envelope](s.rows, key); pending.GetWait().GetClosed() {
		answer.Wait = pending.Wait
	} else if pending != nil {
		// The closing went to a mailbox on this shard, past the outbox. The older news
		// that it left there would queue the wait again each time that it is sent.
		s.rows.Delete(key)
		s.countHolding(pending, false)
	}
	s.post(answer)
}

func sameWait(a, b *record.Subscription) bool {
	return a != nil && b != nil && a.Instance == b.Instance && a.Wait == b.Wait
}
