package bench

import (
	"math"
	"slices"
)

// A history has what the looks at one node showed during a trial. A rate is mostly missed in a slow spell of one
// machine's cores or disk, which the means of the whole trial hide.
type history struct {
	last           gauge
	peakRSS        int64
	slowLogWriteMs float64
	coreSpeeds     []float64
}

func (h *history) note(g gauge) {
	h.peakRSS = max(h.peakRSS, g.peakRSS)
	if ranThroughout(h.last, g) {
		h.slowLogWriteMs = max(h.slowLogWriteMs, logWriteMs(h.last, g))
		if g.coreSpeed > 0 {
			h.coreSpeeds = append(h.coreSpeeds, math.Round(g.coreSpeed))
		}
	}
	if g.cpu > 0 {
		h.last = g
	}
}

func (h *history) describe(n *NodeLoad) {
	n.PeakRSSBytes = h.peakRSS
	n.SlowLogWriteMs = h.slowLogWriteMs
	if speeds := slices.Sorted(slices.Values(h.coreSpeeds)); len(speeds) > 0 {
		n.CoreSpeed = speeds[len(speeds)/2]
		n.SlowCoreSpeed = speeds[0]
	}
}

func logWriteMs(before, after gauge) float64 {
	return round(1000 * ratio(after.logWriteSeconds-before.logWriteSeconds, after.logWrites-before.logWrites))
}

// meanOf returns the mean of each figure, but the extremes of those that describe slow spells.
func meanOf(nodes []NodeLoad) *NodeLoad {
	mean := func(figure func(NodeLoad) float64) float64 {
		sum := 0.0
		for _, n := range nodes {
			sum += figure(n)
		}
		return round(sum / float64(len(nodes)))
	}
	all := &NodeLoad{
		Address:               "mean",
		CPU:                   mean(func(n NodeLoad) float64 { return n.CPU }),
		PacketsPerSecond:      mean(func(n NodeLoad) float64 { return n.PacketsPerSecond }),
		Peers:                 mean(func(n NodeLoad) float64 { return n.Peers }),
		RSSBeforeBytes:        int64(mean(func(n NodeLoad) float64 { return float64(n.RSSBeforeBytes) })),
		PeakRSSBytes:          int64(mean(func(n NodeLoad) float64 { return float64(n.PeakRSSBytes) })),
		WrittenBytesPerSecond: int64(mean(func(n NodeLoad) float64 { return float64(n.WrittenBytesPerSecond) })),
		LogWriteMs:            mean(func(n NodeLoad) float64 { return n.LogWriteMs }),
		CoreSpeed:             mean(func(n NodeLoad) float64 { return n.CoreSpeed }),
	}
	for _, n := range nodes {
		all.SlowLogWriteMs = max(all.SlowLogWriteMs, n.SlowLogWriteMs)
		if n.SlowCoreSpeed > 0 && (all.SlowCoreSpeed == 0 || n.SlowCoreSpeed < all.SlowCoreSpeed) {
			all.SlowCoreSpeed = n.SlowCoreSpeed
		}
	}
	return all
}
