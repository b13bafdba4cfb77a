package e2e

import (
	"slices"
	"testing"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestTheShardsOfANodeThatIsLateAreNotCalledLeaderless(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	hasUnknown := func() bool {
		return slices.ContainsFunc(answer[rest.Cluster](c.endpoint(0), get("/api/v1/cluster")).Shards, func(s rest.Shard) bool { return s.LeaderUnknown })
	}
	turn := 0
	await(t, "a survey has missed a leader's report", func() bool { // Another leader may be elected before the survey ends.
		turn++
		late := c.Nodes[1+turn%2]
		late.Pause()
		defer late.Resume()
		return hasUnknown()
	})
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	await(t, "dead nodes do not count as late", func() bool { return !hasUnknown() })
}
