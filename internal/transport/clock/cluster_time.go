package clock

import (
	"cmp"
	"slices"
	"time"
)

// The cluster's time.
//
// The problem: shards put their inputs in order by time, and a client may go from one shard to another that has heard nothing
// of the first. Wall clocks can step, and a slow link hides that.
//
// The invariant: at any instant, the intervals of all nodes have a point in common. A leader stamps an entry with its upper bound and applies
// it once its lower bound has passed that. So a request that follows another's effect has a later time, on any shard.
//
// The steps:
//
//  1. Each node runs its interval on Runtime.Uptime, and widens it by widening. No wall clock moves it.
//  2. Each frame carries its sender's interval. The receiver widens that by the round trip, and intersects it with its own.
//     A node without an interval asks others for one, and stamps nothing meanwhile.
//  3. The catalog's leader alone narrows its interval of its own accord, towards the wall clocks of the catalog's replicas; see timekeeper.go.
//
// The proof assumes only that Uptime keeps its rate to within maxDrift. Let all intervals contain a point k. After a time t without a
// keeper, they all contain k±st, where s is widening-maxDrift. If the keeper then takes at most 2st from each end of its own, that still
// meets k±st, in the next k. So no time may be spent twice. It follows too that an interval stays right for as long as it is widened, so a
// node can keep it through a restart.
//
// A machine that is suspended breaks the assumption. Its interval then misses those of the others, without which it cannot stamp.
//
// See journal/2027-01-10-one-time.md.

// These are in parts per million.
const maxDrift, widening = 100, 333

const (
	// DefaultMaxClockError keeps a write's wait under 750 ms.
	DefaultMaxClockError = 375 * time.Millisecond
	// slowdown is how much slower the cluster's time runs while it waits for the wall clocks to catch up.
	slowdown = 16
	// maxWallLead is more than the keeper lets the catalog's clocks be ahead.
	maxWallLead = maxStep + time.Second
	// awaitKeeperFor is how long a group whose clocks are further ahead waits to hear whether the cluster's time follows.
	awaitKeeperFor = 8 * time.Second
	// shortestSuspension keeps a clock with a wrong rate from passing for one that has stood still.
	shortestSuspension = time.Millisecond
	// askForTimeEvery is for a node that has no interval.
	askForTimeEvery = 250 * time.Millisecond
)

func ppm(d time.Duration, parts time.Duration) time.Duration { return d / 1000 * parts / 1000 }

// An Interval bounds the cluster's time, since the Unix epoch, at one moment of a node's Runtime.Uptime.
type Interval struct {
	Uptime, Low, High time.Duration
	// Era counts the times that the cluster's time has been set, and is zero if nothing is known. Only intervals of one era must meet.
	Era uint64
	// No keeper has spent any time after KeptUntil.
	KeptUntil time.Duration
	// SlowUntil is set in an era that began behind times which had been used. Those times are taken to be slowdown times closer to it.
	SlowUntil time.Duration
}

// at takes step 1.
func (t Interval) at(uptime time.Duration) Interval {
	passed := uptime - t.Uptime
	t.Uptime = uptime
	t.Low += passed - ppm(passed, widening)
	t.High += passed + ppm(passed, widening)
	return t
}

func (t Interval) meets(other Interval) bool {
	return t.Era == other.Era && t.Low <= other.High && other.Low <= t.High
}

func (t Interval) intersect(other Interval) Interval {
	t.Low = max(t.Low, other.Low)
	t.High = min(t.High, other.High)
	t.KeptUntil = max(t.KeptUntil, other.KeptUntil)
	t.SlowUntil = max(t.SlowUntil, other.SlowUntil)
	return t
}

// stamp returns the time that entries get for a bound. It rises with the bound, on all nodes alike.
func (t Interval) stamp(bound time.Duration) time.Duration { return Slowed(bound, t.SlowUntil) }

// Slowed is Interval.stamp in any unit. Shards use it too, so a change needs a new cluster version.
func Slowed[T ~int64](bound, slowUntil T) T { return max(bound, slowUntil-(slowUntil-bound)/slowdown) }

// Interval returns this node's, as it is now.
func (n *Node) Interval() Interval {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.current()
}

func (n *Node) current() Interval { return n.interval.at(n.Runtime.Uptime()) }

// hearInterval takes step 2, for a note that echoes one of this run.
func (n *Node) hearInterval(node uint64, p *peer, own Interval, note *Note) {
	theirs := note.Interval
	theirs.Uptime = own.Uptime
	drift := ppm(own.Uptime-note.Echo, 2*maxDrift)
	roundTrip := own.Uptime - note.Echo - note.Held
	// If the peer has held our note for longer than it has been away, this machine has been suspended. The answer has then
	// waited for an unknown time, and an upper bound that is only a little too low would spread to all nodes.
	wasSuspended := roundTrip < -drift-shortestSuspension
	if wasSuspended {
		roundTrip = maxStep
	}
	roundTrip = max(0, roundTrip)
	theirs.High += roundTrip + ppm(roundTrip, widening) + drift
	p.answered = true
	p.agrees = true
	switch {
	case theirs.Era == 0 || theirs.Era < own.Era:
		p.agrees = false
	case theirs.Era > own.Era:
		n.setInterval(theirs)
	case own.meets(theirs):
		n.interval = own.intersect(theirs)
		if wasSuspended {
			n.interval.High = max(own.High, theirs.High)
		}
	default:
		n.conflicts++
		if now := n.Runtime.Now(); now >= n.nextWarning {
			n.nextWarning = now + time.Minute
			n.Logger.Warn("this node and another differ on the cluster's time: one of their machines has been suspended, or has a faulty clock", "other", node, "by", theirs.Low-own.Low)
		}
		p.agrees = n.prefers(theirs, own)
		if p.agrees {
			n.setInterval(theirs)
		}
	}
}

