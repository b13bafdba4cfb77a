package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// C has only the end of the log, B is wiped, and A has the only rows. A then runs on an older copy for long
// enough to vote for C. Its true disk ends the wait, because B is a witness even after a restart.
func TestADiskThatIsPutBackAfterItsOlderCopyHasVotedEndsTheWait(t *testing.T) {
	t.Parallel()
	needsNoOperator := func(restartsB bool) (ready bool) {
		mustHold(t, slowSnapshots(1), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			older := a.backUp()
			starts, restartB := w.makeLogOnly()
			// A stalled snapshot stands for that of a large shard.
			w.stop(record.Kill, c)()
			w.stallBackground(c)
			logOnly := logOnlyGroups(c)
			w.must(len(logOnly) > 0, "C has had all its snapshots too soon")
			endWait := w.logWait("two bad disks", []*node{a, b})
			endWipe := w.logFault(record.Wipe, "", []*node{b}, nil)
			b.disk.replace(dataDir, nil)
			restartB()
			endWipe()
			w.stallBackground(b)
			sound := w.exchangeDisks(record.Rollback, []*node{a}, []*inode{older})[0]
			w.must(w.eventually(time.Minute, func() bool { return w.isStranded(logOnly[0]) }), "C does not lead")
			w.stop(record.Kill, c)()
			if restartsB {
				restartB = w.stop(record.Kill, b)
				w.putBack(a, sound)
			} else {
				w.putBack(a, sound)
				w.sleep(10 * time.Second)
				restartB = w.stop(record.Kill, b) // This only ends the stall.
			}
			restartB()
			ready = w.eventually(time.Minute, func() bool { return a.ready() && b.ready() && c.ready() })
			if !ready {
				w.mustSay(a, "has lost its data, and so have nodes")
				w.recoverGroups(anyGroup)
			}
			endWait()
			w.awaitReady()
			w.mustKeep(starts)
		})
		return ready
	}
	require.True(t, needsNoOperator(false))
	require.True(t, needsNoOperator(true), "the shards wait, although the true disk is back and only one is lost")
}
