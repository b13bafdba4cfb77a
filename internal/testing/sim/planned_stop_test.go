package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// stopAsPlanned is stop after SIGTERM. A reboot stands for anything that takes the marks away.
func (w *world) stopAsPlanned(kind record.Kind, n *node) (restart func()) {
	await(&w.scheduler, 3*time.Second, func(give func(struct{})) {
		n.process.engine.Resign(2*time.Second, func() { give(struct{}{}) })
	})
	return w.stop(kind, n)
}

func TestEitherSurvivorCanBeReplacedBesideADeadReplica(t *testing.T) {
	t.Parallel()
	for _, deadFor := range []time.Duration{0, 10 * time.Second} {
		eachSeed(t, fmt.Sprint("after-", deadFor), func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				starts := w.startWaiters()
				restartC := w.stop(record.Kill, w.nodes[2])
				w.sleep(deadFor)
				for _, n := range []*node{w.nodes[1], w.nodes[0], w.nodes[0]} {
					w.stopAsPlanned(record.Reboot, n)()
					w.must(w.eventually(10*time.Second, n.ready), "%s waits for the dead node", n)
					starts = append(starts, w.startWaiters()...)
				}
				w.mustKeep(starts)
				restartC()
			})
		})
	}
}

func TestAPlannedStopLeavesNoFenceBehind(t *testing.T) {
	t.Parallel()
	// B stops, and A dies either before B is back or afterwards. B and C are then a sound majority.
	serves := func(t *testing.T, seed uint64, cIsDown, aDiesFirst bool) (ready bool) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			restartC := func() {}
			if cIsDown {
				restartC = w.stop(record.Kill, w.nodes[2])
			}
			restartB := w.stopAsPlanned(record.Kill, w.nodes[1])
			var restartA func()
			if aDiesFirst {
				restartA = w.stop(record.Kill, w.nodes[0])
			}
			restartB()
			w.sleep(time.Second)
			if !aDiesFirst {
				restartA = w.stop(record.Kill, w.nodes[0])
			}
			restartC()
			w.sleep(10 * time.Second)
			ready = w.nodes[1].ready() && w.call(w.nodes[1], w.waiter()).OK()
			restartA()
			w.must(w.eventually(time.Minute, w.nodes[1].ready), "the shards wait even after A has returned")
		})
		require.Empty(t, w.failures)
		return ready
	}
	eachSeed(t, "released", func(t *testing.T, seed uint64) {
		require.True(t, serves(t, seed, false, true), "B has fenced off a replica that answered")
		require.True(t, serves(t, seed, true, false), "B has kept its fence")
	})
	t.Run("holder-dies-first", func(t *testing.T) {
		ready := serves(t, 1, true, true)
		knownissue.Expect(t, "fence-blocks-majority", "a sound majority waits", func(t testing.TB) { require.True(t, ready, "a sound majority waits") })
	})
}

// A and C cannot tell this from B's return to a former machine. The operator's order loses nothing.
func TestAFencesHolderMayLoseItsDisk(t *testing.T) {
	t.Parallel()
	var ready bool
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		a := w.nodes[0]
		restartC := w.stop(record.Kill, w.nodes[2])
		starts := w.startWaiters()
		restartB := w.stopAsPlanned(record.Kill, w.nodes[1])
		w.exchangeDisks(record.Wipe, []*node{a}, []*inode{nil})
		restartB()
		restartC()
		ready = w.eventually(time.Minute, a.ready)
		w.recoverGroups(anyGroup)
		w.awaitReady()
		w.mustKeep(starts)
	})
	knownissue.Expect(t, "fence-blocks-majority", "the shards wait", func(t testing.TB) {
		require.True(t, ready, "the shards wait, although only one disk is bad")
	})
}

// stopBesideOutage is a random fault: one node is told to stop while another is cut off.
func (w *world) stopBesideOutage() {
	away := w.anyNode()
	if len(w.nodes) < 3 {
		return
	}
	w.meanwhile(0, func() { w.block(record.Partition, []*node{away}, w.others(away), 2*time.Second+w.faultDuration()) })
	w.sleep(time.Second)
	n := oneOf(w.rand, w.others(away)...)
	p := n.process
	if p == nil || !n.ready() {
		return
	}
	excuse := w.logWait("stopping", []*node{n})
	await(&w.scheduler, 3*time.Second, func(give func(struct{})) { p.engine.Resign(2*time.Second, func() { give(struct{}{}) }) })
	excuse()
	if p == n.process {
		n.kill()
		n.stoppedWithFences = append(n.stoppedWithFences, n.fences...)
		w.keepDown(oneOf(w.rand, record.Kill, record.Reboot), "as planned", n, w.faultDuration())
	}
}

// While C is down, B moves to a spare machine and commits writes with A. It then moves back, and A is wiped.
func TestAFormerMachineWithAFenceIsNoWitnessForAWipedPeer(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			restartC := w.stop(record.Kill, w.nodes[2])
			w.sleep(3 * time.Second)
			restartB := w.stopAsPlanned(record.Kill, b)
			former := b.disk.clone()
			b.disk.replace(markDir, nil)
			restartB()
			w.must(w.eventually(10*time.Second, b.ready), "B waits on the spare machine")
			starts := w.startWaiters()

			restart := w.stopAll(record.Kill, a, b)
			b.disk = former
			sound := []*inode{a.backUp()}
			a.disk.replace(dataDir, nil)
			restart()
			restartC()
			w.sleep(10 * time.Second)
			w.mustNotDeny(b, starts)
			w.mustSay(a, "or for millrace recover")
			w.exchangeDisks(record.Kill, []*node{a}, sound)
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// A's disk stalls as B stops. So A steps down before it has committed all that B had when it left its fence.
func TestAFenceLastsWhenItsHolderStepsDown(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			starts := w.startWaiters()
			w.stop(record.Kill, w.nodes[2])
			w.sleep(3 * time.Second)
			isBusy := true
			w.spawn(func() {
				for isBusy {
					w.sleep(5 * time.Millisecond)
					w.spawn(func() { w.call(a, w.waiter()) })
				}
			})
			w.slowSyncs(a, 200*time.Millisecond, time.Minute)
			restartB := w.stopAsPlanned(record.Reboot, b)
			isBusy = false
			w.slowSyncs(a, time.Hour, 3*time.Second)
			w.sleep(10 * time.Second)
			restartB()
			w.must(w.eventually(10*time.Second, b.ready), "B waits for the dead node")
			w.mustKeep(starts)
		})
	})
}
