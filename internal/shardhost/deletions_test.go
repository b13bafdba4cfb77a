package shardhost

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestAnIdleShardDropsAModelThatIsDeleted(t *testing.T) {
	r := newRig(t)
	r.clock.Advance(roundTrip)
	config := r.host.config
	config.Deletions = new(DeletionListener)
	follower, err := Open(r, config)
	require.NoError(t, err)
	model := weak.Make(follower.Shard.Model(1))
	runtime.GC()
	require.NotNil(t, model.Value())

	config.Deletions.Notify(func(key uint64) bool { return key == 1 })
	r.clock.Advance(0)
	runtime.GC()
	require.Nil(t, model.Value())
	runtime.KeepAlive(follower)
}
