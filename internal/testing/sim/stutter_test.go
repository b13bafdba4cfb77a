package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestALeaderThatStuttersGivesUpTheLeadAndTakesItBackOnlyOnceItHasStopped(t *testing.T) {
	t.Parallel()
	const ms, lasting = time.Millisecond, 36 * time.Second
	for frozen, awake := range map[time.Duration]time.Duration{600 * ms: 1400 * ms, 250 * ms: 750 * ms, 200 * ms: 50 * ms} {
		eachSeed(t, fmt.Sprint(frozen), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(seed, 3), func(w *world) {
				w.sleep(10 * time.Second)
				shard := w.groups()[1]
				slow := shard.nodes[0]
				w.must(slow.leads(shard.id), "%s does not lead its shard", slow)
				term := slow.replica(shard.id).Term
				w.meanwhile(0, func() { w.stutter(slow, frozen, awake, lasting) })
				w.startThrough(shard.nodes[1:], lasting)
				w.must(!slow.leads(shard.id), "%s still leads", slow)
				w.must(slow.replica(shard.id).Term == term+1, "the term went from %d to %d", term, slow.replica(shard.id).Term)
				w.must(w.eventually(15*time.Second, func() bool { return slow.leads(shard.id) }), "%s does not take the lead back", slow)
			})
		})
	}
}

// Each node is held up at moments of its own, as among noisy neighbours.
func TestABusyHostCausesNoElection(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, _ *node) {
			elections := len(w.elections)
			began := w.now
			all(w, w.nodes, func(n *node) {
				for ; w.now < began+30*time.Second; w.sleep(w.about(300 * ms)) {
					longest := 100*ms + (w.now-began)/30
					w.pause(n, min(w.about(80*ms), longest, 600*ms))
				}
			})
			w.must(len(w.elections) == elections, "there were %d elections", len(w.elections)-elections)
		})
	})
}
