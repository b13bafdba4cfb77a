package api

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPercentilesOfMergedRunsAreWithinTheStatedError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for scale := range 44 {
		var parts [3]Runs
		durations := make([]int64, 1+random.IntN(500))
		for n := range durations {
			durations[n] = random.Int64N(1 << scale)
			parts[n%len(parts)].AddCompleted(uint64(durations[n]))
		}
		parts[0].Add(&parts[1])
		parts[0].Add(&parts[2])
		slices.Sort(durations)
		for _, percent := range []int{1, 50, 95, 99, 100} {
			exact := durations[(len(durations)*percent+99)/100-1]
			require.InDelta(t, exact, parts[0].Percentile(uint64(percent)), 0.016*float64(exact))
		}
	}
}

func TestTheGroupsThatAnAnswerKeepsLackNothing(t *testing.T) {
	const parts, groups = 3, MaxStatisticsGroups + 500
	random := rand.New(rand.NewPCG(1, 2))
	one := new(Runs)
	one.AddCompleted(7)
	all := &Statistics{Total: new(Runs)}
	for range parts {
		part := &Statistics{Total: new(Runs)}
		for _, number := range random.Perm(groups) {
			part.AddToGroup(int64(number), "", one)
			part.Total.Add(one)
		}
		all.Add(part)
	}
	require.Len(t, all.Groups, MaxStatisticsGroups)
	for _, g := range all.Groups {
		require.EqualValues(t, parts, g.Runs.Completed)
	}
	require.Equal(t, []uint64{parts * 500}, all.Others().Counts)
}
