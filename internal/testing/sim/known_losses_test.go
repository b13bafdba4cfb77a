package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// countDenials runs a script that returns some acknowledged starts, and counts those that the second node denies.
// It tries a few timings, since some losses depend on what the last batch of a log holds.
func countDenials(t *testing.T, keepsNotes bool, script func(*world) []*record.Call) (denied int) {
	for seed := uint64(1); seed <= 5 && denied == 0; seed++ {
		p := plainPlan(seed, 3)
		p.keepsNotes = keepsNotes
		w := simulate(t, p, logs(), func(w *world) {
			w.open()
			w.awaitReady()
			all(w, script(w), func(c *record.Call) {
				if read, _ := w.readJournal(w.nodes[1], c.Key, 1); read.Conclusive() && !read.OK() {
					denied++
				}
			})
		})
		require.Empty(t, w.failures)
	}
	return denied
}

// C is down from before the copies are made, so nothing that it holds shows them to be old.
func TestTwoRebootsOnOlderCopiesLoseNothing(t *testing.T) {
	t.Parallel()
	script := func(w *world) []*record.Call {
		pair := w.nodes[:2]
		restartC := w.stop(record.Kill, w.nodes[2])
		copied := w.startWaiters()
		older := []*inode{pair[0].backUp(), pair[1].backUp()}
		starts := w.startWaiters()
		w.exchangeDisks(record.Reboot, pair, older)
		restartC()
		w.sleep(5 * time.Second)
		w.mustNotDeny(w.nodes[1], copied)
		return starts
	}
	require.Zero(t, countDenials(t, true, script), "only the data folders are set back")
	t.Run("whole-machines", func(t *testing.T) {
		denied := countDenials(t, false, script)
		knownissue.Limit(t, "two-older-copies", "Should be zero", func(t testing.TB) { require.Zero(t, denied) })
	})
}

func TestTrueDisksEndTheWaitOfTwoOlderDataFolders(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(stop), func(t *testing.T, seed uint64) {
			p := plainPlan(seed, 3)
			p.keepsNotes = true
			mustHold(t, p, func(w *world) {
				pair := w.nodes[:2]
				restartC := w.stop(record.Kill, w.nodes[2])
				w.startWaiters()
				older := copiesOf(pair)
				starts := w.startWaiters()
				endWait := w.logWait("two older copies", w.nodes)
				sound := w.exchangeDisks(record.Reboot, pair, older)
				restartC()
				w.mustSay(pair[0], "has lost its data, and so have nodes")
				// The catalog has lost nothing, and has gone on. For that, both true disks at once would be two older copies.
				for i := range pair {
					w.sleep(3 * time.Second)
					w.exchangeDisks(stop, pair[i:i+1], sound[i:i+1])
				}
				w.awaitReady()
				endWait()
				w.mustKeep(starts)
			})
		})
	}
}

// B's machine is set back together with its memory, which holds the high-water mark. It has no generation counter.
func TestAMachineThatIsSetBackWithItsMarkGoesUnnoticed(t *testing.T) {
	t.Parallel()
	denied := countDenials(t, false, func(w *world) []*record.Call {
		b := w.nodes[1]
		restartB := w.stop(record.Kill, b)
		machine := b.disk.clone()
		restartB()
		w.awaitReady()
		restartC := w.stop(record.Kill, w.nodes[2])
		starts := w.startWaiters()
		w.stop(record.Kill, w.nodes[0])
		restartB = w.stop(record.Rollback, b)
		b.disk = machine
		restartB()
		restartC()
		w.sleep(5 * time.Second)
		return starts
	})
	knownissue.Limit(t, "machine-restored-with-mark", "Should be zero", func(t testing.TB) { require.Zero(t, denied) })
}

// Nodes on loopback need no order to found a cluster, and these have lost their --state-dir along with their data and their marks.
func TestWipedSeedsOnLoopbackWithoutTheirNotesLookNew(t *testing.T) {
	t.Parallel()
	p := movingPlan(1, 3)
	p.joinList = 3
	p.onLoopback = true
	var ready bool
	w := simulate(t, p, logs(), func(w *world) {
		w.open()
		w.wipeSeedsOutOfReach(record.Reboot)
		ready = slices.ContainsFunc(w.nodes[:3], (*node).ready)
	})
	require.Empty(t, w.failures)
	knownissue.Limit(t, "loopback-seeds-found-again", "a second cluster serves", func(t testing.TB) { require.False(t, ready, "a second cluster serves") })
}

