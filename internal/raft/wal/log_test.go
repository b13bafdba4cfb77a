package wal

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestBoundsAndSizeLimit(t *testing.T) {
	r := newRig(t)
	g := r.Group(1)
	require.Empty(t, allEntries(t, g))
	g.Reset(10, 1)
	r.commit()
	r.grow(1, 5)

	_, err := g.Term(9)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = g.Term(16)
	require.Equal(t, raft.ErrUnavailable, err)
	_, err = g.Entries(10, 12, math.MaxUint64)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = g.Entries(11, 17, math.MaxUint64)
	require.Equal(t, raft.ErrUnavailable, err)
	for maxSize, want := range map[uint64]int{0: 1, 2500: 2, 1 << 20: 5} {
		entries, err := g.Entries(11, 16, maxSize)
		require.NoError(t, err)
		require.Len(t, entries, want)
	}
}

func TestGapInEntriesPanics(t *testing.T) {
	r := newRig(t)
	r.grow(1, 2)
	r.Group(1).Append([]*raftpb.Entry{testEntry(4, 1, 0)})
	require.PanicsWithValue(t, "wal: group 1: appending entry 4 after 2", func() { r.Take() })
}

func TestCommitIndexRidesAlongAndIsClamped(t *testing.T) {
	r := newRig(t)
	r.Group(1).SetHardState(1, 2, 0)
	require.True(t, r.Pending())
	r.grow(1, 3)
	r.Group(1).SetHardState(1, 2, 9)
	require.False(t, r.Pending())

	r.grow(4, 1)
	r.restart()
	require.EqualValues(t, 3, r.Group(1).HardState().GetCommit())
	r.grow(1, 1)
	require.EqualValues(t, 3, r.Group(1).HardState().GetCommit(), "a new entry was committed by the old index")
}

func TestOnlyUnreleasedEntriesPinTheLog(t *testing.T) {
	r := newRig(t)
	idle := r.Group(1)
	busy := r.Group(4) // It shares a lane with the idle one.
	late := r.Group(3)
	idle.SetHardState(7, 3, 1)
	r.grow(1, 1)
	r.grow(4, 40)
	require.False(t, idle.Pins(), "the log is still small")

	r.grow(4, 100)
	busy.Release(140)
	r.grow(3, 1)
	require.Equal(t, []bool{true, false, false}, []bool{idle.Pins(), busy.Pins(), late.Pins()})
	require.Len(t, allEntries(t, busy), 140)

	require.False(t, idle.lane.Pending())
	idle.Release(1)
	require.True(t, idle.lane.Pending(), "an idle log would keep its space")
	require.False(t, idle.Pins())
	r.grow(3, 1)
	require.InDelta(t, 56<<10, r.Bytes(), 10<<10)
	require.Len(t, r.files(), len(r.segments))

	r.restore(r.backup())
	want := groupModel{hard: hardState{7, 3, 1}, base: entryID{1, 1}}
	require.NoError(t, want.differsFrom(t, r.Group(1)))
}

func TestKeptEntriesOutliveTheirRelease(t *testing.T) {
	r := newRig(t)
	r.grow(1, 10)
	r.Group(1).Release(10)
	r.Group(1).Keep(0)
	r.grow(2, 200)
	r.Group(2).Release(200)
	r.grow(2, 1)
	require.Len(t, allEntries(t, r.Group(1)), 10)
}

func TestAStuckGroupDoesNotKeepTheOthersEntries(t *testing.T) {
	r := newRig(t)
	r.Group(1).SetHardState(7, 3, 0)
	r.grow(1, 5)
	r.Group(1).SetHardState(7, 3, 3)
	r.Group(1).Release(2)
	want := groupModel{hard: hardState{7, 3, 3}, base: entryID{2, 1}, entries: allEntries(t, r.Group(1))[2:]}
	for range 700 {
		r.grow(2, 1)
		r.Group(2).Release(r.Group(2).last())
		require.Less(t, r.Bytes(), (stuckFactor+1)*r.settings.SpareBytes)
	}
	require.NoError(t, want.differsFrom(t, r.Group(1)))
	r.restore(r.backup())
	require.NoError(t, want.differsFrom(t, r.Group(1)))
}

