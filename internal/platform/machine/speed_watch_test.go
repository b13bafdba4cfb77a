package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSpeedFollowsTheMachineAndNotTheLoad(t *testing.T) {
	for name, c := range map[string]struct{ trial, own, others, stolen, speed float64 }{
		"a light load":            {100, 0.1, 0, 0, 100},
		"a heavy load":            {100, 1, 0, 0, 100},
		"a slow processor":        {50, 0.5, 0, 0, 50},
		"a host that takes a lot": {100, 0.3, 0, 0.2, 60},
		"the same at full load":   {100, 0.6, 0, 0.4, 60},
		"a busy neighbour":        {100, 0.1, 0.9, 0, 50},
		"that at full load":       {100, 0.5, 0.5, 0, 50},
		"coarse counters":         {100, 0.1, -0.02, 0, 100},
	} {
		var mean speedMean
		for range 10 * speedSamples {
			mean.add(c.trial, c.own, c.others, c.stolen)
		}
		require.InDelta(t, c.speed, mean.speed(), 0.1, name)
	}
}

func TestANewWatchKnowsASpeed(t *testing.T) {
	require.Positive(t, WatchSpeed(t.Context(), 1)())
}
