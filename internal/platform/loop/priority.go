package loop

import (
	"slices"
	"sync"
	"time"
)

// maxLowPriorityWait is how long low-priority work waits for a core before it runs anyway.
const maxLowPriorityWait = 20 * time.Millisecond

// priorityGate lets low-priority work run only on cores that no other work has taken. That also
// leaves Go a spare thread, without which it polls the network only every 10 ms.
type priorityGate struct {
	cores int

	mu      sync.Mutex
	running int
	waiting []chan struct{}
}

func (p *priorityGate) enter() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running++
}

func (p *priorityGate) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running--
	if len(p.waiting) > 0 && p.running < p.cores {
		p.admit(0)
	}
}

func (p *priorityGate) admit(waiter int) {
	p.running++
	close(p.waiting[waiter])
	p.waiting = slices.Delete(p.waiting, waiter, waiter+1)
}

// enterLow enters once a core is free, or after maxLowPriorityWait.
func (p *priorityGate) enterLow() {
	admitted := make(chan struct{})
	p.mu.Lock()
	p.waiting = append(p.waiting, admitted)
	if p.running < p.cores {
		p.admit(len(p.waiting) - 1)
	}
	p.mu.Unlock()
	select {
	case <-admitted:
	case <-time.After(maxLowPriorityWait):
		p.mu.Lock()
		defer p.mu.Unlock()
		if waiter := slices.Index(p.waiting, admitted); waiter >= 0 {
			p.admit(waiter)
		}
	}
}

// RunHigh implements Runtime.
func (s *System) RunHigh(f func()) {
	s.gate.enter()
	defer s.gate.leave()
	f()
}

// RunLow implements Runtime.
func (s *System) RunLow(f func(yield func())) {
	s.gate.enterLow()
	defer s.gate.leave()
	f(func() {
		s.gate.leave()
		s.Yield()
		s.gate.enterLow()
	})
}
