package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// latestBehindADelayedLeader slows a leader's links so much that its followers almost replace it in the first silence.
// They are some way apart, so its delayed heartbeats arrive before they have voted, and make them follow it again.
//
// It returns the latest timer with either follower as the distant one, at each tick of the leader's check of its quorum.
func latestBehindADelayedLeader(t *testing.T, seed uint64, apart time.Duration, lags ...time.Duration) (latest time.Duration) {
	const tick, quorumTicks = 100 * time.Millisecond, 8
	for _, lag := range lags {
		for distant := 1; distant <= 2; distant++ {
			for moment := range time.Duration(quorumTicks) {
				latest = max(latest, timersThrough(t, seed, func(w *world) {
					nodes := w.groups()[1].nodes
					defer w.slowLinks(nodes[distant], apart)()
					w.sleep(6*time.Second + moment*tick + w.between(0, tick))
					w.must(nodes[0].leads(w.groups()[1].id), "%s does not lead its shard", nodes[0])
					defer w.slowLinks(nodes[0], lag)()
					w.sleep(10 * time.Second)
				}))
			}
		}
	}
	return latest
}

func TestFollowersReplaceADelayedLeaderInTime(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	var latest time.Duration
	for seed := uint64(1); seed <= 6 && latest <= promisedDelay; seed++ {
		latest = latestBehindADelayedLeader(t, seed, 150*ms, 1000*ms, 1200*ms)
	}
	require.LessOrEqual(t, latest, promisedDelay)
}

// No silence is long enough for an election, and heartbeats go on arriving long after the leader has stepped down.
func TestFollowersReplaceALeaderWhoseDelayGrowsInTime(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	eachSeed(t, "200ms-apart", func(t *testing.T, seed uint64) {
		latest := timersThrough(t, seed, func(w *world) {
			nodes := w.groups()[1].nodes
			defer w.slowLinks(nodes[1+seed%2], 200*ms)()
			w.sleep(w.between(6000*ms, 6800*ms))
			for range 5 {
				defer w.slowLinks(nodes[0], 700*ms)()
				w.sleep(100 * ms)
			}
			w.sleep(15 * time.Second)
		})
		require.LessOrEqual(t, latest, promisedDelay)
	})
}

// The leader loses its quorum, but soon hears again and campaigns. Followers that campaigned as early would make
// about one timing in twenty late. The replicas are farther apart than is advised, so the latest timers are only just on time.
func TestFollowersLeaveABrieflyDeafLeaderTimeToReturn(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	late := 0
	for seed := uint64(1); seed <= 16; seed++ {
		for moment := range time.Duration(8) {
			latest := timersThrough(t, seed, func(w *world) {
				nodes := w.groups()[1].nodes
				for _, n := range nodes {
					defer w.slowLinks(n, 175*ms)()
				}
				w.sleep(3*time.Second + moment*100*ms + w.between(0, 100*ms))
				heal := w.cut(nodes[1:], nodes[:1])
				w.sleep(1700 * ms)
				heal()
				w.sleep(5 * time.Second)
			})
			if latest > promisedDelay {
				late++
			}
		}
	}
	require.Zero(t, late)
}
