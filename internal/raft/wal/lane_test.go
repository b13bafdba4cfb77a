package wal

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// growAlone is grow while the other lanes stand still.
func (r *rig) growAlone(group uint64, count int) {
	g := r.Group(group)
	for range count {
		g.Release(g.last())
		g.Append([]*raftpb.Entry{testEntry(g.last()+1, 1, 1000)})
		g.lane.Submit()
		require.NoError(r.t, r.write(r.Log.Take()))
	}
}

func TestTheFirstBatchWaitsForEveryLane(t *testing.T) {
	r := newRig(t)
	for _, l := range r.lanes {
		require.Nil(t, r.Log.Take())
		l.Submit()
	}
	require.Len(t, r.Log.Take().Parts, 3)
}

func TestALaneThatStandsStillHoldsUpNoWriteAndLosesNothing(t *testing.T) {
	r := newRig(t)
	r.commit()
	still := r.Group(1)
	still.SetHardState(7, 3, 0)
	still.Append([]*raftpb.Entry{testEntry(1, 7, 10)})
	still.lane.Submit()
	unfinished := r.Log.Take()
	require.NoError(t, unfinished.Write())

	r.growAlone(2, 200)
	require.Zero(t, still.last(), "a lane saw a change outside its own calls")
	still.lane.Submit()
	r.Finish(unfinished)
	r.commit()
	want := groupModel{hard: hardState{7, 3, 0}, entries: []*raftpb.Entry{testEntry(1, 7, 10)}}
	require.NoError(t, want.differsFrom(t, still))
	r.reboot()
	require.NoError(t, want.differsFrom(t, r.Group(1)))
}

func TestALaneWithoutGroupsGivesUpSegmentsAtItsTicks(t *testing.T) {
	r := newRig(t)
	r.commit()
	r.growAlone(2, 200)
	require.Greater(t, r.Bytes(), 2*r.settings.SpareBytes)
	r.Lane(0).Tick()
	require.True(t, r.Lane(0).Pending())
	r.commit()
	require.LessOrEqual(t, r.Bytes(), r.settings.SpareBytes+r.settings.SegmentBytes)
}

func TestAQuietLaneStoresItsCommitIndexAfterAnotherLanesBatch(t *testing.T) {
	r := newRig(t)
	r.grow(1, 3)
	r.Group(1).SetHardState(0, 0, 3)
	r.Group(1).RaiseCommon(3)
	require.False(t, r.Pending())
	r.growAlone(2, 1)
	require.True(t, r.Pending())
}

func TestAGroupKeepsItsEntriesUntilALaneAsksForIt(t *testing.T) {
	r := newRig(t)
	r.grow(1, 5)
	r.restart()
	outgrow := func() {
		for range 100 {
			r.Group(2).Release(r.Group(2).last())
			r.grow(2, 1)
		}
	}
	outgrow()
	late := r.Group(1)
	outgrow()
	require.Len(t, allEntries(t, late), 5)
	late.Release(5)
	r.commit()
	require.LessOrEqual(t, r.Bytes(), r.settings.SpareBytes+r.settings.SegmentBytes)
}

func TestAReadKeepsItsSegments(t *testing.T) {
	r := newRig(t)
	r.grow(1, 100)
	g := r.Group(1)
	_, err := g.Entries(1, 10, math.MaxUint64)
	require.NoError(t, err)
	read := g.lane.TakeRead()
	g.Release(100)
	r.grow(1, 1)
	read.Run()
	require.NoError(t, read.err)
}

func TestAGroupBelongsToOneLaneAtATime(t *testing.T) {
	r := newRig(t)
	r.grow(1, 1)
	require.Panics(t, func() { r.Lane(0).Group(1) })
	r.Group(1).Blank()
	r.commit()
	r.Lane(1).Forget(1)
	require.Zero(t, r.Lane(0).Group(1).last())
}

