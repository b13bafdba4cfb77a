package replica

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// Only a leader's apply loop has callers waiting for it, and only its timers count as fired. So a node's
// followers give way to its leaders: briefly at any time, and for longer while a leader works off a burst.

const (
	// usualYieldLimit is for how long an entry gives way outside a burst.
	usualYieldLimit = 25 * time.Millisecond
	// spareDelay is how far a follower lets itself fall behind in a burst.
	spareDelay = 1500 * time.Millisecond
	// spareSilence is the ticks without a leader after which it had better get ready to lead.
	spareSilence = 2
	// burstFor is how long a report of a burst holds.
	burstFor = time.Second
	// A node is crowded for crowdedFor after a leader's window was full, or an entry has been with an
	// apply loop for crowdedDelay.
	crowdedDelay, crowdedFor = 50 * time.Millisecond, 50 * time.Millisecond
)

// An apply loop yields after each turn. A request changes threads a dozen times, and on a full core it waits for
// the end of a turn each time. A leader's turns are short only in a burst, because they make all other batches smaller, and so dearer.
const shortTurn, usualTurn = 300 * time.Microsecond, time.Millisecond

// On a full core, a leader with short turns would get only what all other threads leave. So in a burst its turn
// is as long as it has waited for it, up to longestTurn. So is that of a follower that is behind, which the node's clients would starve.
const longestTurn = 20 * time.Millisecond

// An applyPriority says whether a replica's apply loop goes before the node's others, or after.
type applyPriority = int32

const (
	normalPriority applyPriority = iota
	highPriority
	lowPriority
)

func (f *flowControl) applyPriority() applyPriority {
	rn := f.node
	leaderIsHealthy := rn.leader != 0 && rn.elector.Silence() <= spareSilence && rn.peerTraits[rn.leader]&fitToLead != 0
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
	// handedAt is when the entry being applied was handed over.
	handedAt time.Duration
	// yield is nil between entries. It is due at turnEnds.
	yield    func()
	turnEnds time.Duration
}

// run runs f, which applies an entry that was handed over at a given time.
func (s *applyScheduler) run(handedAt time.Duration, f func()) {
	s.handedAt = handedAt
	inTurns := func(yield func()) {
		s.yield = yield
		defer func() { s.yield = nil }()
		s.beginTurn(0)
		f()
	}
	runtime := s.load.runtime
	switch priority := s.priority.Load(); {
	case priority == highPriority:
		runtime.RunHigh(func() { inTurns(runtime.Yield) })
	case priority == normalPriority || !s.mayYield():
		inTurns(runtime.Yield)
	default:
		runtime.RunLow(func(giveWay func()) {
			inTurns(func() {
				if s.mayYield() {
					giveWay()
				} else {
					runtime.Yield()
				}
			})
		})
	}
}

func (s *applyScheduler) mayYield() bool {
	return s.load.bursting() || s.load.runtime.Now()-s.handedAt < usualYieldLimit
}

// yieldIfDue is called by the store, many times in a turn.
func (s *applyScheduler) yieldIfDue() {
	if s.yield == nil {
		return
	}
	if now := s.load.runtime.Now(); now >= s.turnEnds {
		s.yield()
		s.beginTurn(s.load.runtime.Now() - now)
	}
}

// beginTurn is told how long the loop has waited since its last.
func (s *applyScheduler) beginTurn(waited time.Duration) {
	now := s.load.runtime.Now()
	if now-s.handedAt > crowdedDelay {
		s.load.reportCrowded()
	}
	switch priority := s.priority.Load(); {
	case priority == normalPriority && now-s.handedAt > spareDelay:
		s.turnEnds = now + min(max(usualTurn, waited), longestTurn)
	case priority != lowPriority && !s.load.bursting():
		s.turnEnds = now + usualTurn
	case priority == highPriority:
		s.turnEnds = now + min(max(shortTurn, waited), longestTurn)
	default:
		s.turnEnds = now + shortTurn
	}
}

func (a *applier) Crowded() bool { return a.host.load.crowded() }
func (a *applier) ReportBurst()  { a.host.load.reportBurst() }
