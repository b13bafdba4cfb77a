package sim

import "time"

// compareIntervals fails the run unless the intervals of each era have a point in common, on which the order of inputs rests.
func (w *world) compareIntervals() {
	if w.now-w.comparedAt < 50*time.Millisecond || w.splitsTime {
		return
	}
	w.comparedAt = w.now
	type era struct{ cluster, number uint64 }
	lows := map[era]time.Duration{}
	highs := map[era]time.Duration{}
	for _, n := range w.nodes {
		if n.process == nil || n.process.engine == nil || n.keepsOwnTime || n.mayStop { // The last may be of a split brain too.
			continue
		}
		t := n.process.engine.Interval()
		e := era{n.process.engine.Catalog().Cluster, t.Era}
		if high, found := highs[e]; !found || t.High < high {
			highs[e] = t.High
		}
		lows[e] = max(lows[e], t.Low)
		if gap := lows[e] - highs[e]; t.Era != 0 && gap > 0 {
			w.failf("the intervals of %s and the nodes before it miss each other by %s", n, gap)
			return
		}
	}
}
