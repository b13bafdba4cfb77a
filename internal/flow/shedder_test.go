package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A sheddingNode is offered a thousand starts a second.
type sheddingNode struct {
	Shedder
	now time.Duration
}

// passedIn returns how many starts of a process are passed on to a shard in some time.
func (n *sheddingNode) passedIn(d time.Duration, shard, process uint64) (passed int) {
	for end := n.now + d; n.now < end; n.now += ms {
		if n.Judge(shard, process, n.now) == "" {
			passed++
		}
	}
	return passed
}

// refusedFor has shard 1 refuse process 7 in each tick.
func (n *sheddingNode) refusedFor(d time.Duration) {
	for range d / Tick {
		n.passedIn(Tick, 1, 7)
		n.Refused(1, 7, "busy", n.now)
	}
}

func TestShedderFollowsAShardsRefusals(t *testing.T) {
	n := &sheddingNode{now: time.Minute}
	for range 500 {
		n.Refused(1, 7, "busy", n.now)
	}
	require.Equal(t, 100, n.passedIn(Tick, 1, 7), "one batch of refusals counts as one")

	n.refusedFor(20 * time.Second)
	require.InDelta(t, minShedLimit, n.passedIn(time.Second, 1, 7), 2, "a few always get through, to find out")
	require.Equal(t, 100, n.passedIn(Tick, 2, 7), "other shards are not affected")
	require.Equal(t, 100, n.passedIn(Tick, 1, 8), "nor are other processes")
	n.now += shedFor
	require.Equal(t, 1000, n.passedIn(time.Second, 1, 7), "silence ends it")
}

func TestShedderLetsTheExcessBackGradually(t *testing.T) {
	n := &sheddingNode{now: time.Minute}
	n.refusedFor(2 * time.Second)
	previous := n.passedIn(time.Second, 1, 7)
	for range 2 {
		passed := n.passedIn(time.Second, 1, 7)
		require.Greater(t, passed, previous)
		require.Less(t, passed, 2*previous)
		previous = passed
	}
}

func TestShedderRefusesNothingOnceTheLoadHasFallen(t *testing.T) {
	n := &sheddingNode{now: time.Minute}
	n.refusedFor(time.Second)
	for range 100 {
		n.now += 10 * ms
		require.Empty(t, n.Judge(1, 7, n.now))
	}
}
