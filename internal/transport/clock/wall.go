package clock

import (
	"slices"
	"time"
)

const (
	// A reading of a peer's clock is used only while it is younger than maxReadingAge and its
	// bounds are closer together than maxUncertainty.
	maxReadingAge, maxUncertainty = 1500 * time.Millisecond, time.Second
	// If there are too few such readings, one serves that took up to maxRoundTrip to fetch.
	maxRoundTrip = 3 * time.Second
	// maxDisagreement is how far apart two clocks may be when there is no third to show which is
	// right. A timer then waits for the slower one.
	maxDisagreement = 750 * time.Millisecond
	// Clocks are assumed to drift apart by at most one part in driftDivisor.
	driftDivisor = 2000
	// A clock that jumps ahead by more than maxStep is on probation for as long as the jump was, up to maxProbation.
	maxStep, maxProbation = 2 * time.Second, time.Minute
)

// clockBounds holds a lower and an upper bound on a peer's wall clock.
//
// Timers and the cluster's time depend on wall clocks, but any one machine's clock may be wrong,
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
// Node.wallTime combines the intervals of a group's replicas.
type clockBounds struct {
	low, high time.Duration
	// at is when the bounds were computed. The latest reading in them was taken no earlier than
	// readAt.
	at, readAt time.Duration
	known      bool
	// lastLow and lastHigh are the bounds from the latest reading alone.
	lastLow, lastHigh time.Duration
	// since is when the clock was first read, or last seen to have jumped.
	since time.Duration
	// trusted is the furthest ahead that the clock has lately been without probation, as an offset like high.
	trusted, probationEnds time.Duration
	// former covers the offsets that the clock has lately jumped from. The second is the older.
	former [2]formerOffsets
}

// formerOffsets bounds those that a clock has left in one span of oldestReading, which ends at some time.
type formerOffsets struct{ low, high, ends time.Duration }

// oldestReading is the longest ago that a reading which still counts can have been taken.
const oldestReading = maxRoundTrip + maxReadingAge

func (c *clockBounds) leave(low, high, now time.Duration) {
	if f := &c.former[0]; now < f.ends {
		f.low = min(f.low, low)
		f.high = max(f.high, high)
	} else {
		c.former = [2]formerOffsets{{low, high, now + oldestReading}, *f}
	}
}

// sample records that the peer's clock showed wall at some moment between from and to on our
// monotonic clock. Earlier samples narrow the bounds, unless the clock has jumped.
//
// A frame that was long delayed says nothing about the clock as it is now. So it must not make
// older and sharper bounds look fresh, since the clock may have been wrong when those were taken.
func (c *clockBounds) sample(wall, from, to time.Duration) {
	low := wall - to
	high := wall - min(from, to)
	c.lastLow = low
	c.lastHigh = high
	switch oldLow, oldHigh := c.offsets(to); {
	case !c.known:
		c.since = to
		c.trusted = high
	case oldLow <= high && low <= oldHigh:
		low = max(low, oldLow)
		high = min(high, oldHigh)
	default:
		c.leave(oldLow, oldHigh, to)
		c.jump(oldHigh, low, to)
	}
	c.low = low
	c.high = high
	c.at = to
	c.readAt = max(c.readAt, min(from, to))
	c.known = true
}

// jump records that the clock has gone from one offset to another. One that returns from a short lapse
// into the past is not put on probation for that.
func (c *clockBounds) jump(from, to, now time.Duration) {
	switch {
	case c.onProbation(now):
	case now-c.since >= maxProbation:
		c.trusted = from
	default:
		c.trusted = max(c.trusted, from)
	}
	c.since = now
	switch ahead := to - c.trusted; {
	case ahead <= maxStep:
		c.probationEnds = 0
	case !c.onProbation(now) || to-from > maxStep:
		c.probationEnds = now + min(ahead, maxProbation)
	}
}

func (c *clockBounds) onProbation(now time.Duration) bool { return now < c.probationEnds }

// offsets returns the bounds, widened by the drift that is possible since they were computed.
func (c *clockBounds) offsets(now time.Duration) (low, high time.Duration) {
	drift := (now - c.at) / driftDivisor
	return c.low - drift, c.high + drift
}

// sharp returns the offsets, and whether they are recent and close enough together.
func (c *clockBounds) sharp(now time.Duration) (low, high time.Duration, ok bool) {
	low, high = c.offsets(now)
	return low, high, now-c.readAt < maxReadingAge && high-low < maxUncertainty
}

// sharpOrSlow falls back on the latest reading alone, which behind a slow link is old when it arrives. Earlier
// readings must not narrow it, because the clock may since have jumped by less than such a link can show.
func (c *clockBounds) sharpOrSlow(now time.Duration) (low, high time.Duration, ok bool) {
	if low, high, ok := c.sharp(now); ok {
		return low, high, true
	}
	drift := (now - c.at) / driftDivisor
	return c.lastLow - drift, c.lastHigh + drift, now-c.at < maxReadingAge && c.lastHigh-c.lastLow < maxRoundTrip
}

// sampleClock is sample for a node's clock, which warns when that is put on probation.
func (n *Node) sampleClock(node uint64, c *clockBounds, wall, from, to time.Duration) {
	before := c.onProbation(to)
	c.sample(wall, from, to)
	if !before && c.onProbation(to) && !n.clocksAreMoved() {
		n.Logger.Warn("a clock has jumped ahead, and counts again once that has lasted or another clock confirms it",
			"peer", node, "by", (c.low - c.trusted).Round(time.Second), "wait", (c.probationEnds - to).Round(time.Second))
	}
}

