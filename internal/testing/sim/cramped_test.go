package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// The fourth node has no room for a shard. The first dies, and a sound fifth one is started in its place.
func TestADeadNodeIsReplacedBesideOneWithoutRoom(t *testing.T) {
	t.Parallel()
	replaces := func(cramped bool) (unaided bool) {
		w := simulate(t, movingPlan(1, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			starts := w.startWaiters()
			small := w.join(1)[0]
			small.space.cramped = cramped
			w.sleep(20 * time.Second)
			dead := w.catalog().MemberAt(w.nodes[0].address).Id
			w.nodes[0].kill()
			w.join(1)
			replaced := func() bool { return !slices.Contains(catalog.NodesOf(w.catalog().Groups()...), dead) }
			unaided = w.eventually(2*time.Minute, replaced)
			if !unaided {
				w.must(w.eventually(time.Minute, func() bool { return w.drain(small, false) }), "the node without room cannot be drained")
				w.must(w.eventually(2*time.Minute, replaced), "draining the node without room does not help: %v", w.catalog().Moves)
			}
			w.mustKeep(starts)
		})
		require.Empty(t, w.failures, knownissue.Worse)
		return unaided
	}
	require.True(t, replaces(false))
	unaided := replaces(true)
	knownissue.Expect(t, "moves-stick-to-node-without-room", "the shards stay on two disks", func(t testing.TB) {
		require.True(t, unaided, "the shards stay on two disks, although a node with room is idle")
	})
}
