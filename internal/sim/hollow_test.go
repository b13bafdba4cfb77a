package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/verify/record"
)

// slowSnapshots gives a plan whose snapshots take many round trips.
func slowSnapshots(seed uint64) plan {
	p := plainPlan(seed, 3)
	p.linkLatency, p.lostReplies = 30*time.Millisecond, 0
	p.sizes.CheckpointBytes, p.sizes.LogSegment, p.sizes.LogSpare = 3<<10, 8<<10, 8<<10
	return p
}

// hollowOut has C come back far behind just as B goes, so that A and C are the majority.
// It returns starts that only those two have logged, while C is still without its state.
func (w *world) hollowOut() (starts []*record.Call, restartB func()) {
	b, c := w.nodes[1], w.nodes[2]
	restartC := w.stop(record.Kill, c)
	all(w, make([]int, 60), func(int) { w.startWaiters() })
	w.sleep(10 * time.Second)
	restartB = w.stop(record.Kill, b)
	restartC()
	starts = w.startWaiters()
	health, _ := c.health()
	w.must(strings.Contains(health.Trouble, "has the log"), "the starts waited for C's snapshots: %q", health.Trouble)
	return starts, restartB
}

func TestAReplicaCountsBeforeItsSnapshotHasCome(t *testing.T) {
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			starts, restartB := w.hollowOut()
			w.stop(record.Kill, w.nodes[2])()
			starts = append(starts, w.startWaiters()...)
			restartB()
			w.mustKeep(starts)
		})
	})
}

// B has the state and C the end of the log. B must get that from C, and not skip it.
func TestAHollowReplicaPassesItsLogOn(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		eachSeed(t, map[bool]string{false: "killed", true: "wiped"}[wiped], func(t *testing.T, seed uint64) {
			mustHold(t, slowSnapshots(seed), func(w *world) {
				a := w.nodes[0]
				starts, restartB := w.hollowOut()
				restartA := w.stop(record.Kill, a)
				restartB()
				w.mustKeep(starts)
				if wiped {
					endLoss := w.logFault(record.Wipe, "", []*node{a}, nil)
					a.disk.replace(dataDir, nil)
					endLoss()
				}
				restartA()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// If B skipped as well, A would have the only copy of what C has skipped.
func TestOnlyOneReplicaIsHollowAtATime(t *testing.T) {
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			b, c := w.nodes[1], w.nodes[2]
			starts, restartB := w.hollowOut()
			all(w, make([]int, 10), func(int) { w.startWaiters() })
			restartC := w.stop(record.Kill, c)
			restartB()
			w.meanwhile(0, func() { w.startWaiters() })
			for range 100 {
				w.sleep(100 * time.Millisecond)
				health, _ := b.health()
				w.must(!strings.Contains(health.Trouble, "has the log"), "B has skipped too: %q", health.Trouble)
			}
			restartC()
			w.mustKeep(starts)
		})
	})
}
