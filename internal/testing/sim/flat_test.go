package sim

import (
	"bytes"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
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
		check("hints a second to the only worker while all shards have jobs", w.hintsToALoneWorker(), 250)
		check("pings a second to a replica while its group elects a leader", w.pingsDuringAnElection(), 1300)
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

func pings(h engine.Health) uint64    { return h.Pings }
func reports(h engine.Health) uint64  { return h.Reports }
func jobHints(h engine.Health) uint64 { return h.JobHints }

// countDuring returns by how much a counter of some nodes rises while f runs.
func (w *world) countDuring(counter func(engine.Health) uint64, nodes []*node, f func()) float64 {
	read := func() (sum uint64) {
		all(w, nodes, func(n *node) {
			health, _ := n.health()
			sum += counter(health)
		})
		return sum
	}
	before := read()
	f()
	return float64(read() - before)
}

// readShard reads an instance that does not exist, which only the shard's leader can tell.
func (w *world) readShard(via *node, slot uint32) {
	_, response := w.exchange(via, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: keys.New(slot, 1)}}})
	w.must(response.GetCode() == api.Code_NOT_FOUND, "a read through %s got %v", via, response)
}

func (w *world) pingsOfFirstUse() float64 {
	var slots []uint32
	for _, shard := range w.catalog().Shards {
		slots = append(slots, shard.FirstSlot)
	}
	count := w.countDuring(pings, w.nodes, func() {
		all(w, slots, func(slot uint32) { w.readShard(w.nodes[len(w.nodes)-1], slot) })
	})
	return count / float64(len(slots))
}

func (w *world) reportsWhileAllSurvey() float64 {
	survey := func(via *node) *api.Cluster {
		return w.sendUntilAnswered(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}}, via).GetCluster()
	}
	all(w, w.nodes, func(n *node) { survey(n) })
	// The time of the count is a whole number of the intervals at which reports are renewed.
	period := max(time.Second, time.Duration(survey(w.nodes[0]).MaxReportAge)*time.Millisecond)
	began := w.now
	poll := func(n *node) {
		for w.now-began < period {
			w.sleep(period / 4)
			cluster := survey(n)
			ready := !slices.ContainsFunc(cluster.Nodes, func(n *api.Node) bool { return n.State != "READY" })
			led := !slices.ContainsFunc(cluster.Shards, func(s *api.Shard) bool { return s.Leader == 0 })
			w.must(len(cluster.Nodes) == w.size && ready && led, "%s describes a healthy cluster as %v", n, cluster)
		}
	}
	count := w.countDuring(reports, w.nodes[:1], func() { all(w, w.nodes, poll) })
	return count / (w.now - began).Seconds()
}

// hintsToALoneWorker has one worker take a single job from a backlog that is on every shard.
func (w *world) hintsToALoneWorker() float64 {
	const period = 4 * time.Second
	w.deploy(sketched("backlog", "pack: serviceTask; job scarce\nstart -> pack -> end"))
	all(w, slices.Repeat(w.nodes[:1], 4*len(w.nodes)), func(n *node) { w.sendUntilAnswered(startOf("backlog"), n) })
	ask := &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{Type: "scarce", Timeout: 3_600_000, MaxJobs: 1}}}
	worker := w.nodes[1:2]
	// The worker's own node has jobs too. It asks the others for more only once a poll has had to wait.
	for w.countDuring(jobHints, worker, func() { w.sendUntilAnswered(ask, worker...) }) == 0 {
	}
	w.sleep(time.Second)
	return w.countDuring(jobHints, worker, func() { w.sleep(period) }) / period.Seconds()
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
	count := w.countDuring(pings, replicas[1:2], func() { w.sleep(outage) })
	heal()
	w.must(w.eventually(time.Minute, readers.idle), "the shard does not come back")
	w.must(last-first < 150*time.Millisecond, "the last node found the new leader %s after the first", last-first)
	return count / outage.Seconds()
}
