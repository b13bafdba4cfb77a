package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const burst = 40_000

func TestABurstTakesFewGroupsOfBatches(t *testing.T) {
	r := newRig(t)
	r.store(burst)
	r.clock.Advance(midnight + 4*roundTrip)
	require.True(t, r.timersLeft(), "requests have had no turn")
	r.clock.Advance(6 * roundTrip)
	require.False(t, r.timersLeft())
	require.NotZero(t, r.bursts)

	r.store(1)
	for r.bursts = 0; r.host.leader.timers.batches > 1; r.store(1) {
		require.Less(t, r.requests, burst+20, "the groups stay large")
		r.clock.Advance(midnight + roundTrip)
	}
	require.Zero(t, r.bursts)
}

func TestGroupsOfBatchesAreSizedByTheClock(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		batches             int
		ran, waited, behind time.Duration
		want                int
	}{
		"they grow step by step":            {1, 2 * ms, 30 * ms, 0, 4},
		"to twice their wait":               {8, 48 * ms, 30 * ms, 0, 10},
		"or more once they are far behind":  {10, 75 * ms, 30 * ms, time.Second, 12},
		"a quick log still gets some done":  {4, 20 * ms, 1 * ms, 0, 6},
		"a long queue is not made longer":   {8, 240 * ms, 900 * ms, 0, 2},
		"the dearest batch is still logged": {8, 2 * time.Second, 30 * ms, 0, 1},
		"the cheapest are bounded":          {16, 0, 30 * ms, 0, maxBatches},
	} {
		require.Equal(t, c.want, nextBatchCount(c.batches, c.ran, c.waited, c.behind), name)
	}
}

func TestABurstsJobsGoOutAsTheNodeHasRoom(t *testing.T) {
	r := newRig(t)
	r.store(burst)
	r.crowded = true
	r.clock.Advance(midnight + time.Second)
	saved := r.work(time.Millisecond)
	crowded := r.work(2 * time.Second)
	require.InDelta(t, 2*crowdedRate, crowded, leastOffered)

	r.crowded = false
	require.Equal(t, burst-saved-crowded, r.work(1100*time.Millisecond))
}

func TestANodeThatStaysCrowdedLiftsTheRateLimit(t *testing.T) {
	r := newRig(t)
	r.store(burst)
	r.crowded = true
	r.clock.Advance(midnight + limitFor - time.Second)
	require.Equal(t, burst, r.work(2*time.Second))
}

func TestOrdinaryJobsHaveNoRateLimit(t *testing.T) {
	r := newRig(t)
	r.crowded = true
	const commits, each = 50, 400
	for range commits {
		r.store(each)
	}
	r.clock.Advance(midnight + time.Second)
	require.Equal(t, commits*each, r.work(time.Millisecond))
}

func TestTimersThatAreOnlyHeldUpAreNoBurst(t *testing.T) {
	r := newRig(t)
	r.crowded = true
	const commits, each = 100, 200
	for range commits {
		r.store(each)
	}
	r.latency = commits * roundTrip
	r.clock.Advance(midnight - time.Second)
	r.latency = roundTrip
	r.clock.Advance(3 * time.Second)
	require.Zero(t, r.bursts)
	require.Equal(t, commits*each, r.work(time.Millisecond))
}

func TestANodeIsWarnedOfABurstAndOfNothingElse(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.store(200)
	}
	r.clock.Advance(2 * midnight)
	require.Zero(t, r.expected)

	r.store(burst)
	r.clock.Advance(midnight - forecastHorizon - time.Second)
	require.Zero(t, r.expected)
	r.clock.Advance(forecastHorizon / 2)
	require.Equal(t, burst/timersPerCount*timersPerCount*bytesPerTimer, r.expected)
	r.expected = 0
	r.clock.Advance(midnight)
	require.Zero(t, r.expected)
}
