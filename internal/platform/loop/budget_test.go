package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWaitsOfARequestAddUpToTheBudget(t *testing.T) {
	for hops := time.Duration(1); hops <= mostBudgetedHops; hops++ {
		interval := LongestBatchInterval(float64(hops))
		waits := 2*Linger(interval) + 2*hops*HopInterval(interval) + interval
		require.InDelta(t, waitBudget, waits, float64(time.Millisecond), "%d hops", hops)
	}
	require.Equal(t, LongestBatchInterval(mostBudgetedHops), LongestBatchInterval(10))
}
