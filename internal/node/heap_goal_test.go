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
		needed, _ := policy.next(collection{live: live * mib, scanned: scanned * mib, at: now}, standardHeap)
		return needed / mib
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
	require.Equal(t, 400, withinTouched(goal, goal, live, 100), "there is always some headroom")
	require.Equal(t, 480, withinTouched(goal, goal, live, 520))
	require.Equal(t, goal, withinTouched(goal, goal, live, goal+goal/fragmentationDivisor))
	const ample = 1200
	require.Equal(t, 400, withinTouched(goal, ample, live, 100), "an ample headroom is never taken untouched")
	require.Equal(t, 960, withinTouched(goal, ample, live, 1040))
	require.Equal(t, ample, withinTouched(goal, ample, live, 2000))
}

func TestOnlyABusyNodeTakesAnAmpleHeadroomAndWithinItsLimit(t *testing.T) {
	const mb = 1_000_000
	ampleFor := func(live, perSecond int) int {
		var policy heapGoalPolicy
		var ample int
		for second := range 3 {
			_, ample = policy.next(collection{live * mb, 5 * mb, second * perSecond * mb, time.Unix(int64(second), 0)}, 1000*mb)
		}
		return ample / mb
	}
	require.Equal(t, 200+160, ampleFor(200, 1), "a quiet node has what it needs")
	require.Equal(t, 200+300, ampleFor(200, 30))
	require.Equal(t, 200+640, ampleFor(200, 500))
	require.Equal(t, 20+80, ampleFor(20, 500), "garbage alone does not make a small heap large")
	require.Equal(t, 850, ampleFor(500, 500))
	require.Equal(t, 800+160, ampleFor(800, 500), "it is never less than what is needed")
}
