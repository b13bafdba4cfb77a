package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/shard/calls"
	"github.com/millrace-io/millrace/internal/shard/state"
)

func TestAProcessThatCallsItselfTwiceStopsGrowing(t *testing.T) {
	const sampleBits, limit = 1, calls.MaxHierarchySamples * 2
	c := newDayLongCluster(t)
	for _, r := range c.shards {
		r.calls.SampleBits = sampleBits
	}
	// Each level is a run of its own, so the bound on a run does not stop it.
	c.deploy("tree", "nap: intermediateCatchEvent; duration PT1S\ncall: callActivity; call tree; each item =[1, 2]\nstart -> nap -> call -> end")
	c.deploy("top", "call: callActivity; call tree\nstart -> call -> end")
	c.must("r", "k1", start("top", "", nil))
	for range 12 {
		c.now += state.Second
		c.settle()
	}
	require.InEpsilon(t, limit, len(c.allInstances()), 0.1)
	require.EqualValues(t, Never, c.shards[0].FirstTimer(), "the tree still grows")
	require.True(t, c.anyHasEvent("INCIDENT_RAISED"))
	c.mustLeaveNothing()
}
