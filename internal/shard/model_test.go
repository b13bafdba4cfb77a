package shard

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAForgottenModelGivesItsMemoryBack(t *testing.T) {
	c := newCluster(t)
	c.deploy("deleted", "start -> end")
	c.deploy("kept", "start -> end")
	s := c.shards[0]
	deleted := weak.Make(s.Model(1))
	kept := weak.Make(s.Model(2))

	s.ForgetModels(func(key uint64) bool { return key == 1 })
	runtime.GC()
	require.Nil(t, deleted.Value())
	require.NotNil(t, kept.Value())
	require.Equal(t, "deleted", s.Model(1).ID)
}

func TestInstancesRunWithRoomForOneModel(t *testing.T) {
	c := newCluster(t)
	for _, s := range c.shards {
		s.models.parsed = newModelCache(1)
	}
	c.deploy("child", "start -> end")
	c.deploy("parent", "call: callActivity; with calledElement processId child\nstart -> call -> end")
	key := c.must("r", "r", start("parent", "", nil))
	c.settle()
	require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)

	s := c.shards[0]
	inUse := s.Model(1)
	s.Model(2)
	require.Nil(t, s.models.parsed.recent.Get(1).process)
	require.Same(t, inUse, s.Model(1), "a model that is still in use was parsed twice")
}
