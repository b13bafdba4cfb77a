package wal

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func rigWithReceipts(t *testing.T) *rig {
	r := newRig(t)
	r.settings.StrictReceipts = true
	r.restart()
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
	"receipt too": func(r *rig, lastBatch int64) {
		r.flip(r.disk, r.newestFile(), lastBatch+100)
		r.flip(r.disk, r.receipt.path(), 3)
	},
}

func TestAReceiptShowsThatALogHasLostItsEnd(t *testing.T) {
	for name, damage := range damagedEnds {
		t.Run(name, func(t *testing.T) {
			r := rigWithReceipts(t)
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

func TestAReceiptThatIsSyncedLaterShowsThatALogHasLostItsEnd(t *testing.T) {
	for name, damage := range damagedEnds {
		for how, sync := range map[string]func(*Log) error{"running": (*Log).SyncReceipt, "closed": (*Log).Close} {
			t.Run(name+"/"+how, func(t *testing.T) {
				r := newRig(t)
				r.grow(1, 20)
				lastBatch := r.inNewestFile(r.end)
				r.grow(1, 1)
				require.NoError(t, sync(r.Log))
				r.disk = r.backup()
				damage(r, lastBatch)
				r.memory = vfs.NewMem()
				r.restart()
				require.True(t, r.RolledBack() && r.Group(1).RolledBack())

				// This batch ends before the old receipt, which must not come back.
				r.Group(1).SetHardState(2, 1, 0)
				r.commit()
				r.reboot()
				require.False(t, r.RolledBack() || r.Group(1).RolledBack())
			})
		}
	}
}

func TestABatchWaitsForOneSync(t *testing.T) {
	r := newRig(t)
	r.grow(1, 1)
	syncs := 0
	r.onDisk = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs++
		}
		return nil
	}
	r.grow(1, 5)
	require.Equal(t, 5, syncs)
	require.NoError(t, errors.Join(r.SyncReceipt(), r.SyncReceipt()))
	require.Equal(t, 6, syncs)
}

// The receipt may name a segment that has long been deleted.
func TestAnOldReceiptShowsNoLoss(t *testing.T) {
	r := newRig(t)
	for range 200 {
		r.Group(1).Release(r.Group(1).last())
		r.grow(1, 1)
	}
	r.reboot()
	require.False(t, r.RolledBack() || r.Group(1).CutOff())
}

func TestAStrictReceiptDoesNotOutliveItsSetting(t *testing.T) {
	r := rigWithReceipts(t)
	r.settings.StrictReceipts = false
	r.restart()
	r.grow(1, 2)
	r.disk = r.backup()
	r.spoilEntry(1, 22)
	r.settings.StrictReceipts = true
	for range 2 {
		r.memory = vfs.NewMem()
		r.restart()
		require.True(t, r.Group(1).CutOff())
	}
}

func TestALossOfPowerLeavesNoDoubtAboutALogWithReceipts(t *testing.T) {
	for steps, written := 0, false; !written; steps++ {
		r := rigWithReceipts(t)
		left := steps
		r.onDisk = func(errorfs.Op) error {
			left--
			if left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}
		r.Group(1).SetHardState(2, 1, 0)
		written = r.Take().Write() == nil
		r.onDisk = nil
		r.reboot()
		require.False(t, r.Group(1).RolledBack() || r.Group(1).CutOff(), "after %d steps", steps)

		// Whatever Open has found may be acknowledged from now on.
		r.flip(r.disk, r.newestFile(), r.inNewestFile(r.end)-1)
		r.memory = vfs.NewMem()
		r.restart()
		require.True(t, r.Group(1).RolledBack(), "after %d steps", steps)
	}
}

func TestATornBatchHasNoReceipt(t *testing.T) {
	r := rigWithReceipts(t)
	receipt := r.read(r.receipt.path())
	r.grow(1, 1)
	r.spoilEntry(1, 21)
	r.replace(r.disk, r.receipt.path(), receipt)
	r.memory = vfs.NewMem()
	r.restart()
	require.Len(t, allEntries(t, r.Group(1)), 20)
	require.False(t, r.Group(1).RolledBack() || r.Group(1).CutOff())
}

func TestADamagedReceiptIsReplaced(t *testing.T) {
	r := rigWithReceipts(t)
	r.flip(r.disk, r.receipt.path(), 3)
	r.memory = vfs.NewMem()
	r.restart()
	require.False(t, r.Group(1).RolledBack())
	require.True(t, r.Group(1).CutOff(), "the end of the log may have vanished too")
	r.grow(1, 1)
	r.reboot()
	require.False(t, r.Group(1).RolledBack() || r.Group(1).CutOff())
	require.Equal(t, receipt{2, uint64(r.inNewestFile(r.end)), true}.encode(), r.read(r.receipt.path()))
}

func TestReceiptsCanBeTurnedOffAndOnAgain(t *testing.T) {
	r := rigWithReceipts(t)
	for _, on := range []bool{false, true, true} {
		r.settings.StrictReceipts = on
		r.reboot()
		require.False(t, r.Group(1).RolledBack() || r.Group(1).CutOff())
		r.grow(1, 3)
	}
}

func TestBeforeItsReceiptIsSyncedEveryBadByteInTheLastBatchLeavesADoubt(t *testing.T) {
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
		require.True(t, r.Group(1).CutOff(), "byte %d", offset)
	}
}

// Batches of one size fall exactly on the records that a recycled file had before.
func TestOldRecordsInARecycledFileLeaveNoDoubt(t *testing.T) {
	r := newRig(t)
	for range 200 {
		r.Group(1).Release(r.Group(1).last())
		r.grow(1, 1)
		r.reboot()
		require.False(t, r.Group(1).CutOff())
	}
	require.Greater(t, r.segments[0].number, uint64(3))
}
