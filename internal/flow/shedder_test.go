package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func passed(s *Shedder, shard uint64, now time.Duration) (n int) {
	for range 1000 {
		if !s.Judge(shard, 7, now).Refuses() {
			n++
		}
	}
	return n
}

func TestShedderFollowsAShardsRefusals(t *testing.T) {
	s := new(Shedder)
	now := time.Minute
	for range 500 {
		s.Refused(1, 7, OverShare, 1, now)
	}
	require.Greater(t, passed(s, 1, now), 490, "one batch of refusals counts as one")

	for range 100 {
		now += Tick
		s.Refused(1, 7, OverShare, 1, now)
	}
	now += 3 * shedPausePerNode / 2
	require.InDelta(t, 1000*minShedShare, passed(s, 1, now), 2, "a few always get through, to find out")
	require.Equal(t, 1000, passed(s, 2, now), "other shards are not affected")
	for range 1000 {
		require.Empty(t, s.Judge(1, 8, now), "nor are other processes")
	}
	require.Equal(t, 1000, passed(s, 1, now+shedFor), "silence ends it")
}

// offerThroughShedders has some nodes offer a shard 2,240 starts a second, as under overload on 400 machines. It returns
// the share of the shard's capacity that was used, and how many starts a second the shard itself had to refuse.
func offerThroughShedders(nodes int, capacity func(time.Duration) float64) (used, refused float64) {
	const offered, seconds, answerAfter = 2240, 24, 100
	random := rand.New(rand.NewPCG(1, 2))
	shedders := make([]Shedder, nodes)
	refusedAt := map[int]*Shedder{}
	var credit, taken, room float64
	for i := range offered * seconds {
		now := time.Minute + time.Duration(i)*time.Second/offered
		room += capacity(now) / offered
		credit = min(credit+capacity(now)/offered, capacity(now)/2)
		if s := refusedAt[i-answerAfter]; s != nil {
			s.Refused(1, 7, OverShare, nodes, now)
		}
		switch s := &shedders[random.IntN(nodes)]; {
		case s.Judge(1, 7, now).Refuses():
		case credit >= 1:
			credit--
			taken++
		default:
			refusedAt[i] = s
		}
	}
	return taken / room, float64(len(refusedAt)) / seconds
}

func TestAShardRefusesFewStartsItselfInAClusterOfAnySize(t *testing.T) {
	for _, nodes := range []int{3, 12, 100, 400, 1000} {
		for _, capacity := range []float64{100, 700, 1500} {
			used, refused := offerThroughShedders(nodes, func(time.Duration) float64 { return capacity })
			require.Greater(t, used, 0.97, "%d nodes, capacity %v", nodes, capacity)
			require.Less(t, refused, 750.0, "%d nodes, capacity %v", nodes, capacity)
		}
	}
}

func TestAShardThatRefusesInBurstsIsNotStarvedInBetween(t *testing.T) {
	used, _ := offerThroughShedders(12, func(now time.Duration) float64 {
		if now%time.Second < 700*time.Millisecond {
			return 1800
		}
		return 0
	})
	require.Greater(t, used, 0.8)
}
