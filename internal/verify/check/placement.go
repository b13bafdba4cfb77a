package check

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/verify/record"
)

const replicasPerShard = 3

// replicasAreApart judges the last layout, since one in between may show a
// replica on the move.
func replicasAreApart(h *history, t *tally) {
	layout := h.Layouts[len(h.Layouts)-1]
	machine, zone := func(n record.Node) string { return n.Machine }, func(n record.Node) string { return n.Zone }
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
// standard deviations.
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
		if share := float64(len(ids)) * size(shard) / keys; share >= 1 {
			t.expect(float64(got) <= 1.25*share+5*math.Sqrt(share), layout.At, "shard %d has %d of %d business ids, where its share is %.0f", shard.ID, got, len(ids), share)
		}
	}
}
