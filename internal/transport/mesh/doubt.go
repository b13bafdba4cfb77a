package mesh

import (
	"slices"
	"time"
)

// Doubt about the clocks of other shards.
//
// The problem: a link that has just slowed down hides an offset between two shards' clocks, and it takes a few round trips to notice that.
//
// The invariant: an offset between nodes that are in touch is allowed for before it has any effect.
//
// The steps:
//
//  1. An offset that is there while the link is quick can be seen, and counts as doubt like the round trip of a slow link.
//  2. A new one comes from a step of some clocks, which their own shards notice. For a while their time is taken to be
//     anywhere between the old and the new, so each write waits until its stamp is right by both.
//  3. By the end of that, the others have either seen the offset, or timed the link that hides it.

const (
	// stepSettlesIn is the while of step 2. It allows for two of the longest round trips whose doubt is waited out.
	stepSettlesIn = 4 * time.Second
	// A step below leastStep is no more than the doubt that a quick link leaves.
	leastStep = 5 * time.Millisecond
)

// A formerTime has the offset that a clock had before its latest steps, for as long as that counts.
type formerTime struct{ offset, until time.Duration }

// note takes a step from one offset to another. No write can wait out more than maxDisagreement.
func (f *formerTime) note(from, to, now time.Duration) {
	if (to - from).Abs() < leastStep {
		return
	}
	if now >= f.until {
		f.offset = from
	}
	f.until = 0
	if (to - f.offset).Abs() <= maxDisagreement {
		f.until = now + stepSettlesIn
	}
}

// reachFormerTime widens some bounds until they meet those that the same clocks gave before their steps. It changes the readings.
func reachFormerTime(earliest, latest time.Duration, readings []reading, majority int, now time.Duration) (_, _ time.Duration) {
	for i, r := range readings {
		if former := r.clock.former; now < former.until {
			readings[i].low = now + former.offset
			readings[i].high = now + former.offset
		}
	}
	formerEarliest, formerLatest, _ := supported(readings, majority)
	return min(earliest, formerLatest), max(latest, formerEarliest)
}

// ClockDoubt returns by how much the clocks of the shards nearby may differ. It is safe on any loop.
func (m *Mesh) ClockDoubt() time.Duration { return time.Duration(m.clockDoubt.Load()) }

// reviewDoubt takes the longest round trip that any active peer has kept up for half a second, or what the clocks are seen to differ by.
func (m *Mesh) reviewDoubt(now time.Duration) {
	var slowest time.Duration
	lows := []time.Duration{m.clock.low}
	highs := []time.Duration{m.clock.high}
	for _, p := range m.active {
		if p.roundTrips.current(now) {
			slowest = max(slowest, slices.Min(p.roundTrips.lasting[:]))
		}
		if low, high, ok := p.clock.sharp(now); ok && p.clock.known {
			lows = append(lows, low)
			highs = append(highs, high)
		}
	}
	var seen time.Duration
	if len(lows) > 1 {
		slices.Sort(lows)
		slices.Sort(highs)
		seen = lows[len(lows)-2] - highs[1] // One clock alone moves no shard's time.
	}
	m.clockDoubt.Store(int64(max(slowest, seen*3/2))) // The offset may be more than has been proved.
}
