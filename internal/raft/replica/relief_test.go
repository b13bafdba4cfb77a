package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var quickNode, slowNode = condition{lag: 2 * time.Millisecond, work: 100}, condition{lag: 20 * time.Millisecond, work: 100}

func TestOnlyALagThatIsNotFromTheLoadNeedsRelief(t *testing.T) {
	require.True(t, slowNode.needsReliefBy(quickNode))
	require.False(t, slowNode.needsReliefBy(slowNode))
	require.False(t, slowNode.needsReliefBy(condition{work: 100}), "the other's lag is unknown")
	require.False(t, condition{lag: slowNode.lag, work: 300}.needsReliefBy(quickNode), "the load would move with the lead")
	require.False(t, condition{lag: slowNode.lag}.needsReliefBy(quickNode), "there is nothing to relieve it of")
}

// lends reports whether a leader that needs relief lends the lead as soon as it may.
func (l *loan) lends(now time.Duration) (lent bool) {
	for range laggingTicks {
		lent = l.tickLeader(true, now)
	}
	return lent
}

func TestEachLoanLastsTwiceAsLongAsTheLast(t *testing.T) {
	var l loan
	now := time.Hour
	for _, minutes := range []time.Duration{2, 4, 8, 16, 16} {
		require.True(t, l.lends(now))
		now += minutes * time.Minute
		require.False(t, l.tickFollower(quickNode, quickNode, now-time.Second))
		require.False(t, l.tickFollower(slowNode, quickNode, now), "it is still slow")
		require.True(t, l.tickFollower(quickNode, quickNode, now))
	}
	require.True(t, l.lends(now+time.Hour))
	require.Equal(t, shortestLoan, l.period)
}

func TestALoanThatMadeThingsWorseEndsEarlyAndIsNotRepeatedAtOnce(t *testing.T) {
	var l loan
	require.True(t, l.lends(0))
	for range laggingTicks - 1 {
		require.False(t, l.tickFollower(quickNode, slowNode, time.Second))
	}
	require.True(t, l.tickFollower(quickNode, slowNode, time.Second))
	require.False(t, l.lends(shortestLoan))
	require.True(t, l.lends(shortestLoan+time.Second))
}

func TestALoanThatHasEndedDoesNotDelayALaterReturnOfTheLead(t *testing.T) {
	var l loan
	require.True(t, l.lends(0))
	require.False(t, l.tickLeader(false, time.Hour), "it leads again")
	littleSlower := condition{lag: quickNode.lag + 2*time.Millisecond}
	require.True(t, l.tickFollower(littleSlower, quickNode, 2*time.Hour), "it lost the lead for another reason")
}
