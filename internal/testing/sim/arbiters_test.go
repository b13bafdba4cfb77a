package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func init() {
	flag.BoolVar(&everyNodeArbitrates, "arbiters", false, "start every node with --arbiter=also")
}

// arbitratedPlan has four nodes. So each is a replica or the arbiter of every group, and a script meets its faults in several roles at once.
func arbitratedPlan(seed uint64) plan {
	p := reliablePlan(seed, 4)
	p.arbiters = true
	return p
}

func planOfThreeAndAnArbiter(seed uint64) plan {
	p := arbitratedPlan(seed)
	p.arbiters = false
	p.onlyArbitrates = address(3)
	return p
}

// mustServe demands that some nodes become ready, and that every shard then takes starts and has kept the earlier ones.
func (w *world) mustServe(earlier []*record.Call, nodes ...*node) (starts []*record.Call) {
	for _, n := range nodes {
		if !w.eventually(10*time.Second, n.ready) {
			health, _ := n.health()
			w.must(false, "%s waits: %s", n, health.Trouble)
		}
	}
	w.mustKeep(earlier)
	return append(earlier, w.startWaiters()...)
}

// A pairOfFaults returns the node that stays down, if there is one, and what brings that back.
type pairOfFaults func(w *world, a, b, c, d *node) (down *node, restart func())

var pairsOfFaults = map[string]pairOfFaults{
	"crash-alone": func(w *world, _, b, _, _ *node) (*node, func()) {
		w.stop(record.Reboot, b)()
		return nil, func() {}
	},
	"eviction-beside-dead": func(w *world, _, b, c, _ *node) (*node, func()) {
		restartC := w.stop(record.Kill, c)
		w.sleep(3 * time.Second)
		w.stopAsPlanned(record.Reboot, b)()
		return c, restartC
	},
	"roll-beside-dead": func(w *world, a, b, c, d *node) (*node, func()) {
		restartC := w.stop(record.Kill, c)
		for _, n := range []*node{b, a, d} {
			w.sleep(3 * time.Second)
			w.stopAsPlanned(record.Reboot, n)()
			w.mustServe(nil, n)
		}
		return c, restartC
	},
	"crash-beside-dead": func(w *world, _, b, c, _ *node) (*node, func()) {
		restartC := w.stop(record.Kill, c)
		w.sleep(3 * time.Second)
		w.stop(record.Reboot, b)()
		return c, restartC
	},
	"eviction-then-death": func(w *world, _, b, c, _ *node) (*node, func()) {
		restartB := w.stopAsPlanned(record.Reboot, b)
		w.sleep(3 * time.Second)
		restartC := w.stop(record.Kill, c)
		restartB()
		return c, restartC
	},
	"two-evicted-and-one-pending": func(w *world, _, b, c, _ *node) (*node, func()) {
		restartB := w.stopAsPlanned(record.Reboot, b)
		w.sleep(3 * time.Second)
		restartC := w.stopAsPlanned(record.Reboot, c)
		restartB()
		return c, restartC
	},
	"blackout-and-one-stays-down": func(w *world, a, b, c, d *node) (*node, func()) {
		restartC := w.stop(record.Reboot, c)
		w.stopAll(record.Reboot, a, b, d)()
		return c, restartC
	},
	"blackout-by-turns-and-the-last-stays-down": func(w *world, a, b, c, d *node) (*node, func()) {
		restartA := w.stop(record.Reboot, a)
		w.startWaiters()
		restartRest := w.stopAll(record.Reboot, b, d)
		restartC := w.stop(record.Reboot, c)
		restartA()
		restartRest()
		return c, restartC
	},
	"disk-lost-beside-reboot": func(w *world, _, b, c, _ *node) (*node, func()) {
		restartB := w.stop(record.Reboot, b)
		w.comeBack(record.Reboot, c, nil)
		restartB()
		return nil, func() {}
	},
}

