package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// An externalRig has a second disk, for the external commit records.
type externalRig struct {
	*rig
	state *vfs.MemFS
}

func newExternalRig(t *testing.T) *externalRig {
	r := &externalRig{rig: newRig(t), state: vfs.NewCrashableMem()}
	r.settings.ExternalPath = "state/records"
	r.rebootOn(r.disk)
	r.grow(1, 3)
	r.grow(2, 3)
	return r
}

func (r *externalRig) rebootOn(disk *vfs.MemFS) {
	r.memory = vfs.NewMem()
	r.state = r.state.CrashClone(vfs.CrashCloneCfg{})
	r.settings.ExternalFS = r.state
	r.restore(disk.CrashClone(vfs.CrashCloneCfg{}))
}

func TestExternalRecordsExposeAnOlderCopyAfterAReboot(t *testing.T) {
	r := newExternalRig(t)
	older := r.backup()
	r.grow(1, 1)
	sound := r.backup()
	for range 2 {
		r.rebootOn(older)
		require.True(t, r.Group(1).RolledBack())
		require.False(t, r.Group(2).RolledBack())
		r.commit()
	}
	r.grow(2, 1)
	r.rebootOn(sound)
	require.False(t, r.Group(1).RolledBack(), "the true disk is back")
	require.True(t, r.Group(2).RolledBack(), "this group has gone on without it")
}

func TestAReplicaThatIsCatchingUpKeepsItsExternalRecord(t *testing.T) {
	r := newExternalRig(t)
	older := r.backup()
	r.grow(1, 1)
	r.rebootOn(vfs.NewCrashableMem())
	r.grow(1, 1)
	r.rebootOn(older)
	require.True(t, r.Group(1).RolledBack())
}

func TestStaleOrDamagedExternalRecordsAccuseNoSoundLog(t *testing.T) {
	r := newExternalRig(t)
	r.Group(1).Append([]*raftpb.Entry{testEntry(4, 3, 10)})
	r.commit()
	stale := r.state.CrashClone(vfs.CrashCloneCfg{})
	r.Group(1).Append([]*raftpb.Entry{testEntry(4, 2, 10)}) // A new leader may have an earlier term there.
	r.grow(2, 40)
	for offset := range int64(2 * externalRecordBytes) {
		r.state = stale.CrashClone(vfs.CrashCloneCfg{})
		r.flip(r.state, r.settings.ExternalPath, offset)
		r.settings.ExternalFS = r.state
		r.memory = vfs.NewMem()
		r.restart()
		require.False(t, r.RolledBack(), "with byte %d flipped", offset)
	}
}

func TestAGroupThatNeedsAnExternalRecordIsRolledBackWithoutIt(t *testing.T) {
	r := newExternalRig(t)
	r.settings.NeedsExternalRecord = func(group uint64) bool { return group == 3 }
	r.restart()
	promise := func(state Recovery) {
		r.Group(3).SetRecovery(state)
		r.Group(3).Promise()
		r.commit()
	}
	promise(Recovery{1})
	r.rebootOn(r.disk)
	require.False(t, r.Group(3).RolledBack(), "a group without entries has a record too")

	r.state = vfs.NewCrashableMem()
	r.rebootOn(r.disk)
	for range 2 {
		require.True(t, r.Group(3).RolledBack())
		require.False(t, r.Group(1).RolledBack())
		r.grow(1, 1)
		r.restart()
	}
	promise(Recovery{2})
	r.rebootOn(r.disk)
	require.False(t, r.Group(3).RolledBack())
}

func TestGroupsThatHaveEndedLeaveNoExternalRecords(t *testing.T) {
	r := newExternalRig(t)
	for id := uint64(3); id < 20; id++ {
		r.grow(id, 1)
		r.Group(id).Blank()
		r.commit()
	}
	r.rebootOn(r.disk)
	require.False(t, r.RolledBack())
	require.Len(t, r.external.records, 3)
}

func TestTheLogGoesOnWhileItsExternalRecordsCannotBeWritten(t *testing.T) {
	r := newExternalRig(t)
	fault := failing(errorfs.OpFileWriteAt)
	r.settings.ExternalFS = hooked(r.state, &fault)
	r.restart()
	older := r.backup()
	r.grow(1, 1)
	fault = nil
	r.commit()
	r.rebootOn(older)
	require.True(t, r.Group(1).RolledBack(), "the next batch makes up for it")
}

func TestAFloorLastsAsLongAsTheMarkMatches(t *testing.T) {
	r := newExternalRig(t)
	r.rebootOn(vfs.NewCrashableMem())
	floor := Floor{Index: 3, Term: 1, Known: true}
	r.Group(1).SetFloor(floor)
	r.commit()
	older := r.backup()
	r.grow(1, 1)
	for range 2 {
		r.restart()
		require.Equal(t, floor, r.Group(1).Floor())
	}
	r.restore(older)
	require.Zero(t, r.Group(1).Floor())
}

func TestAFloorIsRevokedBeforeEntriesAreErased(t *testing.T) {
	r := newRig(t)
	r.Group(1).SetFloor(Floor{Index: 3, Term: 1, Known: true})
	r.grow(1, 1)
	r.Group(1).Blank()
	r.killBeforeMark()
	r.restart()
	require.Zero(t, r.Group(1).Floor())
}

func TestAMarkThatEndsAfterItsFirstSumStillVerifies(t *testing.T) {
	r := verifiedRig(t)
	r.replace(r.memory, r.settings.MarkPath, r.mark.buffer[:len(r.mark.buffer)-16])
	r.restart()
	require.True(t, r.Group(1).Verified())
}

func BenchmarkBatch(b *testing.B) {
	for name, external := range map[string]string{"commit record": "", "external-records": b.TempDir() + "/records"} {
		b.Run(name, func(b *testing.B) {
			l, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), MarkFS: vfs.NewMem(), MarkPath: "mark", ExternalFS: vfs.Default, ExternalPath: external})
			require.NoError(b, err)
			defer l.Close()
			r := rig{Log: l, t: b}
			for b.Loop() {
				r.grow(1, 1)
			}
		})
	}
}

func TestATruncatedLogStaysShortAndIsNoOlderCopy(t *testing.T) {
	r := newExternalRig(t)
	r.Group(1).SetVerified(true)
	r.grow(1, 2)
	g := r.Group(1)
	g.Append([]*raftpb.Entry{testEntry(6, 1, 10)})
	require.False(t, g.Truncate(4), "an entry is staged")
	b := r.Take()
	require.False(t, g.Truncate(4), "an entry is being written")
	require.NoError(t, r.write(b))

	require.True(t, g.Truncate(4))
	require.Len(t, allEntries(t, g), 4)
	r.commit()
	require.Equal(t, uint64(4), r.external.of(1).last.index)
	r.rebootOn(r.disk)
	require.False(t, r.RolledBack())
	require.Len(t, allEntries(t, r.Group(1)), 4)
}
