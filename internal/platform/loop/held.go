package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Held is a Loop that runs nothing until it is released. So another loop can build the state that is to belong to it,
// although the parts of that set their timers as they are made.
type Held struct {
	loop     Loop
	released atomic.Bool
	mu       sync.Mutex
	kept     []func()
}

// Hold returns a held loop that will run on l.
func Hold(l Loop) *Held { return &Held{loop: l} }

// Post implements Loop.
func (h *Held) Post(f func()) {
	if h.released.Load() || !h.keep(func() { h.loop.Post(f) }) {
		h.loop.Post(f)
	}
}

// After implements Loop. While the loop is held, its time stands still.
func (h *Held) After(d time.Duration, f func()) {
	if h.released.Load() || !h.keep(func() { h.loop.After(d, f) }) {
		h.loop.After(d, f)
	}
}

func (h *Held) keep(pass func()) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.released.Load() {
		return false
	}
	h.kept = append(h.kept, pass)
	return true
}

// Release passes on what has been kept, in order, and all that follows.
func (h *Held) Release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, pass := range h.kept {
		pass()
	}
	h.kept = nil
	h.released.Store(true)
}
