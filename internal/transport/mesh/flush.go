package mesh

import (
	"slices"
	"time"
)

// Batched messages are sent in flushes, one batch interval apart. When flushes go to more than
// peersPerInterval peers, the interval grows in proportion, up to maxBatchInterval.
const peersPerInterval, maxBatchInterval = 7, 20 * time.Millisecond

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

// BatchInterval returns how long work should gather before it is sent.
func (m *Mesh) BatchInterval() time.Duration {
	interval := m.Runtime.BatchInterval()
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

// untilFlush returns the time until the next flush is due. When a hint is expected, it allows for
// that to be a little late. A relayed message waits for two flushes, so with relays there is an
// extra flush between two hints.
func (m *Mesh) untilFlush() time.Duration {
	now := m.Runtime.Now()
	interval := m.BatchInterval()
	if m.usesRelays {
		interval = interval * 3 / 5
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
	m.sendByRelays()
	m.batched = slices.DeleteFunc(m.batched, func(p *peer) bool {
		// A peer that has just had an Immediate message will soon have another, which takes the
		// frame along.
		p.awaitsFlush = m.usesRelays && !p.carriesRelayed && p.frame != nil && m.lastFlush-p.lastImmediate < m.BatchInterval()
		if !p.awaitsFlush {
			m.sendFrameIfAny(p)
		}
		return !p.awaitsFlush
	})
}
