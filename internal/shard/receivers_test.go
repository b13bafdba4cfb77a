package shard

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestAWaitPassesOverTheCopiesForAnotherProcessInFewCommits(t *testing.T) {
	const copies = 100
	c := newCluster(t)
	c.deploy("p", "start: startEvent\ntake: receiveTask; message scan k2\nstart -> take")
	for n := range copies {
		req := publish("scan", "k2", hour, nil)
		req.GetPublish().IsCopy = true
		req.GetPublish().Receivers = []*api.Receiver{{ProcessId: "other"}}
		c.must(strconv.Itoa(n), "", req)
	}
	c.must("own", "", publish("scan", "k2", hour, nil))
	var key uint64
	commits := c.countCommits(func() {
		key = c.must("start", "k1", start("p", "", nil))
		c.settle()
	})
	require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State, knownissue.Worse)
	knownissue.Expect(t, "wait-declines-others-backlog", func(t testing.TB) { require.Less(t, commits, copies) })
}
