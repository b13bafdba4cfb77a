package clock

import (
	"slices"
	"time"
)

// Keeping the cluster's time near the wall clocks.
//
// The problem: intervals widen, and drift away from the true time. One node must narrow them, and that node changes.
//
// The invariant: no span of time is spent twice; see cluster_time.go.
//
// The steps, which the catalog's leader takes several times a second:
//
//  1. It notes its interval, and announces by KeptUntil that it may spend the next few seconds.
//  2. Raft confirms that it still leads. So no successor had been elected at step 1, and a quorum has heard the announcement.
//  3. It narrows the noted interval, by what the time since its last turn allows. Its first turn also spends the time between the
//     last announcement that it has heard and its own. That is how the intervals become narrow at once after an outage.
//     What a turn leaves unused is kept for the later turns of the same lead; see reach.
//
// If no node has an interval, or the wall clocks are more than maxStep away, the keeper begins a new era from those instead; see clocksToFollow.
// A node that has not heard of that is out of order with the others.
// Stamps never go back: an era that begins behind them runs slowly until it has caught up.

const (
	// turnAfter gives a turn to every second tick.
	turnAfter = 150 * time.Millisecond
	// keptAhead allows for a node that has restarted, and whose KeptUntil is a few seconds old.
	keptAhead = 5 * time.Second
)

// A keeper is the state of the catalog's leader. Its times are by Runtime.Uptime.
type keeper struct {
	lead Lead
	// It may spend the time after spentUntil. Its last turn began at turnAt.
	spentUntil, turnAt time.Duration
	// era is the one in which spentUntil was reckoned, and confirming says that a turn is at step 2.
	era        uint64
	confirming bool
	// left is the reach after the last turn, or nil.
	left *reach
}

// A reach says how far the keeper may move its ends at some uptime. No node's upper bound is below maxLow, and no lower bound above minHigh.
type reach struct{ uptime, maxLow, minHigh time.Duration }

// reach returns the one that some unspent time gives.
func (t Interval) reach(credit time.Duration) reach {
	return reach{t.Uptime, t.Low + credit, t.High - credit}
}

// plus adds what an earlier reach has left. The other nodes have widened since, even if their clocks and ours drift apart.
func (r reach) plus(earlier reach) reach {
	passed := r.uptime - earlier.uptime
	widened := ppm(passed, widening-2*maxDrift)
	return reach{r.uptime, max(r.maxLow, earlier.maxLow+passed+widened), min(r.minHigh, earlier.minHigh+passed-widened)}
}

// A Lead names one term of the catalog's group.
type Lead struct{ Group, Term uint64 }

// A Catalog is the keeper's view of its group.
type Catalog struct {
	Lead
	Nodes []uint64
	// Logged is the latest stamp of the groups that are mostly on those nodes, since the Unix epoch.
	Logged time.Duration
	// Confirm calls done, on the control loop, with whether a quorum has confirmed the lead since.
	Confirm func(done func(ok bool))
}

// KeepTime takes a turn, if one is due. The catalog's leader calls it at each tick, on the control loop.
func (n *Node) KeepTime(c Catalog) {
	finish := n.beginTurn(c)
	if finish == nil {
		return
	}
	c.Confirm(func(ok bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.keeper.lead != c.Lead {
			return
		}
		n.keeper.confirming = false
		if ok {
			finish()
		}
	})
}

// beginTurn takes step 1 and returns step 3, or nil if no turn is due.
func (n *Node) beginTurn(c Catalog) (finish func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	k := &n.keeper
	if k.lead != c.Lead {
		*k = keeper{lead: c.Lead}
	}
	began := n.Runtime.Uptime()
	low, high, hasWalls := n.clocksToFollow(c)
	noted := n.current()
	high += noted.Uptime - began // The process can stall between the readings.
	if n.GoesByWallClock || !hasWalls || k.confirming || noted.Era != 0 && noted.Uptime-k.turnAt < turnAfter {
		return nil
	}
	switch {
	case n.needsEra(c, noted, low, high):
		finish = func() { n.beginEra(c, noted.Era) }
	case n.quorumAgrees(c.Nodes):
		if k.era != noted.Era {
			k.era = noted.Era
			k.left = nil
			k.spentUntil = noted.Uptime - max(0, noted.Low-noted.KeptUntil)
		}
		n.interval.KeptUntil = max(noted.KeptUntil, noted.High+keptAhead)
		finish = func() { n.narrow(noted, low, high) }
	default:
		return nil
	}
	k.turnAt = noted.Uptime
	k.confirming = true
	return finish
}

