package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// These are the shares of the cores that bulk work gets while none of it is behind. Each is a
	// little more than the work needs on a node at its limit.
	CheckpointShare, CompactionShare = 0.2, 0.1
	// Bulk work runs in time slices with pauses between them. A slice that lasts longer than
	// longestSlice has mostly waited for the disk or for a core, and counts as no longer than that.
	shortestSlice, longestSlice = time.Millisecond, 3 * time.Millisecond
	pressureLife                = 1500 * time.Millisecond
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

// Begin returns the function for one piece of work to call many times a millisecond. It is safe
// on any goroutine, since Pebble writes a file's blocks on one of its own.
func (p *Pacer) Begin() (pace func()) {
	var began atomic.Int64
	began.Store(int64(p.system.Now()))
	return func() {
		now := p.system.Now()
		slice := now - time.Duration(began.Load())
		if slice < shortestSlice || p.system.stopped.Load() {
			return
		}
		time.Sleep(p.pauseAfter(min(slice, longestSlice), now))
		p.YieldToLoops()
		began.Store(int64(p.system.Now()))
	}
}

func (p *Pacer) pauseAfter(slice, now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	share := p.baseShare
	if now-p.pressedAt < pressureLife {
		share += p.pressure * (1 - p.baseShare)
	}
	p.pausedUntil = max(p.pausedUntil, now-slice) + time.Duration(float64(slice)/(share*p.cores))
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