func TestAnArbiterLetsShardsOutlastAPairOfFaults(t *testing.T) {
	t.Parallel()
	for name, strike := range pairsOfFaults {
		for role, draw := range map[string]func(uint64) plan{"also": arbitratedPlan, "only": planOfThreeAndAnArbiter} {
			eachSeed(t, name+"-"+role, func(t *testing.T, seed uint64) {
				runScript(t, draw(seed), func(w *world) {
					starts := w.startWaiters()
					nth := func(i uint64) *node { return w.nodes[(seed+i)%4] }
					down, restart := strike(w, nth(0), nth(1), nth(2), nth(3))
					starts = w.mustServe(starts, w.others(down)...)
					restart()
					w.mustServe(starts, w.nodes...)
				})
			})
		}
	}
}

func TestAClusterOfThreeGainsAndLosesAnArbiter(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		p := planOfThreeAndAnArbiter(seed)
		p.size = 3
		p.replaceAfter = 20 * time.Second
		runScript(t, p, func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			awaitArbiter := func(id uint64) {
				w.must(w.eventually(2*time.Minute, func() bool {
					return !slices.ContainsFunc(w.catalog().Groups(), func(p *stored.Placement) bool { return p.Arbiter != id })
				}), "some group's arbiter is not %d", id)
			}
			starts := w.startWaiters()
			x := w.addNode(a.join, a.expect)
			awaitArbiter(4)
			w.must(!slices.Contains(catalog.NodesOf(w.catalog().Groups()...), 4), "%s holds a replica", x)
			w.awaitReady()
			_, restartC := pairsOfFaults["crash-beside-dead"](w, a, b, c, x)
			starts = w.mustServe(starts, a, b)
			restartC()
			starts = w.mustServe(starts, c)

			w.stop(record.Kill, x)
			starts = w.mustServe(starts, a, b, c)
			awaitArbiter(0)
			w.sleep(5 * time.Second)
			w.stop(record.Kill, c)
			w.mustServe(starts, a, b)
		})
	})
}

// This is the arbiter's price. An empty node at its address is enough to end the wait.
func TestAShardWaitsWithoutAReplicaAndItsArbiter(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		runScript(t, planOfThreeAndAnArbiter(seed), func(w *world) {
			starts := w.startWaiters()
			w.stop(record.Kill, w.nodes[2])
			x := w.nodes[3]
			restartX := w.stop(record.Wipe, x)
			w.must(!w.call(w.nodes[0], w.waiter()).OK(), "two replicas have committed alone")
			w.must(w.eventually(20*time.Second, func() bool {
				health, _ := w.nodes[0].health()
				return strings.Contains(health.Trouble, "its arbiter, node 4, is down")
			}), "the shards do not say why they wait")
			x.disk.replace(dataDir, nil)
			restartX()
			w.mustServe(starts, w.others(w.nodes[2])...)
		})
	})
}

func TestAnOperatorLetsTwoReplicasGoOnWithoutTheirArbiter(t *testing.T) {
	t.Parallel()
	for _, reboots := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("one-reboots-", reboots), func(t *testing.T, seed uint64) {
			mustRecover(t, planOfThreeAndAnArbiter(seed), func(w *world) {
				starts := w.startWaiters()
				gone := []*node{w.nodes[seed%3], w.nodes[3]}
				left := w.others(gone...)
				restart := w.stopAll(record.Reboot, gone...)
				if reboots {
					w.stop(record.Reboot, left[0])()
				}
				w.sleep(5 * time.Second)
				w.leaveToSurvivors(gone)
				starts = w.mustServe(starts, left...)
				w.must(reboots || w.catalog().Losses() == nil, "a loss is recorded, although both replicas trusted their disks")
				w.stopAll(record.Kill, left...)()
				starts = w.mustServe(starts, left...)

				for _, n := range gone {
					n.disk.replace(dataDir, nil)
				}
				restart()
				w.must(w.eventually(3*time.Minute, func() bool {
					return !slices.ContainsFunc(w.catalog().Groups(), func(p *stored.Placement) bool { return p.Arbiter == 0 })
				}), "some groups have no arbiter again")
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// The arbiter has been told of entries, and of terms, that the accepted loss gives up.
func TestAnArbiterStandsInAgainAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		mustRecover(t, planOfThreeAndAnArbiter(seed), func(w *world) {
			kept := w.startWaiters()
			w.loseWrites(w.nodes[:3], func() {
				for range 4 {
					w.stop(record.Kill, w.nodes[0])()
					w.startWaiters()
				}
			})
			w.recoverGroups(anyGroup)
			kept = w.mustServe(kept, w.nodes...)
			_, restart := pairsOfFaults["crash-beside-dead"](w, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3])
			w.mustServe(kept, w.nodes[:2]...)
			restart()
		})
	})
}

