package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAnUncachedFileHasAllItsBytes(t *testing.T) {
	for _, size := range []int{0, 1, uncachedWriteBytes, 3*uncachedWriteBytes + 5} {
		for _, piece := range []int{1000, 2*uncachedWriteBytes + 1} {
			path := filepath.Join(t.TempDir(), "file")
			plain, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			file := newUncachedFile(plain, func() {})
			want := noise(size)
			for p := range slices.Chunk(want, piece) {
				n, err := file.Write(p)
				require.NoError(t, err)
				require.Equal(t, len(p), n)
			}
			require.NoError(t, file.Sync())
			require.NoError(t, file.Close())
			got, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, slices.Equal(want, got), "%d bytes in pieces of %d", size, piece)
		}
	}
}

func TestRowsThatPassTheCacheByAreReadBack(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer s.Close()
	want := rows{}
	for round := range 2 {
		for n := range 2000 {
			key := numbered(plain, 2000*round+n)
			want[string(key)] = string(noise(1000))
			s.Insert(key, []byte(want[string(key)]))
		}
		c := s.Freeze(Position{uint64(round + 1), 1})
		c.SparePageCache()
		require.NoError(t, c.Write())
		s.Finish(c)
	}
	require.Equal(t, want, contents(s))
}
