package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheHeapGoalIsSteadyWhileCheckpointsComeAndGo(t *testing.T) {
	const mib = 1 << 20
	var policy heapGoalPolicy
	now := time.Unix(0, 0)
	collect := func(live, scanned int) int {
		now = now.Add(5 * time.Second)
		return policy.next(live*mib, scanned*mib, now) / mib
	}
	require.Equal(t, 20, collect(10, 4), "a small heap doubles")
	require.Equal(t, 300+4*headroomPerScannedByte, collect(300, 4), "rows earn no headroom")
	for range 20 {
		for _, live := range []int{120, 200, 300} {
			require.Equal(t, 300+4*headroomPerScannedByte, collect(live, 4))
		}
	}
	for range 3 {
		collect(280, 4)
		collect(120, 4)
	}
	require.Equal(t, 280+4*headroomPerScannedByte, collect(120, 4), "the goal falls only to the next peak")
	require.Equal(t, 600, collect(300, 100), "pointers do")
	for range holdGoalFor / (5 * time.Second) {
		collect(20, 4)
	}
	require.Equal(t, 40, collect(20, 4), "memory that is no longer needed goes back")
}

func TestTheHeapGoalFollowsTheMemoryThatHasBeenTouched(t *testing.T) {
	const goal, live = 700, 300
	require.Equal(t, 400, withinTouched(goal, live, 100), "there is always some headroom")
	require.Equal(t, 480, withinTouched(goal, live, 520))
	require.Equal(t, goal, withinTouched(goal, live, goal+goal/fragmentationDivisor))
}
