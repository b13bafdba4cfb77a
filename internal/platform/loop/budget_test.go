package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWaitsOfARequestAddUpToTheBudget(t *testing.T) {
	for hops := time.Duration(1); hops <= mostBudgetedHops; hops++ {
		for commits := time.Duration(1); commits <= 2; commits++ {
			interval := LongestBatchInterval(float64(hops), float64(commits))
			waits := 2*Linger(interval) + commits*(2*hops*HopInterval(interval)+interval)
			require.InDelta(t, waitBudget, waits, float64(time.Millisecond), "%d hops, %d commits", hops, commits)
		}
	}
	require.Equal(t, LongestBatchInterval(mostBudgetedHops, 1), LongestBatchInterval(10, 1))
}
