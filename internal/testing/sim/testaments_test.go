package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func notingPlan(seed uint64) plan {
	p := reliablePlan(seed, 3)
	p.keepsNotes = true
	return p
}

func TestADataFolderThatIsLostInABlackoutNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(n *node, older *inode){
		"empty":       func(n *node, _ *inode) { n.disk.replace(dataDir, nil) },
		"older":       func(n *node, older *inode) { n.disk.replace(dataDir, older) },
		"damaged-log": func(n *node, _ *inode) { n.disk.logDir().damageSince(newDir(), nil) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, notingPlan(seed), func(w *world) {
				victim := w.nodes[seed%3]
				older := victim.backUp()
				starts := w.startWaiters()
				restart := w.stopAll(record.Reboot, w.nodes...)
				endHarm := w.logFault(record.Wipe, "", []*node{victim}, nil)
				harm(victim, older)
				restart()
				endHarm()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// B's whole machine is set back, so only A's state folder knows of the starts.
func TestALostFolderBesideAnOlderMachineStillWaits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, notingPlan(seed), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			a := w.nodes[0]
			b := w.nodes[1]
			w.startWaiters()
			restartC := w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			older := b.backUp()
			starts := w.startWaiters()
			restartA := w.stop(record.Reboot, a)
			restartB := w.stop(record.Reboot, b)
			a.disk.replace(dataDir, nil)
			b.disk.replace(dataDir, older)
			restartA()
			restartC()
			w.keepsNotes = false
			restartB()
			w.sleep(20 * time.Second)
			w.mustNotDeny(b, starts)
			w.mustSay(a, "has lost its data")
		})
		require.Empty(t, w.failures)
	})
}
