package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (w *world) describeCluster(via *node) *api.Cluster {
	_, response := w.exchange(via, &api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}})
	w.must(response.GetCluster() != nil, "%s does not describe the cluster", via)
	return response.GetCluster()
}

func TestAClusterIsNotSettledWhileADrainCannotEnd(t *testing.T) {
	t.Parallel()
	eachSeed(t, "4-nodes", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 4)
		p.replaceAfter = 6 * time.Second
		p.lostReplies = 0
		mustHold(t, p, func(w *world) {
			restart := w.stop(record.Kill, w.nodes[3])
			w.reshape(record.Drain, w.nodes[:1], func() { w.must(w.drain(w.nodes[0], false), "the drain is refused") })
			w.sleep(25 * time.Second)
			w.must(!w.describeCluster(w.nodes[1]).Settled, "the cluster is settled while the drained node holds replicas")
			w.reshape(record.Join, nil, restart)
			w.awaitReady()
			w.settle(settleLimit)
			w.must(w.describeCluster(w.nodes[1]).Settled, "the cluster is not settled")
		})
	})
}

func TestADeadNodeThatIsDrainedLeavesTheListOfMembers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "never-replaced", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 4)
		p.replaceAfter = 0
		p.lostReplies = 0
		mustHold(t, p, func(w *world) {
			dead := w.nodes[3]
			restart := w.stop(record.Kill, dead)
			w.reshape(record.Drain, []*node{dead}, func() { w.must(w.drain(dead, false), "the drain is refused") })
			w.settle(settleLimit)
			w.sleep(10 * time.Second)
			w.must(len(w.describeCluster(w.nodes[0]).Nodes) == 3, "the node is still listed")
			restart()
			w.awaitReady()
			w.settle(settleLimit)
			w.must(len(w.describeCluster(w.nodes[0]).Nodes) == 4, "the node is not listed again")
		})
	})
}

// The nodes that watch the dead one on the ring are all drained too, and so lead nothing.
func TestADeadNodeLeavesTheListAlthoughItsNeighboursAreDrained(t *testing.T) {
	t.Parallel()
	eachSeed(t, "7-nodes", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 7)
		p.replaceAfter = 0
		p.lostReplies = 0
		mustHold(t, p, func(w *world) {
			drained := w.nodesOf(w.catalog(), []uint64{1, 2, 3, 5})
			w.reshape(record.Drain, drained, func() {
				all(w, drained, func(n *node) { w.must(w.drain(n, false), "the drain is refused") })
			})
			w.sleep(time.Second)
			w.settle(settleLimit)
			restart := w.stop(record.Kill, drained[0])
			w.sleep(10 * time.Second)
			w.must(len(w.describeCluster(drained[1]).Nodes) == 6, "the node is still listed")
			restart()
		})
	})
}
