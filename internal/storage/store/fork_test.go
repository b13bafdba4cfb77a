package store

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fork returns an open copy of s, in the same file system.
func fork(t *testing.T, s *Store, at Position) *Store {
	opts := Options{FS: s.disk.fs}
	copied, err := s.Fork(at, ".fork", "successor", opts)
	require.NoError(t, err)
	require.NoError(t, copied.Install())
	successor, err := Open("successor", opts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, successor.Close()) })
	return successor
}

func TestAForkHasTheRowsOnDiskInACheckpointAndInMemory(t *testing.T) {
	s := open(t, vfs.NewMem())
	want := rows{}
	write := func(n int) {
		want[string(numbered(1, n))] = "row"
		s.Put(numbered(1, n), []byte("row"))
	}
	write(1)
	checkpoint(t, s)
	write(2)
	queued := s.Freeze(Position{5, 1})
	write(3)

	successor := fork(t, s, Position{9, 2})
	require.Equal(t, Position{9, 2}, successor.Durable())
	require.Equal(t, want, contents(successor))
	require.NoError(t, queued.Write(), "its own goroutine gets to it at last")
	s.Finish(queued)
	require.Equal(t, Position{9, 2}, s.Durable())
}

func TestAStoreThatWasOnlyOpenedCanBeForked(t *testing.T) {
	want := generation("old", 30, 10)
	s := open(t, storeWith(t, want))
	require.Equal(t, want, contents(fork(t, s, s.Durable())))
}

func TestAConfinedStoreActsAlikeBeforeAndAfterItsPurge(t *testing.T) {
	all := rows{}
	tables := []byte{1, Ordered | 1, Local | 1}
	for n := range 300 {
		all[string(numbered(tables[n%3], n))] = "row"
	}
	even := func(key, _ []byte) bool { return key[len(key)-1]%2 == 0 }
	kept := maps.Clone(all)
	maps.DeleteFunc(kept, func(key, _ string) bool { return key[0] < Local && !even([]byte(key), nil) })
	requireKept := func(s *Store) {
		found := rows{}
		for _, table := range tables {
			s.Scan([]byte{table}, nil, func(key, value []byte) bool {
				found[string(key)] = string(value)
				return true
			})
		}
		require.Equal(t, kept, found)
		for key := range all {
			require.Equal(t, kept[key], string(s.Get([]byte(key))))
		}
		digest, err := s.Digest()()
		require.NoError(t, err)
		require.Equal(t, digestOf(t, kept), digest)
	}

	fs := storeWith(t, all)
	for more := true; more; {
		s := open(t, fs)
		s.Confine(7, even)
		requireKept(s)
		more = s.Purge(70)
		requireKept(s)
		checkpoint(t, s)
		require.NoError(t, s.Close())
	}
	requireKept(open(t, fs))
}
