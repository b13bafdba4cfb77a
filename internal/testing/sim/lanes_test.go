package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func init() {
	flag.Func("lanes", "how many lanes every node has (default: one to three, drawn anew at each start)", func(text string) error {
		count, err := strconv.ParseUint(text, 10, 4)
		forcedLanes = lane.Count(count)
		return err
	})
}

const deletesReplica, takesFork = "deleting this replica, which is no longer needed", "taking over from its parent"

// widePlan has each node lead a shard in each of three lanes.
func widePlan(p plan) plan {
	p.cores = 3
	p.lanes = 3
	return p
}

// timeStart returns how long a start on some shard takes to be acknowledged.
func (w *world) timeStart(via *node, shard group) time.Duration {
	began := w.now
	start := w.waiter()
	start.BusinessID = w.boxOn(shard)
	start.Box = w.boxOn(shard)
	c := w.call(via, start)
	w.must(c.OK(), "a start on shard %d through %s got %s", shard.id, via, c.Exchange)
	return w.now - began
}

func TestALaneThatStallsHoldsUpOnlyItsOwnShards(t *testing.T) {
	t.Parallel()
	const stalledLane, stall, usual = 2, 20 * time.Second, 200 * time.Millisecond
	eachSeed(t, "20s", func(t *testing.T, seed uint64) {
		mustHold(t, widePlan(reliablePlan(seed, 3)), func(w *world) {
			starts := w.startWaiters()
			n := w.nodes[0]
			isStalled := func(g group) bool { return w.lanes.Of(w.catalog().Stripe(g.id)) == stalledLane }
			elections := len(w.elections)
			end := w.logFault(record.Pause, "", []*node{n}, nil)
			n.process.stallLane(stalledLane, stall)
			until := w.now + stall
			for _, shard := range slices.DeleteFunc(w.groups()[1:], func(g group) bool { return !isStalled(g) }) {
				w.must(w.timeStart(w.nodes[1], shard) < 3*time.Second, "shard %d has waited long for another leader", shard.id)
			}
			for w.now < until-5*time.Second {
				for _, shard := range slices.DeleteFunc(w.groups()[1:], isStalled) {
					took := w.timeStart(w.anyNode(), shard)
					w.must(took < usual, "a start on shard %d, which is in another lane, took %s", shard.id, took)
				}
				w.sleep(500 * time.Millisecond)
			}
			health, answered := n.health()
			w.must(answered && health.Trouble != "", "%s is ready although one of its lanes has stalled", n)
			for _, e := range w.elections[elections:] {
				w.must(isStalled(group{id: e.group}), "group %d, which is in another lane, has had an election", e.group)
			}
			w.sleep(until - w.now)
			end()
			w.must(w.eventually(10*time.Second, n.ready), "%s is not ready after the stall", n)
			w.mustKeep(starts)
		})
	})
}

// On a single node, a store that is deleted is lost.
func TestNoLaneDeletesTheStoreOfAnother(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		eachSeed(t, fmt.Sprint(size, "-nodes"), func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, size)
			p.cores = 6
			mustHold(t, p, func(w *world) {
				var starts []*record.Call
				n := w.nodes[0]
				for _, n.lanes = range []lane.Count{1, 3, 2, lane.Most, 1, 5} {
					starts = append(starts, w.startWaiters()...)
					w.stop(record.Kill, n)()
					w.awaitReady()
				}
				w.must(w.logged[deletesReplica] == 0, "%d replicas were deleted", w.logged[deletesReplica])
				w.mustKeep(starts)
			})
		})
	}
}

// storedGroups returns the groups that have a folder on the node's disk.
func (n *node) storedGroups() (groups []uint64) {
	m := n.world.catalog()
	folder := n.process.files.root.find(dataDir + "/" + identity.FolderName(m, m.MemberAt(n.address).Id) + "/groups")
	for name := range maps.Keys(folder.entries) {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			groups = append(groups, id)
		}
	}
	return groups
}

func TestStraysAreDeletedWhicheverLanesHadThem(t *testing.T) {
	t.Parallel()
	eachSeed(t, "replaced", func(t *testing.T, seed uint64) {
		mustHold(t, widePlan(movingPlan(seed, 4)), func(w *world) {
			starts := w.startWaiters()
			n := w.nodes[3]
			stored := n.storedGroups()
			restart := w.stop(record.Kill, n)
			lives := func(id uint64) bool { return !w.catalog().Ended(id) }
			w.must(w.eventually(2*time.Minute, func() bool { return !slices.ContainsFunc(stored, lives) }), "the groups of %s have not moved", n)
			n.lanes = 2
			restart()
			w.settle(time.Minute)
			isClean := func() bool { return !slices.ContainsFunc(n.storedGroups(), w.catalog().Ended) }
			w.must(w.eventually(10*time.Second, isClean), "%s keeps the stores of groups that have ended: %v", n, n.storedGroups())
			w.mustKeep(starts)
		})
	})
}

