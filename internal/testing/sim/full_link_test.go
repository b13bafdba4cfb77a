package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// noise returns variables of about a size that hardly compress.
func (w *world) noise(size int) []byte {
	variables := []byte(`{"noise":"`)
	for len(variables) < size {
		variables = fmt.Appendf(variables, "%x", w.rand.Uint64())
	}
	return append(variables, `"}`...)
}

// failuresOverLossyLinks publishes messages of 60 KB over links of 1 MiB/s that lose 2% of their frames. It returns the share that failed in several runs.
func failuresOverLossyLinks(t *testing.T, firstSeed uint64, every time.Duration) float64 {
	var sent, failed float64
	for seed := range uint64(4) {
		runScript(t, reliablePlan(firstSeed+seed, 3), func(w *world) {
			w.sleep(5 * time.Second)
			for _, n := range w.nodes {
				n.narrow.bytesPerSecond = 1 << 20
			}
			w.baseLinkQuality = linkQuality{loss: 0.02}
			for range 30 * time.Second / every {
				message := &api.Publish{Name: "large", CorrelationKey: w.fresh("key"), TimeToLive: 60_000, Variables: w.noise(60_000)}
				sent++
				w.meanwhile(0, func() {
					_, response := w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Op: &api.Request_Publish{Publish: message}})
					if response == nil || response.Code != api.Code_OK {
						failed++
					}
				})
				w.sleep(every)
			}
			w.sleep(clientTimeout)
		})
	}
	t.Logf("%.0f of %.0f failed", failed, sent)
	return failed / sent
}

const largeStart = 500_000

// bytesForALargeStart returns what a distant follower receives for one start, whose frames to it may be lost.
func bytesForALargeStart(t *testing.T, seed uint64, isLost bool) (carried int) {
	runScript(t, reliablePlan(seed, 3), func(w *world) {
		w.sleep(5 * time.Second)
		shard := w.groups()[1]
		follower := shard.nodes[2]
		link := w.link(shard.nodes[0], follower)
		link.lag = 500 * time.Millisecond
		w.sleep(5 * time.Second)
		follower.narrow.bytesPerSecond = 100 << 20
		if isLost {
			link.cuts = 1
		}
		start := &api.Start{ProcessId: mailroom, BusinessId: w.boxWhere(func(g group) bool { return g.id == shard.id }), Variables: w.noise(largeStart)}
		_, response := w.exchange(shard.nodes[0], &api.Request{Op: &api.Request_Start{Start: start}})
		w.must(response.Code == api.Code_OK, "the start got %v", response)
		link.cuts = 0
		w.sleep(5 * time.Second)
		carried = follower.narrow.carried
	})
	return carried
}

// The follower answers several heartbeats while the entry is on its way for the second time.
func TestALargeEntryThatWasLostIsSentAgainOnce(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		carried := bytesForALargeStart(t, seed, true)
		require.Greater(t, carried, largeStart)
		require.Less(t, carried, bytesForALargeStart(t, seed, false)+largeStart/2)
	})
}

func TestNearlyFullLinksBearAFewLostFrames(t *testing.T) {
	t.Parallel()
	// A link either bears its losses or collapses, which depends on the timing. So several seeds are tried.
	for seed := uint64(1); seed <= 24; seed += 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Less(t, failuresOverLossyLinks(t, seed, 70*time.Millisecond), 0.01)
		})
	}
}

func TestFullLinksBearAFewLostFrames(t *testing.T) {
	t.Parallel()
	failures := failuresOverLossyLinks(t, 1, 55*time.Millisecond)
	require.Less(t, failures, 0.5, knownissue.Worse)
	knownissue.Expect(t, "copies-fill-link", `is not less than "0.01"`, func(t testing.TB) { require.Less(t, failures, 0.01) })
}

// The links could carry the deployment to both followers in 3 s.
func TestALargeDeploymentCrossesNarrowLinks(t *testing.T) {
	t.Parallel()
	var elections, attempts int
	runScript(t, reliablePlan(1, 3), func(w *world) {
		starts := w.startWaiters()
		w.sleep(5 * time.Second)
		model := sketched("large", "start -> end")
		model.Content = fmt.Appendf(model.Content, "<!-- %s -->", w.noise(3_800_000))
		for _, n := range w.nodes {
			n.uplink.bytesPerSecond = 20_000_000 / 8
		}
		before := len(w.elections)
		for deployed := false; !deployed && attempts < 3; attempts++ {
			_, response := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{model}}}})
			deployed = response != nil && response.Code == api.Code_OK
		}
		elections = len(w.elections) - before
		for _, n := range w.nodes {
			n.uplink.bytesPerSecond = 0
		}
		w.deploy(model)
		w.mustKeep(starts)
	})
	require.Equal(t, 1, attempts)
	require.Zero(t, elections)
}
