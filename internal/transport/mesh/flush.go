package mesh

import (
	"slices"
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
}

const peersPerInterval, maxBatchInterval = 7, 20 * time.Millisecond

// BatchInterval returns how long work should gather before it is sent.
func (m *Mesh) BatchInterval() time.Duration {
	interval := m.Runtime.BatchInterval()
	if m.usesRelays {
		return interval
	}
	return max(interval, min(time.Duration(float64(interval)*m.peersPerFlush/peersPerInterval), maxBatchInterval))
}

// FlushHint says that now is a good time to flush. A leader's replies come all at once, once in
// each batch interval, and a flush on its own schedule would delay them by half an interval.
func (m *Mesh) FlushHint() {
	if now := m.Runtime.Now(); now-m.lastHint >= m.BatchInterval()/2 {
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

var labAvoid = loop.Lab("AVOID", 1)
var labHop, labHopFloor, labCell = loop.Lab("HOP", 0.4), loop.Lab("HOPFLOOR", 2), loop.Lab("CELL", 0)

// untilFlush returns the time until the next flush is due. When a hint is expected, it allows for
// that to be a little late. A relayed message waits for a flush at each hop, so those are more frequent.
func (m *Mesh) untilFlush() time.Duration {
	now := m.Runtime.Now()
	interval := m.BatchInterval()
	if m.usesRelays {
		interval = max(time.Duration(float64(interval)*labHop), time.Duration(labHopFloor*1e6))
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
		p.awaitsFlush = m.usesRelays && (!p.carriesRelayed || labCell == 1) && p.frame != nil && m.lastFlush-p.lastImmediate < m.BatchInterval()
		if !p.awaitsFlush {
			m.sendFrameIfAny(p)
		}
		return !p.awaitsFlush
	})
}
