package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/record"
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
		interest = load[record.Interest](s.rows, in(tableInterest).text(name))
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
	if s.interest(w.Name) == nil {
		epoch := s.nextSerial()
		s.saveInterest(w.Name, &record.Interest{Epoch: epoch})
		s.post(s.directoryMail(w.Name, epoch, false))
	}
}

func (s *Shard) unsubscribe(inst *process.Instance, w *process.Wait) {
	s.rows.Delete(subscriptionKey(inst.Key, w))
	if interest := s.interest(w.Name); !interest.ReviewDue {
		interest.ReviewDue = true
		s.saveInterest(w.Name, interest)
		s.sweepAt(s.meta.Now+interestLinger<<interest.Doublings, sweepInterest, []byte(w.Name))
	}
}

func (s *Shard) interestConfirmed(news *record.InterestNews) {
	if interest := s.interest(news.Name); interest.GetEpoch() == news.Epoch {
		interest.Listening = true
		s.saveInterest(news.Name, interest)
		s.beginPass(&record.Pass{Name: news.Name})
	}
}

// reviewInterest leaves a name's directory if no subscriber is left.
func (s *Shard) reviewInterest(name string) {
	subscribers := in(tableSubscription).text(name)
	if len(s.firstKeys(subscribers, subscribers.end(), 1)) > 0 {
		interest := s.interest(name)
		interest.ReviewDue, interest.Doublings = false, min(interest.Doublings+1, maxDoublings)
		s.saveInterest(name, interest)
		return
	}
	delete(s.interests, name)
	s.rows.Delete(in(tableInterest).text(name))
	s.post(s.directoryMail(name, s.nextSerial(), true))
}

// awaitsDirectory reports whether the instance has a signal wait that is not open yet.
func awaitsDirectory(inst *process.Instance) bool {
	for w := range inst.Waits() {
		if w.Pending {
			return true
		}
	}
	return false
}

// hold returns the key that a reply about this instance must wait for, or zero.
func (i *instance) hold() uint64 {
	if i != nil && i.held {
		return i.Key
	}
	return 0
}
