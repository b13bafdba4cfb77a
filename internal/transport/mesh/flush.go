package mesh

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// flushSchedule decides when Batched messages are sent.
type flushSchedule struct {
	// batched has the peers whose messages await the next flush.
	batched []*peer
	// lastFlush is the time of the last flush, and lastHint that of the last FlushHint that
	// was followed.
	lastFlush, lastHint time.Duration
	// peersPerFlush is a moving average of how many peers a flush goes to.
	peersPerFlush  float64
	flushScheduled bool
	// relayedInterval is the longest batch interval for the paths in use, or zero while the node does not relay.
	relayedInterval atomic.Int64
}

// BudgetedInterval returns the batch interval that the node's load or the length of its paths calls
// for. A relaying node always uses its whole budget, because even a light load gives it something to
// send on every link in every flush. Unlike the other methods, this one is safe on any goroutine.
func (m *Mesh) BudgetedInterval() time.Duration {
	return cmp.Or(time.Duration(m.relayedInterval.Load()), m.Runtime.BatchInterval())
}

// reviewBudget runs at each tick.
func (m *Mesh) reviewBudget() {
	if m.usesRelays && m.paths.meanHops > 0 {
		m.relayedInterval.Store(int64(loop.LongestBatchInterval(m.paths.meanHops)))
	} else {
		m.relayedInterval.Store(0)
	}
}

// BatchInterval returns how long work should gather before it is sent or proposed. When direct flushes
// go to more than a third of DirectPeers, it grows in proportion.
func (m *Mesh) BatchInterval() time.Duration {
	interval := m.BudgetedInterval()
	if m.usesRelays {
		return interval
	}
	crowding := 3 * m.peersPerFlush / float64(max(1, m.DirectPeers))
	return max(interval, min(time.Duration(float64(interval)*crowding), loop.LongestBatchInterval(1)))
}

// FlushHint says that now is a good time to flush. A leader's replies come all at once, once in
// each batch interval, and a flush on its own schedule would delay them.
func (m *Mesh) FlushHint() {
	now := m.Runtime.Now()
	interval := m.BatchInterval()
	justFlushed := m.usesRelays && now-m.lastFlush < loop.HopInterval(interval)/2
	if now-m.lastHint >= interval/2 && !justFlushed {
		m.lastHint = now
		m.flush()
	}
}

func (m *Mesh) addToFlush(p *peer) {
	m.batched = append(m.batched, p)
	p.awaitsFlush = true
	m.scheduleFlush()
}

func (m *Mesh) scheduleFlush() {
	if m.flushScheduled || len(m.batched) == 0 {
		return
	}
	m.flushScheduled = true
	m.Loop.After(m.untilFlush(), func() {
		m.flushScheduled = false
		if m.untilFlush() <= 0 {
			m.flush()
		}
		m.scheduleFlush()
	})
}

// untilFlush returns the time until the next flush is due. When a hint is expected, it allows for
// that to be a little late. A relayed message waits for a flush at each hop, so those are more frequent.
func (m *Mesh) untilFlush() time.Duration {
	now := m.Runtime.Now()
	interval := m.BatchInterval()
	if m.usesRelays {
		interval = loop.HopInterval(interval)
	} else if m.lastFlush == m.lastHint {
		interval += interval / 2
	}
	return m.lastFlush + interval - now
}

func (m *Mesh) flush() {
	if len(m.batched) == 0 {
		return
	}
	m.lastFlush = m.Runtime.Now()
	m.peersPerFlush += (float64(len(m.batched)) - m.peersPerFlush) / 4
	// Relaying adds the links to m.batched, which the second pass then sends to.
	for _, p := range m.batched {
		if p.frame != nil {
			m.relay(p)
		}
	}
	m.batched = slices.DeleteFunc(m.batched, func(p *peer) bool {
		// A peer that has just had an Immediate message will soon have another, which takes the
		// frame along.
		p.awaitsFlush = m.usesRelays && p.frame != nil && m.lastFlush-p.lastImmediate < m.BatchInterval()
		if !p.awaitsFlush {
			m.sendFrameIfAny(p)
		}
		return !p.awaitsFlush
	})
}
