package jobs

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

func TestAJobWithoutPriorityOrKeyHasTheRowOfEarlierReleases(t *testing.T) {
	place := state.JobPosition{Since: 1_800_000_000_000, Key: keys.New(7, 3)}
	require.Equal(t, rows.In(rows.TableJob).Text("pack").Time(place.Since).Number(keys.Age(place.Key)), jobKey("pack", place))
}

func TestRowsAreInTheOrderOfTheirPlaces(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	draw := func() state.JobPosition {
		line := state.JobLine{Priority: []int32{math.MinInt32, -1, 0, 0, 1, math.MaxInt32}[dice.IntN(6)], Group: []uint64{0, 1, math.MaxInt64}[dice.IntN(3)]}
		return state.JobPosition{Since: 2 + dice.Int64N(3)<<40, Key: keys.New(dice.Uint32N(3), 1+dice.Uint64N(3)), JobLine: line}
	}
	for range 10_000 {
		p := draw()
		q := draw()
		require.Equal(t, p, placeIn(appendPlace(nil, p)))
		require.Equal(t, p.Compare(q), bytes.Compare(jobKey("pack", p), jobKey("pack", q)), "%v and %v", p, q)
		require.Positive(t, p.Compare(state.JobPosition{}))
		require.Negative(t, p.Compare(state.EndOfJobs))
		require.False(t, p.Priority > q.Priority && p.Compare(q) > 0)
	}
}
