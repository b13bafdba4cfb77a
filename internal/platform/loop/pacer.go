package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// These are the shares of the cores that bulk work gets while none of it is behind. Each is
	// about twice what the work needs on a node at its limit.
	CheckpointShare, CompactionShare = 0.14, 0.08
	// Bulk work runs in time slices with pauses between them.
	shortestSlice = time.Millisecond
	// Up to maxCredit of waiting for the disk or for a core counts towards those pauses.
	maxCredit    = 30 * time.Millisecond
	pressureLife = 1500 * time.Millisecond
)

// A Pacer spreads a node's checkpoints and compactions evenly over time. They are a tenth of its
// work, but several come at once. Unpaced, they would take all that a busy core has to spare for
// seconds, and every request in those seconds would be slow.
type Pacer struct {
	system           *System
	cores, baseShare float64

	mu sync.Mutex
	// pausedUntil is when the pauses that the time slices so far have earned will be over.
	pausedUntil time.Duration
	pressure    float64
	pressedAt   time.Duration
}

// NewPacer returns a pacer whose work also yields to the system's loops.
func NewPacer(s *System, baseShare float64) *Pacer {
	return &Pacer{system: s, cores: float64(s.cores), baseShare: baseShare}
}

// Begin returns the function for one piece of work to call after each step. It is safe
// on any goroutine, since Pebble writes a file's blocks on one of its own.
//
// A step that lasts longer than longestStep has mostly waited, and counts as no longer than that. On
// a busy core each write to a file is followed by a wait of several times its work.
func (p *Pacer) Begin(longestStep time.Duration) (pace func()) {
	var stepBegan, worked atomic.Int64
	stepBegan.Store(int64(p.system.Now()))
	return func() {
		now := p.system.Now()
		step := now - time.Duration(stepBegan.Swap(int64(now)))
		if time.Duration(worked.Add(int64(min(step, longestStep)))) < shortestSlice || p.system.stopped.Load() {
			return
		}
		if pause := p.pauseAfter(time.Duration(worked.Swap(0)), now); pause > 0 {
			time.Sleep(pause)
			p.YieldToLoops()
		} else {
			p.system.Yield()
		}
		stepBegan.Store(int64(p.system.Now()))
	}
}

func (p *Pacer) pauseAfter(slice, now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	share := p.baseShare
	if now-p.pressedAt < pressureLife {
		share += p.pressure * (1 - p.baseShare)
	}
	p.pausedUntil = max(p.pausedUntil, now-maxCredit) + time.Duration(float64(slice)/(share*p.cores))
	return p.pausedUntil - now
}

// Press says how far some bulk work is behind, from 0 to 1. At 1 there are no more pauses. The
// greatest pressure of the last second or so counts.
func (p *Pacer) Press(pressure float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := p.system.Now(); pressure >= p.pressure || now-p.pressedAt >= pressureLife {
		p.pressure = pressure
		p.pressedAt = now
	}
}

// YieldToLoops calls System.YieldToLoops. It is for work that needs no pauses.
func (p *Pacer) YieldToLoops() { p.system.YieldToLoops() }
