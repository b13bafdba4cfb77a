package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// slowSnapshots gives a plan whose snapshots take many round trips.
func slowSnapshots(seed uint64) plan {
	p := plainPlan(seed, 3)
	p.linkLatency = 30 * time.Millisecond
	p.lostReplies = 0
	p.sizes.CheckpointBytes = 3 << 10
	p.sizes.LogSegment = 8 << 10
	p.sizes.LogSpare = 8 << 10
	return p
}

// makeLogOnly has C come back far behind just as B goes, so that A and C are the quorum.
// It returns starts that only those two have logged, while C is still without its state.
func (w *world) makeLogOnly() (starts []*record.Call, restartB func()) {
	b := w.nodes[1]
	c := w.nodes[2]
	restartC := w.stop(record.Kill, c)
	all(w, make([]int, 60), func(int) { w.startWaiters() })
	w.sleep(10 * time.Second)
	restartB = w.stop(record.Kill, b)
	restartC()
	starts = w.startWaitersVia(w.nodes[0], c)
	w.must(len(logOnlyGroups(c)) > 0, "the starts waited for C's snapshots")
	return starts, restartB
}

// startWaitersVia is like startWaiters, but sends only to some nodes. A client that keeps drawing a
// dead node backs off for seconds, which a test would take for a wait in the cluster.
func (w *world) startWaitersVia(nodes ...*node) (calls []*record.Call) {
	for range 8 * len(w.layout().Shards) {
		r := w.waiter()
		var c *record.Call
		w.persist(func(*node) record.Exchange {
			c = w.call(nodes[w.rand.IntN(len(nodes))], r)
			return c.Exchange
		})
		w.must(c.OK(), "a start got %s", c.Exchange)
		calls = append(calls, c)
	}
	return calls
}

func logOnlyGroups(n *node) (groups []uint64) {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if strings.Contains(r.Trouble, "has the log") {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

func TestAReplicaCountsBeforeItsSnapshotHasCome(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			starts, restartB := w.makeLogOnly()
			w.stop(record.Kill, w.nodes[2])()
			starts = append(starts, w.startWaiters()...)
			restartB()
			w.mustKeep(starts)
		})
	})
}

// B has the state and C the end of the log. B must get that from C, and not skip it.
func TestALogOnlyReplicaPassesItsLogOn(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		eachSeed(t, map[bool]string{false: "killed", true: "wiped"}[wiped], func(t *testing.T, seed uint64) {
			mustHold(t, slowSnapshots(seed), func(w *world) {
				a := w.nodes[0]
				starts, restartB := w.makeLogOnly()
				restartA := w.stop(record.Kill, a)
				restartB()
				w.mustKeep(starts)
				if wiped {
					endLoss := w.logFault(record.Wipe, "", []*node{a}, nil)
					a.disk.replace(dataDir, nil)
					endLoss()
				}
				restartA()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// stallBackground keeps a node from staging snapshots until it is restarted.
func (w *world) stallBackground(n *node) {
	w.must(w.eventually(10*time.Second, n.votesEverywhere), "%s does not start", n)
	for _, l := range n.process.loops {
		if l.kind == loop.Background {
			w.must(w.eventually(10*time.Second, func() bool { return !l.scheduled }), "%s never rests", n)
			l.scheduled = true
		}
	}
}

// If B skipped as well, A would have the only copy of what C has skipped.
func TestOnlyOneReplicaIsLogOnlyAtATime(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			b := w.nodes[1]
			c := w.nodes[2]
			starts, restartB := w.makeLogOnly()
			// C's snapshots never come, and a nearly full disk makes A let go of the log that B lacks.
			w.stallBackground(c)
			for range 8 {
				all(w, make([]int, 10), func(int) { w.startWaiters() })
				w.stop(record.Kill, c)()
				w.stallBackground(c)
			}
			w.nodes[0].space.scarce = true
			w.sleep(2 * time.Second)
			w.nodes[0].space.scarce = false
			w.sleep(2 * time.Second)
			w.startWaiters()
			logOnly := logOnlyGroups(c)
			w.must(len(logOnly) > 0, "C has had all its snapshots too soon")
			restartC := w.stop(record.Kill, c)
			restartB()
			w.meanwhile(0, func() { w.startWaiters() })
			for range 100 {
				w.sleep(100 * time.Millisecond)
				for _, group := range logOnlyGroups(b) {
					w.must(!slices.Contains(logOnly, group), "B has skipped in group %d too", group)
				}
			}
			restartC()
			w.mustKeep(starts)
		})
	})
}

// P8 has a replica count 10 s after its process restarts. While C is the one that may go by its log alone, B can only if A has kept the log for it.
func TestTheSecondReplicaToNeedASnapshotCountsInTime(t *testing.T) {
	t.Parallel()
	var counts bool
	w := simulate(t, slowSnapshots(1), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		a := w.nodes[0]
		b := w.nodes[1]
		c := w.nodes[2]
		_, restartB := w.makeLogOnly()
		// A stalled snapshot stands for that of a large shard.
		w.stallBackground(c)
		for range 8 {
			all(w, make([]int, 10), func(int) { w.startWaiters() })
			w.stop(record.Kill, c)()
			w.stallBackground(c)
		}
		w.must(len(logOnlyGroups(c)) > 0, "C has had all its snapshots too soon")
		restartB()
		w.stallBackground(b)
		w.sleep(10 * time.Second)
		w.stop(record.Kill, c)
		w.sleep(5 * time.Second)
		counts = true
		all(w, make([]int, 24), func(int) { counts = w.call(a, w.waiter()).OK() && counts })
	})
	require.Empty(t, w.failures)
	require.True(t, counts, "A and B are no quorum")
}

