package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProcessThatCallsItselfTwiceStopsGrowing(t *testing.T) {
	const sampleBits, limit = 1, shardCount * maxTreeSamples * 2
	c := newDayLongCluster(t)
	for _, r := range c.shards {
		r.treeSampleBits = sampleBits
	}
	c.deploy("tree", "call: callActivity; call tree; each item =[1, 2]\nstart -> call -> end")
	c.deploy("top", "call: callActivity; call tree\nstart -> call -> end")
	c.must("r", "k1", start("top", "", nil))
	for range 12 {
		c.deliverOnce()
	}
	instances := c.allInstances()
	require.InEpsilon(t, limit, len(instances), 0.1)
	c.settle()
	require.Len(t, c.allInstances(), len(instances), "the tree still grows")
	incidents := 0
	for _, key := range instances {
		incidents += c.countEvents(key, "INCIDENT_RAISED")
	}
	require.Positive(t, incidents)
	c.mustLeaveNothing()
}
