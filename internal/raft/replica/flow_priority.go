package replica

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// Only a leader's apply loop has callers waiting for it, and only its timers count as fired. So while
// one of a node's leaders works off a burst, its followers give way, and catch up afterwards.

const (
	// spareDelay is how far a follower lets itself fall behind for that.
	spareDelay = 1500 * time.Millisecond
	// spareSilence is the ticks without a leader after which it had better get ready to lead.
	spareSilence = 2
	// burstFor is how long a report of a burst holds.
	burstFor = time.Second
	// A node is crowded for crowdedFor after a leader's window was full, or an entry has been with an
	// apply loop for crowdedDelay.
	crowdedDelay, crowdedFor = 50 * time.Millisecond, 50 * time.Millisecond
)

// An applyPriority says whether a replica's apply loop goes before the node's others in a burst, or after.
type applyPriority = int32

const (
	normalPriority applyPriority = iota
	highPriority
	lowPriority
)

func (f *flowControl) applyPriority() applyPriority {
	rn := f.node
	leaderIsHealthy := rn.leader != 0 && rn.election.silence <= spareSilence && rn.peerTraits[rn.leader]&fitToLead != 0
	switch {
	case rn.leading:
		return highPriority
	case leaderIsHealthy && rn.replica.Move.ID == 0 && f.caughtUp && f.delay() < spareDelay:
		return lowPriority
	default:
		return normalPriority
	}
}

// nodeLoad is safe on any loop.
type nodeLoad struct {
	runtime                  loop.Runtime
	crowdedUntil, burstUntil atomic.Int64
}

func (l *nodeLoad) crowded() bool { return l.runtime.Now() < time.Duration(l.crowdedUntil.Load()) }

func (l *nodeLoad) bursting() bool { return l.runtime.Now() < time.Duration(l.burstUntil.Load()) }

func (l *nodeLoad) reportCrowded() { l.crowdedUntil.Store(int64(l.runtime.Now() + crowdedFor)) }

func (l *nodeLoad) reportBurst() { l.burstUntil.Store(int64(l.runtime.Now() + burstFor)) }

// An applyScheduler belongs to an apply loop, except that the control loop sets its priority.
type applyScheduler struct {
	load     *nodeLoad
	priority atomic.Int32
	// handedAt is when the entry being applied was handed over. giveWay is set if it has low priority.
	handedAt time.Duration
	giveWay  func()
}

// run runs f, which applies an entry that was handed over at a given time.
func (s *applyScheduler) run(handedAt time.Duration, f func()) {
	s.handedAt = handedAt
	s.measureWait()
	switch priority := s.priority.Load(); {
	case priority == normalPriority || !s.load.bursting():
		f()
	case priority == highPriority:
		s.load.runtime.RunHigh(f)
	default:
		s.load.runtime.RunLow(func(giveWay func()) {
			s.giveWay = giveWay
			defer func() { s.giveWay = nil }()
			f()
		})
	}
}

func (s *applyScheduler) yield() {
	s.measureWait()
	if s.giveWay != nil {
		s.giveWay()
	} else {
		s.load.runtime.Yield()
	}
}

func (s *applyScheduler) measureWait() {
	if s.load.runtime.Now()-s.handedAt > crowdedDelay {
		s.load.reportCrowded()
	}
}

func (a *applier) Yield()        { a.scheduler.yield() }
func (a *applier) Crowded() bool { return a.host.load.crowded() }
func (a *applier) ReportBurst()  { a.host.load.reportBurst() }
