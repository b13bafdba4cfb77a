package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

const (
	// firstBatch is delivered as a signal arrives, which finishes a narrow one
	// without another commit.
	firstBatch = 8
	// minHeardFor is the least time that a shard remembers having had a signal,
	// however short the dedup window. No repeated mail is under way for so long.
	minHeardFor = int64(time.Hour / time.Millisecond)
)

// passList holds the unfinished passes, oldest first.
type passList struct {
	queue  []*pass
	byName map[string][]*pass
	// walked has the chained passes that only wait for instances to be released.
	walked []*pass
}

type pass struct {
	*record.Fanout
	changed, stored bool
}

func (l *passList) add(p *pass) {
	if p.Walked {
		// In the order that a restart would find them in.
		at, _ := slices.BinarySearchFunc(l.walked, p, func(a, b *pass) int { return cmp.Compare(a.Serial, b.Serial) })
		l.walked = slices.Insert(l.walked, at, p)
		return
	}
	l.queue = append(l.queue, p)
	l.byName[p.Name] = append(l.byName[p.Name], p)
}

func (l *passList) remove(p *pass) {
	isP := func(q *pass) bool { return q == p }
	l.queue = slices.DeleteFunc(l.queue, isP)
	l.walked = slices.DeleteFunc(l.walked, isP)
	l.byName[p.Name] = slices.DeleteFunc(l.byName[p.Name], isP)
	if len(l.byName[p.Name]) == 0 {
		delete(l.byName, p.Name)
	}
}

func (l *passList) all() []*pass {
	if len(l.walked) == 0 {
		return l.queue
	}
	return slices.Concat(l.queue, l.walked)
}

// chaining reports whether a signal has a chained pass that has not ended.
func (l *passList) chaining(signal uint64) bool {
	return slices.ContainsFunc(l.all(), func(p *pass) bool { return p.LeadsToSignalWait && p.Signal.Key == signal })
}

func (s *Shard) loadPasses() {
	s.passes.byName = map[string][]*pass{}
	s.rows.Scan(in(tablePass), in(tablePass).end(), func(_, value []byte) bool {
		p := &pass{Fanout: new(record.Fanout), stored: true}
		decode(value, p)
		s.passes.add(p)
		return true
	})
}

func (s *Shard) savePasses() {
	for _, p := range s.passes.all() {
		if p.changed {
			s.rows.Put(in(tablePass).number(p.Serial), s.encode(p))
			p.changed = false
			p.stored = true
		}
	}
}

func heardKey(name, requestID string) rowKey { return in(tableHeard).text(name).text(requestID) }

// hearSignal reports false if the shard declines the signal, because a detour has brought it another with that id.
func (s *Shard) hearSignal(m *record.Envelope) bool {
	signal := m.Signal
	heard := load[record.SeenSignal](s.rows, heardKey(signal.Name, signal.RequestId))
	// An id that is used again, once it has been forgotten, gets a greater key.
	if heard.GetKey() >= signal.Key {
		return heard.Key > signal.Key || heard.Fingerprint == signal.Fingerprint
	}
	if heard != nil && heard.Key == 0 {
		s.rows.Delete(OutboxKey(s.announcement(signal, nil)))
		if heard.Fingerprint != signal.Fingerprint {
			s.decline(signal, heard)
			return false
		}
		s.adopt(signal, heard)
		return true
	}
	if s.interest(signal.Name) == nil {
		// A late copy of an old registration may have put this shard back in the directory.
		s.post(s.directoryMail(signal.Name, s.nextSerial(), true))
	}
	s.beginSignal(m)
	return true
}

func (s *Shard) beginSignal(m *record.Envelope) {
	signal := m.Signal
	s.rows.Put(heardKey(signal.Name, signal.RequestId), s.encode(&record.SeenSignal{Key: signal.Key, Fingerprint: signal.Fingerprint}))
	interest := s.interest(signal.Name)
	chained := interest.GetLeadsToSignalWait() || s.relayed(interest.GetBarrierPaths())
	s.beginPass(&record.Fanout{Name: signal.Name, Signal: signal, Variables: m.Variables, Slot: s.Slots.First, LeadsToSignalWait: chained})
}

// reachConfirmed schedules the end of a signal's receipt. Its origin knows by now
// that this shard has it.
func (s *Shard) reachConfirmed(r *record.FanoutResult) {
	s.sweepAt(s.meta.Now+max(s.meta.Settings.DedupWindow, minHeardFor), sweepHeard, append(numberValue(r.Signal), heardKey(r.Name, r.RequestId)...))
}

func (s *Shard) forgetHeard(signal uint64, row rowKey) {
	if heard := load[record.SeenSignal](s.rows, row); heard != nil && heard.Key == signal {
		s.rows.Delete(row)
	}
}

func (s *Shard) beginPass(row *record.Fanout) {
	row.Serial = s.nextSerial()
	row.Cursor = in(tableSubscription).text(row.Name)
	p := &pass{Fanout: row}
	s.passes.add(p)
	s.runPass(p, firstBatch, s.runner.Work())
}

// runPasses shares a batch among the oldest passes, so that a wide signal does
// not hold up the narrower ones behind it.
func (s *Shard) runPasses(limit int) {
	turn := slices.Clone(s.passes.queue[:min(len(s.passes.queue), limit/firstBatch)])
	since := s.runner.Work()
	for _, p := range turn {
		if s.meter.exhausted() {
			return
		}
		s.runPass(p, limit/len(turn), since)
	}
}

