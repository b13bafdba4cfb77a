package wal

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/testing/short"
)

func grownRig(t *testing.T) *rig {
	r := newRig(t)
	r.Group(1).SetVerified(true)
	r.grow(1, 20)
	return r
}

func (r *rig) reboot() {
	r.t.Helper()
	r.memory = vfs.NewMem()
	r.restore(r.backup())
}

func (r *rig) newestFile() string { return slices.Max(r.files()) }

// inNewestFile returns the offset of a position.
func (r *rig) inNewestFile(position int64) int64 {
	return position - r.segments[len(r.segments)-1].start
}

// damagedEnds are given the offset of the last batch in the newest file.
var damagedEnds = map[string]func(r *rig, lastBatch int64){
	"flipped byte":    func(r *rig, lastBatch int64) { r.flip(r.disk, r.newestFile(), lastBatch+100) },
	"no trace":        func(r *rig, lastBatch int64) { r.replace(r.disk, r.newestFile(), r.read(r.newestFile())[:lastBatch]) },
	"segment missing": func(r *rig, _ int64) { require.NoError(r.t, r.disk.Remove(r.newestFile())) },
	"commit record too": func(r *rig, lastBatch int64) {
		r.flip(r.disk, r.newestFile(), lastBatch+100)
		r.flip(r.disk, r.commitRecord.path(), 3)
	},
	"no trace and no commit record": func(r *rig, lastBatch int64) {
		r.replace(r.disk, r.newestFile(), r.read(r.newestFile())[:lastBatch])
		require.NoError(r.t, r.disk.Remove(r.commitRecord.path()))
	},
}

func TestACommitRecordShowsThatALogHasLostItsEnd(t *testing.T) {
	for name, damage := range damagedEnds {
		t.Run(name, func(t *testing.T) {
			r := grownRig(t)
			lastBatch := r.inNewestFile(r.end)
			r.grow(1, 1)
			damage(r, lastBatch)
			r.memory = vfs.NewMem()
			for range 2 { // The second time, a mark matches the shortened log.
				r.restart()
				require.True(t, r.RolledBack() && r.Group(1).RolledBack())
			}
			r.grow(1, 1)
			r.reboot()
			require.False(t, r.RolledBack() || r.Group(1).RolledBack())
		})
	}
}

func TestACommitRecordIsDurableOnceItIsWritten(t *testing.T) {
	for name, damage := range damagedEnds {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.grow(1, 20)
			lastBatch := r.inNewestFile(r.end)
			r.grow(1, 1)
			r.disk = r.backup()
			damage(r, lastBatch)
			r.memory = vfs.NewMem()
			r.restart()
			require.True(t, r.RolledBack() && r.Group(1).RolledBack())

			// This batch ends before the old commit record, which must not come back.
			r.Group(1).SetHardState(2, 1, 0)
			r.commit()
			r.reboot()
			require.False(t, r.RolledBack() || r.Group(1).RolledBack())
		})
	}
}

func TestABatchTakesOneSyncAndBatchesShareACommitRecord(t *testing.T) {
	r := newRig(t)
	r.grow(1, 1)
	syncs := 0
	r.onDisk = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs++
		}
		return nil
	}
	for index := range uint64(5) {
		r.Group(1).Append([]*raftpb.Entry{testEntry(2+index, 1, 1000)})
		b := r.Take()
		require.NoError(t, b.Write())
		r.Finish(b)
	}
	require.Equal(t, 5, syncs)
	require.NoError(t, r.writeCommitRecords())
	require.Equal(t, 6, syncs)

	r.spoilEntry(1, 6)
	r.memory = vfs.NewMem()
	r.restart()
	require.True(t, r.Group(1).RolledBack())
}

func TestTheMarkShowsADamagedEndThatHasNoCommitRecordYet(t *testing.T) {
	r := grownRig(t)
	r.Group(1).Append([]*raftpb.Entry{testEntry(21, 1, 1000)})
	b := r.Take()
	require.NoError(t, b.Write())
	r.Finish(b)
	r.spoilEntry(1, 21)
	r.restart()
	require.True(t, r.Group(1).RolledBack())
}