// A restart is a recovery in a group with an arbiter, so the shards may wait although only two of their four disks are lost.
func TestAnOperatorEndsTheWaitForAReplicasDiskAndTheArbiters(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		mustRecover(t, planOfThreeAndAnArbiter(seed), func(w *world) {
			kept := w.startWaiters()
			w.loseWrites([]*node{w.nodes[0], w.nodes[3], w.nodes[1]}, func() { kept = append(kept, w.startWaiters()...) })
			w.recoverGroups(anyGroup)
			w.mustServe(kept, w.nodes...)
		})
	})
}

func TestAnArbitersDiskThatIsPutBackEndsTheWait(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		mustRecover(t, planOfThreeAndAnArbiter(seed), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			x := w.nodes[3]
			kept := w.startWaiters()
			restart := w.stopAll(record.Kill, a, b)
			restartX := w.stop(record.Wipe, x)
			sound := x.backUp()
			a.disk.replace(dataDir, nil)
			x.disk.replace(dataDir, nil)
			restart()
			w.sleep(3 * time.Second)
			w.mustSay(b, "its arbiter, node 4, is down too")
			restartX()
			w.sleep(5 * time.Second)
			w.mustSay(b, "or for millrace recover")
			w.putBack(x, sound)
			w.mustServe(kept, w.nodes...)
		})
	})
}

func TestALeaderThatIsCutOffFromItsArbiterPassesTheLeadOn(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		runScript(t, planOfThreeAndAnArbiter(seed), func(w *world) {
			w.meanwhile(0, func() { w.block(record.Partition, w.nodes[:1], w.nodes[3:], time.Minute) })
			w.stop(record.Kill, w.nodes[2])
			for range 24 {
				c := w.call(w.nodes[1], w.waiter())
				w.must(c.OK(), "a start got %s", c.Exchange)
			}
		})
	})
}

// mustFindOrWait demands that a read of an acknowledged start finds it or gets no answer, and the latter if no node that runs has it.
func (w *world) mustFindOrWait(starts, forgotten []*record.Call) {
	all(w, starts, func(c *record.Call) {
		journal, _ := w.readJournal(w.nodes[2], c.Key, 1)
		isKept := journal.OK() && !slices.Contains(forgotten, c)
		w.must(isKept || !journal.Conclusive(), "instance %d was acknowledged, and a read got %s", c.Key, journal.Exchange)
	})
}

