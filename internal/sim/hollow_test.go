package sim

import (
	"slices"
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
	w.must(len(hollowGroups(c)) > 0, "the starts waited for C's snapshots")
	return starts, restartB
}

func hollowGroups(n *node) (groups []uint64) {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if strings.Contains(r.Trouble, "has the log") {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

func TestAReplicaCountsBeforeItsSnapshotHasCome(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, slowSnapshots(seed), func(w *world) {
			b, c := w.nodes[1], w.nodes[2]
			starts, restartB := w.hollowOut()
			// Each restart begins C's snapshots anew, so A lets go of the log that B lacks.
			for range 8 {
				all(w, make([]int, 10), func(int) { w.startWaiters() })
				w.stop(record.Kill, c)()
			}
			w.startWaiters()
			hollow := hollowGroups(c)
			w.must(len(hollow) > 0, "C has had all its snapshots too soon")
			restartC := w.stop(record.Kill, c)
			restartB()
			w.meanwhile(0, func() { w.startWaiters() })
			for range 100 {
				w.sleep(100 * time.Millisecond)
				for _, group := range hollowGroups(b) {
					w.must(!slices.Contains(hollow, group), "B has skipped in group %d too", group)
				}
			}
			restartC()
			w.mustKeep(starts)
		})
	})
}
