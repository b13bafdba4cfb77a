package mesh

import (
	"slices"
	"time"
)

const (
	// A reading is used while it is this fresh and this exact.
	readingLife, maxDoubt = 1500 * time.Millisecond, time.Second
	// maxDisagreement is how far apart two clocks may be with no third to say
	// which is right. Each write then waits that long, for the slower to catch up.
	maxDisagreement = 750 * time.Millisecond
	// Clocks are taken to drift apart by at most one part in driftDivisor.
	driftDivisor = 2000
)

// clock bounds a peer's wall clock, as an offset from our monotonic one.
type clock struct {
	low, high time.Duration
	// at is when the bounds were worked out. The latest reading in them was taken no earlier than readAt.
	at, readAt time.Duration
	known      bool
}

// sample takes in that the peer's clock showed wall at some moment between from
// and to. Earlier samples narrow the bounds, unless the clock has jumped.
//
// A frame that was long delayed says nothing about the clock as it is now. So it must not make
// older and sharper bounds look fresh, since the clock may have been wrong when those were taken.
func (c *clock) sample(wall, from, to time.Duration) {
	low := wall - to
	high := wall - min(from, to)
	if oldLow, oldHigh := c.offsets(to); c.known && oldLow <= high && low <= oldHigh {
		low = max(low, oldLow)
		high = min(high, oldHigh)
	}
	*c = clock{low: low, high: high, at: to, readAt: max(c.readAt, min(from, to)), known: true}
}

func (c *clock) offsets(now time.Duration) (low, high time.Duration) {
	drift := (now - c.at) / driftDivisor
	return c.low - drift, c.high + drift
}

// Time returns two times by the clocks of some nodes, in milliseconds: a majority
// of them have reached the earliest, and a majority have not passed the latest.
// One wrong clock in three moves neither. It fails unless a majority of the clocks
// have been read lately and agree.
func (m *Mesh) Time(nodes []uint64) (earliest, latest int64, ok bool) {
	now := m.Runtime.Now()
	lows := make([]time.Duration, 0, 5)
	highs := make([]time.Duration, 0, 5)
	for _, id := range nodes {
		if id == m.Self {
			wall := time.Duration(m.Runtime.Wall().UnixNano())
			lows = append(lows, wall)
			highs = append(highs, wall)
		} else if p := m.peers[id]; p != nil && p.clock.known && now-p.clock.readAt < readingLife {
			if low, high := p.clock.offsets(now); high-low < maxDoubt {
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