// towards moves each end inwards within a reach, towards the bounds of the wall clocks. If those lie outside the interval, it aims at
// the nearest that are within reach. Otherwise one end would outrun the other, and all writes would wait.
func (t Interval) towards(low, high time.Duration, r reach) Interval {
	maxLow := min(r.maxLow, t.High)
	minHigh := max(r.minHigh, t.Low)
	switch {
	case low > t.High:
		high -= low - maxLow
	case high < t.Low:
		low += minHigh - high
	}
	t.Low = min(max(low, t.Low), maxLow)
	t.High = max(min(high, t.High), minHigh)
	return t
}

// narrow takes step 3. It is given the bounds that the wall clocks had when the interval was noted.
func (n *Node) narrow(noted Interval, low, high time.Duration) {
	k := &n.keeper
	r := noted.reach(ppm(noted.Uptime-k.spentUntil, 2*(widening-maxDrift)))
	if k.left != nil {
		r = r.plus(*k.left)
	}
	narrowed := noted.towards(low, high, r)
	k.spentUntil = noted.Uptime
	k.left = &reach{r.uptime, min(r.maxLow, narrowed.High), max(r.minHigh, narrowed.Low)}
	own := n.current()
	narrowed = narrowed.at(own.Uptime)
	if own.meets(narrowed) {
		n.interval = own.intersect(narrowed)
	}
}

// clocksToFollow returns the bounds of the catalog's wall clocks. A leap to those would concern every shard and cannot be undone.
// So if they are far from the cluster's time, the clocks of this node's neighbours have a vote too, and a silent one does not agree.
func (n *Node) clocksToFollow(c Catalog) (low, high time.Duration, ok bool) {
	low, high, ok = n.wallTime(c.Nodes)
	if !ok || !n.current().isFarFrom(low, high) {
		return low, high, ok
	}
	n.pingNeighbours() // Gossip alone leaves their readings too old.
	voters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Nodes, n.Neighbours()))))
	if n.interval.Era == 0 { // Nothing works without a time, so the first one cannot wait for the silent.
		voters = slices.DeleteFunc(voters, func(id uint64) bool { return id != n.Self && n.Suspect(id) })
	}
	readings, _ := n.readClocks(voters, nil, (*clockBounds).sharpOrSlow)
	agreeing := slices.DeleteFunc(readings, func(r reading) bool { return areFarApart(r.low, r.high, low, high) })
	if 2*len(agreeing) >= len(voters) {
		return low, high, true
	}
	return n.wallTime(voters[1-len(voters)%2:]) // Only an odd number is sure to have a median.
}

func areFarApart(low, high, otherLow, otherHigh time.Duration) bool {
	return low-otherHigh > maxStep || otherLow-high > maxStep
}

func (t Interval) isFarFrom(low, high time.Duration) bool {
	return t.Era == 0 || areFarApart(t.Low, t.High, low, high)
}

// needsEra is given the bounds of clocksToFollow.
func (n *Node) needsEra(c Catalog, t Interval, low, high time.Duration) bool {
	if t.Era == 0 {
		mayKnow := func(id uint64) bool { return (n.peers[id] == nil || !n.peers[id].answered) && !n.Suspect(id) }
		return !slices.ContainsFunc(n.Neighbours(), mayKnow)
	}
	return t.isFarFrom(low, high) || c.Logged-t.stamp(t.High) > maxStep/n.lasts(1)
}

// beginEra sets the time by the wall clocks, unless there has been news since an era was found to need that.
func (n *Node) beginEra(c Catalog, after uint64) {
	began := n.Runtime.Uptime()
	low, high, ok := n.clocksToFollow(c)
	old := n.current()
	if !ok || old.Era != after || !n.needsEra(c, old, low, high) {
		return
	}
	t := Interval{Uptime: old.Uptime, Low: low, High: high + old.Uptime - began, Era: after + 1, KeptUntil: high + keptAhead}
	used := c.Logged
	if n.quorumAgrees(c.Nodes) {
		used = max(used, old.stamp(old.High))
	}
	if used > low {
		t.SlowUntil = used + (used-low)/(slowdown-1)
	}
	if after != 0 || used-low > maxStep {
		n.Logger.Warn("the cluster's time is set anew, because it is far from the clocks of the catalog's nodes or behind a shard's",
			"time", time.Unix(0, int64(t.stamp(low))).UTC(), "runs slowly for", max(0, t.SlowUntil-low).Round(time.Second))
	}
	n.setInterval(t)
}
