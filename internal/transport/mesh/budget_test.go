package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

func TestTheIntervalShrinksWhileManyRepliesWaitForASecondCommit(t *testing.T) {
	r, from, _, to := relayingRig()
	intervalWith := func(replies, chained int) time.Duration {
		for range 20 {
			from.CountReplies(replies, chained)
			r.count(from, to, tick)
		}
		return from.BudgetedInterval()
	}
	usual := intervalWith(500, 0)
	require.InEpsilon(t, usual, intervalWith(500, 1), 0.05, "a few do not count")
	require.Less(t, intervalWith(30, 4), usual*6/10)
	require.InEpsilon(t, usual, intervalWith(500, 0), 0.01, "the interval returns")
}

func TestOnlyANodeWithManyPacketsInAFlushExceedsTheBudgetWhenItHasNoTimeToSpare(t *testing.T) {
	const needed = 14 * time.Millisecond
	intervalOf := func(r *rig, peers ...uint64) time.Duration {
		busy := r.nodes[1]
		busy.neededInterval = needed
		for range 200 {
			busy.CountReplies(10, 10)
			for _, to := range peers {
				busy.call(to, Batched, "call")
			}
			r.Advance(5 * time.Millisecond)
		}
		return busy.Mesh.BatchInterval()
	}
	relaying, _, _, _ := relayingRig()
	require.InEpsilon(t, relayedRoundCost*float64(needed), float64(intervalOf(relaying, 3)), 1e-6)
	require.Equal(t, needed, intervalOf(rigOf(8, time.Millisecond), 2, 3, 4, 5, 6, 7, 8))
	require.Equal(t, loop.LongestBatchInterval(1, 2), intervalOf(newRig(time.Millisecond), 2, 3))
}

func TestALargeNodeWaitsLongerTheMoreOfItsCoresAreBusy(t *testing.T) {
	n := newRig(time.Millisecond).nodes[1]
	intervalWith := func(cores int, load float64, needed time.Duration) time.Duration {
		n.cores = cores
		n.load = load
		n.neededInterval = needed
		return n.BudgetedInterval()
	}
	require.Equal(t, time.Millisecond, intervalWith(8, 0.02, time.Millisecond), "idle")
	require.Equal(t, 3*time.Millisecond, intervalWith(1, 0.5, 3*time.Millisecond), "small")
	require.Equal(t, 16*time.Millisecond, intervalWith(8, 0.5, 3*time.Millisecond))
	require.Equal(t, loop.LongestBatchInterval(1, 1), intervalWith(32, 0.5, 3*time.Millisecond), "the budget holds")
}

func TestARelayingNodeWithMuchTimeToSpareWaitsLess(t *testing.T) {
	r, from, _, to := relayingRig()
	r.count(from, to, time.Second)
	intervalAt := func(needed time.Duration) time.Duration {
		from.neededInterval = needed
		return from.BudgetedInterval()
	}
	whole := intervalAt(4 * time.Millisecond)
	require.Equal(t, whole, intervalAt(1500*time.Microsecond))
	require.Equal(t, whole/2, intervalAt(time.Millisecond))
}
