package parsed

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

func TestOnlyADeletedModelThatNobodyUsesIsDropped(t *testing.T) {
	deployed := ID{Key: 1}
	deleted := ID{Key: 2}
	deletedButRunning := ID{Key: 3}
	isDeleted := func(key uint64) bool { return key != deployed.Key }
	c := NewCache(0)
	has := func(id ID) bool {
		runtime.GC()
		_, ok := c.Get(id, 1)
		return ok
	}
	for _, id := range []ID{deployed, deleted, deletedButRunning} {
		c.Add(id, Model{Process: new(bpmn.Process)}, 1)
	}
	for range 3 {
		c.ForgetIdle(isDeleted)
		require.True(t, has(deletedButRunning))
	}
	require.True(t, has(deployed))
	require.False(t, has(deleted))

	c.ForgetIdle(isDeleted)
	require.Len(t, c.inUse, 2)
	c.ForgetIdle(isDeleted)
	require.False(t, has(deletedButRunning))
}
