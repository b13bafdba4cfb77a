package wal

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func verifiedRig(t *testing.T) *rig {
	r := newRig(t)
	require.False(t, r.Intact(), "a blank log matched")
	r.Group(1).SetVerified(true)
	require.True(t, r.Pending())
	require.False(t, r.Group(1).Verified(), "visible before Finish")
	r.grow(1, 3)
	return r
}

// killBeforeMark makes what is staged durable, and dies before it can say so.
func (r *rig) killBeforeMark() {
	r.onDisk = func(errorfs.Op) error {
		r.onMemory = func(errorfs.Op) error { return errorfs.ErrInjected }
		return nil
	}
	require.ErrorContains(r.t, r.Take().Write(), "neither written nor removed")
	r.onDisk = nil
	r.onMemory = nil
}

func TestMarkVerifiesTheSameDisk(t *testing.T) {
	r := verifiedRig(t)
	for range 2 {
		r.restart()
		require.True(t, r.Intact() && r.Group(1).Verified())
		require.False(t, r.Group(2).Verified())
	}
}

func TestMarkCatchesUpAfterAKill(t *testing.T) {
	r := verifiedRig(t)
	older := r.backup()
	r.Group(1).SetHardState(2, 1, 0)
	r.killBeforeMark()
	r.restart()
	require.True(t, r.Group(1).Verified())
	require.EqualValues(t, 2, r.Group(1).HardState().GetTerm())

	r.restore(older)
	require.False(t, r.Group(1).Verified())
}

func TestVerificationIsRevokedBeforeEntriesAreErased(t *testing.T) {
	r := verifiedRig(t)
	r.Group(2).SetVerified(true)
	r.commit()
	r.Group(1).SetVerified(false)
	r.Group(1).Reset(0, 0)
	r.killBeforeMark()

	r.restart()
	require.Empty(t, allEntries(t, r.Group(1)))
	require.False(t, r.Group(1).Verified())
	require.True(t, r.Group(2).Verified())
}

func TestMarkDoesNotVerifyAnotherDisk(t *testing.T) {
	mishaps := map[string]func(r *rig){
		"wiped disk": func(r *rig) { r.disk = vfs.NewCrashableMem() },
		"reboot":     func(r *rig) { r.memory = vfs.NewMem() },
		"bad mark":   func(r *rig) { r.flip(r.memory, r.settings.MarkPath, 24) },
		"short mark": func(r *rig) { r.replace(r.memory, r.settings.MarkPath, []byte(markMagic)) },
		"copy from one batch ago": func(r *rig) {
			older := r.backup()
			r.grow(1, 1)
			r.disk = older
		},
		"newest segment missing": func(r *rig) {
			r.grow(1, 20)
			require.NoError(r.t, r.disk.Remove(r.files()[1]))
		},
		"the same bytes from another boot": func(r *rig) {
			twin := rig{t: r.t, memory: vfs.NewMem(), settings: r.settings}
			twin.restore(r.backup())
			twin.grow(1, 1)
			r.grow(1, 1)
			r.disk = twin.disk
		},
	}
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			r := verifiedRig(t)
			mishap(r)
			r.restart()
			require.False(t, r.Intact() || r.Group(1).Verified())

			r.grow(1, 1)
			r.restart()
			require.False(t, r.Group(1).Verified(), "a restart restored the verification")
		})
	}
}

func TestANewMarkAllowsOnlyForALogThatContinuesTheOneThatItMet(t *testing.T) {
	r := newRig(t)
	var copies []*vfs.MemFS
	for _, step := range []func(){
		func() { r.grow(1, 1) },
		func() { r.grow(1, 1) },
		func() { r.Group(1).SetHardState(2, 0, 0) },
		func() { r.Group(1).SetHardState(2, 3, 0) },
		func() { r.grow(1, 1) },
	} {
		step()
		r.commit()
		copies = append(copies, r.backup())
	}
	for met := range copies {
		for putBack := range copies {
			for _, movesOn := range []bool{false, true} {
				r.memory = vfs.NewMem()
				r.restore(copies[met].CrashClone(vfs.CrashCloneCfg{}))
				r.Group(1).SetAbstaining(!movesOn)
				r.grow(1, 1)
				r.restore(copies[putBack].CrashClone(vfs.CrashCloneCfg{}))
				require.Equal(t, movesOn || putBack < met, r.Group(1).RolledBack(), "copy %d after copy %d", putBack, met)
				require.False(t, r.Group(1).Verified())
			}
		}
	}
}

func TestUnwritableMarkIsRemoved(t *testing.T) {
	r := verifiedRig(t)
	var warnings strings.Builder
	r.settings.Logger = slog.New(slog.NewTextHandler(&warnings, nil))
	r.restart()
	older := r.backup()

	r.onMemory = failing(errorfs.OpFileWriteAt)
	r.grow(1, 3)
	require.True(t, r.Group(1).Verified())
	require.Equal(t, 1, strings.Count(warnings.String(), "cannot write the high-water mark"))

	r.onMemory = nil
	r.restore(older)
	require.False(t, r.Group(1).Verified())
}

func TestLogWorksWithNoPlaceForAMark(t *testing.T) {
	r := newRig(t)
	r.onMemory = func(errorfs.Op) error { return errorfs.ErrInjected }
	r.restart()
	r.grow(1, 2)
	r.restart()
	require.Len(t, allEntries(t, r.Group(1)), 2)
}