// A and B acknowledge writes while C is away. Then A dies, and B forgets them.
func TestAnArbiterAttestsNoOlderOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, s := range []lostWrites{
		{stop: record.Kill, disk: record.Rollback}, {stop: record.Kill, disk: record.Wipe},
		{stop: record.Reboot, disk: record.Rollback}, {stop: record.Reboot, disk: record.Wipe},
	} {
		for _, arbitersFault := range []record.Kind{"", record.Reboot, record.Wipe} {
			eachSeed(t, fmt.Sprint(s, "-arbiter-", arbitersFault), func(t *testing.T, seed uint64) {
				runScript(t, arbitratedPlan(seed), func(w *world) {
					starts, restartA := s.inject(w)
					if arbitersFault == record.Reboot {
						w.stop(record.Reboot, w.nodes[3])()
					} else if arbitersFault == record.Wipe {
						w.comeBack(record.Reboot, w.nodes[3], nil)
					}
					w.sleep(10 * time.Second)
					forgotten := slices.DeleteFunc(slices.Clone(starts), func(c *record.Call) bool { return slices.Contains(w.shardOf(c.Key).nodes, w.nodes[3]) })
					w.must(len(forgotten) > 0, "no start is in the shard of A, B and C")
					w.mustFindOrWait(starts, forgotten)
					restartA()
					if arbitersFault == record.Wipe {
						// The shards that have lost two disks wait for an operator.
						w.sleep(10 * time.Second)
						w.mustFindOrWait(starts, nil)
						return
					}
					w.awaitReady()
					w.mustKeep(starts)
				})
			})
		}
	}
}

// takeFloorFromC has B restart and take its floor from entries that only C has, while A is down.
func (w *world) takeFloorFromC() (starts []*record.Call, restartA func()) {
	starts = w.startWaiters()
	restartB := w.stop(record.Kill, w.nodes[1])
	w.sleep(3 * time.Second)
	restartA = w.stop(record.Kill, w.nodes[0])
	for range 24 {
		w.meanwhile(0, func() { w.call(w.nodes[2], w.waiter()) })
	}
	w.sleep(300 * time.Millisecond)
	w.stop(record.Kill, w.nodes[2])() // A leader that steps down would remove them.
	w.sleep(2 * time.Second)
	restartB()
	w.sleep(700 * time.Millisecond)
	return starts, restartA
}

// C dies before it has passed those entries on, and A returns.
func TestThreeOfFourGoOnAfterAReplicaHasTakenItsFloorFromTheFourth(t *testing.T) {
	t.Parallel()
	var ready bool
	runScript(t, planOfThreeAndAnArbiter(1), func(w *world) {
		starts, restartA := w.takeFloorFromC()
		restartC := w.stop(record.Kill, w.nodes[2])
		restartA()
		ready = w.eventually(time.Minute, func() bool { return w.nodes[0].ready() && w.nodes[1].ready() })
		restartC()
		w.mustServe(starts, w.nodes...)
	})
	require.True(t, ready, "the shards wait, although two replicas and their arbiter are up")
}

func TestThreeOfFourGoOnAfterTheFourthHasLostTheDiskThatGaveAFloor(t *testing.T) {
	t.Parallel()
	var ready bool
	runScript(t, planOfThreeAndAnArbiter(1), func(w *world) {
		c := w.nodes[2]
		starts, restartA := w.takeFloorFromC()
		restartC := w.stop(record.Kill, c)
		sound := c.disk.clone()
		c.disk.replace(dataDir, nil)
		restartC()
		restartA()
		ready = w.eventually(time.Minute, func() bool { return w.nodes[0].ready() && w.nodes[1].ready() })
		if !ready {
			restartC = w.stop(record.Kill, c)
			c.disk = sound
			restartC()
		}
		w.mustServe(starts, w.nodes...)
	})
	knownissue.Expect(t, "floor-outlives-replica", "the shards wait", func(t testing.TB) {
		require.True(t, ready, "the shards wait, although two replicas and their arbiter are up")
	})
}

// Without an arbiter, the marks would prove the disks of the two that have only restarted.
func TestTwoReplicasThatRestartGoOnBesideALostOneAndALostArbiter(t *testing.T) {
	t.Parallel()
	var ready bool
	mustRecover(t, planOfThreeAndAnArbiter(1), func(w *world) {
		starts := w.startWaiters()
		restart := w.stopAll(record.Kill, w.nodes[:2]...)
		w.exchangeDisks(record.Wipe, w.nodes[2:], []*inode{nil, nil})
		restart()
		ready = w.eventually(time.Minute, w.nodes[0].ready)
		w.recoverGroups(anyGroup)
		w.awaitReady()
		w.mustKeep(starts)
	})
	knownissue.Expect(t, "restarts-wait-with-arbiter", "the shards wait", func(t testing.TB) {
		require.True(t, ready, "the shards wait, although two replicas have only restarted")
	})
}

