package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestASnapshotThatCannotBeInstalledIsFetchedAgain(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			c := w.nodes[2]
			restart := w.stop(record.Kill, c)
			all(w, make([]int, 60), func(int) { w.startWaiters() })
			w.sleep(10 * time.Second)
			c.space.jammed = 2
			restart()
			w.awaitReady()
			w.must(c.space.jammed == 0, "no install has failed")
		})
	})
}

// No successor could send another a snapshot, so each must fork its parent again.
func TestAForkThatCannotBeInstalledIsMadeAgain(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-to-2", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 1), func(w *world) {
			starts := w.startWaiters()
			w.join(1)
			w.must(w.eventually(10*time.Second, func() bool { return len(w.catalog().Moves) > 0 }), "nothing moves")
			for _, n := range w.nodes {
				n.space.jammed = 4
			}
			w.settle(time.Minute)
			w.must(w.nodes[0].space.jammed == 0, "no install has failed")
			w.mustKeep(starts)
		})
	})
}
