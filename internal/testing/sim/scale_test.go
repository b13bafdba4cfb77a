package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var manyNodes = flag.Int("nodes", 200, "the larger of the two clusters whose costs are compared; a soak runs 1000")

// costs are what a node spends in a second.
type costs struct{ frames, bytes, functions float64 }

// scaleCosts is what it cost a cluster to stand idle, and to lose a fiftieth of its nodes.
type scaleCosts struct {
	idle, idleCatalog costs
	repair            time.Duration
	changes           uint64
	// repairCatalog is the catalog's busiest node while the repair went on.
	repairCatalog costs
}

// measure returns the mean cost over the running nodes, and that of the catalog's busiest, while f runs.
func (w *world) measure(f func()) (mean, ofCatalog costs) {
	keepers := w.groups()[0].nodes
	began := w.now
	for _, n := range w.nodes {
		n.spent = nodeUsage{}
	}
	f()
	perSecond := func(n *node) costs {
		seconds := (w.now - began).Seconds()
		return costs{float64(n.spent.frames) / seconds, float64(n.spent.bytes) / seconds, float64(n.spent.functions) / seconds}
	}
	for _, n := range w.nodes {
		c := perSecond(n)
		count := float64(len(w.nodes))
		mean = costs{mean.frames + c.frames/count, mean.bytes + c.bytes/count, mean.functions + c.functions/count}
	}
	for _, n := range keepers {
		if c := perSecond(n); c.frames > ofCatalog.frames {
			ofCatalog = c
		}
	}
	return mean, ofCatalog
}

func survive(t *testing.T, size int) (s scaleCosts) {
	p := movingPlan(1, size)
	p.replaceAfter = 3 * time.Second
	w := simulate(t, p, logs(), func(w *world) {
		w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Members) == size }), "no cluster is founded")
		w.awaitReady()
		w.sleep(2 * time.Second)
		s.idle, s.idleCatalog = w.measure(func() { w.sleep(4 * time.Second) })
		w.open()
		w.mustDeliverVia(w.nodes[:10]...)

		// No two are of one cell, and one holds the catalog.
		dead := w.groups()[0].nodes[:1]
		for _, n := range w.nodes {
			if len(dead) < size/50 && !w.sharesAGroup(n, dead) {
				dead = append(dead, n)
			}
		}
		var starts []*record.Call
		all(w, w.nodes, func(*node) { starts = append(starts, w.insist(w.waiter())) })
		began := w.now
		version := w.catalog().Version()
		for _, n := range dead {
			w.stop(record.Kill, n)
		}
		w.nodes = w.others(dead...)
		_, s.repairCatalog = w.measure(func() {
			w.sleep(p.replaceAfter + 3*time.Second)
			w.must(w.eventually(5*time.Minute, func() bool { return w.catalog().Settled() }), "the repair never ends")
		})
		s.repair = w.now - began
		s.changes = w.catalog().Version() - version
		w.mustBeBalanced(w.nodes)
		all(w, starts, func(c *record.Call) { w.mustKeep([]*record.Call{c}) })
		w.mustDeliverVia(w.nodes[:10]...)
	})
	require.Empty(t, w.failures)
	t.Logf("%d nodes: %+v", size, s)
	return s
}

func (w *world) sharesAGroup(n *node, others []*node) bool {
	m := w.catalog()
	for _, other := range others {
		if m.MemberAt(n.address).Cell == m.MemberAt(other.address).Cell || slices.Contains(m.Catalog.Replicas, m.MemberAt(n.address).Id) {
			return true
		}
	}
	return false
}

func TestALargeClusterCostsANodeNoMoreThanASmallOne(t *testing.T) {
	t.Parallel()
	small := survive(t, 100)
	large := survive(t, *manyNodes)
	for _, pair := range [][2]costs{{small.idle, large.idle}, {small.idleCatalog, large.idleCatalog}} {
		require.Less(t, pair[1].frames, 1.2*pair[0].frames)
		require.Less(t, pair[1].bytes, 1.2*pair[0].bytes)
		require.Less(t, pair[1].functions, 1.2*pair[0].functions)
	}
}
