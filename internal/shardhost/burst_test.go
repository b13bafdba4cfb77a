package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const storm = 40_000

func TestAStormTakesFewRounds(t *testing.T) {
	r := newRig(t)
	r.store(storm)
	r.clock.Advance(midnight + 4*roundTrip)
	require.True(t, r.timersLeft(), "requests have had no turn")
	r.clock.Advance(6 * roundTrip)
	require.False(t, r.timersLeft())
	require.NotZero(t, r.bursts)

	r.store(1)
	for r.bursts = 0; r.steward.lead.chores.batches > 1; r.store(1) {
		require.Less(t, r.requests, storm+20, "the rounds stay large")
		r.clock.Advance(midnight + roundTrip)
	}
	require.Zero(t, r.bursts)
}

func TestRoundsAreSizedByTheClock(t *testing.T) {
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
		require.Equal(t, c.want, nextRound(c.batches, c.ran, c.waited, c.behind), name)
	}
}

func TestAStormsJobsGoOutAsTheNodeHasRoom(t *testing.T) {
	r := newRig(t)
	r.store(storm)
	r.crowded = true
	r.clock.Advance(midnight + time.Second)
	saved := r.work(time.Millisecond)
	crowded := r.work(2 * time.Second)
	require.InDelta(t, 2*shortRation, crowded, leastOffered)

	r.crowded = false
	require.Equal(t, storm-saved-crowded, r.work(1100*time.Millisecond))
}

func TestANodeThatStaysCrowdedStopsRationing(t *testing.T) {
	r := newRig(t)
	r.store(storm)
	r.crowded = true
	r.clock.Advance(midnight + rationFor - time.Second)
	require.Equal(t, storm, r.work(2*time.Second))
}

func TestOrdinaryJobsAreNotRationed(t *testing.T) {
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

func TestANodeIsWarnedOfAStormAndOfNothingElse(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.store(200)
	}
	r.clock.Advance(2 * midnight)
	require.Zero(t, r.expected)

	r.store(storm)
	r.clock.Advance(midnight - warning - time.Second)
	require.Zero(t, r.expected)
	r.clock.Advance(warning / 2)
	require.Equal(t, storm/timersPerLook*timersPerLook*bytesPerTimer, r.expected)
	r.expected = 0
	r.clock.Advance(midnight)
	require.Zero(t, r.expected)
}
