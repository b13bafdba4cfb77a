package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCheckpointsAndCompactionsCompressTheirFiles(t *testing.T) {
	const rows = 1000
	value := bytes.Repeat([]byte(`{"port":"Rotterdam"}`), 50)
	s := open(t, vfs.NewMem())
	size := func() int {
		size, err := s.disk.db.EstimateDiskUsage([]byte{plain}, []byte{plain + 1})
		require.NoError(t, err)
		return int(size)
	}
	for range 2 {
		for n := range rows {
			s.Put(numbered(plain, n), value)
		}
		checkpoint(t, s)
	}
	require.Less(t, size(), rows*len(value)/2)
	require.NoError(t, s.disk.db.Compact(t.Context(), []byte{plain}, []byte{plain + 1}, false))
	require.Less(t, size(), rows*len(value)/4)
	require.Equal(t, value, s.read(numbered(plain, 1)))
}
