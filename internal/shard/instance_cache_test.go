package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Answers leave the shard's goroutine, while the memory of the instance that they
// came from goes to the next one.
func TestAnswersOutliveTheirInstancesMemory(t *testing.T) {
	c := newCluster(t)
	c.deploy("p", endlessJobs)
	key := c.must("r1", "k1", start("p", "", numbered(1)))
	other := c.must("r2", "k1", start("p", "", numbered(2)))
	r := c.home(key)

	described := c.describe(key)
	c.describe(other)
	job := r.Job(key, described.Waits[0].Key, nil)
	c.describe(other)
	events := c.page(key, 1, 1)
	c.describe(other)

	require.Equal(t, numbered(1), described.Variables)
	require.Equal(t, numbered(1), job.Variables)
	require.Equal(t, numbered(1), events[0].Variables)
}
