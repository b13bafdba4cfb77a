package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shed offers a shard 1,000 starts a second, of which it takes some share, and returns the share that the shedder passed on.
func shed(s *Shedder, taken float64, from, until time.Duration) float64 {
	var passed, credit float64
	for now := from; now < until; now += ms {
		credit = min(credit+taken, 10)
		if s.Judge(1, 7, now).Refuses() {
			continue
		}
		passed++
		if credit >= 1 {
			credit--
		} else {
			s.Refused(1, 7, OverShare, 3, now)
		}
	}
	return passed / float64((until-from)/ms)
}

func TestAShedderRefusesNothingForAShardThatRefusesAFew(t *testing.T) {
	for _, taken := range []float64{0.99, 0.9, 0.75} {
		require.EqualValues(t, 1, shed(new(Shedder), taken, 0, 10*time.Second), taken)
	}
}

func TestShedderFollowsAShardsRefusals(t *testing.T) {
	s := new(Shedder)
	for range 500 {
		s.Refused(1, 7, OverShare, 1, 0)
	}
	require.EqualValues(t, 1, shed(s, 1, 0, time.Second), "one batch of refusals sheds nothing")

	shed(s, 0, time.Second, 5*time.Second)
	require.InDelta(t, minShedShare, shed(s, 0, 5*time.Second, 10*time.Second), 0.005, "a few always get through, to find out")
	for range 1000 {
		require.Empty(t, s.Judge(2, 7, 10*time.Second), "other shards are not affected")
		require.Empty(t, s.Judge(1, 8, 10*time.Second), "nor are other processes")
	}
	require.EqualValues(t, 1, shed(s, 1, 10*time.Second+shedFor, 12*time.Second), "silence ends it")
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
