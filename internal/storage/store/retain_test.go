package store

import (
	"hash/maphash"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// retaining returns a store that has taken some checkpoints amid shipments, each of which lives for two thirds of a period.
func retaining(t *testing.T, fs vfs.FS) *shipments {
	s := &shipments{Store: open(t, fs), gap: 1000, random: rand.NewChaCha8([32]byte{})}
	for n := range 12_000 {
		s.step(residents + n)
		if n%3000 == 2999 {
			checkpoint(t, s.Store)
		}
	}
	return s
}

func (s *Store) rowsOnDisk(t *testing.T, table byte) (sizes map[int]int) {
	it, err := s.disk.db.NewIter(tableBounds(table))
	require.NoError(t, err)
	defer it.Close()
	sizes = map[int]int{}
	for it.First(); it.Valid(); it.Next() {
		sizes[len(it.Value())]++
	}
	return sizes
}

func TestJournalsReachTheirTableOnlyOnceTheyHaveEnded(t *testing.T) {
	s := retaining(t, vfs.NewMem())
	sizes := s.rowsOnDisk(t, journals)
	require.Len(t, sizes, 1)
	require.Greater(t, sizes[950], 9000)
	require.Empty(t, s.rowsOnDisk(t, timers))
	require.Equal(t, map[int]int{56: 12_000}, s.rowsOnDisk(t, starts), "rows that never change are not retained")
}

func TestRetainedRowsSurviveALossOfPower(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := retaining(t, fs)
	want, err := s.Digest()()
	require.NoError(t, err)
	got, err := open(t, fs.CrashClone(vfs.CrashCloneCfg{})).Digest()()
	require.NoError(t, err)
	require.Equal(t, want, got)
}

// The sizes of files decide when a node scrubs and merges, so a simulated run repeats only if they do.
func TestWhatIsOnTheDiskDoesNotDependOnTheSeedOfTheHash(t *testing.T) {
	defer func(seed maphash.Seed) { hashSeed = seed }(hashSeed)
	var sum maphash.Hash
	written := func() uint64 {
		hashSeed = maphash.MakeSeed()
		it, err := retaining(t, vfs.NewMem()).disk.db.NewIter(nil)
		require.NoError(t, err)
		defer it.Close()
		sum.Reset()
		for it.First(); it.Valid(); it.Next() {
			sum.Write(it.Key())
			sum.Write(it.Value())
		}
		return sum.Sum64()
	}
	require.Equal(t, written(), written())
}

func TestNothingIsRetainedOnceTheWritesStop(t *testing.T) {
	s := retaining(t, vfs.NewMem())
	require.NotZero(t, s.DirtyBytes())
	checkpoint(t, s.Store)
	require.Zero(t, s.DirtyBytes())
	require.Equal(t, map[int]int{550: 1000, 850: 1000, 950: 10_000}, s.rowsOnDisk(t, journals))
	require.Equal(t, map[int]int{}, s.rowsOnDisk(t, lastTable))
}

func TestAForkRetainsNothing(t *testing.T) {
	fs := vfs.NewMem()
	s := retaining(t, fs)
	for n := range 1000 {
		s.step(residents + 12_000 + n)
	}
	fork, err := s.Fork(Position{9, 1}, ".fork", "data/successor", Options{FS: fs})
	require.NoError(t, err)
	require.NoError(t, fork.Install())
	successor, err := Open("data/successor", Options{FS: fs})
	require.NoError(t, err)
	defer successor.Close()
	require.Zero(t, successor.DirtyBytes())
	require.Len(t, successor.rowsOnDisk(t, journals), 3)
}

func TestLifespanClassesAreInOrder(t *testing.T) {
	for class := range int(lifespanClass(1<<32 - 1)) {
		require.EqualValues(t, class, lifespanClass(uint32(shortestOf(class))))
		require.EqualValues(t, class, lifespanClass(uint32(shortestOf(class+1)-1)))
	}
}
