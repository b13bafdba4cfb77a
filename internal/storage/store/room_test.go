package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// A smallDisk reports what its files leave of a size, and remembers the least of that.
type smallDisk struct {
	vfs.FS
	size      int64
	leastFree atomic.Int64
}

func newSmallDisk(size int64) *smallDisk {
	d := &smallDisk{FS: vfs.NewMem(), size: size}
	d.leastFree.Store(size)
	return d
}

func (d *smallDisk) used(path string) (bytes int64) {
	info, err := d.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path)
	for _, name := range names {
		bytes += d.used(d.PathJoin(path, name))
	}
	return bytes
}

func (d *smallDisk) free() int64 {
	free := d.size - d.used("/")
	d.leastFree.Store(min(free, d.leastFree.Load()))
	return free
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(0, d.free()))}, nil
}

// Remove sees the disk at its fullest, since a compaction ends with it.
func (d *smallDisk) Remove(name string) error {
	d.free()
	return d.FS.Remove(name)
}

func TestScatteredDeletionsGiveTheirSpaceBackWithoutFillingTheDisk(t *testing.T) {
	short.Skip(t)
	const rowBytes, rowCount, diskBytes = 32 << 10, 7000, 270 << 20
	for name, test := range map[string]struct {
		oneIn    int
		restarts bool
	}{
		"every other row":  {oneIn: 2},
		"every fourth row": {oneIn: 4},
		"across a restart": {oneIn: 2, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := newSmallDisk(diskBytes)
				s := open(t, disk)
				for n := range rowCount {
					s.Insert(numbered(plain, n), append(numbered(plain, n), noise(rowBytes)...))
					if n%1000 == 999 {
						checkpoint(t, s)
					}
				}
				before := disk.free()
				if test.restarts {
					s.disk.compactions.pause()
				}
				for n := 0; n < rowCount; n += test.oneIn {
					s.Delete(numbered(plain, n))
				}
				checkpoint(t, s)
				if test.restarts {
					require.NoError(t, s.Close())
					s = open(t, disk)
				}
				for range 40 {
					synctest.Wait()
					s.Idle()
					require.NoError(t, s.Health().Err)
					require.NotNil(t, s.Get(numbered(plain, rowCount-1)))
				}
				synctest.Wait()

				require.Greater(t, disk.leastFree.Load(), int64(diskBytes/20), "over half of the reserve was taken")
				require.Greater(t, disk.free()-before, int64(rowCount/test.oneIn*rowBytes*3/4))
				require.NoError(t, s.Close())
				s = open(t, disk)
				for n := range rowCount {
					if key := numbered(plain, n); n%test.oneIn == 0 {
						require.Nil(t, s.Get(key), n)
					} else {
						require.Equal(t, key, s.Get(key)[:len(key)])
					}
				}
			})
		})
	}
}

func TestCuttingFilesChangesNoRow(t *testing.T) {
	s := open(t, vfs.NewMem())
	s.disk.compactions.pause()
	after := func(n int) []byte { return append(numbered(plain, n), 0) }
	for n := range 10 {
		s.Put(numbered(plain, n), []byte("old"))
	}
	s.Put(after(3), []byte("at a cut"))
	s.Put(after(5), []byte("deleted at a cut"))
	checkpoint(t, s)
	s.Delete(numbered(plain, 1))
	s.Delete(after(5))
	s.Put(numbered(plain, 8), []byte("new"))
	checkpoint(t, s)

	divided, err := s.disk.cutAfter([][]byte{numbered(plain, 3), numbered(plain, 5)})
	require.NoError(t, err)
	require.True(t, divided)
	for range 2 {
		require.Nil(t, s.Get(numbered(plain, 1)))
		require.Nil(t, s.Get(after(5)))
		require.Equal(t, "at a cut", string(s.Get(after(3))))
		require.Equal(t, "old", string(s.Get(numbered(plain, 5))))
		require.Equal(t, "new", string(s.Get(numbered(plain, 8))))
		for scrub, more := s.Scrub(), true; more; {
			_, more, err = scrub.Next(func() {})
			require.NoError(t, err)
		}
		require.NoError(t, s.Close())
		s = open(t, s.disk.fs)
	}
}

func TestImportsShareTheRoomOfADisk(t *testing.T) {
	disk := newSmallDisk(100 << 20)
	opts := Options{FS: disk, Space: folder.NewAccount(disk, "/")}
	begin := func(dir string) *Import {
		i, err := NewImport(dir, opts)
		require.NoError(t, err)
		return i
	}
	first := begin("/first")
	second := begin("/second")
	require.NoError(t, first.Claim(60<<20, folder.BeyondReserve))
	require.ErrorIs(t, second.Claim(60<<20, folder.BeyondReserve), folder.ErrNoRoom)
	first.Abort()
	require.NoError(t, second.Claim(60<<20, folder.BeyondReserve))
}
