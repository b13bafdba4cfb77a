package store

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func digestNow(t *testing.T, s *Store, span Span) uint64 {
	digester := s.BeginDigest(span)
	for digester.Step() {
	}
	digest, err := digester.Finish(func() {})
	require.NoError(t, err)
	return digest.Sum
}

// The store has rows on the disk, in an outstanding checkpoint and in memory, and goes on changing.
func TestASpansDigestIsThatOfItsRowsAtTheTimeOfTheCall(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	s := open(t, vfs.NewMem())
	write := func() {
		for range rng.IntN(100) {
			writeAtRandom(s, rng, 60)
		}
	}
	for round := range uint64(30) {
		write()
		frozen := s.Freeze(Position{round + 1, 1})
		write()
		span := Span{numbered(plain, rng.IntN(30)), numbered([]byte{plain, queue}[rng.IntN(2)], 30+rng.IntN(30))}
		want := rows{}
		for key, value := range contents(s) {
			if span.has([]byte(key)) {
				want[key] = value
			}
		}
		digester := s.BeginDigest(span)
		write()
		for digester.Step() {
		}
		write()
		require.NoError(t, frozen.Write())
		s.Finish(frozen)
		got, err := digester.Finish(func() {})
		require.NoError(t, err)
		require.Equal(t, digestOf(t, want), got.Sum)
	}
}

// Between the steps, rows are inserted, deleted and moved to larger cells, and a checkpoint begins.
func TestALargeLayerIsDigestedInStepsWhileItChanges(t *testing.T) {
	const keys = 8 * rowsPerStep
	rng := rand.New(rand.NewPCG(3, 4))
	s := open(t, vfs.NewMem())
	write := func(rows int) {
		for range rows {
			writeAtRandom(s, rng, keys)
		}
	}
	for round := range 4 {
		write(2 * keys)
		want := contents(s)
		digester := s.BeginDigest(Replicated)
		steps := 0
		for ; digester.Step(); steps++ {
			write(rowsPerStep)
			if steps == 3*round+3 {
				checkpoint(t, s)
			}
		}
		require.Greater(t, steps, 4)
		got, err := digester.Finish(func() {})
		require.NoError(t, err)
		require.Equal(t, digestOf(t, want), got.Sum)
	}
}

func TestADigestLeavesOutLocalRowsAndThoseThatASplitHides(t *testing.T) {
	s := open(t, storeWith(t, rows{"\x01kept": "1", "\x01other": "2", "\x81local": "3"}))
	s.Confine(1, func(key, _ []byte) bool { return string(key) == "\x01kept" })
	want := digestOf(t, rows{"\x01kept": "1"})
	require.Equal(t, want, digestNow(t, s, Replicated))
	require.False(t, s.Purge(100))
	require.Equal(t, want, digestNow(t, s, Replicated))
}

func TestASweepReachesEveryRowThoughAnEarlierTableOutgrowsIt(t *testing.T) {
	s := open(t, vfs.NewMem())
	written := map[byte]int{}
	addFile := func(table byte) {
		for range 10 {
			s.Put(numbered(table, written[table]), noise(ownFileBytes/9))
			written[table]++
		}
		checkpoint(t, s)
	}
	for range 4 {
		addFile(plain)
		addFile(queue)
	}
	unvisited := contents(s)
	for range 20 {
		span := s.NextSpan(ownFileBytes)
		require.False(t, span.Covers(Replicated))
		maps.DeleteFunc(unvisited, func(key, _ string) bool { return span.has([]byte(key)) })
		s.MarkCompared(span)
		addFile(plain)
		addFile(plain)
	}
	require.Zero(t, len(unvisited))
}
