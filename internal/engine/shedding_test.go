package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func passed(s *shedder, shard uint64, now time.Duration) (n int) {
	for range 1000 {
		if s.refusal(shard, now) == "" {
			n++
		}
	}
	return n
}

func TestShedderFollowsAShardsRefusals(t *testing.T) {
	s := &shedder{shards: map[uint64]*shedding{}}
	now := time.Minute
	for range 500 {
		s.refused(1, "busy", now)
	}
	require.Greater(t, passed(s, 1, now), 800, "one batch of refusals counts as one")

	for range 100 {
		now += 2 * cutEvery
		s.refused(1, "busy", now)
	}
	require.InDelta(t, 1000*minShare, passed(s, 1, now), 2, "a few always get through, to find out")
	require.Equal(t, 1000, passed(s, 2, now), "other shards are not affected")
	require.Equal(t, 1000, passed(s, 1, now+shedFor), "silence ends it")
}
