package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestATestamentOutlivesItsLogUntilTheGroupPromisesMore(t *testing.T) {
	r := newRig(t)
	r.Group(1).SetRecovery(Recovery{incarnationWord: 7})
	r.Group(1).SetVerified(true)
	r.grow(1, 3)
	for range 2 {
		r.restore(vfs.NewCrashableMem())
		r.grow(2, 1)
		r.restart()
		require.Equal(t, Testament{Incarnation: 7, LastIndex: 3, LastTerm: 1}, r.Group(1).Testament())
	}
	r.grow(1, 1)
	require.Zero(t, r.Group(1).Testament())
	r.restore(vfs.NewCrashableMem())
	require.Zero(t, r.Group(1).Testament())
}

func TestATestamentIsVoidOnceItsLogIsFoundToBeLonger(t *testing.T) {
	r := newRig(t)
	r.Group(1).SetRecovery(Recovery{incarnationWord: 7})
	r.Group(1).SetVerified(true)
	r.grow(1, 3)
	mark, err := r.memory.UnsafeGetFileDataBuffer(r.settings.MarkPath)
	require.NoError(t, err)
	before := string(mark)
	r.grow(1, 1)
	r.replace(r.memory, r.settings.MarkPath, []byte(before))
	r.restart()
	require.True(t, r.Group(1).Verified())
	r.restore(vfs.NewCrashableMem())
	require.Zero(t, r.Group(1).Testament())
}
