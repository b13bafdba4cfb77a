package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Each script is played twice, to show that only the sabotage makes it fail.

func TestTheChecksCatchAcknowledgingBeforeTheSync(t *testing.T) {
	t.Parallel()
	script := func(w *world) {
		// The logs are founded first. Replicas that have lost even that notice it, and wait.
		for _, n := range w.nodes {
			n.process.files.skipsSyncs = w.skipLogSyncs
		}
		w.startWaiters()
		w.blackout()
	}
	eachSeed(t, "blackout", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		// A checkpoint would save what the log does not.
		p.sizes.CheckpointEvery = time.Hour
		p.sizes.LogSpare = 1 << 20
		p.sizes.LogSegment = 1 << 20 // The loss of the start of a new segment would be noticed too.
		mustHold(t, p, script)
		p.skipLogSyncs = true
		v := play(t, p, script)
		require.NotZero(t, v.rules["acknowledged-durable"].Violations, v.details)
	})
}

func TestTheChecksCatchForgottenRequestIDs(t *testing.T) {
	t.Parallel()
	eachSeed(t, "lost-replies", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.length = 10 * time.Second
		p.lostReplies = 0.2
		mustHold(t, p, (*world).tellStories)
		p.dropRequestIDs = true
		v := play(t, p, (*world).tellStories)
		require.NotZero(t, v.rules["never-twice"].Violations, v.details)
	})
}

func TestTheChecksCatchReplicasThatDiffer(t *testing.T) {
	t.Parallel()
	eachSeed(t, "stray-row", func(t *testing.T, seed uint64) {
		v := play(t, plainPlan(seed, 3), func(w *world) {
			w.sleep(2 * w.sizes.CheckpointEvery)
			n := w.nodes[2]
			n.kill()
			rows := w.openStore(n, n.disk, 1)
			rows.Put([]byte("\x3Fstray"), []byte("row"))
			w.must(rows.Freeze(rows.Durable()).Write() == nil && rows.Close() == nil, "cannot plant a row")
			n.revive()
		})
		require.Contains(t, v.details, "of group 1 differ")
	})
}

// A second node is drained before the shards have moved onto it.
func TestTheChecksCatchADrainThatOutlastsItsCancellation(t *testing.T) {
	t.Parallel()
	eachSeed(t, "lone-founder", func(t *testing.T, seed uint64) {
		drainSecond := func(w *world) *node {
			n := w.join(1)[0]
			w.must(w.eventually(time.Minute, func() bool { return w.catalog().MemberAt(n.address) != nil }), "%s has not joined", n)
			w.reshape(record.Drain, []*node{n}, func() { w.must(w.drain(n, false), "%s may not be drained", n) })
			return n
		}
		mustHold(t, movingPlan(seed, 1), func(w *world) { w.uncancelled = []*node{drainSecond(w)} })
		v := play(t, movingPlan(seed, 1), func(w *world) { drainSecond(w) })
		require.NotZero(t, v.rules["replicas-apart"].Violations, v.details)
	})
}

func TestTheChecksCatchADrainThatIsNotCarriedOut(t *testing.T) {
	t.Parallel()
	eachSeed(t, "four-nodes", func(t *testing.T, seed uint64) {
		v := play(t, movingPlan(seed, 4), func(w *world) {
			w.uncancelled = w.nodes[:1]
			w.must(w.drain(w.nodes[0], false), "n1 may not be drained")
			w.eventually(time.Minute, func() bool { return w.catalog().MemberAt(w.nodes[0].address).Draining })
			w.cancelDrains()
		})
		require.Contains(t, v.details, "still holds a replica")
	})
}
