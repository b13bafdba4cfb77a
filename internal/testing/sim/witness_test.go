package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// mustOnlyWaitFor demands that B denies no acknowledged start while a node is down, and that all are there once it is back.
func (w *world) mustOnlyWaitFor(restart func(), starts []*record.Call) {
	w.mustNotDeny(w.nodes[1], starts)
	restart()
	w.awaitReady()
	w.mustKeep(starts)
}

// mustNotDeny demands that no acknowledged start is said not to exist.
func (w *world) mustNotDeny(via *node, starts []*record.Call) {
	all(w, starts, func(c *record.Call) {
		read, _ := w.readJournal(via, c.Key, 1)
		w.must(read.OK() || !read.Conclusive(), "acknowledged instance %d answers %s", c.Key, read.Exchange)
	})
}

// C is stale, A is wiped, and B reboots on a disk that lacks the last writes and looks sound.
func TestAWipedReplicaTakesNoTestimonyFromARebootedOne(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(n *node, older *inode){
		"older-copy":   func(n *node, older *inode) { n.disk.replace(dataDir, older) },
		"damaged-tail": func(n *node, _ *inode) { n.damageAcknowledgedEndOfLog() },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				a := w.nodes[0]
				b := w.nodes[1]
				w.startWaiters()
				restartC := w.stop(record.Kill, w.nodes[2])
				older := b.backUp()
				starts := w.startWaiters()
				restartA := w.stop(record.Wipe, a)
				restartB := w.stop(record.Reboot, b)
				sound := a.backUp()
				a.disk.replace(dataDir, nil)
				harm(b, older)
				endWait := w.logWait("two bad disks", []*node{a, b})
				restartA()
				restartB()
				restartC()
				w.sleep(5 * time.Second)
				w.mustNotDeny(a, starts)
				w.mustSay(a, "has lost its data, and")
				w.mustSay(b, "it waits for their disks or for millrace recover")
				w.putBack(a, sound)
				endWait()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// A is still fetching what it has lost when B reboots. A knows how much that is, which is all that B needs to hear.
func TestAReplicaThatIsCatchingUpIsAWitness(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			starts := w.startWaiters()
			restartA := w.stop(record.Wipe, a)
			a.disk.replace(dataDir, nil)
			restartA()
			for slices.ContainsFunc(w.groups(), func(g group) bool { return a.replica(g.id).Term == 0 }) {
				w.sleep(100 * time.Microsecond)
			}
			w.stop(record.Reboot, w.nodes[1])()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// The only disk that is bad is C's, and B's machine happens to reboot at the same time.
func TestOneLostDiskBesideARebootNeedsNoOperator(t *testing.T) {
	t.Parallel()
	var ready bool
	w := simulate(t, plainPlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		starts := w.startWaiters()
		restartB := w.stop(record.Reboot, w.nodes[1])
		restartC := w.stop(record.Wipe, w.nodes[2])
		w.nodes[2].disk.replace(dataDir, nil)
		restartB()
		restartC()
		ready = w.eventually(time.Minute, w.nodes[2].ready)
		for _, n := range w.nodes {
			w.mustNotDeny(n, starts)
		}
	})
	require.Empty(t, w.failures)
	knownissue.Expect(t, "lost-disk-beside-reboot", "the shards wait", func(t testing.TB) {
		require.True(t, ready, "the shards wait, although only one disk is bad")
	})
}

// The third node relays B's question and C's answer, so B has proved its disk before C loses its own.
func TestADiskMayBeLostBesideARebootThatOnlyABrokenLinkKeptFromIt(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			heal := w.sever(w.nodes[1:2], w.nodes[2:])
			w.stop(record.Reboot, w.nodes[1])()
			w.sleep(10 * time.Second)
			restartC := w.stop(record.Wipe, w.nodes[2])
			w.nodes[2].disk.replace(dataDir, nil)
			heal()
			restartC()
			w.must(w.eventually(time.Minute, w.nodes[2].ready), "the shards wait")
			w.mustKeep(starts)
		})
	})
}

