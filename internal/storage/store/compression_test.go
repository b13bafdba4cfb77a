package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type sparingPacer struct {
	unpaced
	hasTime bool
}

func (p sparingPacer) HasTimeToSpare() bool { return p.hasTime }

func TestFilesAreCompressedIfTheyLastOrIfThereIsTime(t *testing.T) {
	const rows = 1000
	value := bytes.Repeat([]byte(`{"port":"Rotterdam"}`), 50)
	for _, hasTime := range []bool{false, true} {
		s, err := Open(testDir, Options{FS: vfs.NewMem(), Pacer: sparingPacer{hasTime: hasTime}})
		require.NoError(t, err)
		isCompressed := func() bool {
			size, err := s.disk.db.EstimateDiskUsage([]byte{plain}, []byte{plain + 1})
			require.NoError(t, err)
			return int(size) < rows*len(value)/2
		}
		for range 2 {
			for n := range rows {
				s.Put(numbered(plain, n), value)
			}
			checkpoint(t, s)
		}
		require.Equal(t, hasTime, isCompressed())
		require.NoError(t, s.disk.db.Compact(t.Context(), []byte{plain}, []byte{plain + 1}, false))
		require.True(t, isCompressed())
		require.Equal(t, value, s.read(numbered(plain, 1)))
		require.NoError(t, s.Close())
	}
}
