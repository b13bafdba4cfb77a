package sim

import (
	"cmp"
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// traffic is what a node sends in one second: how many frames and bytes, and to how many peers directly. It runs so many tasks for that.
type traffic struct{ frames, bytes, tasks, peers float64 }

// readEverywhere has every node read 500 views a second from random shards. It returns how many were answered so far.
func (w *world) readEverywhere(d time.Duration) (sent, answered int) {
	for end := w.now + d; w.now < end; w.sleep(2 * time.Millisecond) {
		for _, n := range w.nodes {
			read := &api.GetView{InstanceKey: keys.New(w.rand.Uint32N(keys.Slots), 5)}
			sent++
			n.process.engine.Submit(context.Background(), &api.Request{Op: &api.Request_GetView{GetView: read}}, func(r *api.Response) {
				if r.Code == api.Code_NOT_FOUND {
					answered++
				}
			})
		}
	}
	return sent, answered
}

func trafficUnderLoad(t *testing.T, size int) (mean, most traffic) {
	p := plainPlan(1, size)
	p.lanes = 1 // TestLanesAddNoFramesBeyondTheCell has the others.
	w := simulate(t, p, logs(), func(w *world) {
		w.must(w.eventually(time.Minute, func() bool { return len(w.catalog().Members) == size }), "no cluster is founded")
		w.awaitReady()
		w.sleep(2 * time.Second)
		w.readEverywhere(time.Second)
		began := w.now
		for _, n := range w.nodes {
			n.spent = nodeUsage{}
		}
		sent, answered := w.readEverywhere(time.Second)
		w.must(answered > sent*3/4, "only %d of %d reads were answered", answered, sent)
		for _, n := range w.nodes {
			own := traffic{frames: float64(n.spent.frames) / 2, bytes: float64(n.spent.bytes) / 2, tasks: float64(n.spent.functions)}
			for _, l := range n.links {
				if l.lastUsed >= began {
					own.peers++
				}
			}
			mean.frames += own.frames / float64(size)
			mean.bytes += own.bytes / float64(size)
			mean.tasks += own.tasks / float64(size)
			mean.peers += own.peers / float64(size)
			most.frames = max(most.frames, own.frames)
			most.bytes = max(most.bytes, own.bytes)
			most.tasks = max(most.tasks, own.tasks)
			most.peers = max(most.peers, own.peers)
		}
	})
	require.Empty(t, w.failures)
	t.Logf("%d nodes: mean %+v, most %+v", size, mean, most)
	return mean, most
}

func TestALoadedNodeSendsNoMoreInALargeCluster(t *testing.T) {
	t.Parallel()
	small, smallMost := trafficUnderLoad(t, 100)
	large, largeMost := trafficUnderLoad(t, *manyNodes)
	// Frames approach one for each link in each flush, and no longer grow from there.
	require.Less(t, large.frames, 1450.0)
	require.Less(t, large.peers, 1.2*small.peers)
	longerPaths := math.Log(float64(*manyNodes)) / math.Log(100)
	require.Less(t, large.bytes, 1.1*longerPaths*small.bytes)
	require.Less(t, large.tasks, min(longerPaths, 1.25)*small.tasks)
	require.Less(t, largeMost.bytes, 1.5*longerPaths*smallMost.bytes)
	require.Less(t, largeMost.frames, 1.5*smallMost.frames)
	require.Less(t, largeMost.peers, 1.5*smallMost.peers)
	isFlat := func(t testing.TB) { require.Less(t, large.frames, 1.2*small.frames, "a node's frames have grown") }
	if *manyNodes < 1000 {
		isFlat(t)
	} else {
		knownissue.Expect(t, "throughput-not-flat", "a node's frames have grown", isFlat)
	}
}

// startThrough sends fifty starts a second through each of some nodes, and demands that all succeed.
func (w *world) startThrough(nodes []*node, d time.Duration) {
	callers := taskGroup{scheduler: &w.scheduler}
	for end := w.now + d; w.now < end; w.sleep(20 * time.Millisecond) {
		for _, n := range nodes {
			callers.spawn(func() {
				c := w.call(n, w.waiter())
				w.must(c.OK(), "a start through %s got %s", n, c.Exchange)
			})
		}
	}
	w.eventually(time.Minute, callers.idle)
}

func TestAPausedOrIsolatedRelayCostsAMoment(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*world, *node){
		"paused":  func(w *world, n *node) { w.pause(n, 3*time.Second) },
		"cut-off": func(w *world, n *node) { w.block(record.Partition, []*node{n}, w.others(n), 3*time.Second) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, 12)
			p.sizes.DirectPeers = 0
			mustHold(t, p, func(w *world) {
				relayed := func(n *node) uint64 {
					health, _ := n.health()
					return health.Relayed
				}
				w.sleep(5 * time.Second)
				w.startThrough(w.nodes, 400*time.Millisecond)
				busiest := slices.MaxFunc(w.nodes, func(a, b *node) int { return cmp.Compare(relayed(a), relayed(b)) })
				w.must(relayed(busiest) > 20, "only %d frames were relayed", relayed(busiest))
				w.meanwhile(200*time.Millisecond, func() { strike(w, busiest) })
				w.startThrough(w.others(busiest), 800*time.Millisecond)
				w.sleep(5 * time.Second)
			})
		})
	}
}

func (n *node) leads(group uint64) bool {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if r.Group == group {
			return r.Leading
		}
	}
	return false
}

func TestASlowMachineLendsItsLeadAndTakesItBack(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			shard := w.groups()[1]
			slow := shard.nodes[0]
			leads := func() bool { return slow.leads(shard.id) }
			w.must(w.eventually(time.Minute, leads), "%s does not lead its shard", slow)
			slow.lag = 2*w.linkLatency + 5*time.Millisecond
			w.startThrough(w.nodes, 6*time.Second)
			w.must(!leads(), "%s still leads", slow)

			slow.lag = 0
			w.sleep(30 * time.Second)
			w.must(!leads(), "%s has taken the lead back before the loan was over", slow)
			w.must(w.eventually(2*time.Minute, leads), "%s never takes the lead back", slow)
		})
	})
}

// Raft abandons a transfer sooner than this leader can learn that its follower has the whole log.
func TestALeaderBehindVerySlowLinksLendsItsLeadUnderLoad(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			shard := w.groups()[1]
			slow := shard.nodes[0]
			leads := func() bool { return slow.leads(shard.id) }
			w.must(w.eventually(time.Minute, leads), "%s does not lead its shard", slow)
			slow.lag = 650 * time.Millisecond
			// Until the lead has moved, some of these starts are refused, and some are left unknown.
			callers := taskGroup{scheduler: &w.scheduler}
			for end := w.now + 12*time.Second; w.now < end; w.sleep(20 * time.Millisecond) {
				callers.spawn(func() { w.call(w.others(slow)[0], w.waiter()) })
			}
			w.must(!leads(), "%s still leads", slow)
			w.startThrough(w.others(slow), 2*time.Second)
			w.eventually(time.Minute, callers.idle)
			slow.lag = 0
			w.sleep(5 * time.Second)
		})
	})
}