// moveToSpareMachine gives a stopped node a machine that has a --state-dir of its own, and a copy of the data folder or none.
func moveToSpareMachine(n *node, ontoCopy bool) (moveBack func()) {
	former := n.disk.clone()
	n.disk.replace(markDir, nil)
	if !ontoCopy {
		n.disk.replace(dataDir, nil)
	}
	n.ownStateDir = "spare-" + stateDir
	return func() {
		n.disk = former
		n.ownStateDir = ""
	}
}

// X and then B move onto empty disks, and B commits with A while C is down. Both return to their former machines while A is down.
func TestNoFlagLetsAReplicaTrustItsFormerMachineBesideAnArbiter(t *testing.T) {
	t.Parallel()
	for _, trustDisks := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("trust-disks-", trustDisks), func(t *testing.T, seed uint64) {
			p := planOfThreeAndAnArbiter(seed)
			p.keepsNotes = true
			p.trustDisks = trustDisks
			p.trustsNotes = !trustDisks
			runScript(t, p, func(w *world) {
				b := w.nodes[1]
				x := w.nodes[3]
				move := func(n *node) (moveBack func()) {
					restart := w.stop(record.Kill, n)
					moveBack = moveToSpareMachine(n, false)
					restart()
					w.mustServe(nil, n)
					return moveBack
				}
				moveArbiterBack := move(x)
				restartC := w.stop(record.Kill, w.nodes[2])
				moveBBack := move(b)
				starts := w.startWaiters()

				w.stop(record.Kill, w.nodes[0])
				restart := w.stopAll(record.Kill, b, x)
				moveArbiterBack()
				moveBBack()
				restart()
				restartC()
				w.sleep(10 * time.Second)
				w.mustFindOrWait(starts, starts)
			})
		})
	}
}

// If B and X committed on their copies without C, their former disks could later go on with C, and without those writes.
func TestAReplicaAndItsArbiterThatMoveAtOnceWaitForTheOthers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		p := planOfThreeAndAnArbiter(seed)
		p.keepsNotes = true
		runScript(t, p, func(w *world) {
			pair := []*node{w.nodes[1], w.nodes[3]}
			restartC := w.stop(record.Kill, w.nodes[2])
			starts := w.startWaiters()
			restart := w.stopAll(record.Kill, pair...)
			for _, n := range pair {
				moveToSpareMachine(n, true)
			}
			restart()
			for range 2 {
				w.sleep(5 * time.Second)
				w.must(!w.call(w.nodes[0], w.waiter()).OK(), "the copies have committed without C")
				w.stopAll(record.Kill, pair...)()
			}
			restartC()
			w.mustServe(starts, w.nodes...)
		})
	})
}

func TestAnArbiterThatHasAcceptedNothingOutlastsABlackout(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		p := planOfThreeAndAnArbiter(seed)
		p.keepsNotes = true
		runScript(t, p, func(w *world) {
			down, _ := pairsOfFaults["blackout-and-one-stays-down"](w, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3])
			w.mustServe(nil, w.others(down)...)
		})
	})
}

func TestAWipedArbiterStandsInAsSoonAsItsNodeIsReady(t *testing.T) {
	t.Parallel()
	runScript(t, planOfThreeAndAnArbiter(1), func(w *world) {
		b := w.nodes[1]
		x := w.nodes[3]
		starts := w.startWaiters()
		w.comeBack(record.Reboot, x, nil)
		w.must(w.eventually(10*time.Second, x.ready), "%s waits on its empty disk", x)
		restartC := w.stop(record.Kill, w.nodes[2])
		w.stop(record.Reboot, b)()
		starts = w.mustServe(starts, b)
		restartC()
		w.mustServe(starts, w.nodes...)
	})
}
