//go:build amd64 || arm64

package aside

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAHurriedSyncLeavesItsThreadAsItWas(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	f, err := FS.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	for _, policy := range []uint32{unix.SCHED_BATCH, unix.SCHED_NORMAL} {
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: policy, Nice: 19}, 0); err != nil {
			t.Skip("threads cannot choose a policy here:", err)
		}
		before, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		require.NoError(t, WriteAtAndSync(f, make([]byte, leastHurriedBytes), 0))
		after, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		require.Equal(t, before, after)
		require.Equal(t, policy == unix.SCHED_BATCH, reschedule(unix.SCHED_BATCH, unix.SCHED_NORMAL, shortSliceNanoseconds))
	}
}