// samplePeerClock is sampleClock for a peer. A clock that is read for the first time may have jumped together with
// ours, unseen. So if it is as far ahead as would put ours on probation, it shares what is left of that probation.
func (n *Node) samplePeerClock(node uint64, p *peer, wall, from, to time.Duration) {
	first := !p.clock.known
	n.sampleClock(node, &p.clock, wall, from, to)
	if !first {
		return
	}
	n.readOwnClock(to)
	if n.own.onProbation(to) && p.clock.low-n.own.trusted > maxStep {
		p.clock.trusted = n.own.trusted
		p.clock.probationEnds = n.own.probationEnds
	}
}

// readOwnClock is given a moment just before the call.
func (n *Node) readOwnClock(before time.Duration) time.Duration {
	wall := n.wall()
	n.sampleClock(n.Self, &n.own, wall, before, n.Runtime.Now())
	return wall
}

func (n *Node) clocksAreMoved() bool { return n.ClocksAreMoved != nil && n.ClocksAreMoved() }

// A reading has bounds on what a clock shows now, if it has not jumped since it was read.
type reading struct {
	low, high time.Duration
	clock     *clockBounds
}

// wallTime returns bounds on the current time by the wall clocks of some nodes. A
// majority of those clocks have reached low, and a majority have not passed high, so one
// wrong clock in three cannot move either. It returns false unless a majority of the clocks have
// been read recently and agree.
//
// A shard's time never goes back, so there are two more rules against a time that is ahead:
//
//   - The readings must have held at one moment. A clock that has just jumped does not count together with a
//     reading from before that, which may be of a clock that was wrong then, or whose node has died.
//     If its steps were small, it counts with bounds that cover them, since no reading may be newer than the last step.
//   - A clock that is not on probation must bear the time out. So if all clocks jump ahead, or a lone one
//     does, there is no time until the jump has lasted. Going on from the old time instead would set
//     timers too early if the jump was a correction.
func (n *Node) wallTime(nodes []uint64) (low, high time.Duration, ok bool) {
	var room, chosen [5]reading
	majority := len(nodes)/2 + 1
	readings, now := n.readClocks(nodes, room[:0], (*clockBounds).sharp)
	if len(readings) < majority {
		readings, now = n.readClocks(nodes, room[:0], (*clockBounds).sharpOrSlow)
	}
	low, high, ok = n.combine(appendIf(chosen[:0], readings, steady), majority, now)
	if !ok {
		low, high, ok = n.combine(appendIf(chosen[:0], readings, current), majority, now)
	}
	if !ok {
		low, high, ok = n.combine(appendCovering(chosen[:0], readings, now), majority, now)
	}
	return low, high, ok
}

// appendCovering widens each reading to what its clock has shown since the oldest was taken. It leaves out those that have moved too far.
func appendCovering(chosen, readings []reading, now time.Duration) []reading {
	for _, r := range readings {
		wide := r
		for _, f := range r.clock.former {
			if f.ends != 0 && now < f.ends+oldestReading {
				wide.low = min(wide.low, now+f.low)
				wide.high = max(wide.high, now+f.high)
			}
		}
		if (wide.high-wide.low)-(r.high-r.low) <= maxDisagreement {
			chosen = append(chosen, wide)
		}
	}
	return chosen
}

// A gauge returns the offsets of a clock, if they are good enough.
type gauge func(c *clockBounds, now time.Duration) (low, high time.Duration, ok bool)

// readClocks appends the readings that are good enough, and returns the moment for which they hold.
func (n *Node) readClocks(nodes []uint64, readings []reading, offsets gauge) (_ []reading, now time.Duration) {
	now = n.Runtime.Now()
	for _, id := range nodes {
		if id == n.Self {
			wall := n.readOwnClock(now)
			readings = append(readings, reading{wall, wall, &n.own})
		} else if p := n.peers[id]; p != nil && p.clock.known {
			if low, high, ok := offsets(&p.clock, now); ok {
				readings = append(readings, reading{now + low, now + high, &p.clock})
			}
		}
	}
	return readings, now
}

// steady says that a clock has not jumped since another was read, and current that it was read since another jumped.
func steady(c, other *clockBounds) bool  { return c.since <= other.readAt }
func current(c, other *clockBounds) bool { return other.since <= c.readAt }

// appendIf appends the readings whose clocks pass a test against all the others.
func appendIf(chosen, readings []reading, test func(c, other *clockBounds) bool) []reading {
	for _, r := range readings {
		if !slices.ContainsFunc(readings, func(other reading) bool { return other.clock != r.clock && !test(r.clock, other.clock) }) {
			chosen = append(chosen, r)
		}
	}
	return chosen
}

// combine returns the bounds that a majority of the clocks support, if they agree. It may change the readings.
func (n *Node) combine(readings []reading, majority int, now time.Duration) (earliest, latest time.Duration, ok bool) {
	if len(readings) < majority {
		return 0, 0, false
	}
	earliest, latest, disagreement := supported(readings, majority)
	bearsOut := func(r reading) bool { return !r.clock.onProbation(now) && earliest-r.high <= maxStep }
	if disagreement > maxDisagreement || !slices.ContainsFunc(readings, bearsOut) && !n.clocksAreMoved() {
		return 0, 0, false
	}
	return earliest, latest, true
}

// supported returns a time that a majority of the clocks have reached, one that a majority have not passed, and how far apart those clocks are at least.
func supported(readings []reading, majority int) (earliest, latest, disagreement time.Duration) {
	lows := make([]time.Duration, 0, 5)
	highs := make([]time.Duration, 0, 5)
	for _, r := range readings {
		lows = append(lows, r.low)
		highs = append(highs, r.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	read := len(readings)
	return lows[read-majority], highs[majority-1], lows[majority-1] - highs[read-majority]
}
