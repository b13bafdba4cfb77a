package shard

import (
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/record"
)

// This file is the instance's side of message correlation; mailbox.go is the other.
// The instance tells the mailbox how its wait stands whenever that changes, and
// that news doubles as the answer to an offer.

// maxEarlierNews bounds what the opening of one wait reads and carries.
const maxEarlierNews = 64

func (s *Shard) waitNews(inst *process.Instance, w *process.Wait) *record.Mail {
	return &record.Mail{
		Slot: keys.SlotOf(s.Salt, w.CorrelationKey),
		Wait: &record.WaitNews{
			Name:           w.Name,
			CorrelationKey: w.CorrelationKey,
			ProcessId:      w.ProcessID(),
			Taker:          &record.Taker{Instance: inst.Key, Wait: w.ID, OpenedAt: w.OpenedAt, Chained: s.chained(inst, w), Relays: relays(inst, w)},
		},
	}
}

func (s *Shard) awaitMessage(inst *process.Instance, w *process.Wait) {
	news := s.waitNews(inst, w)
	news.Wait.Taker.Leeway = s.meta.Now - s.meta.Passed
	if news.Wait.Taker.Chained {
		news.Holds = inst.Key
	}
	if hasOtherMessageWait(inst, w) {
		news.Before = s.earlierNews(news)
	}
	s.post(news)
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
func (s *Shard) earlierNews(m *record.Mail) (earlier []*record.WaitNews) {
	prefix, visited := in(tableOutbox).slot(m.Slot).kind(mailWait).number(m.Wait.Taker.Instance), 0
	s.rows.Scan(prefix, prefix.end(), func(_, value []byte) bool {
		var pending record.Mail
		decode(value, &pending)
		if w := pending.Wait; opens(w) && w.Name == m.Wait.Name && w.CorrelationKey == m.Wait.CorrelationKey && w.Taker.OpenedAt < m.Wait.Taker.OpenedAt {
			earlier = append(earlier, w)
		}
		visited++
		return visited < maxEarlierNews
	})
	return earlier
}

// opens reports whether news is that of a wait's opening.
func opens(news *record.WaitNews) bool { return news != nil && !news.Closed && news.Took == 0 }

func (s *Shard) stopAwaitingMessage(inst *process.Instance, w *process.Wait) {
	if o := s.answering; o != nil && o.Taker.Instance == inst.Key && o.Taker.Wait == w.ID {
		return // considerOffer has more to say.
	}
	news := s.waitNews(inst, w)
	news.Wait.Closed = true
	if news.Wait.Took = s.took(inst.Key, w.ID); news.Wait.Took != 0 {
		s.rows.Delete(annex(inst.Key, annexTook).number(w.ID))
	}
	s.post(news)
}

// took returns the last message taken by a wait that stayed open, or zero.
func (s *Shard) took(instance, wait uint64) uint64 {
	if value := s.rows.Get(annex(instance, annexTook).number(wait)); value != nil {
		return number(value)
	}
	return 0
}

func (s *Shard) considerOffer(o *record.Offer, variables []byte) {
	news := &record.WaitNews{Name: o.Name, CorrelationKey: o.CorrelationKey, ProcessId: o.ProcessId, Taker: o.Taker}
	answer := &record.Mail{Slot: keys.SlotOf(s.Salt, o.CorrelationKey), Wait: news}
	if o.Taker.Chained && o.Message != 0 {
		s.stopHolding(OutboxKey(answer)) // The reply to the opening waits for the reply to this.
	}
	i := s.instance(o.Taker.Instance)
	if i != nil {
		s.deliverOwed(i)
	}
	if i == nil || i.Wait(o.Taker.Wait) == nil {
		s.answerForClosedWait(answer)
		return
	}
	// A mailbox's messages have rising keys, and an open wait is offered them in order.
	// An offer of nothing ends here too.
	earlier := s.took(i.Key, o.Taker.Wait)
	if o.Message <= earlier {
		return
	}

	s.answering = o
	step := s.runner.Correlate(i.Instance, process.Cause{Time: s.meta.Now, RequestID: o.MessageId}, o.Taker.Wait,
		process.Message{Key: o.Message, Name: o.Name, CorrelationKey: o.CorrelationKey, Variables: variables})
	s.answering = nil

	news.Took, news.Closed = o.Message, i.Wait(o.Taker.Wait) == nil
	if !news.Closed {
		s.rows.Put(annex(i.Key, annexTook).number(o.Taker.Wait), numberValue(o.Message))
	} else if earlier != 0 {
		s.rows.Delete(annex(i.Key, annexTook).number(o.Taker.Wait))
	}
	s.post(answer)
	s.record(i, step)
}

// answerForClosedWait says that a wait is gone. The news of its closing says what it
// took, which nothing else here remembers, so until that is confirmed it is the
// answer. It is sent again, since it may have arrived before the offer was made.
func (s *Shard) answerForClosedWait(answer *record.Mail) {
	taker := answer.Wait.Taker
	for _, m := range s.localMail {
		if w := m.GetWait(); w.GetClosed() && sameWait(w.Taker, taker) {
			return
		}
	}
	answer.Wait.Closed = true
	if pending := load[record.Mail](s.rows, OutboxKey(answer)).GetWait(); pending.GetClosed() {
		answer.Wait = pending
	}
	s.post(answer)
}

func sameWait(a, b *record.Taker) bool {
	return a != nil && b != nil && a.Instance == b.Instance && a.Wait == b.Wait
}
