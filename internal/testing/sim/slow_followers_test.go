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
		latest := timersThrough(t, seed, func(w *world) {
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
		require.LessOrEqual(t, latest, promisedDelay)
	})
}

func TestTimersAreOnTimeWhenBothFollowersLinksSlowDownAtOnce(t *testing.T) {
	t.Parallel()
	var latest time.Duration
	for seed := range uint64(4) {
		latest = max(latest, timersThrough(t, seed+1, func(w *world) {
			defer w.slowLinks(w.nodes[1], slowLag)()
			w.sleep(time.Duration(seed) * 50 * time.Millisecond)
			defer w.slowLinks(w.nodes[2], slowerLag)()
			w.sleep(15 * time.Second)
		}))
	}
	knownissue.Expect(t, "lead-passed-on-old-news", func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}
