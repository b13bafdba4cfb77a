package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func movingPlan(seed uint64, size int) plan {
	p := reliablePlan(seed, size)
	p.reshapes = true
	p.replaceAfter = 10 * time.Second
	p.length = 30 * time.Second
	return p
}

// underLoad runs a script while stories are told and instances wait on every shard.
func (w *world) underLoad(script func()) {
	starts := w.startWaiters()
	storyTask := taskGroup{scheduler: &w.scheduler}
	storyTask.spawn(w.tellStories)
	script()
	w.eventually(time.Hour, storyTask.idle)
	w.mustKeep(starts)
}

// mustBeBalanced demands that these nodes hold all the groups, and lead about the same share.
func (w *world) mustBeBalanced(nodes []*node) {
	m := w.catalog()
	led := map[uint64]uint32{}
	for _, s := range m.Shards {
		led[s.Replicas[0]] += s.LastSlot - s.FirstSlot + 1
	}
	for _, n := range nodes {
		share := float64(led[m.MemberAt(n.address).Id]) * float64(len(nodes)) / keys.Slots
		w.must(0.5 < share && share < 1.5, "%s leads %.2f of the mean share", n, share)
	}
	for _, g := range w.groups() {
		w.must(len(g.nodes) == min(3, len(nodes)) && len(without(g.nodes, func(n *node) bool { return slices.Contains(nodes, n) })) == 0,
			"group %d is on %v", g.id, g.nodes)
	}
}

func TestAClusterGrows(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{3, 9}, {1, 2, 3}, {3, 4, 5, 6}} {
		eachSeed(t, fmt.Sprint(sizes[0], "-to-", sizes[len(sizes)-1]), func(t *testing.T, seed uint64) {
			mustHold(t, movingPlan(seed, sizes[0]), func(w *world) {
				w.underLoad(func() {
					for _, size := range sizes[1:] {
						w.join(size - len(w.nodes))
						w.settle(30 * time.Second)
						w.mustBeBalanced(w.nodes)
					}
				})
			})
		})
	}
}

// An operator takes the next node down on this one's word.
func TestAWipedNodeCountsTheSuccessorsOfASealedShard(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-4", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 3), func(w *world) {
			w.startWaiters()
			w.join(1)
			w.must(w.eventually(10*time.Second, func() bool { return len(w.catalog().Moves) > 0 }), "nothing moves")
			move := w.catalog().Moves[0]
			n := w.nodes[0]
			witness := w.nodes[1]
			lists := func(health engine.Health, group uint64) bool {
				return slices.ContainsFunc(health.Replicas, func(r replica.Status) bool { return r.Group == group })
			}
			for health, _ := witness.health(); lists(health, move.From); health, _ = witness.health() {
				w.sleep(time.Millisecond)
			}
			// The parent is sealed. The catalog does not hear of that while the newcomer is away.
			restartNewcomer := w.stop(record.Kill, w.nodes[3])
			restart := w.stop(record.Kill, n)
			endLoss := w.logFault(record.Wipe, "", []*node{n}, nil)
			n.disk.replace(dataDir, nil)
			endLoss()
			restart()
			for range 3000 {
				health, ok := n.health()
				for _, successor := range move.To {
					if ok && len(health.Replicas) > 0 && slices.Contains(successor.Replicas, w.catalog().MemberAt(n.address).Id) {
						w.must(lists(health, successor.Id), "the readiness of %s leaves out group %d, which is in charge", n, successor.Id)
					}
				}
				w.sleep(time.Millisecond)
			}
			restartNewcomer()
			w.settle(time.Minute)
		})
	})
}

// The catalog's nodes are drained one after another, so it ends up on none of its first disks.
func TestDrainedNodesHoldNothing(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-to-3", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 6), func(w *world) {
			leaving := w.groups()[0].nodes
			w.underLoad(func() {
				for _, n := range leaving {
					w.reshape(record.Drain, []*node{n}, func() { w.must(w.drain(n, false), "%s may not be drained", n) })
					w.sleep(time.Second)
					w.settle(30 * time.Second)
				}
			})
			w.mustBeBalanced(w.others(leaving...))
			w.must(!w.drain(w.others(leaving...)[0], false), "one of the last three nodes may be drained")
			for _, n := range leaving {
				disk := n.process.files.root
				stores := disk.find(disk.nodeDir() + "/groups")
				w.must(len(stores.entries) == 0, "%s still has %d files of replicas", n, len(stores.entries))
			}
		})
	})
}

// The move would give the groups a second replica, which no other node could take over.
func TestADrainThatAMoveUnderWayWouldThwartIsRefused(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-to-2", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 1), func(w *world) {
			late := w.join(1)[0]
			w.awaitMove()
			restart := w.stop(record.Kill, late)
			w.must(!w.drain(late, false), "%s may be drained while replicas move onto it", late)
			restart()
		})
	})
}

