package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/verify/record"
)

// expectDenial runs a script that returns some acknowledged starts, of which a known issue makes the second node deny some.
// It tries a few timings, since some losses depend on what the last batch of a log holds.
func expectDenial(t *testing.T, issue string, p plan, script func(*world) []*record.Call) {
	denied := 0
	for p.seed = 1; p.seed <= 5 && denied == 0; p.seed++ {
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
	knownissue.Expect(t, issue, func(t testing.TB) { require.Zero(t, denied, "acknowledged instances are said not to exist") })
}

// C is down from before the copies are made, so nothing that it holds shows them to be old.
func TestTwoRebootsOnOlderCopiesLoseNothing(t *testing.T) {
	t.Parallel()
	expectDenial(t, "two-older-copies", plainPlan(1, 3), func(w *world) []*record.Call {
		pair := w.nodes[:2]
		restartC := w.stop(record.Kill, w.nodes[2])
		w.startWaiters()
		older := []*inode{pair[0].backUp(), pair[1].backUp()}
		starts := w.startWaiters()
		w.exchangeDisks(record.Reboot, pair, older)
		restartC()
		w.sleep(5 * time.Second)
		return starts
	})
}

// B's machine is set back together with its memory, which holds the high-water mark.
func TestAMachineThatIsSetBackWithItsMarkLosesNothing(t *testing.T) {
	t.Parallel()
	expectDenial(t, "machine-restored-with-mark", plainPlan(1, 3), func(w *world) []*record.Call {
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
}

// Nodes on loopback need no order to found a cluster, and these have lost their --state-dir along with their data and their marks.
func TestWipedSeedsOnLoopbackWithoutTheirNotesFoundNoSecondCluster(t *testing.T) {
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
	knownissue.Expect(t, "loopback-seeds-found-again", func(t testing.TB) { require.False(t, ready, "a second cluster serves") })
}