// Two sound replicas are up, but one has rebooted since the third died.
func TestARebootedReplicaCountsBesideADeadOne(t *testing.T) {
	t.Parallel()
	var ready bool
	w := simulate(t, plainPlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		starts := w.startWaiters()
		restartC := w.stop(record.Kill, w.nodes[2])
		w.sleep(3 * time.Second)
		w.stop(record.Reboot, w.nodes[1])()
		ready = w.eventually(10*time.Second, w.nodes[1].ready)
		w.mustOnlyWaitFor(restartC, starts)
	})
	require.Empty(t, w.failures)
	knownissue.Expect(t, "reboot-beside-dead", "the shards wait", func(t testing.TB) {
		require.True(t, ready, "the shards wait, although a majority of sound replicas is up")
	})
}

// C has long been silent. A dies, and C's process starts again on its own disk.
func TestAReplicaThatWasLongAwayCountsBesideADeadOne(t *testing.T) {
	t.Parallel()
	mustHold(t, reliablePlan(1, 3), func(w *world) {
		restartC := w.stop(record.Kill, w.nodes[2])
		starts := w.startWaiters()
		w.sleep(6 * time.Second)
		restartA := w.stop(record.Kill, w.nodes[0])
		restartC()
		w.sleep(10 * time.Second)
		w.must(w.call(w.nodes[1], w.waiter()).OK(), "B and C are no majority")
		w.mustKeep(starts)
		restartA()
	})
}

// No rebooted replica can tell its disk from an older copy, but the third knows of entries that both copies lack.
func TestTwoOlderCopiesWaitIfTheThirdReplicaHasSeenMore(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			w.startWaiters()
			olderA := a.backUp()
			olderB := b.backUp()
			w.startWaiters()
			w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised}))
			w.sleep(time.Second)
			heal := w.sever([]*node{c}, []*node{a, b})
			endWait := w.logWait("two older copies", w.nodes)
			starts := w.startWaiters()
			restartA := w.stop(record.Reboot, a)
			restartB := w.stop(record.Reboot, b)
			sound := []*inode{a.backUp(), b.backUp()}
			a.disk.replace(dataDir, olderA)
			b.disk.replace(dataDir, olderB)
			heal()
			restartA()
			restartB()
			w.sleep(5 * time.Second)
			w.mustNotDeny(c, starts)
			a.losePowerAndPutBack(sound[0])
			b.losePowerAndPutBack(sound[1])
			endWait()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// B's copy has all that C has seen, and A's is older than what C remembers of all three.
func TestTwoOlderCopiesWaitIfTheThirdReplicaKnowsOneToBeOld(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			pair := w.nodes[:2]
			older := []*inode{pair[0].backUp()}
			for range 2 {
				w.startWaiters()
				w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: w.rand.Int()}))
				w.sleep(time.Second)
			}
			restartC := w.stop(record.Kill, w.nodes[2])
			older = append(older, pair[1].backUp())
			starts := w.startWaiters()
			endWait := w.logWait("two older copies", w.nodes)
			sound := w.exchangeDisks(record.Reboot, pair, older)
			restartC()
			w.sleep(5 * time.Second)
			w.mustNotDeny(w.nodes[2], starts)
			w.mustSay(pair[0], "has lost its data")
			pair[0].losePowerAndPutBack(sound[0])
			endWait()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func (n *node) losePowerAndPutBack(sound *inode) {
	restart := n.world.stop(record.Reboot, n)
	n.disk.replace(dataDir, sound)
	restart()
}