// prefers settles a conflict. Clocks are far more likely to stand still than to leap, so the later interval wins, unless it is
// far ahead of this node's wall clock too.
func (n *Node) prefers(theirs, own Interval) bool {
	limit := n.wall() + maxStep
	return theirs.Low <= limit && (theirs.Low > own.Low || own.Low > limit)
}

// setInterval replaces the interval, and passes the news on.
func (n *Node) setInterval(t Interval) {
	n.interval = t
	n.keeper.left = nil
	n.pingNeighbours()
}

// askForTime asks the neighbours, and the other members in turn, until one has an interval.
func (n *Node) askForTime(now time.Duration) {
	if n.hasTime() || n.asks > 0 && now-n.askedAt < askForTimeEvery {
		return
	}
	n.askedAt = now
	n.asks++
	n.pingNeighbours(n.Member(n.Self + uint64(n.asks)))
}

// HasTime reports whether the node has heard the cluster's time.
func (n *Node) HasTime() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hasTime()
}

func (n *Node) hasTime() bool { return n.interval.Era != 0 || n.GoesByWallClock }

// quorumAgrees reports whether most of some nodes have lately sent an interval that meets this node's, counting itself.
func (n *Node) quorumAgrees(nodes []uint64) bool {
	now := n.Runtime.Now()
	agreeing := 0
	for _, id := range nodes {
		if p := n.peers[id]; id == n.Self || p != nil && p.agrees && now-p.clock.at < maxReadingAge {
			agreeing++
		}
	}
	return n.interval.Era != 0 && agreeing > len(nodes)/2
}

// A Time is what a group's leader stamps an entry from.
type Time struct {
	// Low and High bound the cluster's time, since the Unix epoch.
	Low, High time.Duration
	// WallOffset is negative if a majority of the group's wall clocks may not have reached Low, and positive if they have passed High.
	// A timer must then fire later, or be set later, by as much.
	WallOffset time.Duration
	// MayLeap says that those clocks have jumped far ahead, and that no keeper has been heard since, so the cluster's time may yet follow them.
	MayLeap bool
	// A majority of those clocks are ahead of the interval by at least LeastOffset, and a majority by at most MostOffset.
	// Both go by the interval before it is slowed until SlowUntil.
	LeastOffset, MostOffset, SlowUntil time.Duration
}

// Time returns the time for a group on some nodes. It returns false unless a majority of them agree on the cluster's time, and by their wall clocks.
func (n *Node) Time(nodes []uint64) (_ Time, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	wallLow, wallHigh, ok := n.wallTime(nodes)
	if n.GoesByWallClock {
		return Time{Low: wallLow, High: wallHigh}, ok
	}
	if !ok || !n.quorumAgrees(nodes) {
		return Time{}, false
	}
	t := n.current()
	low := t.Low
	high := t.High
	// An interval that nobody narrows would in the end stop the shard. So it is cut to the part that is closest to the wall clocks.
	if width := max(wallHigh-wallLow, 2*cmp.Or(n.MaxClockError, DefaultMaxClockError)); high-low > width {
		low = min(max(low, wallLow+(wallHigh-wallLow-width)/2), high-width)
		high = low + width
	}
	now := Time{Low: t.stamp(low), High: t.stamp(high), LeastOffset: wallLow - high, MostOffset: wallHigh - low, SlowUntil: t.SlowUntil}
	now.WallOffset = min(0, wallLow-now.Low) + max(0, wallLow-now.High)
	if now.WallOffset <= maxWallLead {
		return now, true
	}
	// If the catalog's clocks have jumped with these, the cluster's time is about to leap, and whatever is set to expire would lose that much of its life.
	// So news of the keeper's next turn is worth a short wait. It may still follow later, so timers are set by these clocks in any case.
	sinceTurn := t.High - (t.KeptUntil - keptAhead)
	believed := n.believedFor(nodes)
	now.MayLeap = believed <= sinceTurn+time.Second
	return now, !now.MayLeap || believed > awaitKeeperFor
}

// believedFor returns for how long a majority of some nodes' wall clocks have neither been seen to jump nor been on probation.
func (n *Node) believedFor(nodes []uint64) time.Duration {
	readings, now := n.readClocks(nodes, nil, (*clockBounds).sharpOrSlow)
	if len(readings) <= len(nodes)/2 {
		return 0
	}
	since := make([]time.Duration, len(readings))
	for i, r := range readings {
		since[i] = r.clock.since
		if !n.clocksAreMoved() {
			since[i] = max(since[i], r.clock.probationEnds)
		}
	}
	slices.Sort(since)
	return now - since[len(nodes)/2]
}

// Lasts returns the longest that the cluster's time takes to advance by d.
func (n *Node) Lasts(d time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.lasts(d)
}

func (n *Node) lasts(d time.Duration) time.Duration {
	if n.interval.Low < n.interval.SlowUntil { // Low may be out of date, which errs on the safe side.
		return d * slowdown
	}
	return d
}

// A Status describes a node's interval, for its metrics.
type Status struct {
	// Known says that the node has one. Uncertainty is its width, and WallOffset how far the node's wall clock is ahead of its middle.
	Known                   bool
	Uncertainty, WallOffset time.Duration
	Conflicts               uint64
}

// Status describes this node's interval.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	t := n.current()
	if t.Era == 0 {
		return Status{Known: n.hasTime()}
	}
	return Status{true, t.High - t.Low, n.wall() - t.stamp(t.Low+(t.High-t.Low)/2), n.conflicts}
}
