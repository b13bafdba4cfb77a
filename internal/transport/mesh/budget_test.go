package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