// B runs on a spare machine, and acknowledges writes with A. It then returns to the disk and the marks that it had before.
func TestANodeThatReturnsToItsFormerMachineDoesNotVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			w.startWaiters()
			restartB := w.stop(record.Wipe, b)
			former := b.disk
			b.disk = newDir()
			restartB()
			w.awaitReady()

			restartC := w.stop(record.Kill, c)
			starts := w.startWaiters()
			w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised}))
			restartA := w.stop(record.Kill, a)
			restartB = w.stop(record.Rollback, b)
			b.disk = former
			restartB()
			restartC()
			w.sleep(5 * time.Second)
			w.mustNotAnswer(b, starts)
			w.mustSay(b, "waits to hear from nodes [1]")
			restartA()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// B's machine is set back together with its memory, to a time before the last that C has heard of.
func TestAMachineThatIsSetBackFurtherThanAPeerRemembersDoesNotVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			b := w.nodes[1]
			restartB := w.stop(record.Kill, b)
			machine := b.disk.clone()
			restartB()
			w.awaitReady()
			for range 2 {
				w.startWaiters()
				w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: w.rand.Int()}))
				w.sleep(time.Second)
			}
			restartC := w.stop(record.Kill, w.nodes[2])
			starts := w.startWaiters()
			restartA := w.stop(record.Kill, w.nodes[0])
			restartB = w.stop(record.Rollback, b)
			b.disk = machine
			restartB()
			restartC()
			w.sleep(5 * time.Second)
			w.mustNotDeny(b, starts)
			w.mustSay(b, "waits to hear from nodes [1]")
			restartA()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// B keeps its marks on a disk, and boots from a copy that has them too. C knows of nothing that the copy lacks.
func TestAMarkFromAnEarlierBootProvesNothing(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			b := w.nodes[1]
			restartB := w.stop(record.Kill, b)
			machine := b.disk.clone()
			restartB()
			w.awaitReady()
			restartC := w.stop(record.Kill, w.nodes[2])
			starts := w.startWaiters()
			restartA := w.stop(record.Kill, w.nodes[0])
			restartB = w.stop(record.Rollback, b)
			b.disk = machine
			b.bootID = "later-"
			restartB()
			restartC()
			w.sleep(5 * time.Second)
			w.mustNotDeny(b, starts)
			w.mustSay(b, "waits to hear from nodes [1]")
			restartA()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// On the spare machine B claims a later incarnation, of which only C hears. B then returns to its former machine and works with A.
func TestAnIncarnationThatOnlyOnePeerKnowsHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			starts := w.startWaiters()
			restartB := w.stop(record.Wipe, b)
			former := b.disk
			b.disk = newDir()
			// B claims its incarnation once both have answered, and A is out of reach by then.
			restartC := w.stop(record.Kill, c)
			restartB()
			w.sleep(2 * time.Second)
			restartA := w.stop(record.Kill, a)
			restartC()
			w.sleep(2 * time.Second)
			restartB = w.stop(record.Rollback, b)
			b.disk = former
			restartC = w.stop(record.Kill, c)
			restartA()
			restartB()
			w.sleep(3 * time.Second)
			restartC()
			w.sleep(3 * time.Second)
			w.awaitReady()
			w.stop(record.Reboot, c)()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestAShardWhoseThreeDisksAreBlankWaits(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(stop), func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 6), func(w *world) {
				starts := w.startWaiters()
				groups := w.groups()
				// The seeds of --join are left alone, so that the wiped nodes find their cluster again.
				cell := groups[slices.IndexFunc(groups[1:], func(g group) bool { return !slices.Contains(g.nodes, w.nodes[0]) })+1].nodes
				endWait := w.logWait("three blank disks", w.nodes)
				sound := w.exchangeDisks(stop, cell, make([]*inode, len(cell)))
				w.sleep(5 * time.Second)
				w.mustNotDeny(w.nodes[0], starts)
				w.mustSay(cell[0], "has lost its data, and so have nodes")
				w.exchangeDisks(record.Kill, cell, sound)
				w.awaitReady()
				endWait()
				w.mustKeep(starts)
			})
		})
	}
}

