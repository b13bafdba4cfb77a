package loop

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// longestWay is how long unhurried work waits for a core before it takes a turn all the same.
const longestWay = 20 * time.Millisecond

// precedence lets unhurried work run only on cores that nothing else here has taken. That
// also leaves Go a thread to spare, without which it looks at the network only every 10 ms.
type precedence struct {
	mu      sync.Mutex
	running int
	waiting []chan struct{}
}

func (p *precedence) enter() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running++
}

func (p *precedence) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running--
	if len(p.waiting) > 0 && p.running < runtime.NumCPU() {
		p.admit(0)
	}
}

func (p *precedence) admit(waiter int) {
	p.running++
	close(p.waiting[waiter])
	p.waiting = slices.Delete(p.waiting, waiter, waiter+1)
}

// queue enters once there is a core, or after longestWay.
func (p *precedence) queue() {
	turn := make(chan struct{})
	p.mu.Lock()
	p.waiting = append(p.waiting, turn)
	if p.running < runtime.NumCPU() {
		p.admit(len(p.waiting) - 1)
	}
	p.mu.Unlock()
	select {
	case <-turn:
	case <-time.After(longestWay):
		p.mu.Lock()
		defer p.mu.Unlock()
		if waiter := slices.Index(p.waiting, turn); waiter >= 0 {
			p.admit(waiter)
		}
	}
}

// RunHigh implements Runtime.
func (s *System) RunHigh(f func()) {
	s.precedence.enter()
	defer s.precedence.leave()
	f()
}

// RunLow implements Runtime.
func (s *System) RunLow(f func(giveWay func())) {
	s.precedence.queue()
	defer s.precedence.leave()
	f(func() {
		s.precedence.leave()
		runtime.Gosched()
		s.precedence.queue()
	})
}
