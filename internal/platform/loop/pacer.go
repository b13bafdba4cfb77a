package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// easyShare is how much of the cores bulk work gets while none of it is behind.
	// That is a little more than it needs on a node at its limit.
	easyShare = 0.15
	// Bulk work goes in turns. One that lasts longer has mostly waited, for the disk or the core.
	shortestTurn, longestTurn = time.Millisecond, 3 * time.Millisecond
	pressureLife              = 1500 * time.Millisecond
)

// A Pacer spreads a node's checkpoints and compactions evenly over time. They are a tenth
// of its work, but come several at once, and would then take all that a busy core has to
// spare for seconds: every request of those seconds would be slow.
type Pacer struct {
	system *System
	cores  float64

	mu sync.Mutex
	// paidAt is when the turns so far will have had their rests.
	paidAt    time.Duration
	pressure  float64
	pressedAt time.Duration
}

// NewPacer returns a pacer that also gives way to the system's loops.
func NewPacer(s *System) *Pacer { return &Pacer{system: s, cores: float64(runtime.NumCPU())} }

// Begin returns the function for one piece of work to call many times a millisecond. It is safe
// on any goroutine, since Pebble writes a file's blocks on one of its own.
func (p *Pacer) Begin() (pace func()) {
	var began atomic.Int64
	began.Store(int64(p.system.Now()))
	return func() {
		now := p.system.Now()
		turn := now - time.Duration(began.Load())
		if turn < shortestTurn || p.system.stopped.Load() {
			return
		}
		time.Sleep(p.restAfter(min(turn, longestTurn), now))
		p.YieldToLoops()
		began.Store(int64(p.system.Now()))
	}
}

func (p *Pacer) restAfter(turn, now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	share := easyShare
	if now-p.pressedAt < pressureLife {
		share += p.pressure * (1 - easyShare)
	}
	p.paidAt = max(p.paidAt, now-turn) + time.Duration(float64(turn)/(share*p.cores))
	return p.paidAt - now
}

// Press says how far some bulk work is behind, from 0 to 1, where it gets no more rests.
// The greatest pressure of the last second or so counts.
func (p *Pacer) Press(pressure float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := p.system.Now(); pressure >= p.pressure || now-p.pressedAt >= pressureLife {
		p.pressure = pressure
		p.pressedAt = now
	}
}

// YieldToLoops is the system's, for work that needs no rests.
func (p *Pacer) YieldToLoops() { p.system.YieldToLoops() }
