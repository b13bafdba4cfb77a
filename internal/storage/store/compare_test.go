package store

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func digestNow(t *testing.T, s *Store, span Span) uint64 {
	digest, err := s.DigestSpan(span, func() {})(func() {})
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
		finish := s.DigestSpan(span, func() {})
		write()
		require.NoError(t, frozen.Write())
		s.Finish(frozen)
		got, err := finish(func() {})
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
			s.Put(numbered(table, written[table]), make([]byte, ownFileBytes/9))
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