func TestOnlyRecentEntriesAreServedFromMemory(t *testing.T) {
	r := newRig(t)
	r.grow(1, 100)
	reads := 0
	r.onDisk = func(errorfs.Op) error { reads++; return nil }

	_, err := r.Group(1).Entries(75, 101, math.MaxUint64)
	require.NoError(t, err)
	require.Zero(t, reads)
	entries, err := r.Group(1).Entries(1, 61, math.MaxUint64)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Zero(t, reads)

	require.True(t, runReads(r.Group(1).lane))
	require.GreaterOrEqual(t, reads, 60)
	entries, err = r.Group(1).Entries(1, 61, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, 60)

	r.Group(1).lane.DropIdleReads()
	r.Group(1).lane.DropIdleReads()
	require.Empty(t, r.Group(1).reads)
}

func TestAnEntryThatIsReplacedDuringItsReadIsNotServed(t *testing.T) {
	r := newRig(t)
	r.grow(1, 100)
	g := r.Group(1)
	_, err := g.Entries(1, 61, math.MaxUint64)
	require.NoError(t, err)
	read := g.lane.TakeRead()
	read.Run()

	replacement := testEntry(5, 2, 10)
	g.Append([]*raftpb.Entry{replacement})
	r.commit()
	r.grow(2, 100)
	g.lane.FinishRead(read)
	require.True(t, sameEntry(replacement, allEntries(t, g)[4]))
}

func TestEntryThatRotsIsSkipped(t *testing.T) {
	r := newRig(t)
	r.grow(1, 100)
	g := r.Group(1)
	g.Release(10)

	for _, index := range []uint64{10, 11} {
		require.NoError(t, g.Err())
		r.spoilEntry(1, index)
		g.reads = nil
		first, _ := g.FirstIndex()
		_, err := readEntries(g, first, 20)
		require.Equal(t, raft.ErrCompacted, err)
		require.Equal(t, index+1, allEntries(t, g)[0].GetIndex())
	}
	require.ErrorContains(t, g.Err(), "lost entry 11")
}

// Linux marks pages clean when their fsync fails, and the next fsync then succeeds
// without them. Zeroing them here stands for that.
func TestRetryAfterFailedSyncWritesAgain(t *testing.T) {
	r := newRig(t)
	r.grow(1, 1)
	r.Group(1).Append([]*raftpb.Entry{testEntry(2, 1, 100)})
	b := r.Take()
	r.onDisk = failing(errorfs.OpFileSyncData)
	require.ErrorIs(t, b.Write(), errorfs.ErrInjected)
	require.Panics(t, func() { r.Finish(b) })

	pages, err := r.disk.UnsafeGetFileDataBuffer(r.files()[0])
	require.NoError(t, err)
	clear(pages[r.end:])
	r.onDisk = nil
	require.NoError(t, b.Write())
	r.restore(r.backup())
	require.Len(t, allEntries(t, r.Group(1)), 2)
}

func TestTheSpareEntriesCanBeGivenUpForRoom(t *testing.T) {
	r := newRig(t)
	r.grow(1, 140)
	r.Group(1).Release(140)
	r.grow(2, 1)
	r.Group(2).Release(1)
	usual := r.Bytes()

	r.Lane(0).LimitSpare(0)
	r.Lane(0).LimitSpare(usual)
	require.True(t, r.Pending(), "an idle log would keep its space")
	r.grow(2, 1)
	require.Less(t, r.Bytes(), usual/2)

	r.RestoreSpare()
	r.grow(2, 140)
	r.Group(2).Release(142)
	r.grow(1, 1)
	require.Greater(t, r.Bytes(), usual/2)
}
