package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A subscription is a row beside its instance. Its value is the shard's serial
// when the wait opened or last took a signal, and it is owed exactly the signals
// logged after that. Zero marks a wait that is held until the name's directory
// has confirmed this shard's interest.

const (
	// A shard stays in a directory for a while after a subscriber has left, so that a
	// name in steady use is registered only once. The while doubles each time that
	// others turn out to be left, which makes the reviews of a popular name rare.
	interestLinger, maxDoublings = 15 * second, 5
	// cachedInterests bounds the cache of interest rows.
	cachedInterests = 4096
)

func subscriptionKey(instance uint64, w *process.Wait) rowKey {
	return in(tableSubscription).text(w.Name).key(instance).number(w.ID)
}

// interest returns the shard's interest in a name, or nil.
func (s *Shard) interest(name string) *record.Interest {
	interest, ok := s.interests[name]
	if !ok {
		if len(s.interests) >= cachedInterests {
			clear(s.interests)
		}
		interest = parse[record.Interest](s.rows.unmetered.Get(in(tableInterest).text(name)))
		s.interests[name] = interest
	}
	return interest
}

func (s *Shard) saveInterest(name string, interest *record.Interest) {
	s.interests[name] = interest
	s.rows.Put(in(tableInterest).text(name), s.encode(interest))
}

func (s *Shard) subscribe(inst *process.Instance, w *process.Wait) {
	seen := s.meta.Serial
	if w.Pending {
		seen = 0
	}
	s.rows.Insert(subscriptionKey(inst.Key, w), numberValue(seen))
	if interest := s.interest(w.Name); interest == nil {
		epoch := s.nextSerial()
		s.saveInterest(w.Name, &record.Interest{Epoch: epoch, LeadsToSignalWait: s.chained(inst, w), BarrierPaths: relays(inst, w)})
		s.post(s.directoryMail(w.Name, epoch, false))
	} else if !interest.LeadsToSignalWait && (s.chained(inst, w) || relays(inst, w)&^interest.BarrierPaths != 0) {
		interest.LeadsToSignalWait = s.chained(inst, w)
		interest.BarrierPaths = interest.BarrierPaths | relays(inst, w)
		s.saveInterest(w.Name, interest)
	}
}

func (s *Shard) unsubscribe(inst *process.Instance, w *process.Wait) {
	s.rows.Delete(subscriptionKey(inst.Key, w))
	s.scheduleReview(w.Name, s.interest(w.Name))
}

func (s *Shard) scheduleReview(name string, interest *record.Interest) {
	if !interest.ReviewDue {
		interest.ReviewDue = true
		s.saveInterest(name, interest)
		s.sweepAt(s.meta.Now+interestLinger<<interest.Doublings, sweepInterest, []byte(name))
	}
}

func (s *Shard) interestConfirmed(news *record.InterestUpdate, past *record.PastSignals) {
	if interest := s.interest(news.Name); interest.GetEpoch() == news.Epoch {
		interest.Listening = true
		s.saveInterest(news.Name, interest)
		if past != nil {
			s.rows.Put(in(tablePast).text(news.Name), s.encode(past))
		}
		s.beginPass(&record.Fanout{Name: news.Name})
	}
}

// reviewInterest leaves a name's directory if no subscriber is left. A detour that is
// still to be announced keeps it there, so that its deliveries are counted.
func (s *Shard) reviewInterest(name string) {
	if s.any(in(tableOutbox).slot(keys.SlotOf(s.Salt, name)).kind(mailAnnouncement).text(name)) {
		s.sweepAt(s.meta.Now+interestLinger, sweepInterest, []byte(name))
		return
	}
	if s.any(in(tableSubscription).text(name)) {
		interest := s.interest(name)
		interest.ReviewDue = false
		interest.Doublings = min(interest.Doublings+1, maxDoublings)
		s.saveInterest(name, interest)
		return
	}
	delete(s.interests, name)
	s.rows.Delete(in(tableInterest).text(name))
	if past := in(tablePast).text(name); s.rows.Get(past) != nil {
		s.rows.Delete(past)
	}
	s.post(s.directoryMail(name, s.nextSerial(), true))
}
