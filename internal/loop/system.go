package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

// System is the Runtime of a real node.
type System struct {
	start   time.Time
	offset  atomic.Int64
	stopped atomic.Bool
	stop    chan struct{}
	running sync.WaitGroup
}

// NewSystem returns a Runtime on goroutines and the machine's clocks.
func NewSystem() *System {
	return &System{start: time.Now(), stop: make(chan struct{})}
}

// Now implements Runtime.
func (s *System) Now() time.Duration { return time.Since(s.start) }

// Wall implements Runtime.
func (s *System) Wall() time.Time { return time.Now().Add(time.Duration(s.offset.Load())) }

// SetWallOffset makes Wall wrong by d, for fault tests.
func (s *System) SetWallOffset(d time.Duration) { s.offset.Store(int64(d)) }

// NewLoop implements Runtime.
func (s *System) NewLoop(Kind) Loop {
	l := &goroutine{system: s, wake: make(chan struct{}, 1)}
	s.running.Go(l.run)
	return l
}

// Stop ends every loop once its current function returns. Whatever is still
// queued never runs, as in a crash.
func (s *System) Stop() {
	s.stopped.Store(true)
	close(s.stop)
	s.running.Wait()
}

type goroutine struct {
	system *System
	wake   chan struct{}
	mu     sync.Mutex
	queue  []func()
}

func (l *goroutine) Post(f func()) {
	l.mu.Lock()
	l.queue = append(l.queue, f)
	first := len(l.queue) == 1
	l.mu.Unlock()
	if first {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

func (l *goroutine) After(d time.Duration, f func()) {
	if d <= 0 {
		l.Post(f)
		return
	}
	time.AfterFunc(d, func() { l.Post(f) })
}

func (l *goroutine) run() {
	var batch []func()
	for {
		select {
		case <-l.wake:
		case <-l.system.stop:
			return
		}
		l.mu.Lock()
		batch, l.queue = l.queue, batch[:0]
		l.mu.Unlock()
		for _, f := range batch {
			if l.system.stopped.Load() {
				return
			}
			f()
		}
		clear(batch)
	}
}
