package sim

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The fourth node has no room for a shard. The first dies, and a sound fifth one is started in its place.
func TestADeadNodeIsReplacedBesideOneWithoutRoom(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(*node){
		"a copy does not fit":     func(n *node) { n.space.cramped = true },
		"its disk is nearly full": func(n *node) { n.space.scarce = true },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			runScript(t, movingPlan(seed, 3), func(w *world) {
				starts := w.startWaiters()
				small := w.join(1)[0]
				fill(small)
				w.sleep(20 * time.Second)
				dead := w.catalog().MemberAt(w.nodes[0].address).Id
				w.nodes[0].kill()
				w.join(1)
				holds := func(id uint64) bool { return slices.Contains(catalog.NodesOf(w.catalog().Groups()...), id) }
				w.must(w.eventually(2*time.Minute, func() bool { return !holds(dead) }), "the shards stay on two disks, although a node with room is idle")
				w.mustKeep(starts)

				small.space.cramped = false
				small.space.scarce = false
				id := w.catalog().MemberAt(small.address).Id
				w.must(w.eventually(3*time.Minute, func() bool { return holds(id) && w.catalog().Settled() }), "a node that has room again gets no replica")
				w.mustKeep(starts)
			})
		})
	}
}

// The disk would hold the node's data, but not with a copy beside it.
func TestAStaleStoreMakesRoomForItsCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ thirdIsDown, staysCrowded, drops bool }{
		"if both others have its rows": {drops: true},
		"and not otherwise":            {thirdIsDown: true},
		"or once the third is back":    {thirdIsDown: true, staysCrowded: true, drops: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := copyingPlan(*firstSeed)
			p.sizes.KeepLogFor = 0
			var log bytes.Buffer
			w := simulate(t, p, io.MultiWriter(&log, cmp.Or(logs(), io.Discard)), func(w *world) {
				w.open()
				w.awaitReady()
				w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
				starts := w.startWaiters()
				w.startLarge(240, 100, 0)
				w.sleep(15 * time.Second)
				n := w.nodes[2]
				restart := w.stop(record.Kill, n)
				w.startLarge(60, 10, 500*time.Millisecond)
				w.sleep(15 * time.Second)
				// Copies must leave 256 MiB.
				n.space.left = 256<<20 + 5<<20
				if c.thirdIsDown {
					restartThird := w.stop(record.Kill, w.nodes[1])
					w.sleep(5 * time.Second)
					restart()
					w.sleep(10 * time.Second)
					restartThird()
				} else {
					restart()
					w.sleep(10 * time.Second)
				}
				if c.staysCrowded {
					w.sleep(time.Minute)
				}
				n.space.left = 0
				w.awaitReady()
				w.mustKeep(starts)
				w.mustBeIdentical()
			})
			require.Empty(t, w.failures)
			require.Equal(t, c.drops, strings.Contains(log.String(), "dropping this replica's stale store"))
		})
	}
}
