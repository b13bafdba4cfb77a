package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A scheduler lets Pebble run one compaction at a time, and none between an error and resume.
// Pebble's own scheduler retries a failed compaction at once, which on a full disk takes a core and
// every byte that is freed.
//
// It also serves as the grant that is handed to the compaction.
type scheduler struct {
	mu      sync.Mutex
	db      pebble.DBForCompaction // nil once closed
	running bool
	paused  bool
	// refused says that Pebble has been refused a compaction, and now waits to be offered one.
	refused bool
	offers  sync.WaitGroup
}

func (s *scheduler) pause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paused = true
}

// resume ends a pause. If compactions are to wait for more checkpoints, it instead begins one, once Pebble has
// finished those that it has been let to begin.
func (s *scheduler) resume(wait bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paused = wait && !s.running
	s.offer()
}

// offer hands the grant to Pebble if it is waiting for it. The caller holds mu.
func (s *scheduler) offer() {
	for s.refused && s.db != nil && !s.running && !s.paused {
		db := s.db
		s.running = true
		s.refused = false
		s.offers.Add(1)
		s.mu.Unlock() // Pebble holds its own lock when it calls TrySchedule.
		accepted := db.Schedule(s)
		s.offers.Done()
		s.mu.Lock()
		if accepted {
			// Pebble counts as waiting until it has turned down an offer.
			s.refused = true
		} else {
			s.running = false
		}
	}
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.db = db
}

// Unregister waits for running offers, because one would start a compaction even on a closed
// database.
func (s *scheduler) Unregister() {
	s.Register(0, nil)
	s.offers.Wait()
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running || s.paused || s.db == nil {
		s.refused = true
		return false, nil
	}
	s.running = true
	return true, s
}

func (s *scheduler) Done() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = false
	s.offer()
}

// The rest of Pebble's interfaces is for schedulers that limit CPU and I/O.

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
