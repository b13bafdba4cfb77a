package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A turn (a wake-up, a packet, an fsync) costs as much as dozens of requests. An
// idle node can afford many, and a busy one is better off making its requests wait
// for each other. The beat goes from one to the other as the load rises.
const (
	shortBeat, longBeat = 2 * time.Millisecond, 20 * time.Millisecond
	// loadWindow is how often the load is worked out.
	loadWindow = 100 * time.Millisecond

	// Bulk work that is told to yield waits up to yieldSteps of yieldStep.
	yieldStep, yieldSteps = time.Millisecond, 12
)

// A gauge measures the share of time in which some of its loops have work.
// Unlike CPU time, that also rises when other processes take the core.
type gauge struct {
	// Between these shares it asks for a beat between the shortest and the longest.
	light, heavy float64
	busy         atomic.Int32
	beat         atomic.Int64

	mu                sync.Mutex
	busySince, opened time.Duration
	busyFor           time.Duration
	share             float64
}

func (g *gauge) begin(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.busy.Add(1) == 1 {
		g.busySince = now
	}
}

func (g *gauge) end(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.busy.Add(-1)
	g.busyFor = g.busyFor + now - g.busySince
	g.busySince = now
	if window := now - g.opened; window >= loadWindow {
		g.share += (float64(g.busyFor)/float64(window) - g.share) / 3
		g.busyFor = 0
		g.opened = now
		along := min(1, max(0, (g.share-g.light)/(g.heavy-g.light)))
		g.beat.Store(int64(along * float64(longBeat-shortBeat)))
	}
}

// gauges returns those that the work of a kind of loop counts for. Applying is the better
// sign of load: the rest is mostly turns, and shrinks as soon as the beat grows.
func (s *System) gauges(kind Kind) []*gauge {
	switch kind {
	case Control:
		return []*gauge{&s.working}
	case Apply:
		return []*gauge{&s.working, &s.applying}
	default:
		return nil
	}
}

// BatchInterval implements Runtime.
func (s *System) BatchInterval() time.Duration {
	return shortBeat + time.Duration(max(s.working.beat.Load(), s.applying.beat.Load()))
}

// Yield implements Runtime. Go would let a goroutine keep its thread for 10 ms, at
// each of a request's several hops.
func (*System) Yield() { runtime.Gosched() }

// YieldToLoops is for bulk work to call every millisecond or so. It waits a little while
// the loops need every core. The kernel would give such work an equal share, and a
// fifth of a second of that shows in every request's latency.
func (s *System) YieldToLoops() {
	for step := 0; step < yieldSteps && int(s.working.busy.Load()) >= runtime.NumCPU(); step++ {
		time.Sleep(yieldStep)
	}
}
