// Package looptest has a Runtime that a unit test steps by hand.
package looptest

import (
	"slices"
	"sort"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// Epoch is what Wall shows at first.
var Epoch = time.Date(2026, time.March, 1, 12, 0, 0, 0, time.UTC)

// Manual is a Runtime and all of its loops at once. Nothing runs, and no time
// passes, except in Advance. The zero value is ready to use.
type Manual struct {
	now   time.Duration
	queue []task
}

type task struct {
	at  time.Duration
	run func()
}

// Now implements loop.Runtime.
func (m *Manual) Now() time.Duration { return m.now }

// Uptime implements loop.Runtime.
func (m *Manual) Uptime() time.Duration { return m.now }

// Wall implements loop.Runtime.
func (m *Manual) Wall() time.Time { return Epoch.Add(m.now) }

// BatchInterval implements loop.Runtime.
func (*Manual) BatchInterval() time.Duration { return 4 * time.Millisecond }

// NewLoop implements loop.Runtime.
func (m *Manual) NewLoop(loop.Kind) loop.Loop { return m }

// Post implements loop.Loop.
func (m *Manual) Post(f func()) { m.After(0, f) }

// After implements loop.Loop.
func (m *Manual) After(d time.Duration, f func()) {
	at := m.now + max(0, d)
	m.queue = slices.Insert(m.queue, sort.Search(len(m.queue), func(i int) bool { return m.queue[i].at > at }), task{at, f})
}

// Advance lets d pass, and runs what falls due in it.
func (m *Manual) Advance(d time.Duration) {
	until := m.now + d
	for len(m.queue) > 0 && m.queue[0].at <= until {
		next := m.queue[0]
		m.now = next.at
		m.queue = m.queue[1:]
		next.run()
	}
	m.now = until
}

// CoreShare implements loop.Runtime.
func (*Manual) CoreShare() float64 { return 1 }

// Load implements loop.Runtime.
func (*Manual) Load() float64 { return 0 }

// Cores implements loop.Runtime.
func (*Manual) Cores() int { return 1 }

// Yield implements loop.Runtime.
func (*Manual) Yield() {}

// RunHigh implements loop.Runtime.
func (*Manual) RunHigh(f func()) { f() }

// RunLow implements loop.Runtime.
func (*Manual) RunLow(f func(yield func())) { f(func() {}) }
