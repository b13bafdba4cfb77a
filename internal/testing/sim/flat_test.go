package sim

import (
	"bytes"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/verify/record"
)

var flatNodes = flag.Int("flat-nodes", 96, "the size of the cluster in which deployments, surveys and searches for leaders are counted")

// The bounds in this test hold for a cluster of any size.
func TestRareEventsCostANodeABoundedAmount(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(1, *flatNodes), logs(), func(w *world) {
		w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Members) == w.size }), "no cluster is founded")
		w.awaitReady()
		check := func(what string, got, limit float64) {
			t.Logf("%s: %.1f", what, got)
			if got > limit {
				t.Errorf("%s: %.1f, but at most %.1f are allowed", what, got, limit)
			}
		}
		mean, busiest := w.copiesOfADeployment()
		check("copies of a deployment that the mean node sends and receives", mean, 3)
		check("copies of a deployment that the busiest node sends and receives", busiest, 32)
		check("pings for each shard that a node uses for the first time", w.pingsOfFirstUse(), 1.1)
		check("reports a second from the busiest node while all are asked for the cluster", w.reportsWhileAllSurvey(), 150)
		check("pings a second to a replica while its group elects a leader", w.pingsDuringAnElection(), 1000)
	})
	require.Empty(t, w.failures)
}

func (w *world) copiesOfADeployment() (mean, busiest float64) {
	const size = 128 << 10
	content := slices.Concat(sketched("bulky", "start -> end").Content, []byte("<!--"), bytes.Repeat([]byte("x"), size), []byte("-->"))
	for _, n := range w.nodes {
		n.spent = nodeUsage{}
	}
	// On a loaded cluster each hop of the gossip takes a while.
	defer func(usual time.Duration) { w.syncLatency = usual }(w.syncLatency)
	w.syncLatency = 20 * time.Millisecond
	began := w.now
	via := w.groups()[0].nodes[0]
	unreached := w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: deployment(content)}, via).GetDeployment().UnreachedNodes
	w.must(len(unreached) == 0 && w.now-began < time.Second, "a deployment took %s, and did not reach %v", w.now-began, unreached)
	w.sleep(200 * time.Millisecond)
	for _, n := range w.nodes {
		copies := float64(n.spent.bytes) / size
		mean += copies / float64(len(w.nodes))
		busiest = max(busiest, copies)
	}
	return mean, busiest
}

// counters returns the pings that some nodes have received, and the reports that they have sent.
func (w *world) counters(nodes ...*node) (pings, reports float64) {
	all(w, nodes, func(n *node) {
		health, _ := n.health()
		pings += float64(health.Pings)
		reports += float64(health.Reports)
	})
	return pings, reports
}

// readShard reads an instance that does not exist, which only the shard's leader can tell.
func (w *world) readShard(via *node, slot uint32) {
	_, response := w.exchange(via, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: keys.New(slot, 1)}}})
	w.must(response.GetCode() == api.Code_NOT_FOUND, "a read through %s got %v", via, response)
}

func (w *world) pingsOfFirstUse() float64 {
	before, _ := w.counters(w.nodes...)
	var slots []uint32
	for _, shard := range w.catalog().Shards {
		slots = append(slots, shard.FirstSlot)
	}
	all(w, slots, func(slot uint32) { w.readShard(w.nodes[len(w.nodes)-1], slot) })
	after, _ := w.counters(w.nodes...)
	return (after - before) / float64(len(slots))
}

func (w *world) reportsWhileAllSurvey() float64 {
	survey := func(via *node) *api.Cluster {
		return w.sendUntilAnswered(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}}, via).GetCluster()
	}
	all(w, w.nodes, func(n *node) { survey(n) })
	// The time of the count is a whole number of the intervals at which reports are renewed.
	period := max(time.Second, time.Duration(survey(w.nodes[0]).MaxReportAge)*time.Millisecond)
	_, before := w.counters(w.nodes[0])
	began := w.now
	all(w, w.nodes, func(n *node) {
		for w.now-began < period {
			w.sleep(period / 4)
			cluster := survey(n)
			ready := !slices.ContainsFunc(cluster.Nodes, func(n *api.Node) bool { return n.State != "READY" })
			led := !slices.ContainsFunc(cluster.Shards, func(s *api.Shard) bool { return s.Leader == 0 })
			w.must(len(cluster.Nodes) == w.size && ready && led, "%s describes a healthy cluster as %v", n, cluster)
		}
	})
	_, after := w.counters(w.nodes[0])
	return (after - before) / (w.now - began).Seconds()
}

// pingsDuringAnElection has every node wait for one shard, which lacks a quorum for a while.
func (w *world) pingsDuringAnElection() float64 {
	const outage = 2 * time.Second
	shard := w.catalog().Shards[len(w.catalog().Shards)/2]
	replicas := w.nodesOf(w.catalog(), shard.Replicas)
	callers := w.others(replicas...)
	all(w, callers, func(n *node) { w.readShard(n, shard.FirstSlot) })
	defer w.stop(record.Kill, replicas[0])()
	heal := w.sever(replicas[1:2], replicas[2:])
	var first, last time.Duration
	readers := taskGroup{scheduler: &w.scheduler}
	for _, n := range callers {
		readers.spawn(func() {
			w.readShard(n, shard.FirstSlot)
			if first == 0 {
				first = w.now
			}
			last = w.now
		})
	}
	w.sleep(time.Second) // The callers find out that the leader is gone.
	before, _ := w.counters(replicas[1])
	w.sleep(outage)
	after, _ := w.counters(replicas[1])
	heal()
	w.must(w.eventually(time.Minute, readers.idle), "the shard does not come back")
	w.must(last-first < 150*time.Millisecond, "the last node found the new leader %s after the first", last-first)
	return (after - before) / outage.Seconds()
}