// The catalog fails before it has heard of the hand-over, and so goes on calling the move pending.
func TestASuccessorWhoseThreeDisksAreBlankWaits(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, seed uint64, awaitsSeal bool, reason string) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			founders := slices.Clone(w.nodes)
			w.revise(founders[0], 1)
			cell := w.join(3)
			w.awaitSuccessorOn(cell)
			// On a quiet connection, the founder that stays hears of the seal only with a heartbeat.
			for _, move := range w.catalog().Moves {
				for awaitsSeal && w.sealed[move.From] && founders[0].replica(move.From).Group == move.From {
					w.sleep(time.Millisecond)
				}
			}
			endWait := w.logWait("three blank disks", w.nodes)
			restart := w.stopAll(record.Kill, founders[1:]...)
			var starts []*record.Call
			all(w, cell, func(via *node) {
				started := w.startRevised(via)
				starts = append(starts, started...)
			})
			w.must(len(w.catalog().Moves) > 0, "the move is over")
			w.must(len(starts) > 0, "the successor has taken no start")
			sound := w.exchangeDisks(record.Wipe, cell, make([]*inode, len(cell)))
			w.sleep(5 * time.Second)
			w.mustNotDeny(cell[0], starts)
			w.mustSay(cell[0], reason)
			w.exchangeDisks(record.Kill, cell, sound)
			restart()
			w.settle(settleLimit)
			endWait()
			w.mustKeep(starts)
		})
	}
	eachSeed(t, "3-to-6", func(t *testing.T, seed uint64) { play(t, seed, true, "has lost its data, and so have nodes") })
	eachSeed(t, "the seal may be unknown", func(t *testing.T, seed uint64) { play(t, seed, false, "waits") })
}

// The parent's leader is frozen and cut off while the others seal the parent. It then runs only in short
// spells, and so goes on believing that it leads. It is the only node that the blank ones hear from.
func TestBlankSuccessorsDoNotBelieveADeposedLeaderOfTheirParent(t *testing.T) {
	t.Parallel()
	eachSeed(t, "drained-founders", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			founders := slices.Clone(w.nodes)
			w.revise(founders[0], 1)
			cell := w.join(3)
			w.settle(settleLimit)
			for _, n := range founders {
				w.must(w.drain(n, false), "%s cannot be drained", n)
			}
			deposed := w.awaitLeaderOfMoveTo(cell)
			endWait := w.logWait("three blank disks", w.nodes)
			deposed.process.pauses++
			followers := w.others(append(slices.Clone(cell), deposed)...)
			heal := w.sever([]*node{deposed}, followers)
			w.awaitSuccessorOn(cell)
			restart := w.stopAll(record.Kill, followers...)
			starts := w.startRevised(cell[0])
			w.must(len(starts) > 0, "the successor has taken no start")
			sound := w.exchangeDisks(record.Wipe, cell, make([]*inode, len(cell)))
			w.sleep(time.Second)
			deposed.process.unpause()
			for range 20 {
				w.sleep(w.between(0, 40*time.Millisecond))
				w.pause(deposed, 700*time.Millisecond)
			}
			heal()
			restart()
			w.sleep(10 * time.Second)
			w.mustNotDeny(cell[0], starts)
			w.exchangeDisks(record.Kill, cell, sound)
			w.settle(settleLimit)
			endWait()
			w.mustKeep(starts)
		})
	})
}