func (s *Shard) runPass(p *pass, limit, since int) {
	s.meter.chargeLoad(len(p.Variables))
	var owed []uint64
	visited := 0
	finished := true
	s.rows.Scan(p.Cursor, in(tableSubscription).text(p.Name).end(), func(key, value []byte) bool {
		// Passing over a subscription is much cheaper than loading its instance.
		visited++
		if len(owed) == limit || visited > 16*limit {
			p.Cursor = slices.Clone(key)
			finished = false
			return false
		}
		if seen := number(value); p.Signal == nil && seen == 0 || p.Signal != nil && p.owes(seen) {
			instance, _ := instanceAndWait(key)
			owed = append(owed, instance)
		}
		return true
	})
	for _, key := range slices.Compact(owed) {
		caughtUp := !s.spent(since) && s.serveSubscriber(p.Name, key)
		s.instances.release()
		if !caughtUp {
			p.Cursor = in(tableSubscription).text(p.Name).key(key)
			finished = false
			break
		}
	}
	p.changed = true
	if !finished {
		return
	}
	if !p.LeadsToSignalWait || !s.any(openings(p)) {
		s.endPass(p)
		return
	}
	s.passes.remove(p)
	p.Walked = true
	p.Variables = nil
	s.passes.add(p)
}

// serveSubscriber reports whether a pass is done with an instance.
func (s *Shard) serveSubscriber(name string, key uint64) bool {
	if i := s.instance(key); i != nil {
		return s.catchUp(i)
	}
	return s.dropSubscriptions(name, key)
}

func (p *pass) owes(seen uint64) bool { return seen != 0 && seen < p.Serial }

func (s *Shard) endPass(p *pass) {
	s.passes.remove(p)
	if p.stored {
		s.rows.Delete(in(tablePass).number(p.Serial))
	}
	switch {
	case p.Signal == nil:
	case p.Signal.Key == 0:
		s.endDetour(p)
	default:
		if p.LeadsToSignalWait {
			s.effects.Released = append(s.effects.Released, p.Signal.Key)
		}
		s.post(s.reach(p.Signal, p.Reached))
	}
}

func (s *Shard) reach(signal *record.Signal, instances uint64) *record.Envelope {
	return &record.Envelope{Slot: keys.Slot(signal.Key), Reached: &record.FanoutResult{
		Signal: signal.Key, Name: signal.Name, RequestId: signal.RequestId, FirstSlot: s.Slots.First, LastSlot: s.Slots.Last, Instances: instances,
	}}
}

// catchUp gives an instance the signals that it is owed, in the order they were logged, and
// reports whether it has had them all. Everything that moves an instance calls it first and waits
// until it has, so nothing overtakes a signal however far off its pass still is.
//
// A multi-instance can have thousands of waits for one signal. catchUp stops when the meter is
// exhausted, but not before its first delivery. Each wait's row says what that wait has had.
func (s *Shard) catchUp(i *instance) bool {
	if len(s.passes.queue) == 0 || !i.Awaits(process.SignalWait) {
		return true
	}
	since := s.runner.Work()
	if i.HasPending() && !s.openHeldWaits(i, since) {
		return false
	}
	delivered := false
	for p := s.firstOwed(i); p != nil; p = s.firstOwed(i) {
		// The journal needs the variables only once.
		repeat := false
		for w := range i.Waits() {
			if w.Kind != process.SignalWait || w.Name != p.Name || !p.owes(s.seenBy(i, w)) {
				continue
			}
			if delivered && s.meter.exhausted() {
				return false
			}
			s.deliverSignal(p, i, w, process.Cause{Time: s.meta.Now, RequestID: p.Signal.RequestId, Brief: s.spent(since), Repeat: repeat})
			delivered = true
			repeat = true
		}
		p.Reached++
		p.changed = true
	}
	return true
}

// deliverOwed is catchUp for a command that cannot be put off any more. Those have called catchUp
// before they changed anything, so it has little or nothing left to do.
func (s *Shard) deliverOwed(i *instance) {
	for !s.catchUp(i) {
	}
}

func (s *Shard) deliverSignal(p *pass, i *instance, w *process.Wait, cause process.Cause) {
	s.rows.Put(subscriptionKey(i.Key, w), numberValue(p.Serial))
	s.record(i, s.runner.Signal(i.Instance, cause, w.ID, p.Signal.Key, p.Variables))
	if p.LeadsToSignalWait && s.hold(i) != 0 {
		s.rows.Put(openings(p).key(i.Key), []byte{})
		s.reviews = append(s.reviews, i.Key)
	}
}

func (s *Shard) seenBy(i *instance, w *process.Wait) uint64 {
	return number(s.rows.Get(subscriptionKey(i.Key, w)))
}

func (s *Shard) firstOwed(i *instance) (first *pass) {
	s.meter.chargeWork(i.Breadth())
	for w := range i.Waits() {
		if w.Kind != process.SignalWait || len(s.passes.byName[w.Name]) == 0 {
			continue
		}
		seen := s.seenBy(i, w)
		for _, p := range s.passes.byName[w.Name] {
			s.meter.chargeWork(1)
			if first != nil && p.Serial >= first.Serial {
				break // They are in the order of their serials.
			}
			if p.Signal != nil && p.owes(seen) {
				first = p
			}
		}
	}
	return first
}

// openHeldWaits reports false if the meter stopped it, which it does not before the first wait.
func (s *Shard) openHeldWaits(i *instance, since int) bool {
	opened := false
	for w := range i.Waits() {
		if !w.Pending || !s.interest(w.Name).Listening {
			continue
		}
		if opened && s.meter.exhausted() {
			return false
		}
		s.rows.Put(subscriptionKey(i.Key, w), numberValue(s.meta.Serial))
		s.record(i, s.runner.OpenSignalWait(i.Instance, process.Cause{Time: s.meta.Now, Brief: s.spent(since)}, w.ID))
		opened = true
	}
	return true
}