// While C is down, B commits writes with A on a spare machine. It then moves back, A goes down and C returns.
func TestTheFormerMachinesOfAReplicaAndItsArbiterLoseNothing(t *testing.T) {
	t.Parallel()
	denials := func(arbiterMovesToo, ontoCopies bool) (denied int) {
		w := simulate(t, planOfThreeAndAnArbiter(1), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			a := w.nodes[0]
			b := w.nodes[1]
			x := w.nodes[3]
			moveToSpare := func(n *node) (moveBack func()) {
				restart := w.stop(record.Kill, n)
				former := n.disk.clone()
				n.disk.replace(markDir, nil)
				n.disk.replace(stateDir, nil)
				if !ontoCopies {
					n.disk.replace(dataDir, nil)
				}
				restart()
				w.must(w.eventually(10*time.Second, n.ready), "%s waits on the spare machine", n)
				if !ontoCopies {
					w.sleep(2 * time.Second) // An arbiter is ready before it has had its testimony.
				}
				return func() { n.disk = former }
			}
			w.startWaiters()
			moveArbiterBack := func() {}
			if arbiterMovesToo {
				moveArbiterBack = moveToSpare(x)
			}
			restartC := w.stop(record.Kill, w.nodes[2])
			moveBBack := moveToSpare(b)
			starts := w.startWaiters()

			w.stop(record.Kill, a)
			restart := w.stopAll(record.Kill, b, x)
			moveArbiterBack()
			moveBBack()
			restart()
			restartC()
			w.sleep(10 * time.Second)
			all(w, starts, func(c *record.Call) {
				if read, _ := w.readJournal(b, c.Key, 1); read.Conclusive() && !read.OK() {
					denied++
				}
			})
		})
		require.Empty(t, w.failures)
		return denied
	}
	require.Zero(t, denials(false, false), "the arbiter knows of B's later incarnation")
	require.Zero(t, denials(true, false), "B and C know of the arbiter's")
	require.Zero(t, denials(true, true), "the arbiter was not ready before two replicas knew of its move")
}

// Two nodes without a --state-dir move onto copies of their data folders at once, and commit with A. They return to their former machines while A is down.
// No node that then runs has a trace of the move, whether or not the shard has an arbiter.
func TestTwoMovesOntoCopiesAtOnceAreTwoOlderCopies(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plan{"two-replicas": reliablePlan(1, 3), "replica-and-arbiter": planOfThreeAndAnArbiter(1)} {
		t.Run(name, func(t *testing.T) {
			denied := 0
			w := simulate(t, p, logs(), func(w *world) {
				w.open()
				w.awaitReady()
				w.startWaiters()
				b := w.nodes[1]
				other := w.nodes[len(w.nodes)-1]
				restartC := func() {}
				if c := w.nodes[2]; c != other {
					restartC = w.stop(record.Kill, c)
				}
				restart := w.stopAll(record.Kill, b, other)
				formerOfB := b.disk.clone()
				formerOfOther := other.disk.clone()
				for _, n := range []*node{b, other} {
					n.disk.replace(markDir, nil)
					n.disk.replace(stateDir, nil)
				}
				restart()
				w.must(w.eventually(10*time.Second, b.ready), "%s waits on the spare machine", b)
				starts := w.startWaiters()

				w.stop(record.Kill, w.nodes[0])
				restart = w.stopAll(record.Kill, b, other)
				b.disk = formerOfB
				other.disk = formerOfOther
				restart()
				restartC()
				w.sleep(10 * time.Second)
				all(w, starts, func(c *record.Call) {
					if read, _ := w.readJournal(b, c.Key, 1); read.Conclusive() && !read.OK() {
						denied++
					}
				})
			})
			require.Empty(t, w.failures)
			knownissue.Limit(t, "two-older-copies", "Should be zero", func(t testing.TB) { require.Zero(t, denied) })
		})
	}
}
