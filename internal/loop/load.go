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
	shortBeat, longBeat  = 3 * time.Millisecond, 14 * time.Millisecond
	lightLoad, heavyLoad = 0.15, 0.55
	// The kernel's part of a turn is not in that load, and where packets are dear it can fill
	// a core whose loops have little to do. So the beat also follows how full the cores are.
	lightCores, heavyCores = 0.5, 0.85
	coresWindow            = 400 * time.Millisecond
	// loadWindow is how often the load is worked out.
	loadWindow = 100 * time.Millisecond

	// Bulk work that is told to yield waits up to yieldSteps of yieldStep.
	yieldStep, yieldSteps = time.Millisecond, 12
	// longestWay is how long an unhurried loop waits before it takes a turn all the same.
	longestWay = 20 * time.Millisecond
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
	// full is the share of the cores' time that anything at all has used.
	full float64
	// unhurried counts the busy loops that give way to the others, and quiet is closed
	// when those leave a core free.
	unhurried int32
	quiet     chan struct{}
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
	l.wakeUnhurried()
	l.busyFor, l.busySince = l.busyFor+now-l.busySince, now
	if window := now - l.opened; window >= loadWindow {
		l.share += (float64(l.busyFor)/float64(window) - l.share) / 3
		l.busyFor, l.opened = 0, now
		along := min(1, max(0, (l.share-lightLoad)/(heavyLoad-lightLoad), (l.full-lightCores)/(heavyCores-lightCores)))
		l.beat.Store(int64(shortBeat) + int64(along*float64(longBeat-shortBeat)))
	}
}

func (l *load) watchCores(stop <-chan struct{}) {
	ticker := time.NewTicker(coresWindow)
	defer ticker.Stop()
	for idleBefore, totalBefore := coreTicks(); ; {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		idle, total := coreTicks()
		if total > totalBefore {
			l.mu.Lock()
			l.full += (1 - float64(idle-idleBefore)/float64(total-totalBefore) - l.full) / 2
			l.mu.Unlock()
		}
		idleBefore, totalBefore = idle, total
	}
}

func (l *load) crowded() bool { return l.busy.Load()-l.unhurried >= l.cores }

func (l *load) wakeUnhurried() {
	if l.quiet != nil && !l.crowded() {
		close(l.quiet)
		l.quiet = nil
	}
}

func (l *load) countUnhurried(change int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unhurried += change
	l.wakeUnhurried()
}

func (l *load) giveWay() {
	runtime.Gosched() // The network's goroutines are no loops, and may have work for one.
	l.mu.Lock()
	if !l.crowded() {
		l.mu.Unlock()
		return
	}
	if l.quiet == nil {
		l.quiet = make(chan struct{})
	}
	quiet := l.quiet
	l.mu.Unlock()
	select {
	case <-quiet:
	case <-time.After(longestWay):
	}
}

// Unhurried implements Runtime.
func (s *System) Unhurried(f func(giveWay func())) {
	s.load.countUnhurried(1)
	defer s.load.countUnhurried(-1)
	f(s.load.giveWay)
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
