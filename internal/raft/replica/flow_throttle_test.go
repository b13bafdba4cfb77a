package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pour runs a throttle in front of a queue that finishes capacity starts a tick, and
// returns how many it admitted.
func pour(t *throttle, queue *int, perTick, capacity, ticks int) (admitted int) {
	for range ticks {
		delay := tick * time.Duration(*queue) / time.Duration(capacity)
		for range perTick {
			if t.admit(delay) {
				admitted++
				*queue++
			}
		}
		*queue = max(0, *queue-capacity)
		t.tick(delay > busyDelay)
	}
	return admitted
}

func TestThrottleFindsTheCapacityAndLetsGoAgain(t *testing.T) {
	var th throttle
	queue := 0
	require.Equal(t, 80*50, pour(&th, &queue, 80, 100, 50), "below capacity nothing is refused")

	pour(&th, &queue, 300, 100, 100)
	require.InDelta(t, 95*200, pour(&th, &queue, 300, 100, 200), 6*200, "overloaded, it keeps the group busy")
	require.Less(t, queue, 200, "without a long queue")

	pour(&th, &queue, 20, 100, 30)
	require.Equal(t, 400, pour(&th, &queue, 400, 1000, 1), "once the overload is over, a burst is welcome")
}

func TestAHiccupRefusesNoStart(t *testing.T) {
	var th throttle
	require.True(t, th.admit(burstDelay))
	require.False(t, th.admit(burstDelay+1))
}