// X is wiped while the seal waits for the disks of the parent's followers. The other two successors go on without X,
// and are wiped later.
func TestASuccessorIsNotToldThatItIsNewWhileTheSealIsOnItsWay(t *testing.T) {
	t.Parallel()
	eachSeed(t, "drained-founders", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			founders := slices.Clone(w.nodes)
			w.revise(founders[0], 1)
			cell := w.join(3)
			w.settle(settleLimit)
			for _, n := range founders {
				w.must(w.drain(n, false), "%s cannot be drained", n)
			}
			leader := w.awaitLeaderOfMoveTo(cell)
			endWait := w.logWait("three blank disks", w.nodes)
			for _, n := range w.others(append(slices.Clone(cell), leader)...) {
				n.slowSyncsFor(time.Hour, 6*time.Second, w.now)
			}
			w.sleep(3 * time.Second)
			x := cell[:1]
			rest := cell[1:]
			heal := w.sever(x, rest)
			w.exchangeDisks(record.Wipe, x, []*inode{nil})
			w.awaitSuccessorOn(cell)
			w.sleep(3 * time.Second)
			starts := w.startRevised(rest[0])
			w.must(len(starts) > 0, "the successor has taken no start")
			sound := w.exchangeDisks(record.Wipe, rest, []*inode{nil, nil})
			heal()
			w.sleep(10 * time.Second)
			w.mustNotDeny(cell[0], starts)
			w.exchangeDisks(record.Kill, rest, sound)
			w.settle(settleLimit)
			endWait()
			w.mustKeep(starts)
		})
	})
}

// awaitLeaderOfMoveTo returns the leader of a shard that has just begun to move wholly to some other nodes.
func (w *world) awaitLeaderOfMoveTo(cell []*node) *node {
	isOutside := func(n *node) bool { return !slices.Contains(cell, n) }
	for end := w.now + time.Minute; ; w.sleep(time.Millisecond) {
		w.must(w.now < end, "no shard moves to %v", cell)
		m := w.catalog()
		for _, move := range m.Moves {
			if m.HoldsCatalog(move.From) || slices.ContainsFunc(w.nodesOf(m, catalog.NodesOf(move.To...)), isOutside) {
				continue
			}
			for _, n := range w.others(cell...) {
				if n.leads(move.From) {
					w.sleep(150 * time.Millisecond) // The leader hears of the move.
					return n
				}
			}
		}
	}
}

// awaitSuccessorOn returns as soon as a successor that is wholly on some nodes has a leader.
func (w *world) awaitSuccessorOn(cell []*node) {
	for end := w.now + time.Minute; ; w.sleep(10 * time.Millisecond) {
		w.must(w.now < end, "no shard moves to %v", cell)
		m := w.catalog()
		for _, move := range m.Moves {
			for _, p := range move.To {
				nodes := w.nodesOf(m, p.Replicas)
				if !slices.ContainsFunc(nodes, func(n *node) bool { return !slices.Contains(cell, n) }) &&
					slices.ContainsFunc(nodes, func(n *node) bool { return n.replica(p.Id).Leading }) {
					return
				}
			}
		}
	}
}

// exchangeDisks restarts some nodes at once on other data folders, and returns those that they had.
func (w *world) exchangeDisks(stop record.Kind, nodes []*node, folders []*inode) (former []*inode) {
	var restarts []func()
	for i, n := range nodes {
		restarts = append(restarts, w.stop(stop, n))
		former = append(former, n.backUp())
		n.disk.replace(dataDir, folders[i])
	}
	for _, restart := range restarts {
		restart()
	}
	return former
}

func TestADiskThatIsPutBackAfterARebootOnAnOlderCopyIsAccepted(t *testing.T) {
	t.Parallel()
	var ready bool
	w := simulate(t, plainPlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		pair := w.nodes[:2]
		w.startWaiters()
		older := pair[1].backUp()
		w.startWaiters()
		sound := w.exchangeDisks(record.Reboot, pair, []*inode{nil, older})
		w.sleep(5 * time.Second)
		for i, n := range slices.Backward(pair) {
			w.putBack(n, sound[i])
			w.sleep(3 * time.Second)
		}
		ready = w.eventually(time.Minute, func() bool { return pair[0].ready() && pair[1].ready() })
	})
	require.Empty(t, w.failures)
	require.True(t, ready, "the shards wait, although all three disks are complete")
}

