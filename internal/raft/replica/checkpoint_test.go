package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A checkpointRig is an applier whose checkpoints are written only when writer is advanced. It is its own pacer.
type checkpointRig struct {
	*applier
	applying, writer looptest.Manual
	rows             uint64
	pressure         float64
}

const rigCheckpointBytes = 2 << 20

func (*checkpointRig) Begin(time.Duration) func() { return func() {} }
func (*checkpointRig) YieldToLoops()              {}
func (r *checkpointRig) Press(pressure float64)   { r.pressure = pressure }

func newCheckpointRig(t *testing.T) *checkpointRig {
	r := new(checkpointRig)
	h := &Host{Config: Config{Runtime: &r.applying, Loop: new(looptest.Manual), Store: store.Options{FS: vfs.NewMem(), Pacer: r}}}
	h.Store.Space = folder.NewAccount(h.Store.FS, "")
	h.common = new(common)
	h.disk.freeSpace = &h.space
	h.checkpoints = newCheckpointWriters(&r.writer, 1)
	h.checkpointBytes.Store(rigCheckpointBytes)
	rows, err := store.Open("data/store", h.Store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	r.applier = &applier{host: h, replica: &Replica{applyLoop: &r.applying}, store: rows}
	r.checkpointer.applier = r.applier
	return r
}

// pressureAt applies entries until the rows in memory are that share of a checkpoint's size. Each row is
// written twice, which makes the young ones worth retaining.
func (r *checkpointRig) pressureAt(percent int) float64 {
	const lifespan = 2000
	key := func(row uint64) []byte { return binary.BigEndian.AppendUint64([]byte{1}, row) }
	for r.pressure = 0; ; r.rows++ {
		r.store.Put(key(r.rows+lifespan), make([]byte, 200))
		r.store.Put(key(r.rows), make([]byte, 200))
		r.applied.Index++
		r.checkpointer.beginIfFull()
		if r.store.DirtyBytes() >= rigCheckpointBytes*percent/100 {
			return r.pressure
		}
	}
}

func TestPressureRisesAsRowsGatherBehindACheckpoint(t *testing.T) {
	r := newCheckpointRig(t)
	require.Zero(t, r.pressureAt(145))
	require.InDelta(t, 0.25, r.pressureAt(180), 0.1)
	require.EqualValues(t, 1, r.pressureAt(backedUpPercent-1))
	require.False(t, r.BackedUp(), "all of the core is given before starts are refused")
	require.EqualValues(t, 1, r.pressureAt(backedUpPercent+1))
	require.True(t, r.BackedUp())

	r.writer.Advance(0)
	r.applying.Advance(time.Second)
	require.Zero(t, r.pressureAt(0))
	require.False(t, r.BackedUp())
}

func TestRowsThatAreBeingRetainedAreNoBacklog(t *testing.T) {
	r := newCheckpointRig(t)
	r.pressureAt(hurriedPercent - 1)
	r.writer.Advance(0)
	most := 0
	for r.store.Durable().Index == 0 {
		r.applying.Advance(retainPause / 2)
		require.Zero(t, r.pressureAt(0))
		most = max(most, r.store.DirtyBytes())
	}
	require.Greater(t, most, rigCheckpointBytes*hurriedPercent/100)
}

func TestABackupBarrierCopiesInStepsAndBeginsNoCheckpoint(t *testing.T) {
	r := newCheckpointRig(t)
	r.pressureAt(95)
	(&backupWriter{applier: r.applier, series: Points}).begin(1)
	r.pressureAt(120)
	require.True(t, r.store.IsPassing())
	require.True(t, r.host.checkpoints.anyIdle())

	r.applying.Advance(time.Second)
	r.pressureAt(0)
	require.False(t, r.store.IsPassing())
	require.False(t, r.host.checkpoints.anyIdle())
}

func TestAFollowerAppliesNothingMoreWhileTooManyRowsAwaitItsDisk(t *testing.T) {
	for _, leaderDies := range []bool{false, true} {
		r := newCheckpointRig(t)
		r.replica.applier = r.applier
		follower := &raftNode{replica: r.replica, host: r.host, committed: 1, leader: 2, peerHeardAt: map[uint64]time.Duration{}}
		follower.flow.node = follower
		entry := &raftpb.Entry{Index: new(uint64(1))}
		follower.backlog.add(committedEntry{Entry: entry}, 0)
		follower.backlog.endBatch(&raftpb.Message{Entries: []*raftpb.Entry{entry}})

		r.pressureAt(100*leastOverfull/rigCheckpointBytes + 10)
		follower.workOffBacklog()
		require.Zero(t, follower.backlog.handed)

		if leaderDies {
			r.applying.Advance(writeSetTimeout)
		} else {
			for range 2 { // The second checkpoint has what had gathered behind the first.
				r.writer.Advance(0)
				r.applying.Advance(time.Second)
			}
			require.Less(t, r.store.DirtyBytes(), rigCheckpointBytes)
			follower.peerHeardAt[follower.leader] = r.applying.Now()
		}
		follower.workOffBacklog()
		require.EqualValues(t, 1, follower.backlog.handed)
	}
}

func TestACheckpointThatWouldMostlyRepeatTheLastWaitsForASecondInterval(t *testing.T) {
	const interval = 10 * time.Second
	// waitAfter returns how long the checkpoint after one of so many young rows is in coming.
	waitAfter := func(young uint64, nearlyFull bool) time.Duration {
		r := newCheckpointRig(t)
		r.host.checkpointBytes.Store(1 << 30)
		r.checkpointer.interval = interval
		key := func(row uint64) []byte { return binary.BigEndian.AppendUint64([]byte{1}, row) }
		for row := range 4 * young {
			r.store.Put(key(row+young), make([]byte, 1000))
			r.store.Put(key(row), make([]byte, 1000))
		}
		r.applied.Index++
		r.checkpointer.begin()
		r.writer.Advance(0)
		r.applying.Advance(time.Second)
		r.store.Delete(key(0))
		r.applied.Index++
		if nearlyFull {
			r.host.disk.room.Store(0)
		}
		for !r.checkpointer.writing {
			r.applying.Advance(time.Second)
			r.checkpointer.beginIfDue()
		}
		return r.applying.Now()
	}
	require.Equal(t, interval, waitAfter(100, false))
	require.Equal(t, 2*interval, waitAfter(2000, false))
	require.Equal(t, intervalWhenNearlyFull, waitAfter(2000, true))
}
