package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestALookaheadTakesAnyRowsAndReadsNoFile(t *testing.T) {
	s := open(t, vfs.NewMem())
	onDisk := numbered(plain, 1)
	inMemory := numbered(plain, 2)
	absent := numbered(plain, 3)
	inNoTable := numbered(plain+1, 1)
	s.Put(onDisk, []byte("old"))
	checkpoint(t, s)
	s.Put(inMemory, []byte("new"))
	dirty := s.DirtyBytes()

	ahead := s.Lookahead()
	for range MostAhead {
		for _, key := range [][]byte{onDisk, inMemory, absent, inNoTable} {
			ahead.Add(key, 60_000)
		}
	}
	ahead.Fetch()

	require.Zero(t, s.DiskReads())
	require.Equal(t, dirty, s.DirtyBytes())
	require.Equal(t, "old", string(s.Get(onDisk)))
	require.Equal(t, "new", string(s.Get(inMemory)))
}
