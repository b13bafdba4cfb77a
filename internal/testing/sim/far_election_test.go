package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const oneWayFaultLasts = 30 * time.Second

// latestThroughOneWayCuts has A stop hearing one of the others, and the second stop hearing A, just as the links of B or C slow down.
// It returns the latest timer of all the ways to do that, each at several moments of a leader's check of its quorum.
func latestThroughOneWayCuts(t *testing.T, lag time.Duration) (latest time.Duration) {
	for slow := 1; slow <= 2; slow++ {
		for unheard := 1; unheard <= 2; unheard++ {
			for moment := range time.Duration(4) {
				latest = max(latest, timersThrough(t, 1, func(w *world) {
					nodes := w.groups()[1].nodes
					w.sleep(moment * 250 * time.Millisecond)
					defer w.slowLinks(nodes[slow], lag)()
					defer w.cut([]*node{nodes[unheard]}, nodes[:1])()
					defer w.cut(nodes[:1], []*node{nodes[3-unheard]})()
					w.sleep(oneWayFaultLasts)
				}))
			}
		}
	}
	return latest
}

func TestTimersAreOnTimeThroughOneWayCutsAtTheAdvisedDistance(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, latestThroughOneWayCuts(t, 200*time.Millisecond), promisedDelay)
}

func TestTimersAreOnTimeThroughOneWayCutsBesideADistantPair(t *testing.T) {
	t.Parallel()
	latest := latestThroughOneWayCuts(t, 357*time.Millisecond)
	require.LessOrEqual(t, latest, promisedDelay)
}

// If the replica that A no longer hears still took A for near, the leader would keep trying to hand over to it.
func TestADistantPairKeepsALeaderThroughOneWayCuts(t *testing.T) {
	t.Parallel()
	require.Less(t, latestThroughOneWayCuts(t, 450*time.Millisecond), oneWayFaultLasts/2)
}

func TestADistantPairAnswersWritesThroughAnElection(t *testing.T) {
	t.Parallel()
	unanswered := 0
	for slow := 1; slow <= 2; slow++ {
		for seed := range uint64(3) {
			timersThrough(t, 1+seed, func(w *world) {
				defer w.slowLinks(w.nodes[slow], 600*time.Millisecond)()
				w.sleep(8 * time.Second)
				defer w.stop(record.Kill, w.nodes[0])()
				for n := range 40 {
					w.meanwhile(0, func() {
						if _, response := w.exchange(w.nodes[1+n%2], startNap()); response.Code != api.Code_OK {
							w.must(response.Code == api.Code_UNKNOWN || statusOf[response.Code] == statusOf[api.Code_UNAVAILABLE], "a start got %v", response)
							unanswered++
						}
					})
					w.sleep(100 * time.Millisecond)
				}
				w.sleep(15 * time.Second)
			})
		}
	}
	knownissue.Expect(t, "slow-pair-late", "Should be zero", func(t testing.TB) { require.Zero(t, unanswered) })
}
