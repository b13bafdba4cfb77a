package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// killDisk has the node's log fail, until mend is called.
func (w *world) killDisk(n *node) (mend func()) {
	n.space.dead = true
	end := w.logFault(record.SlowDisk, "dead", []*node{n}, nil)
	return func() {
		n.space.dead = false
		end()
	}
}

func TestAPlannedStopBesideADeadDiskStopsNoShard(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			mend := w.killDisk(w.nodes[2])
			w.sleep(2 * time.Second)
			w.stopAsPlanned(record.Reboot, w.nodes[1])()
			w.must(w.eventually(10*time.Second, w.nodes[1].ready), "it waits for the dead disk")
			w.mustKeep(starts)
			mend()
			w.awaitReady()
		})
	})
}

func TestNoLogIsKeptForADeadDisk(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
		w.killDisk(w.nodes[2])
		w.sleep(5 * time.Second)
		for range 4 {
			all(w, make([]int, 40), func(int) { w.startWaiters() })
		}
		w.sleep(15 * time.Second)
		kept := int64(len(w.nodes[0].process.files.root.logDir().entries)) * w.sizes.LogSegment
		w.must(kept < 3*w.sizes.LogSpare, "the log has %d bytes", kept)
	})
}

func TestANodeWithADeadDiskIsReplaced(t *testing.T) {
	t.Parallel()
	runScript(t, movingPlan(*firstSeed, 4), func(w *world) {
		starts := w.startWaiters()
		dead := w.nodes[2]
		w.killDisk(dead)
		starts = append(starts, w.startWaiters()...)
		isReplaced := func() bool {
			return !slices.ContainsFunc(w.groups(), func(g group) bool { return slices.Contains(g.nodes, dead) })
		}
		w.must(w.eventually(50*time.Second, isReplaced), "%s keeps its replicas", dead)
		w.mustKeep(starts)
	})
}

func TestANodeThatCanStoreNothingStops(t *testing.T) {
	t.Parallel()
	for reason, harm := range map[string]func(w *world, n *node){
		"has stored nothing": func(w *world, n *node) {
			w.killDisk(n)
			w.startWaiters()
		},
		"has been emptied": func(w *world, n *node) {
			w.logFault(record.Wipe, "", []*node{n}, nil)
			n.process.files.root.replace(dataDir, newDir())
		},
	} {
		runScript(t, reliablePlan(*firstSeed, 3), func(w *world) {
			n := w.nodes[2]
			n.mayStop = true
			harm(w, n)
			w.mustStop(n, 70*time.Second, reason)
		})
	}
}

// mustStop waits until a node that may stop has done so, and ends its process.
func (w *world) mustStop(n *node, within time.Duration, reason string) {
	w.eventually(within, func() bool { return n.process == nil })
	w.must(strings.Contains(fmt.Sprint(n.stoppedBy), reason), "%s has stopped for %v", n, n.stoppedBy)
}
