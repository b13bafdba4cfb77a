package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACadenceLetsAFewRoundsPassAfterQuietAndThenKeepsItsInterval(t *testing.T) {
	const interval, lateBy = time.Millisecond, 300 * time.Microsecond
	var c Cadence
	now := time.Second
	rounds := 0
	for ; c.Wait(now, interval) <= 0; rounds++ {
		require.False(t, c.Begin(now, interval))
	}
	require.Equal(t, 1+int(mostCredit/interval), rounds)
	for range 20 {
		require.Equal(t, interval, c.Wait(now, interval), "a timer that is late earns no credit")
		now += interval + lateBy
		require.True(t, c.Begin(now, interval))
	}
}
