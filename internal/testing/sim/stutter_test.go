package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// stutter freezes a node again and again for a while.
func (w *world) stutter(n *node, frozen, awake, lasting time.Duration) {
	for end := w.now + lasting; w.now < end; w.sleep(awake) {
		w.pause(n, frozen)
	}
}

// Each freeze is too short for an election, and each waking sends the followers a heartbeat.
func TestALeaderThatIsDeafAndStuttersIsReplacedInTime(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, frozen := range []time.Duration{300 * ms, 500 * ms, 700 * ms, 850 * ms, 950 * ms} {
		eachSeed(t, fmt.Sprint(frozen), func(t *testing.T, seed uint64) {
			latest := timersThrough(t, seed, func(w *world) {
				nodes := w.groups()[1].nodes
				w.sleep(w.between(0, 800*ms))
				defer w.cut(nodes[1:], nodes[:1])()
				w.stutter(nodes[0], frozen, 30*ms, 20*time.Second)
			})
			require.LessOrEqual(t, latest, promisedDelay)
		})
	}
}

func TestAHostThatFreezesAllItsNodesCausesNoElection(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, frozen := range []time.Duration{200 * ms, 700 * ms, 3000 * ms} {
		eachSeed(t, fmt.Sprint(frozen), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(seed, 3), func(w *world) {
				w.sleep(10 * time.Second)
				shard := w.groups()[1]
				before := shard.nodes[0].replica(shard.id).Term
				all(w, w.nodes, func(n *node) { w.stutter(n, frozen, 30*ms, 30*time.Second) })
				after := shard.nodes[0].replica(shard.id).Term
				w.must(after == before, "the term went from %d to %d", before, after)
			})
		})
	}
}

func TestALeaderThatStuttersGivesUpTheLead(t *testing.T) {
	t.Parallel()
	var leads bool
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.sleep(10 * time.Second)
		shard := w.groups()[1]
		w.must(shard.nodes[0].leads(shard.id), "%s does not lead its shard", shard.nodes[0])
		w.meanwhile(0, func() { w.stutter(shard.nodes[0], 600*time.Millisecond, 1400*time.Millisecond, 36*time.Second) })
		w.startThrough(shard.nodes[1:], 36*time.Second)
		leads = shard.nodes[0].leads(shard.id)
	})
	knownissue.Expect(t, "stuttering-leader-stays", func(t testing.TB) { require.False(t, leads) })
}
