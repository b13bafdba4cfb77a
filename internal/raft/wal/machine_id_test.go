package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func (r *externalRig) hasMoved() (moved bool) {
	r.RecordMove(func(Recovery) Recovery {
		moved = true
		return Recovery{7}
	})
	return moved
}

func TestALogShowsItsMoveUntilABatchHasRecordedIt(t *testing.T) {
	r := newExternalRig(t)
	r.rebootOn(r.disk)
	require.False(t, r.hasMoved())
	r.state = vfs.NewCrashableMem()
	for range 2 {
		r.rebootOn(r.disk)
		require.True(t, r.hasMoved())
	}
	r.grow(1, 1)
	r.rebootOn(r.disk)
	require.False(t, r.hasMoved())
	require.Equal(t, Recovery{7}, r.Group(2).Recovery(), "the batch has the groups that did not change, too")
}

func TestALogWhoseMachineCanKeepNoIDNeverSeemsToHaveMoved(t *testing.T) {
	r := &externalRig{rig: newRig(t)}
	r.settings.ExternalPath = "state/records"
	fault := failing(errorfs.OpFileWriteAt)
	for range 3 {
		r.memory = vfs.NewMem()
		r.settings.ExternalFS = hooked(vfs.NewMem(), &fault)
		r.restart()
		require.False(t, r.hasMoved())
		r.grow(1, 1)
	}
}
