package replica

import (
	"errors"
	"math"
	"time"

	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A follower reads few of its rows, so a damaged file could lie unnoticed until the day when it
// is the last copy. The scrubber therefore reads all of the node's files again and again, one
// store or the log at a time. It only detects: a damaged store is handed to Replica.recover, as
// if a request had met the damage, and the log deletes a damaged segment by itself.
//
// Damage is likeliest while a node is down, and an operator takes readiness as permission to stop the
// next node. So each store is scrubbed at start-up at full speed, and the node is not ready until
// that is done. A restart must also be quick however large the stores are, so readiness waits
// no longer than startupScrubLimit. The replicas vote and serve meanwhile, which is safe because
// every read verifies its own blocks.

const (
	// startupScrubLimit counts from the start of the process.
	startupScrubLimit = 6 * time.Second
	// After that, a store's first pass goes on at firstScrubBytesPerSecond. Later passes are
	// slower, and take about a hundredth of a core while they last.
	firstScrubBytesPerSecond = 32 << 20
	scrubBytesPerSecond      = 4 << 20
	// After a pass, its files rest for a second for each scrubBytesPerRestSecond, between
	// Config.ScrubEvery and longestScrubRest. So the average cost does not grow with their size.
	scrubBytesPerRestSecond = 256 << 10
	longestScrubRest        = 24 * time.Hour
)

// scrubSchedule is the scrubber's record of one store, or of the log.
type scrubSchedule struct {
	// verified says that a pass has found no damage since the node started.
	verified bool
	// excused says that readiness does not wait for a successor's files, because it was not waiting for them while
	// they were its parent's: the parent had been verified, or was only an observer.
	excused bool
	due     time.Duration
}

// A scrubber belongs to the control loop.
type scrubber struct {
	host *Host
	busy bool
	// bytes is how much the pass under way has read, and speed its bytes a second.
	bytes, speed int64
	log          scrubSchedule
	Scrubbed
}

// Scrubbed counts the scrubber's work since the node started, and the damaged files that it or any other read has found.
type Scrubbed struct{ ScrubbedBytes, DamagedFiles uint64 }

func newScrubber(h *Host) *scrubber {
	// Opening the log has just verified it.
	log := scrubSchedule{verified: true, due: h.Runtime.Now() + h.ScrubEvery}
	s := &scrubber{host: h, log: log}
	if h.Log.ID() != 0 {
		s.log.due = math.MaxInt64 // The lanes share the log, and the first scrubs it.
	} else if h.Log.Damaged() {
		s.DamagedFiles++
	}
	return s
}

func (s *scrubber) startingUp() bool { return s.host.Runtime.Now() < startupScrubLimit }

// whyNotReady says why a replica's files keep the node from being ready, or is empty.
func (s *scrubber) whyNotReady(r *Replica) string {
	switch {
	case s.host.Log.HasDamagedSegment():
		return "its node is replacing a damaged part of the log"
	case s.host.ScrubEvery > 0 && !r.scrub.verified && !r.scrub.excused && s.startingUp():
		return "verifying its files"
	default:
		return ""
	}
}

// beginPassIfDue begins the pass that has been due for longest.
func (s *scrubber) beginPassIfDue() {
	if s.busy || s.host.ScrubEvery == 0 {
		return
	}
	var next *Replica
	due := s.log.due
	for _, r := range s.host.replicas {
		if r.scrub.due < due {
			next = r
			due = r.scrub.due
		}
	}
	if due > s.host.Runtime.Now() {
		return
	}
	s.busy = true
	s.bytes = 0
	s.speed = scrubBytesPerSecond
	if next != nil && !next.scrub.verified {
		s.speed = firstScrubBytesPerSecond
	}
	if next != nil {
		s.beginStore(next)
	} else {
		s.scrubLog(s.host.Log.Checks())
	}
}

func (s *scrubber) beginStore(r *Replica) {
	a := r.applier
	// The applier's own Post would drop this if the store has failed, and the pass would never end.
	r.applyLoop.Post(func() {
		if a.closed || a.store == nil {
			s.host.Loop.Post(func() { s.endStore(a, store.ErrClosed) })
		} else {
			s.scrubStore(a, a.store.Scrub())
		}
	})
}

// scrubStore verifies the next file, and goes on until there is none. It is safe on any loop.
func (s *scrubber) scrubStore(a *applier, scrub *store.Scrub) {
	s.host.verifying.Post(func() {
		bytes, more, err := scrub.Next(s.pace())
		s.afterReading(bytes, func() {
			if more {
				s.scrubStore(a, scrub)
			} else {
				s.endStore(a, err)
			}
		})
	})
}

func (s *scrubber) endStore(a *applier, err error) {
	r := a.replica
	if err == nil {
		s.endPass(&r.scrub)
		return
	}
	s.busy = false
	r.scrub.due = s.host.Runtime.Now() + retryDiskAfter
	switch {
	case !r.lifecycle.accepts(a.generation) || errors.Is(err, store.ErrClosed):
	case errors.Is(err, store.ErrCorrupt):
		r.recover(err)
	default:
		r.logger.Warn("cannot verify this replica's files", "error", err)
		r.scrub.due += s.host.ScrubEvery
	}
}

func (s *scrubber) scrubLog(checks []wal.SegmentCheck) {
	if len(checks) == 0 {
		s.endPass(&s.log)
		return
	}
	s.host.verifying.Post(func() {
		result := checks[0].Run(s.pace())
		s.afterReading(checks[0].Bytes, func() {
			if s.host.Log.Report(checks[0], result) {
				s.DamagedFiles++
			}
			s.scrubLog(checks[1:])
		})
	})
}

// pace returns the function that makes the reading of one file give way to requests.
func (s *scrubber) pace() func() {
	if s.startingUp() {
		return s.host.Runtime.Yield
	}
	return beginPacedWork(s.host.Store.Pacer, store.LongestStep)
}

// beginPacedWork returns the function for a piece of background work to call as it goes.
func beginPacedWork(pacer store.Pacer, longestStep time.Duration) (pace func()) {
	if pacer == nil {
		return func() {}
	}
	return pacer.Begin(longestStep)
}

// afterReading calls next on the control loop, after a pause that keeps the pass to its speed.
func (s *scrubber) afterReading(bytes int64, next func()) {
	s.host.Loop.Post(func() {
		s.bytes += bytes
		s.ScrubbedBytes += uint64(bytes)
		if s.startingUp() {
			next()
		} else {
			s.host.Loop.After(time.Duration(bytes)*time.Second/time.Duration(s.speed), next)
		}
	})
}

func (s *scrubber) endPass(schedule *scrubSchedule) {
	rest := time.Duration(s.bytes/scrubBytesPerRestSecond) * time.Second
	schedule.due = s.host.Runtime.Now() + max(s.host.ScrubEvery, min(rest, longestScrubRest))
	schedule.verified = true
	s.busy = false
	s.beginPassIfDue()
}

// Read errors that pass.
//
// The problem: a disk gives the same error for a bad sector as for a fault that is over in seconds. A replica
// cannot wait to find out, because it votes only with a store that is open. But its store may be the only
// copy of the shard, or the fault may have struck the other replicas too.
//
// The invariant: a store that was merely unreadable is kept, and is used again if it turns out to be sound
// before another copy has come.
//
// The steps: the store is moved aside, and the replica goes on as log-only. For as long as that lasts, it
// reads the old store from time to time. Once all of it can be read, and the log continues from it, it is put back.

const firstSalvageAfter, longestSalvagePause = time.Second, 15 * time.Second

// A salvage belongs to the control loop, and to one opening of the store.
type salvage struct {
	busy bool
	// The next attempt is at due, and the one after it a pause later.
	due, pause time.Duration
}

func (r *Replica) tickSalvage() {
	h := r.host
	s := &r.salvage
	if !r.logOnly || !r.lifecycle.logReconciled() || s.busy || h.Runtime.Now() < s.due {
		return
	}
	s.busy = true
	a := r.applier
	h.verifying.Post(func() {
		at, sound := store.ExamineUnreadable(r.dir, h.Store, beginPacedWork(h.Store.Pacer, store.LongestStep))
		a.postToControl(func(r *Replica) { r.onExamined(at, sound) })
	})
}

func (r *Replica) onExamined(at store.Position, sound bool) {
	if term, err := r.log.Term(at.Index); !sound || err != nil || term != at.Term {
		pause := min(max(2*r.salvage.pause, firstSalvageAfter), longestSalvagePause)
		r.salvage = salvage{due: r.host.Runtime.Now() + pause, pause: pause}
		return
	}
	r.logger.Warn("this replica's store can be read again; putting it back", "index", at.Index)
	r.open(func() error {
		if err := store.PutBackUnreadable(r.dir, r.host.Store); err != nil {
			r.logger.Error("cannot put this replica's store back; trying again later", "error", err)
		}
		return nil
	})
}
