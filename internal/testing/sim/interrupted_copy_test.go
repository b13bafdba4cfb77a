package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// interruptions keep the node that receives a copy away for a time.
var interruptions = map[string]func(w *world, receiver *node, away time.Duration){
	"the receiver pauses": func(w *world, n *node, away time.Duration) { w.pause(n, away) },
	"the receiver is cut off": func(w *world, n *node, away time.Duration) {
		w.block(record.Partition, []*node{n}, w.others(n), away)
	},
	"the receiver restarts": func(w *world, n *node, away time.Duration) {
		defer w.stop(record.Kill, n)()
		w.sleep(away)
	},
}

func TestACopyOutlastsAnInterruption(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			copies := copiesIn(t, copyingPlan(seed), func(w *world) {
				w.startLarge(150, 100, 0)
				w.sleep(10 * time.Second)
				n := w.nodes[2]
				restart := w.stop(record.Wipe, n)
				n.disk.replace(dataDir, nil)
				restart()
				n.narrow.bytesPerSecond = 300 << 10
				w.startLarge(40, 1, 500*time.Millisecond)
				interrupt(w, n, 20*time.Second)
				n.narrow.bytesPerSecond = 0
				w.awaitReady()
				w.mustBeIdentical()
			})
			require.Equal(t, map[string]int{"1": 1, "2": 1, "3": 1}, copies)
		})
	}
}

// copiesOfAMove has a second node join a cluster of one over a narrow link, and runs a script once it has joined.
func copiesOfAMove(t *testing.T, seed uint64, instances, bytesPerSecond int, script func(*world, *node)) map[string]int {
	p := copyingPlan(seed)
	p.reshapes = true
	p.size = 1
	p.joinList = 1
	return copiesIn(t, p, func(w *world) {
		w.startLarge(instances, 100, 0)
		w.sleep(10 * time.Second)
		n := w.join(1)[0]
		n.narrow.bytesPerSecond = bytesPerSecond
		widened := w.logFault(record.Delay, "", w.nodes, nil)
		script(w, n)
		w.must(len(w.catalog().Moves) > 0, "the move has ended too soon to show anything")
		n.narrow.bytesPerSecond = 0
		widened()
		w.settle(time.Minute)
	})
}

func TestAMoveOutlastsAnInterruption(t *testing.T) {
	t.Parallel()
	all := maps.Clone(interruptions)
	all["the sender pauses"] = func(w *world, _ *node, away time.Duration) { w.pause(w.nodes[0], away) }
	for name, interrupt := range all {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			copies := copiesOfAMove(t, seed, 150, 300<<10, func(w *world, n *node) {
				w.startLarge(40, 1, 500*time.Millisecond)
				interrupt(w, n, 20*time.Second)
			})
			require.Equal(t, map[string]int{"1": 1}, copies)
		})
	}
}

func TestAMoveMayCopyForOverAnHour(t *testing.T) {
	t.Parallel()
	copies := copiesOfAMove(t, *firstSeed, 700, 16<<10, func(w *world, _ *node) { w.sleep(62 * time.Minute) })
	require.Equal(t, map[string]int{"1": 1}, copies)
}