// C dies before B is back, and A restarts, so nobody tells A again that C is log-only.
func TestALogIsKeptBesideALogOnlyReplicaThroughARestart(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			starts, restartB := w.makeLogOnly()
			for range 8 {
				w.stop(record.Kill, c)()
				w.stallBackground(c)
				all(w, make([]int, 10), func(int) { w.startWaiters() })
			}
			w.must(len(logOnlyGroups(c)) > 0, "C has had all its snapshots too soon")
			restartC := w.stop(record.Kill, c)
			w.stop(record.Kill, a)()
			w.sleep(10 * time.Second)
			restartB()
			w.stallBackground(b)
			w.sleep(10 * time.Second)
			all(w, make([]int, 24), func(int) { w.must(w.call(a, w.waiter()).OK(), "A and B are no quorum") })
			w.stop(record.Kill, b)()
			restartC()
			w.mustKeep(starts)
		})
	})
}

// C has the others' word on what it may have promised, and loses B before its snapshots have come.
func TestAReplicaWithAnUnverifiedDiskCountsBeforeItsSnapshotHasCome(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{3, 1} {
		for _, wiped := range []bool{false, true} {
			eachSeed(t, fmt.Sprint(founders, "-founders-wiped-", wiped), func(t *testing.T, seed uint64) {
				p := slowSnapshots(seed)
				p.size = founders
				p.joinList = founders
				p.reshapes = founders < 3
				mustHold(t, p, func(w *world) {
					if p.reshapes { // All groups are then successors.
						w.join(2)
						w.sleep(time.Second)
						w.settle(settleLimit)
						w.awaitReady()
					}
					a := w.nodes[0]
					b := w.nodes[1]
					c := w.nodes[2]
					restartC := w.stop(record.Reboot, c)
					all(w, make([]int, 60), func(int) { w.startWaiters() })
					w.sleep(10 * time.Second)
					if wiped {
						w.comeBack(record.Reboot, c, nil)
					}
					restartC()
					w.must(w.eventually(10*time.Second, c.votesEverywhere), "C does not hear from the others")
					restartB := w.stop(record.Kill, b)
					starts := w.startWaitersVia(a, c)
					w.must(len(logOnlyGroups(c)) > 0, "the starts waited for C's snapshots")

					// Only C can tell B of those.
					restartA := w.stop(record.Kill, a)
					restartB()
					w.mustKeep(starts)
					restartA()
				})
			})
		}
	}
}

func (n *node) votesEverywhere() bool {
	health, _ := n.health()
	return len(health.Replicas) == len(n.world.groups()) && !slices.ContainsFunc(health.Replicas, func(r replica.Status) bool { return r.Term == 0 })
}
