package shard

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/record"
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
}

type pass struct {
	*record.Pass
	changed, stored bool
}

func (l *passList) add(p *pass) {
	l.queue = append(l.queue, p)
	l.byName[p.Name] = append(l.byName[p.Name], p)
}

func (l *passList) remove(p *pass) {
	isP := func(q *pass) bool { return q == p }
	l.queue = slices.DeleteFunc(l.queue, isP)
	if l.byName[p.Name] = slices.DeleteFunc(l.byName[p.Name], isP); len(l.byName[p.Name]) == 0 {
		delete(l.byName, p.Name)
	}
}

func (s *Shard) loadPasses() {
	s.passes.byName = map[string][]*pass{}
	s.rows.Scan(in(tablePass), in(tablePass).end(), func(_, value []byte) bool {
		p := &pass{Pass: new(record.Pass), stored: true}
		decode(value, p)
		s.passes.add(p)
		return true
	})
}

func (s *Shard) savePasses() {
	for _, p := range s.passes.queue {
		if p.changed {
			s.rows.Put(in(tablePass).number(p.Serial), s.encode(p))
			p.changed, p.stored = false, true
		}
	}
}

func (s *Shard) hearSignal(m *record.Mail) {
	heard := in(tableHeard).key(m.Signal.Key)
	if s.rows.Get(heard) != nil {
		return
	}
	s.rows.Insert(heard, []byte{})
	if s.interest(m.Signal.Name) == nil {
		// A late copy of an old registration may have put this shard back in the directory.
		s.post(s.directoryMail(m.Signal.Name, s.nextSerial(), true))
	}
	s.beginPass(&record.Pass{Name: m.Signal.Name, Signal: m.Signal, Variables: m.Variables, Slot: m.Slot})
}

// reachConfirmed schedules the end of a signal's receipt. Its origin knows by now
// that this shard has it.
func (s *Shard) reachConfirmed(r *record.Reached) {
	s.sweepAt(s.meta.Now+max(s.meta.Settings.DedupWindow, minHeardFor), sweepHeard, numberValue(r.Signal))
}

func (s *Shard) beginPass(row *record.Pass) {
	row.Serial, row.Cursor = s.nextSerial(), in(tableSubscription).text(row.Name)
	p := &pass{Pass: row}
	s.passes.add(p)
	s.runPass(p, firstBatch, s.runner.Work())
}

// runPasses shares a batch among the oldest passes, so that a wide signal does
// not hold up the narrower ones behind it.
func (s *Shard) runPasses(limit int) {
	turn := slices.Clone(s.passes.queue[:min(len(s.passes.queue), limit/firstBatch)])
	since := s.runner.Work()
	for _, p := range turn {
		s.runPass(p, limit/len(turn), since)
	}
}

func (s *Shard) runPass(p *pass, limit, since int) {
	var owed []uint64
	visited, finished := 0, true
	s.rows.Scan(p.Cursor, in(tableSubscription).text(p.Name).end(), func(key, value []byte) bool {
		// Passing over a subscription is much cheaper than loading its instance.
		if visited++; len(owed) == limit || visited > 16*limit {
			p.Cursor, finished = slices.Clone(key), false
			return false
		}
		if seen := number(value); p.Signal == nil && seen == 0 || p.Signal != nil && p.owes(seen) {
			instance, _ := instanceAndWait(key)
			owed = append(owed, instance)
		}
		return true
	})
	for _, key := range owed {
		if s.spent(since) {
			p.Cursor, finished = in(tableSubscription).text(p.Name).key(key), false
			break
		}
		s.deliverOwed(s.instance(key))
		s.instances.release()
	}
	p.changed = true
	if finished {
		s.endPass(p)
	}
}

func (p *pass) owes(seen uint64) bool { return seen != 0 && seen < p.Serial }

func (s *Shard) endPass(p *pass) {
	s.passes.remove(p)
	if p.stored {
		s.rows.Delete(in(tablePass).number(p.Serial))
	}
	if p.Signal != nil {
		s.post(&record.Mail{Slot: keys.Slot(p.Signal.Key), Reached: &record.Reached{
			Signal: p.Signal.Key, FirstSlot: p.Slot, Instances: p.Reached,
		}})
	}
}

// deliverOwed gives an instance the signals that it is owed, in the order they
// were logged. Everything that moves an instance calls it first, so nothing
// overtakes a signal however far off its pass still is.
func (s *Shard) deliverOwed(i *instance) {
	if len(s.passes.queue) == 0 {
		return
	}
	if i.held {
		s.openHeldWaits(i)
	}
	for counted := (*pass)(nil); ; {
		p, w := s.firstOwed(i)
		if p == nil {
			return
		}
		if p != counted {
			p.Reached++
			p.changed, counted = true, p
		}
		s.rows.Put(subscriptionKey(i.Key, w), numberValue(p.Serial))
		cause := process.Cause{Time: s.meta.Now, RequestID: p.Signal.RequestId}
		s.record(i, s.runner.Signal(i.Instance, cause, w.ID, p.Signal.Key, p.Variables))
	}
}

func (s *Shard) firstOwed(i *instance) (first *pass, wait *process.Wait) {
	for w := range i.Waits() {
		if w.Kind != process.SignalWait || len(s.passes.byName[w.Name]) == 0 {
			continue
		}
		seen := number(s.rows.Get(subscriptionKey(i.Key, w)))
		for _, p := range s.passes.byName[w.Name] {
			if p.Signal != nil && p.owes(seen) && (first == nil || p.Serial < first.Serial) {
				first, wait = p, w
			}
		}
	}
	return first, wait
}

func (s *Shard) openHeldWaits(i *instance) {
	for w := range i.Waits() {
		if w.Pending && s.interest(w.Name).Listening {
			s.rows.Put(subscriptionKey(i.Key, w), numberValue(s.meta.Serial))
			s.record(i, s.runner.OpenSignalWait(i.Instance, process.Cause{Time: s.meta.Now}, w.ID))
		}
	}
}