// The batch is an ordinary one, or the first of a log, or one that opens a segment and deletes others.
func TestALossOfPowerDoesNotLookLikeARollback(t *testing.T) {
	short.Skip(t)
	for batches := range 120 {
		for steps, written := 0, false; !written; steps++ {
			r := newRig(t)
			for range batches {
				r.Group(1).Release(r.Group(1).last())
				r.grow(1, 1)
			}
			left := steps
			r.onDisk = func(errorfs.Op) error {
				left--
				if left < 0 {
					return errorfs.ErrInjected
				}
				return nil
			}
			r.Group(1).SetHardState(2, 1, 0)
			written = r.write(r.Take()) == nil
			r.onDisk = nil
			r.reboot()
			require.False(t, r.RolledBack() || r.Damaged(), "after %d batches and %d steps", batches, steps)
			if r.end == 0 {
				continue
			}

			// Whatever Open has found may be acknowledged from now on.
			r.flip(r.disk, r.newestFile(), r.inNewestFile(r.end)-1)
			r.memory = vfs.NewMem()
			r.restart()
			require.True(t, r.Group(1).RolledBack() || r.Damaged(), "after %d batches and %d steps", batches, steps)
		}
	}
}

func TestATornBatchHasNoCommitRecord(t *testing.T) {
	r := grownRig(t)
	commitRecord := r.read(r.commitRecord.path())
	r.grow(1, 1)
	r.spoilEntry(1, 21)
	r.replace(r.disk, r.commitRecord.path(), commitRecord)
	r.memory = vfs.NewMem()
	r.restart()
	require.Len(t, allEntries(t, r.Group(1)), 20)
	require.False(t, r.Group(1).RolledBack())
}

func TestADamagedCommitRecordIsReplaced(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		r := grownRig(t)
		r.flip(r.disk, r.commitRecord.path(), 3)
		if rebooted {
			r.memory = vfs.NewMem()
		}
		r.restart()
		require.Equal(t, rebooted, r.Group(1).RolledBack(), "only the mark can show that the log has kept its end")
		r.grow(1, 1)
		r.reboot()
		require.False(t, r.Group(1).RolledBack())
		require.Equal(t, commitRecord{2, uint64(r.inNewestFile(r.end))}.encode(), r.read(r.commitRecord.path()))
	}
}

func TestEveryBadByteInTheLastBatchIsNoticed(t *testing.T) {
	r := newRig(t)
	r.grow(1, 3)
	from := r.end
	r.Group(1).SetHardState(2, 1, 0)
	r.commit()
	sound := r.backup()
	to := r.end
	for offset := from; offset < to; offset++ {
		r.disk = sound.CrashClone(vfs.CrashCloneCfg{})
		r.flip(r.disk, r.newestFile(), offset)
		r.memory = vfs.NewMem()
		r.restart()
		require.True(t, r.Group(1).RolledBack(), "byte %d", offset)
	}
}

// Batches of one size fall exactly on the records that a recycled file had before.
func TestOldRecordsInARecycledFileDoNotLookLikeARollback(t *testing.T) {
	r := newRig(t)
	for range 200 {
		r.Group(1).Release(r.Group(1).last())
		r.grow(1, 1)
		r.reboot()
		require.False(t, r.RolledBack())
	}
	require.Greater(t, r.segments[0].number, uint64(3))
}

// Each trial is a chain of batches and starts that run out of room at some step, and of kills and losses of power between those.
func TestNoChainOfFullDisksAndLossesOfPowerLooksLikeDamage(t *testing.T) {
	for seed := range uint64(200) {
		tr := &trial{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 1))}
		tr.disk = vfs.NewCrashableMem()
		tr.memory = vfs.NewMem()
		tr.settings.OnlyCopy = seed%2 == 0
		tr.settings.SegmentBytes = 4 << 10
		tr.settings.SpareBytes = 4 << 10
		for range 20 {
			if tr.oneIn(2) {
				tr.cutPower()
			}
			if tr.runOutOfRoom(tr.tryRestart) != nil {
				continue
			}
			require.False(t, tr.RolledBack() || tr.Damaged(), "seed %d", seed)
			for tr.growUntilFull() {
			}
		}
	}
}

// growUntilFull tries a batch twice, and reports whether it was written.
func (tr *trial) growUntilFull() bool {
	g := tr.Group(1)
	g.Release(g.last())
	g.Append([]*raftpb.Entry{testEntry(g.last()+1, 1, 1000)})
	b := tr.Take()
	for range 2 {
		if tr.runOutOfRoom(func() error { return tr.write(b) }) == nil {
			return true
		}
	}
	return false
}

// runOutOfRoom runs f on a disk that is full from some step on.
func (tr *trial) runOutOfRoom(f func() error) error {
	left := tr.random.IntN(1 << tr.random.IntN(8))
	tr.onDisk = func(op errorfs.Op) error {
		left--
		if left < 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	defer func() { tr.onDisk = nil }()
	return f()
}
