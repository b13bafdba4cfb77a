package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

const slowLag, slowerLag = 500 * time.Millisecond, time.Second

// For a moment, the last that the leader has heard from the second follower is that it is quick.
func TestALeaderStaysWhenItsFollowersLinksSlowDownInTurn(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		timersThrough(t, seed, func(w *world) {
			quick := w.nodes[0]
			defer w.slowLinks(w.nodes[1], slowLag)()
			w.sleep(6 * time.Second)
			isLedElsewhere := func(g group) bool { return !quick.leads(g.id) }
			led := without(w.groups(), isLedElsewhere)
			w.must(len(led) > 0, "%s leads nothing", quick)
			defer w.slowLinks(w.nodes[2], slowerLag)()
			gaveUp := w.eventually(10*time.Second, func() bool { return slices.ContainsFunc(led, isLedElsewhere) })
			w.must(!gaveUp, "the quickest node gave up a lead")
		})
	})
}

func TestTimersAreOnTimeWhenTheLinksOfTwoNodesSlowDown(t *testing.T) {
	t.Parallel()
	var latest time.Duration
	const ms = time.Millisecond
	for i, gap := range []time.Duration{0, 50 * ms, 100 * ms, 100 * ms, 150 * ms, 6 * time.Second, 6 * time.Second} {
		latest = max(latest, timersThrough(t, uint64(i+1), func(w *world) {
			defer w.slowLinks(w.nodes[1], slowLag)()
			w.sleep(gap)
			defer w.slowLinks(w.nodes[2], slowerLag)()
			w.sleep(15 * time.Second)
		}))
	}
	knownissue.Expect(t, "lead-passed-on-old-news", func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}
