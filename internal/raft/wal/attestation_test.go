package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// newAttestingRig has verified group 1, and not group 2.
func newAttestingRig(t *testing.T) *externalRig {
	r := newExternalRig(t)
	r.settings.ExternalAttests = true
	r.rebootOn(r.disk)
	r.Group(1).SetVerified(true)
	r.commit()
	return r
}

func TestAnAttestationKeepsAGroupVerifiedThroughReboots(t *testing.T) {
	r := newAttestingRig(t)
	for range 3 {
		r.rebootOn(r.disk)
		require.True(t, r.Group(1).Verified())
		require.False(t, r.Group(2).Verified())
		r.restart()
		require.True(t, r.Group(1).Verified())
		r.grow(1, 1)
	}
}

func TestAnAttestationCoversALogThatIsAheadOfIt(t *testing.T) {
	r := newAttestingRig(t)
	r.Group(1).SetHardState(9, 2, 0)
	require.NoError(t, r.Take().Write())
	r.rebootOn(r.disk)
	require.True(t, r.Group(1).Verified())
	require.EqualValues(t, 9, r.Group(1).HardState().GetTerm())
}

func TestAnAttestationOutlastsTheSegmentsOfItsGroup(t *testing.T) {
	r := newAttestingRig(t)
	r.Group(1).Release(3)
	first := r.segments[0]
	for r.segments[0] == first {
		r.grow(2, 10)
		r.Group(2).Release(r.Group(2).last())
	}
	r.rebootOn(r.disk)
	require.True(t, r.Group(1).Verified())
}

func TestAnAttestationCoversNoCopyFromBeforeAnyPromise(t *testing.T) {
	for name, promise := range map[string]func(*Group){
		"an entry":         func(g *Group) { g.Append([]*raftpb.Entry{testEntry(5, 3, 10)}) },
		"a replaced entry": func(g *Group) { g.Append([]*raftpb.Entry{testEntry(4, 2, 10)}) },
		"a term":           func(g *Group) { g.SetHardState(5, 0, 0) },
		"a vote":           func(g *Group) { g.SetHardState(4, 2, 0) },
		"a fence":          func(g *Group) { g.SetRecovery(Recovery{1}) },
		"a doubt":          func(g *Group) { g.SetVerified(false) },
	} {
		r := newAttestingRig(t)
		r.Group(1).SetHardState(4, 0, 0)
		r.Group(1).Append([]*raftpb.Entry{testEntry(4, 3, 10)})
		r.commit()
		older := r.backup()
		r.rebootOn(older)
		require.True(t, r.Group(1).Verified(), name)
		promise(r.Group(1))
		r.commit()
		r.rebootOn(older)
		require.False(t, r.Group(1).Verified(), name)
	}
}

func TestARunWithoutAttestationsOrOnAnotherDiskWithdrawsThem(t *testing.T) {
	for name, detour := range map[string]func(*externalRig){
		"without attestations": func(r *externalRig) {
			r.settings.ExternalAttests = false
			r.rebootOn(r.disk)
			require.False(t, r.Group(1).Verified())
			r.settings.ExternalAttests = true
		},
		"an empty disk": func(r *externalRig) { r.rebootOn(vfs.NewCrashableMem()) },
	} {
		r := newAttestingRig(t)
		sound := r.backup()
		detour(r)
		r.rebootOn(sound)
		require.False(t, r.Group(1).Verified(), name)
	}
}

func TestADamagedAttestationCoversNoOlderCopy(t *testing.T) {
	r := newAttestingRig(t)
	older := r.backup()
	r.grow(1, 1)
	state := r.state.CrashClone(vfs.CrashCloneCfg{})
	for offset := range int64(externalRecordBytes) {
		r.state = state.CrashClone(vfs.CrashCloneCfg{})
		r.flip(r.state, r.settings.ExternalPath, offset)
		r.rebootOn(older)
		require.False(t, r.Group(1).Verified(), "with byte %d flipped", offset)
	}
}

func TestNoBatchCountsUntilItsAttestationIsWritten(t *testing.T) {
	r := newAttestingRig(t)
	fault := failing(errorfs.OpFileWriteAt)
	broken := fault
	fault = nil
	r.settings.ExternalFS = hooked(r.state, &fault)
	r.restart()
	older := r.backup()
	r.Group(1).SetHardState(9, 2, 0)
	batch := r.Take()
	require.NoError(t, batch.Write())
	r.Finish(batch)
	fault = broken
	require.ErrorContains(t, r.writeCommitRecords(), "external commit records")
	fault = nil
	require.NoError(t, r.writeCommitRecords())
	r.rebootOn(older)
	require.False(t, r.Group(1).Verified())
}
