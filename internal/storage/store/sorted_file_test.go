package store

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/storage/store/storetest"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// The rows lie in many overlapping files, under tombstones and dead ranges, while compactions replace those files, other
// goroutines read ahead, and neither the filters nor the blocks fit in memory.
func TestPointReadsGiveTheLatestRows(t *testing.T) {
	short.Skip(t)
	const keys = 6000
	for seed := range uint64(3) {
		rng := rand.New(rand.NewPCG(seed, 1))
		s := open(t, vfs.NewMem())
		s.files.cache.indexes = newBlockCache(0)
		s.files.cache.rows = newBlockCache(0)
		s.files.cache.filters.budget.Store(int64(seed) * keys)
		want := map[string][]byte{}
		anyKey := func() []byte { return numbered([]byte{plain, queue}[rng.IntN(2)], rng.IntN(keys)) }
		var readers sync.WaitGroup
		deadRanges := 0
		for round := range 40 {
			for range rng.IntN(keys) {
				key := anyKey()
				if rng.IntN(4) == 0 {
					s.Delete(key)
					delete(want, string(key))
				} else {
					want[string(key)] = noise(rng.IntN(maxDeadValue))
					s.Put(key, want[string(key)])
				}
			}
			from := rng.IntN(keys)
			for n := range 4 * minDeadRange {
				s.Delete(numbered(queue, from+n))
				delete(want, string(numbered(queue, from+n)))
			}
			checkpoint(t, s)
			if round%13 == 12 {
				readers.Go(func() { _ = s.disk.db.Compact(t.Context(), []byte{plain}, []byte{queue + 1}, false) })
			}
			for n := range 2000 {
				key := anyKey()
				if read := s.ReadAhead([][]byte{anyKey(), anyKey()}); read != nil && n%8 == 0 {
					readers.Go(read)
				}
				if n%500 == 0 {
					s.Idle()
				}
				got := s.Get(key)
				expected, exists := want[string(key)]
				require.True(t, exists == (got != nil) && bytes.Equal(expected, got), "seed %d, round %d, key %x", seed, round, key)
			}
			for _, f := range s.files.files {
				if l := f.layout.Load(); l != nil {
					deadRanges += len(l.deadRanges)
				}
			}
		}
		readers.Wait()
		require.Positive(t, deadRanges)
	}
}

func TestAColdRowTakesOneReadOfItsFile(t *testing.T) {
	const count, rowBytes = 20_000, 800
	disk := storetest.NewColdFS()
	s := open(t, disk)
	for i := range count {
		s.Put(numbered(plain, i), noise(rowBytes))
	}
	checkpoint(t, s)
	for i := 0; i < count; i += 100 {
		require.NotNil(t, s.Get(numbered(plain, i)))
	}
	require.Equal(t, 2, s.files.files[0].layout.Load().indexLevels)
	require.True(t, s.WaitsForDisk())

	before := disk.Waits()
	for i := 30; i < count; i += 100 {
		require.NotNil(t, s.Get(numbered(plain, i)))
	}
	require.Equal(t, count/100, disk.Waits()-before)

	before = disk.Waits()
	for i := 60; i < count; i += 100 {
		require.True(t, s.Expect(numbered(plain, i)))
		require.NotNil(t, s.Get(numbered(plain, i)))
		require.False(t, s.Expect(numbered(plain, i)))
	}
	require.Equal(t, before, disk.Waits(), "a row that was expected is in the page cache")
	s.Idle()
	s.Idle()
	require.False(t, s.WaitsForDisk())
}

func TestTheBlockCacheKeepsWhatIsUsedAndNeverMixesBlocksUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	c := newBlockCache(leastPages * cachePageBytes)
	blockOf := func(n uint64) []byte { return bytes.Repeat([]byte{byte(n), byte(n >> 8), 7}, int(1+n*37%7000)) }
	has := func(n uint64) bool {
		return c.use(blockID{1, n}, func(block []byte) { require.True(t, bytes.Equal(blockOf(n), block)) })
	}
	c.add(blockID{1, 0}, blockOf(0))
	for range 20_000 {
		if n := 1 + rng.Uint64N(1000); !has(n) {
			c.add(blockID{1, n}, blockOf(n))
		}
		require.True(t, has(0))
	}
	require.Less(t, len(c[0].blocks), 600)
}
