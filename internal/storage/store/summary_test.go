package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNoRowIsHiddenByASummaryOrByAnEarlierRead(t *testing.T) {
	const keys = 4 * manyMisses
	rng := rand.New(rand.NewPCG(1, 1))
	s := open(t, vfs.NewMem())
	want := map[int][]byte{}
	use := func(times int) {
		for range times {
			n := rng.IntN(keys)
			require.Equal(t, want[n], s.Get(numbered(plain, n)))
			switch rng.IntN(12) {
			case 0:
				want[n] = numbered(plain, rng.IntN(keys))
				s.Put(numbered(plain, n), want[n])
			case 1, 2:
				delete(want, n)
				s.Delete(numbered(plain, n))
			}
		}
	}
	summarized := 0
	for round := range uint64(30) {
		use(rng.IntN(3 * manyMisses))
		c := s.Freeze(Position{round + 1, 1})
		use(100)
		require.NoError(t, c.Write())
		use(100)
		s.Finish(c)
		for range rng.IntN(2) {
			s.Idle()
		}
		if s.files.summaries[plain] != nil {
			summarized++
		}
	}
	require.InDelta(t, 15, summarized, 10, "both ways are to be tried")
}

func TestALargeTableGetsNoSummary(t *testing.T) {
	s := open(t, vfs.NewMem())
	for n := range manyMisses {
		require.Nil(t, s.Get(numbered(plain, n)))
		s.Insert(numbered(plain, n), noise(2*summarizedBytes/manyMisses))
	}
	checkpoint(t, s)
	require.Nil(t, s.files.summaries[plain])
}
