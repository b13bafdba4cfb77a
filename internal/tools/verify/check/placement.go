package check

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const replicasPerShard = 3

// replicasAreApart judges the last layout, since one in between may show a
// replica on the move.
func replicasAreApart(h *history, t *tally) {
	layout := h.Layouts[len(h.Layouts)-1]
	machine := func(n record.Node) string { return n.Machine }
	zone := func(n record.Node) string { return n.Zone }
	for _, shard := range layout.Shards {
		replicas := where(layout.Nodes, func(n record.Node) bool { return slices.Contains(shard.Replicas, n.ID) })
		ok := len(replicas) >= min(replicasPerShard, len(layout.Nodes))
		if len(groupBy(layout.Nodes, machine)) >= len(replicas) {
			ok = ok && len(groupBy(replicas, machine)) == len(replicas)
		}
		if len(groupBy(layout.Nodes, zone)) >= replicasPerShard {
			ok = ok && !slices.ContainsFunc(groupBy(replicas, zone), func(in []record.Node) bool { return 2*len(in) > len(replicas) })
		}
		t.expect(ok, layout.At, "shard %d has its replicas on %+v", shard.ID, replicas)
	}
}

// sequentialIDsSpread compares each shard's instances with its share of the keys.
// It allows a quarter more, for starts given up during outages, on top of five
// standard deviations. For a share of a few ids that is less than chance may deal it,
// and the exact limit at the same level applies.
func sequentialIDsSpread(h *history, t *tally) {
	layout := h.Layouts[len(h.Layouts)-1]
	ids := where(h.businessIDs(), func(id []*request) bool { return id[0].ack != nil })
	size := func(s record.Shard) float64 { return float64(s.LastKey-s.FirstKey) + 1 }
	var keys float64
	for _, shard := range layout.Shards {
		keys += size(shard)
	}
	for _, shard := range layout.Shards {
		got := len(where(ids, func(id []*request) bool { return shard.FirstKey <= id[0].ack.Key && id[0].ack.Key <= shard.LastKey }))
		if share := float64(len(ids)) * size(shard) / keys; share > 0 {
			ok := float64(got) <= 1.25*share+5*math.Sqrt(share) || got <= mostByChance(len(ids), size(shard)/keys)
			t.expect(ok, layout.At, "shard %d has %d of %d business ids, where its share is %.2f", shard.ID, got, len(ids), share)
		}
	}
}

// fiveSigma is the chance that a normal variable is over five standard deviations above its mean.
var fiveSigma = math.Erfc(5/math.Sqrt2) / 2

// mostByChance returns the least count that n draws, each a hit with chance p, exceed
// no more often than fiveSigma. It sums the binomial tail, which for a share of a few
// ids is hundreds of times heavier than the normal one.
func mostByChance(n int, p float64) int {
	if p >= 1 {
		return n
	}
	logFactorial := func(k int) float64 {
		value, _ := math.Lgamma(float64(k + 1))
		return value
	}
	tail := 0.0
	for k := n; k > 0; k-- {
		tail += math.Exp(logFactorial(n) - logFactorial(k) - logFactorial(n-k) + float64(k)*math.Log(p) + float64(n-k)*math.Log1p(-p))
		if tail > fiveSigma {
			return k
		}
	}
	return 0
}
