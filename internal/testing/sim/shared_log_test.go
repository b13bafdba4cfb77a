package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The first batch of a log replaces the evidence that its disk is an older copy or empty. Here B's shard lanes never get to
// run on that disk before it stops again, and it comes back with other lanes.
func TestABadDiskIsRememberedAlthoughOnlyTheControlLoopHasRunOnIt(t *testing.T) {
	t.Parallel()
	for _, s := range []lostWrites{
		{record.Kill, record.Rollback, false}, {record.Kill, record.Wipe, false}, {record.Kill, record.Rollback, true},
		{record.Kill, record.Wipe, true}, {record.Reboot, record.Wipe, true},
	} {
		eachSeed(t, s.String(), func(t *testing.T, seed uint64) {
			p := plainPlan(seed, 3)
			p.trustDisks = s.trustDisks
			mustHold(t, p, func(w *world) {
				b := w.nodes[1]
				w.startWaiters()
				b.lanes = 2
				b.holdsLanes = true
				starts, restartA := s.inject(w)
				w.sleep(3 * time.Second)
				w.must(b.process.engine.Joined(), "B has not opened its log")
				b.holdsLanes = false
				b.lanes = lane.Count(1 + seed%3)
				w.stop(s.stop, b)()
				all(w, w.nodes[1:], func(via *node) { w.mustNotAnswer(via, starts) })
				restartA()
				w.mustKeep(starts)
			})
		})
	}
}

// A copy from before the founding lets blank replicas begin as new ones, unless the mark speaks against it.
func TestCopiesFromBeforeTheFoundingFoundNothingAfterAStartWithoutLanes(t *testing.T) {
	t.Parallel()
	eachSeed(t, "copies", func(t *testing.T, seed uint64) {
		w := simulate(t, plainPlan(seed, 3), logs(), func(w *world) {
			var copies []*inode
			for _, n := range w.nodes {
				copies = append(copies, n.backUp())
			}
			w.open()
			w.awaitReady()
			starts := w.startWaiters()
			for i, n := range w.nodes {
				n.lanes = 2
				n.holdsLanes = true
				w.comeBack(record.Kill, n, copies[i])
				w.sleep(2 * time.Second)
				w.must(n.process.engine.Joined(), "%s has not opened its log", n)
			}
			for _, n := range w.nodes {
				n.holdsLanes = false
				w.stop(record.Kill, n)()
			}
			w.sleep(3 * time.Second)
			all(w, w.nodes, func(via *node) { w.mustNotAnswer(via, starts) })
		})
		require.Empty(t, w.failures)
	})
}

// Each start finds what the other counts of lanes have written, in one log that loses its power every time.
func TestALoneNodeKeepsItsWritesThroughPowerCutsWithOtherLanes(t *testing.T) {
	t.Parallel()
	for _, segmentBytes := range []int64{4 << 10, 1 << 20} {
		eachSeed(t, fmt.Sprint("segments-", segmentBytes), func(t *testing.T, seed uint64) {
			p := plainPlan(seed, 1)
			p.sizes.LogSegment = segmentBytes
			p.sizes.LogSpare = 4 * segmentBytes
			p.storyGap = 50 * time.Millisecond
			p.length = 30 * time.Second
			mustHold(t, p, func(w *world) {
				n := w.nodes[0]
				w.meanwhile(0, w.tellStories)
				var starts []*record.Call
				for _, lanes := range []lane.Count{1, 3, 2, 1, 3} {
					starts = append(starts, w.startWaiters()...)
					w.sleep(w.between(0, 2*time.Second))
					n.lanes = lanes
					w.stop(record.Reboot, n)()
				}
				w.mustKeep(starts)
			})
		})
	}
}
