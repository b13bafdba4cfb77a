package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func passed(s *Shedder, shard uint64, now time.Duration) (n int) {
	for range 1000 {
		if s.Judge(shard, 7, now) == "" {
			n++
		}
	}
	return n
}

func TestShedderFollowsAShardsRefusals(t *testing.T) {
	s := new(Shedder)
	now := time.Minute
	for range 500 {
		s.Refused(1, 7, "busy", now)
	}
	require.Greater(t, passed(s, 1, now), 800, "one batch of refusals counts as one")

	for range 100 {
		now += Tick
		s.Refused(1, 7, "busy", now)
	}
	require.InDelta(t, 1000*minShedShare, passed(s, 1, now), 2, "a few always get through, to find out")
	require.Equal(t, 1000, passed(s, 2, now), "other shards are not affected")
	for range 1000 {
		require.Empty(t, s.Judge(1, 8, now), "nor are other processes")
	}
	require.Equal(t, 1000, passed(s, 1, now+shedFor), "silence ends it")
}