// The first batch erases the evidence, and may come before any lane has heard of a group.
func TestARollbackIsRecordedForAGroupWithoutALane(t *testing.T) {
	r := verifiedRig(t)
	older := r.backup()
	r.grow(1, 1)
	r.restore(older)
	r.RecordRollbacks(func(Recovery) Recovery { return Recovery{9} })
	r.grow(2, 1)
	r.restart()
	require.False(t, r.RolledBack())
	require.Equal(t, Recovery{9}, r.Group(1).Recovery())
	require.False(t, r.Group(1).Verified())
}

// Under the race detector, this shows what the lanes, the writer, the commit records and the checks share.
func TestLanesOnRealThreadsWithRealFiles(t *testing.T) {
	short.Skip(t)
	const groups, entriesPerRound = 12, 150
	dir := t.TempDir()
	options := Options{
		FS: vfs.Default, Dir: filepath.Join(dir, "a", "raft"), MarkFS: vfs.Default, MarkPath: filepath.Join(dir, "b", "mark"),
		ExternalFS: vfs.Default, ExternalPath: filepath.Join(dir, "c", "records"), ExternalAttests: true,
		SegmentBytes: 16 << 10, SpareBytes: 128 << 10,
	}
	for round, lanes := range []int{1, 4, 2, 3} {
		options.Lanes = lanes
		options.Nonce++
		l, err := Open(options)
		require.NoError(t, err)
		require.False(t, l.RolledBack() || l.Damaged())
		from := uint64(round * entriesPerRound)
		runLanes(t, l, func(own *Lane, submit func(mostUnfinished int)) {
			random := rand.New(rand.NewPCG(from, uint64(own.id)))
			for index := from + 1; index <= from+entriesPerRound; index++ {
				for id := uint64(own.id); id < groups; id += uint64(lanes) {
					g := own.Group(id)
					if index == from+1 {
						assert.Equal(t, from, g.last())
						assert.Equal(t, round > 0, g.Verified())
					}
					g.SetVerified(true)
					g.Append([]*raftpb.Entry{testEntry(index, 1, 500)})
					g.Release(g.last())
					if random.IntN(20) == 0 {
						for _, entry := range allEntries(t, g) {
							assert.True(t, sameEntry(testEntry(entry.GetIndex(), 1, 500), entry))
						}
					}
				}
				if own.id == 0 && random.IntN(20) == 0 {
					for _, check := range own.Checks() {
						assert.False(t, own.Report(check, check.Run(runtime.Gosched)))
					}
				}
				submit(random.IntN(3))
			}
		})
		require.Greater(t, l.segments[0].number, uint64(round+1))
		require.NoError(t, l.Close())
	}
}

// runLanes gives each lane, the writer and the commit records a goroutine. submit returns once few enough parts are unfinished.
func runLanes(t testing.TB, l *Log, run func(own *Lane, submit func(mostUnfinished int))) {
	due := make(chan struct{}, 1)
	unrecorded := make(chan *Batch, 4)
	written := make([]chan *Part, l.Lanes())
	var lanes, stages sync.WaitGroup
	for id := range written {
		written[id] = make(chan *Part, 16)
		own := l.Lane(lane.ID(id))
		finish := func(mostUnfinished int) {
			for len(own.unfinished) > mostUnfinished {
				own.Finish(<-written[id])
			}
		}
		lanes.Go(func() {
			run(own, func(mostUnfinished int) {
				own.Submit()
				select {
				case due <- struct{}{}:
				default:
				}
				finish(mostUnfinished)
			})
			finish(0)
		})
	}
	stages.Go(func() {
		defer close(unrecorded)
		for range due {
			if b := l.Take(); b != nil && assert.NoError(t, b.Write()) {
				for _, p := range b.Parts {
					written[p.Lane] <- p
				}
				unrecorded <- b
			}
		}
	})
	stages.Go(func() {
		for first := range unrecorded {
			batches := []*Batch{first}
			for len(unrecorded) > 0 {
				batches = append(batches, <-unrecorded)
			}
			assert.NoError(t, l.WriteCommitRecords(batches))
		}
	})
	lanes.Wait()
	close(due)
	stages.Wait()
}
