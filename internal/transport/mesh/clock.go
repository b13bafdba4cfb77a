package mesh

import (
	"slices"
	"time"
)

const (
	// A reading of a peer's clock is used only while it is younger than maxReadingAge and its
	// bounds are closer together than maxUncertainty.
	maxReadingAge, maxUncertainty = 1500 * time.Millisecond, time.Second
	// maxDisagreement is how far apart two clocks may be when there is no third to show which is
	// right. Each write then waits that long, so that the slower clock catches up.
	maxDisagreement = 750 * time.Millisecond
	// Clocks are assumed to drift apart by at most one part in driftDivisor.
	driftDivisor = 2000
)

// clockBounds holds a lower and an upper bound on a peer's wall clock.
//
// Timers and the order of signals depend on wall clocks, but any one machine's clock may be wrong,
// and a time that arrives in a frame is out of date by an unknown delay. So a node keeps an
// interval for each peer. The invariant is that, unless the peer's clock has jumped, it shows a
// time between now+low and now+high, where now is our own monotonic clock.
//
//  1. Each frame carries its sender's wall clock. It also echoes the send time of our latest frame,
//     and says how long the sender held that frame before it replied.
//  2. The sender therefore read its clock no earlier than echo+held and no later than the frame's
//     arrival. That gives one interval.
//  3. The new interval is intersected with the old one. If they do not overlap, the peer's clock
//     has jumped, and the new one replaces the old.
//  4. Between samples the interval widens by the greatest drift that we allow for.
//
// Mesh.Time combines the intervals of a group's replicas.
type clockBounds struct {
	low, high time.Duration
	// at is when the bounds were computed. The latest reading in them was taken no earlier than
	// readAt.
	at, readAt time.Duration
	known      bool
}

// sample records that the peer's clock showed wall at some moment between from and to on our
// monotonic clock. Earlier samples narrow the bounds, unless the clock has jumped.
//
// A frame that was long delayed says nothing about the clock as it is now. So it must not make
// older and sharper bounds look fresh, since the clock may have been wrong when those were taken.
func (c *clockBounds) sample(wall, from, to time.Duration) {
	low := wall - to
	high := wall - min(from, to)
	if oldLow, oldHigh := c.offsets(to); c.known && oldLow <= high && low <= oldHigh {
		low = max(low, oldLow)
		high = min(high, oldHigh)
	}
	*c = clockBounds{low: low, high: high, at: to, readAt: max(c.readAt, min(from, to)), known: true}
}

// offsets returns the bounds, widened by the drift that is possible since they were computed.
func (c *clockBounds) offsets(now time.Duration) (low, high time.Duration) {
	drift := (now - c.at) / driftDivisor
	return c.low - drift, c.high + drift
}

// Time returns bounds on the current time by the clocks of some nodes, in Unix milliseconds. A
// majority of those clocks have reached earliest, and a majority have not passed latest, so one
// wrong clock in three cannot move either. It returns false unless a majority of the clocks have
// been read recently and agree.
func (m *Mesh) Time(nodes []uint64) (earliest, latest int64, ok bool) {
	now := m.Runtime.Now()
	lows := make([]time.Duration, 0, 5)
	highs := make([]time.Duration, 0, 5)
	for _, id := range nodes {
		if id == m.Self {
			wall := time.Duration(m.Runtime.Wall().UnixNano())
			lows = append(lows, wall)
			highs = append(highs, wall)
		} else if p := m.peers[id]; p != nil && p.clock.known && now-p.clock.readAt < maxReadingAge {
			if low, high := p.clock.offsets(now); high-low < maxUncertainty {
				lows = append(lows, now+low)
				highs = append(highs, now+high)
			}
		}
	}
	majority := len(nodes)/2 + 1
	read := len(lows)
	if read < majority {
		return 0, 0, false
	}
	slices.Sort(lows)
	slices.Sort(highs)
	if lows[majority-1]-highs[read-majority] > maxDisagreement {
		return 0, 0, false
	}
	return lows[read-majority].Milliseconds(), (highs[majority-1] + time.Millisecond - 1).Milliseconds(), true
}