func TestAShardIsForkedIntoSuccessorsInOtherLanes(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-6", func(t *testing.T, seed uint64) {
		mustHold(t, widePlan(movingPlan(seed, 3)), func(w *world) {
			w.underLoad(func() {
				w.join(3)
				w.settle(time.Minute)
			})
			m := w.catalog()
			var crossings, replicas int
			for _, shard := range m.Shards {
				if move := m.Origin(shard.Id); move != nil {
					replicas += len(shard.Replicas)
					if w.lanes.Of(m.Stripe(move.From)) != w.lanes.Of(m.Stripe(shard.Id)) {
						crossings++
					}
				}
			}
			w.must(crossings > 0, "no successor is in another lane than its parent")
			w.must(w.logged[takesFork] >= replicas, "only %d of %d new replicas were forked", w.logged[takesFork], replicas)
			for _, n := range w.nodes {
				led := make([]int, w.lanes.Loops())
				for _, shard := range m.Shards {
					if shard.Replicas[0] == m.MemberAt(n.address).Id {
						led[w.lanes.Of(m.Stripe(shard.Id))]++
					}
				}
				w.must(slices.Max(led[1:])-slices.Min(led[1:]) <= 2, "the lanes of %s lead %v shards", n, led[1:])
			}
		})
	})
}

func TestAPlannedStopPassesOnTheLeadInEveryLane(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-lanes", func(t *testing.T, seed uint64) {
		mustHold(t, widePlan(reliablePlan(seed, 3)), func(w *world) {
			w.startWaiters()
			n := w.nodes[0]
			n.process.stallLane(3, 300*time.Millisecond) // The node must wait for its last lane.
			began := w.now
			await(&w.scheduler, 3*time.Second, func(give func(struct{})) {
				n.process.engine.Resign(2*time.Second, func() { give(struct{}{}) })
			})
			w.must(w.now-began < time.Second, "the node took %s to resign", w.now-began)
			w.must(!n.leadsAnyGroup(), "the node has resigned, and still leads")
			restart := w.stop(record.Kill, n)
			restart()
		})
	})
}

func TestAPlannedStopDoesNotWaitForGoodForAStalledLane(t *testing.T) {
	t.Parallel()
	runScript(t, widePlan(reliablePlan(*firstSeed, 3)), func(w *world) {
		p := w.nodes[0].process
		p.stallLane(1, time.Minute)
		_, resigned := await(&w.scheduler, 3*time.Second, func(give func(struct{})) {
			p.engine.Resign(2*time.Second, func() { give(struct{}{}) })
		})
		w.must(resigned, "the node does not stop")
	})
}

func TestABackupOfSeveralLanesIsRestoredOntoOthers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-2", func(t *testing.T, seed uint64) {
		h := &backupClients{witnessed: map[uint64][]record.Event{}}
		p := widePlan(reliablePlan(seed, 3))
		require.Empty(t, simulate(t, p, logs(), h.workAndBackUp).failures)

		again := widePlan(reliablePlan(^seed, 3))
		again.lanes = 2
		again.archive = p.archive
		again.restore = backupDir + "/" + h.taken.Name
		require.Empty(t, simulate(t, again, logs(), h.finish).failures)
	})
}

// The load is one that the nodes can carry. So whatever a pause has piled up must not keep them overloaded.
func TestOverloadEndsSoonAfterAPause(t *testing.T) {
	t.Parallel()
	const perSecond, pause, recovery, watched = 75, 5 * time.Second, 4 * time.Second, 5 * time.Second
	eachSeed(t, "5s", func(t *testing.T, seed uint64) {
		runScript(t, widePlan(withSeed(slowPlan(), seed)), func(w *world) {
			w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
			w.meanwhile(0, func() {
				w.sleep(2 * time.Second)
				all(w, w.nodes, func(n *node) { w.pause(n, pause) })
			})
			calm := w.now + 2*time.Second + pause + recovery
			answered := 0
			for w.now < calm+watched {
				w.sleep(w.about(time.Second / perSecond))
				began := w.now
				w.spawn(func() {
					_, response := w.exchange(w.anyNode(), startOf("heavy"))
					if began > calm {
						w.must(response.GetCode() == api.Code_OK && w.now-began < time.Second, "%s after the pause, a start took %s and got %v", began-calm+recovery, w.now-began, response)
						answered++
					}
				})
			}
			w.sleep(time.Second)
			w.must(answered > perSecond, "only %d starts were answered", answered)
		})
	})
}

// In the cells that lack the catalog, the control loops send each other next to nothing.
func TestAGroupCanBeLeftToItsSurvivorAlthoughOnlyLanesHaveMissedTheOthers(t *testing.T) {
	t.Parallel()
	for cell := range 4 {
		t.Run(fmt.Sprint(cell), func(t *testing.T) {
			t.Parallel()
			p := reliablePlan(*firstSeed, 12)
			p.lanes = 2
			runScript(t, p, func(w *world) {
				w.sleep(5 * time.Second)
				shard := w.groups()[1+3*cell]
				var gone []uint64
				for _, n := range shard.nodes[1:] {
					gone = append(gone, w.catalog().MemberAt(n.address).Id)
					w.stop(record.Reboot, n)
				}
				w.sleep(2 * time.Second)
				err, _ := await(&w.scheduler, 20*time.Second, func(give func(error)) {
					shard.nodes[0].process.engine.AcceptLoss(shard.id, gone, "", func(_ []uint64, err error) { give(err) })
				})
				w.must(err == nil, "the order is refused: %v", err)
			})
		})
	}
}

func TestAWorkerGetsJobsOverVerySlowLinksWhateverTheLanes(t *testing.T) {
	t.Parallel()
	eachSeed(t, "700ms", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 3)
		p.lanes = 3
		runScript(t, p, func(w *world) {
			w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
			via := w.shardOf(record.Key(w.startWith("long", "{}"))).nodes[2]
			w.slowLinks(via, 700*time.Millisecond)
			w.must(w.pollFor(via, "long", 1, 20*time.Second) == 1, "the worker gets no job")
		})
	})
}
