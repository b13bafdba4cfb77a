package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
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
