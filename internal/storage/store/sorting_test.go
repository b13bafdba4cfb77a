package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRowsAreSortedHoweverLongTheirKeysAreAlike(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for alike := range 60 {
		table := new(layer).newTable(plain, 0)
		keys := map[string]bool{}
		for range 3000 {
			key := append([]byte{plain}, make([]byte, alike)...)
			for range rng.IntN(12) {
				key = append(key, byte(rng.IntN(1<<rng.IntN(9))))
			}
			var p place
			p.find(table, key, hashKey(key))
			p.delete(key)
			keys[string(key)] = true
		}
		var got []string
		for _, e := range table.sorted(func(rowID, cell) bool { return true }, func() {}) {
			got = append(got, string(table.cell(e.row).key()))
		}
		require.Equal(t, slices.Sorted(maps.Keys(keys)), got)
	}
}

func TestAFrozenTableIsOrderedOnlyWhenScannedAndItsCellsStayAsTheyAre(t *testing.T) {
	s := open(t, vfs.NewMem())
	s.Insert(numbered(queue, 2), []byte("gone"))
	s.Delete(numbered(queue, 2))
	s.Insert(numbered(queue, 3), []byte("last")) // It reuses the cell, which now waits twice.
	s.Insert(numbered(queue, 1), []byte("first"))
	s.Freeze(Position{1, 1})
	require.Empty(t, s.frozen.tables[queue].order.pages)

	before := slices.Concat(s.frozen.arena.chunks...)
	var values []string
	s.Scan([]byte{queue}, nil, func(_, value []byte) bool {
		values = append(values, string(value))
		return true
	})
	require.Equal(t, []string{"first", "last"}, values)
	require.Equal(t, before, slices.Concat(s.frozen.arena.chunks...))
}
