package sandbox

import (
	"sync"
	"time"
)

// A clock is a wall clock that either stands still or runs at some offset from the machine's.
type clock struct {
	mu sync.Mutex
	// pinned is zero while the clock runs.
	pinned time.Time
	offset time.Duration
}

func (c *clock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pinned.IsZero() {
		return time.Now().Add(c.offset)
	}
	return c.pinned
}

// pin stops the clock at a whole millisecond. An entry's timestamp is rounded up, and the log would wait
// for ever for a stopped clock to reach that.
func (c *clock) pin(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pinned = time.UnixMilli(at.UnixMilli())
}

// runFrom lets the clock run, from the machine's time or from earliest, whichever is later.
func (c *clock) runFrom(earliest time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pinned = time.Time{}
	c.offset = max(0, time.Until(earliest))
}