func TestADiskThatIsPutBackAfterManyWrongFoldersIsAccepted(t *testing.T) {
	t.Parallel()
	isReadyAfter := func(wrongFolders int) (ready bool) {
		w := simulate(t, plainPlan(1, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			pair := w.nodes[:2]
			w.startWaiters()
			sound := w.exchangeDisks(record.Reboot, pair, []*inode{nil, nil})
			for range wrongFolders - 1 {
				w.sleep(3 * time.Second)
				w.exchangeDisks(record.Kill, pair[1:], []*inode{nil})
			}
			for i, n := range pair {
				w.sleep(3 * time.Second)
				w.putBack(n, sound[i])
			}
			ready = w.eventually(30*time.Second, func() bool { return pair[0].ready() && pair[1].ready() })
		})
		require.Empty(t, w.failures)
		return ready
	}
	require.True(t, isReadyAfter(4))
	require.True(t, isReadyAfter(5), "the shards wait, although all three disks are complete")
	require.True(t, isReadyAfter(12))
}

// The true disk has long since deleted the segments that the older copy has.
func TestADiskThatIsPutBackAfterARebootOnAMuchOlderCopyKeepsEverything(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.sizes.LogSegment = 8 << 10
		p.sizes.LogSpare = 8 << 10
		mustHold(t, p, func(w *world) {
			pair := w.nodes[:2]
			starts := w.startWaiters()
			older := pair[1].backUp()
			for range 3 {
				starts = append(starts, w.startWaiters()...)
				w.sleep(p.sizes.CheckpointEvery)
			}
			restartC := w.stop(record.Kill, w.nodes[2])
			starts = append(starts, w.startWaiters()...)
			endWait := w.logWait("two bad disks", pair)
			sound := w.exchangeDisks(record.Reboot, pair, []*inode{nil, older})
			restartC()
			for i, n := range slices.Backward(pair) {
				w.sleep(3 * time.Second)
				w.mustNotDeny(n, starts)
				w.putBack(n, sound[i])
			}
			endWait()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestNodesOnEachOthersFoldersWait(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			end := w.logFault(record.Reboot, "folders swapped", w.nodes, nil)
			w.rotateFolders(1, true)
			w.sleep(5 * time.Second)
			w.mustNotAnswer(w.nodes[0], starts)
			w.mustSay(w.nodes[0], "has lost its data, and so have nodes")
			w.rotateFolders(2, false)
			end()
			w.awaitReady()
			w.mustKeep(starts)
			dirs := map[string]bool{}
			for _, n := range w.nodes {
				dirs[n.ownDir(n.process.files.root)] = true
			}
			w.must(len(dirs) == len(w.nodes), "the simulation takes another member's files for a node's own: %v", dirs)
		})
	})
}

// The id with which the disk founded the cluster must not outlast its first use.
func TestAnOnlyReplicaThatRebootsWithoutItsFilesWaits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-node", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 1), func(w *world) {
			n := w.nodes[0]
			starts := w.startWaiters()
			restart := w.stop(record.Reboot, n)
			sound := n.backUp()
			n.disk.find(n.disk.nodeDir()).replace("log", nil)
			n.disk.find(n.disk.nodeDir()).replace("groups", nil)
			endWait := w.logWait("no files", w.nodes)
			restart()
			w.mustSay(n, "has lost its data and has no other replica")
			w.putBack(n, sound)
			endWait()
			w.mustKeep(starts)
		})
	})
}

// Two machines reboot and fail to mount their volumes.
func TestDisksThatArePutBackAfterARebootAreAccepted(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			pair := w.nodes[:2]
			endWait := w.logWait("not mounted", pair)
			sound := w.exchangeDisks(record.Reboot, pair, make([]*inode, len(pair)))
			for _, n := range pair {
				w.mustSay(n, "has lost its data, and so have nodes")
			}
			for i, n := range pair {
				w.putBack(n, sound[i])
				w.sleep(3 * time.Second)
			}
			endWait()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}
