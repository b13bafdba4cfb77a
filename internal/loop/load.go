package loop

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A turn (a wake-up, a packet, an fsync) costs as much as dozens of requests. An
// idle node can afford many, and a busy one is better off making its requests wait
// for each other. The beat goes from one to the other as the load rises.
const (
	shortBeat, longBeat  = 3 * time.Millisecond, 14 * time.Millisecond
	lightLoad, heavyLoad = 0.15, 0.55
	// loadWindow is how often the load is worked out.
	loadWindow = 100 * time.Millisecond

	// Bulk work that is told to yield waits up to yieldSteps of yieldStep.
	yieldStep, yieldSteps = time.Millisecond, 12
)

// load measures the share of time in which some control or apply loop has work.
// Unlike CPU time, that also rises when other processes take the core.
type load struct {
	cores int32
	busy  atomic.Int32
	beat  atomic.Int64

	mu                sync.Mutex
	busySince, opened time.Duration
	busyFor           time.Duration
	share             float64
}

func (l *load) init() {
	l.cores = int32(runtime.NumCPU())
	l.beat.Store(int64(shortBeat))
}

func (l *load) begin(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.busy.Add(1) == 1 {
		l.busySince = now
	}
}

func (l *load) end(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.busy.Add(-1)
	l.busyFor, l.busySince = l.busyFor+now-l.busySince, now
	if window := now - l.opened; window >= loadWindow {
		l.share += (float64(l.busyFor)/float64(window) - l.share) / 3
		l.busyFor, l.opened = 0, now
		along := math.Min(1, math.Max(0, (l.share-lightLoad)/(heavyLoad-lightLoad)))
		l.beat.Store(int64(shortBeat) + int64(along*float64(longBeat-shortBeat)))
	}
}

// Beat implements Runtime.
func (s *System) Beat() time.Duration { return time.Duration(s.load.beat.Load()) }

// Breathe implements Runtime. Go would let a goroutine keep its thread for 10 ms, at
// each of a request's several hops.
func (*System) Breathe() { runtime.Gosched() }

// Yield is for bulk work to call every millisecond or so. It waits a little while
// the loops need every core. The kernel would give such work an equal share, and a
// fifth of a second of that shows in every request's latency.
func (s *System) Yield() {
	for step := 0; step < yieldSteps && s.load.busy.Load() >= s.load.cores; step++ {
		time.Sleep(yieldStep)
	}
}
