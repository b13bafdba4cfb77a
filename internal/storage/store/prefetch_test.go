package store

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// prefetchCountingFS counts the bytes that the kernel is asked to fetch in advance.
type prefetchCountingFS struct {
	vfs.FS
	bytes *atomic.Int64
}

func (fs prefetchCountingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	if slices.Contains(opts, vfs.SequentialReadsOption) {
		info, _ := file.Stat()
		fs.bytes.Add(info.Size())
	}
	return prefetchCountingFile{file, fs.bytes}, nil
}

type prefetchCountingFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (f prefetchCountingFile) Prefetch(_, length int64) error {
	f.bytes.Add(length)
	return nil
}

func TestAScanIsPrefetchedAndScatteredRowsAreNot(t *testing.T) {
	const rows, rowBytes = 20_000, 800
	prefetchedBy := func(read func(*Store)) int64 {
		fs := prefetchCountingFS{vfs.NewMem(), new(atomic.Int64)}
		s, err := Open(testDir, Options{FS: fs})
		require.NoError(t, err)
		for i := range rows {
			s.Put(numbered(plain, i), noise(rowBytes))
		}
		checkpoint(t, s)
		require.NoError(t, s.Close())
		s = open(t, fs)
		fs.bytes.Store(0)
		read(s)
		return fs.bytes.Load()
	}
	scattered := prefetchedBy(func(s *Store) {
		rng := rand.New(rand.NewPCG(1, 1))
		for i := 0; i < rows; i += 1 + rng.IntN(64) {
			require.NotNil(t, s.Get(numbered(plain, i)))
		}
	})
	scanned := prefetchedBy(func(s *Store) {
		s.Scan([]byte{plain}, nil, func(_, _ []byte) bool { return true })
	})
	dense := prefetchedBy(func(s *Store) {
		for i := 0; i < rows; i += 15 {
			require.NotNil(t, s.Get(numbered(plain, i)))
		}
	})
	require.Greater(t, dense, int64(rows*rowBytes/2), "rows that are a block or two apart are as good as a scan")
	require.Less(t, scattered, int64(rows*rowBytes/20))
	require.Greater(t, scanned, int64(rows*rowBytes*9/10))
}