func TestADeadNodeIsReplacedAfterItsGrace(t *testing.T) {
	t.Parallel()
	eachSeed(t, "of-the-catalog", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 6), func(w *world) {
			dead := w.groups()[0].nodes[0]
			w.underLoad(func() {
				w.reshape(record.Replace, []*node{dead}, func() {
					restart := w.stop(record.Kill, dead)
					w.sleep(w.replaceAfter - time.Second)
					w.must(w.catalog().Settled(), "replicas are moved before the grace is over")
					w.sleep(5 * time.Second)
					w.settle(30 * time.Second)
					w.mustBeBalanced(w.others(dead))
					restart()
				})
				w.settle(30 * time.Second)
				w.mustBeBalanced(w.nodes)
			})
		})
	})
}

func TestANodeReturnsWhenAllThatItKnewHaveLeft(t *testing.T) {
	t.Parallel()
	eachSeed(t, "fourth", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 4), func(w *world) {
			starts := w.startWaiters()
			old := w.others(w.nodes[3])
			sleeper := w.nodes[3]
			wake := w.stop(record.Kill, sleeper)
			newcomers := w.join(3)
			w.sleep(2 * w.replaceAfter)
			for _, n := range old {
				w.must(w.drain(n, false), "%s may not be drained", n)
			}
			w.sleep(time.Second)
			w.settle(time.Minute)
			var restarts []func()
			for _, n := range old {
				restarts = append(restarts, w.stop(record.Kill, n))
			}
			w.sleep(2 * w.replaceAfter)

			wake()
			w.settle(time.Minute)
			w.mustBeBalanced(append(newcomers, sleeper))
			w.mustKeep(starts)
			for _, restart := range restarts {
				restart()
			}
		})
	})
}

func TestAMoveToADeadNodeUndoesItself(t *testing.T) {
	t.Parallel()
	eachSeed(t, "fourth", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			w.underLoad(func() {
				late := w.join(1)[0]
				w.must(w.eventually(10*time.Second, func() bool { return len(w.catalog().Moves) > 0 }), "no move begins")
				first := w.catalog().Moves[0]
				restart := w.stop(record.Kill, late)
				w.must(w.eventually(15*time.Second, func() bool { return w.catalog().Move(catalog.MoveID(first)) == nil }), "the move is not given up")
				w.must(w.catalog().Placement(first.From) != nil, "the move has finished without its taker")
				restart()
				w.settle(time.Minute)
				w.mustBeBalanced(w.nodes)
			})
		})
	})
}

// The catalog hears nothing of the move's end, and the parent's nodes are gone soon after it.
func TestAHandOverNeedsNoCatalog(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-6", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			founders := w.others()
			newcomers := w.join(3)
			_, ok := w.awaitHandOver(10 * time.Second)
			w.must(ok, "no shard is handed over")
			w.sleep(300 * time.Millisecond)
			given := w.catalog().Moves[0].To[1]
			var restarts []func()
			for _, n := range founders {
				restarts = append(restarts, w.stop(record.Kill, n))
			}
			for _, c := range starts {
				if catalog.Slots(given).Contains(keys.Slot(uint64(c.Key))) {
					read := w.readInstance(oneOf(w.rand, newcomers...), c.Key)
					w.must(read.OK(), "instance %d answers %s", c.Key, read.Exchange)
				}
			}
			for _, restart := range restarts {
				restart()
			}
		})
	})
}

func TestEveryHandOverIsStruck(t *testing.T) {
	t.Parallel()
	victims := map[string]func(handOver) []*node{
		"giver": func(h handOver) []*node { return h.sources[:1] },
		"taker": func(h handOver) []*node { return h.targets[len(h.targets)-1:] },
		"all": func(h handOver) []*node {
			return append(without(h.targets, func(n *node) bool { return slices.Contains(h.sources, n) }), h.sources...)
		},
	}
	for name, victim := range victims {
		for _, kind := range []record.Kind{record.Kill, record.Reboot, record.Wipe, record.Rollback} {
			if name == "all" && kind.BadDisk() {
				continue
			}
			eachSeed(t, name+"-"+string(kind), func(t *testing.T, seed uint64) {
				mustHold(t, movingPlan(seed, 3), func(w *world) {
					w.underLoad(func() { w.strikeHandOvers(kind, victim) })
					w.settle(settleLimit)
					w.mustBeBalanced(w.nodes)
				})
			})
		}
	}
}

func (w *world) strikeHandOvers(kind record.Kind, victims func(handOver) []*node) {
	w.join(3)
	struck := 0
	for h, ok := w.awaitHandOver(15 * time.Second); ok; h, ok = w.awaitHandOver(15 * time.Second) {
		all(w, victims(h), func(n *node) {
			if kind.BadDisk() {
				w.returnWith(kind, n, n.oldBackup)
			} else {
				restart := w.stop(kind, n)
				w.sleep(w.between(0, 2*time.Second))
				restart()
			}
		})
		struck++
	}
	w.must(struck > 0, "no shard is handed over")
}
