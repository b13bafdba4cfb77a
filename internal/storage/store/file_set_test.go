package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

const filteredRows = 20_000

// interleaved gives a store the even rows, in checkpoints that all overlap.
func interleaved(t *testing.T, s *Store, checkpoints int) {
	for c := range checkpoints {
		for i := c; i < filteredRows; i += checkpoints {
			s.Put(numbered(plain, 2*i), []byte("row"))
		}
		checkpoint(t, s)
		synctest.Wait()
	}
}

// readAll checks the rows and those between, and returns for how many of the latter a file was searched.
func readAll(t *testing.T, s *Store) (asked int) {
	for i := range filteredRows {
		before := s.DiskReads()
		require.Nil(t, s.Get(numbered(plain, 2*i+1)))
		asked += s.DiskReads() - before
		require.NotNil(t, s.Get(numbered(plain, 2*i)))
	}
	return asked
}

func TestMissesSeldomSearchAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		interleaved(t, s, 4)
		require.Less(t, readAll(t, s), filteredRows/100)
	})
}

func TestRowsThatAreFoundTakeNoRoomForFilters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		interleaved(t, s, 2)
		const inOlderFile, inNewerFile = 100, 102
		require.NotNil(t, s.Get(numbered(plain, inNewerFile)))
		require.EqualValues(t, ownCacheBytes/2, s.files.cache.filters.budget.Load())

		require.NotNil(t, s.Get(numbered(plain, inOlderFile)))
		files := slices.Concat(s.files.sublevels(plain)...)
		require.Len(t, files, 2)
		slices.SortFunc(files, func(a, b sublevelFile) int { return a.age - b.age })
		require.NotNil(t, files[0].filter.Load(), "the newer file was searched in vain")
		require.Nil(t, files[1].filter.Load())
	})
}

func TestTheFilterCacheFollowsACompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		interleaved(t, s, 2)
		require.NoError(t, s.files.list())
		require.NoError(t, s.disk.db.Compact(t.Context(), []byte{plain}, []byte{plain + 1}, false))
		synctest.Wait()
		require.Less(t, readAll(t, s), filteredRows/100)
	})
}

func TestFiltersKeepToTheirBudgetAndGiveItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = filteredRows * 3 / 2 // for one filter of the two
		cache := NewCache(2 * budget)
		defer cache.Close()
		s, err := Open(testDir, Options{FS: vfs.NewMem(), Cache: cache})
		require.NoError(t, err)
		interleaved(t, s, 2)
		readAll(t, s)
		require.InDelta(t, budget-filteredRows, cache.filters.budget.Load(), lineBytes)
		require.NoError(t, s.Close())
		require.EqualValues(t, budget, cache.filters.budget.Load())
	})
}

func TestMissesSeldomSearchAFileOnceFiltersOutgrowTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		s.files.cache.filters.budget.Store(1)
		interleaved(t, s, 4)
		require.Less(t, readAll(t, s), filteredRows/100)
		require.Len(t, s.files.opened, 4)
		var handles []*fileHandle
		for _, f := range s.files.opened {
			handles = append(handles, f.handle)
		}

		require.NoError(t, s.disk.db.Compact(t.Context(), []byte{plain}, []byte{plain + 1}, false))
		synctest.Wait()
		s.Idle()
		require.Empty(t, s.files.opened)
		for _, h := range handles {
			require.Zero(t, h.users.Load(), "a replaced file is still open")
		}
		require.Less(t, readAll(t, s), filteredRows/100, "after the files were replaced")
	})
}

func TestFilesStayOpenWhileReadsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		interleaved(t, s, 2)
		readAll(t, s)
		s.Put(numbered(queue, 1), []byte("row"))
		checkpoint(t, s)
		require.NoError(t, s.files.list())
		s.Idle()
		require.Len(t, s.files.opened, 2)
		s.Idle()
		require.Empty(t, s.files.opened)
	})
}

func TestTheFiltersInUseTakeTheMemoryOfOthersInAnyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = filteredRows * 5 / 2 // for the filters of one store
		cache := NewCache(2 * budget)
		defer cache.Close()
		var stores [2]*Store
		for i := range stores {
			s, err := Open(testDir, Options{FS: vfs.NewMem(), Cache: cache})
			require.NoError(t, err)
			defer s.Close()
			interleaved(t, s, 2)
			stores[i] = s
		}
		inMemory := func(s *Store) (count int) {
			for _, f := range slices.Concat(s.files.sublevels(plain)...) {
				if f.filter.Load().inMemory() != nil {
					count++
				}
			}
			return count
		}
		for _, busy := range []int{0, 1, 0} {
			require.Less(t, readAll(t, stores[busy]), filteredRows/100)
			require.Equal(t, 2, inMemory(stores[busy]))
			require.Zero(t, inMemory(stores[1-busy]))
			require.GreaterOrEqual(t, cache.filters.budget.Load(), int64(0))
		}

		// A miss that the filters in memory settle reads no file.
		s := stores[0]
		settled := 0
		for i := range filteredRows - 1 {
			s.files.inUse = false
			require.Nil(t, s.Get(numbered(plain, 2*i+1)))
			if !s.files.inUse {
				settled++
			}
		}
		require.Greater(t, settled, filteredRows*99/100)
	})
}

func TestAFilterThatIsDamagedAfterItWasPagedHidesNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, fs)
		s.files.cache.filters.budget.Store(0)
		interleaved(t, s, 1)
		readAll(t, s)
		f := s.files.files[0]
		paged := f.filter.Load()
		require.NotEmpty(t, paged.sums)
		clear(fileBytes(t, fs, fs.PathBase(f.path))[paged.offset:][:paged.bytes])
		s.Idle()
		require.GreaterOrEqual(t, readAll(t, s), filteredRows-1, "a damaged page rules nothing out")
	})
}

// A release that read them differently would miss rows that are there.
func TestFiltersNeverChange(t *testing.T) {
	var w filterWriter
	w.AddKey([]byte("order-17"))
	const stored = "0000000020000000000000000000001008000000000000000000100000000000" +
		"0000000020000000000000000000002000000000000000800000000000400000"
	require.Equal(t, stored, fmt.Sprintf("%x", w.Finish(nil)))
}

func TestADamagedFilterHidesNoRow(t *testing.T) {
	short.Skip(t)
	want := generation("old", 8, 4)
	start := storeWith(t, want).CrashClone(vfs.CrashCloneCfg{})
	name := names(t, start, testDir, ".sst")[0]
	for at := range fileBytes(t, start, name) {
		fs := start.CrashClone(vfs.CrashCloneCfg{})
		fileBytes(t, fs, name)[at] ^= 0xFF
		s, err := Open(testDir, Options{FS: fs})
		if err == nil {
			err = failureOf(func() {
				for key, value := range want {
					require.Nil(t, s.Get([]byte(key+"?")))
					require.Equal(t, value, string(s.Get([]byte(key))), "byte %d", at)
				}
			})
			require.NoError(t, s.Close())
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "byte %d", at)
		}
	}
}

func TestPointReadsKeepNoMoreFilesOpenThanTheNodeHasRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewCacheWithin(1<<20, 4)
		defer cache.Close()
		s, err := Open(testDir, Options{FS: vfs.NewMem(), Cache: cache})
		require.NoError(t, err)
		interleaved(t, s, 4)
		readAll(t, s)
		require.Len(t, s.files.opened, 2)
		require.NoError(t, s.Close())
		require.EqualValues(t, 2, cache.spareFiles.Load())
	})
}
