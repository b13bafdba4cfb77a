package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Of three cells, the first loses writes, and the last has no quorum. The catalog has a replica in each.
func TestRecoverAndStatusNameTheShardsThatALosingShardWaitsFor(t *testing.T) {
	t.Parallel()
	c := found(t, 9)
	picture := c.endpoint(0).cluster()
	indexOf := map[uint64]int{}
	for i := range c.Nodes {
		indexOf[c.endpoint(i).cluster().Self] = i
	}
	inCatalog := func(id uint64) bool { return slices.Contains(picture.CatalogReplicas, id) }
	last := picture.Shards[len(picture.Shards)-1].Replicas
	down := slices.DeleteFunc(slices.Clone(last), inCatalog)
	var awaited []uint64
	for _, shard := range picture.Shards {
		if slices.Contains(last, shard.Replicas[0]) {
			awaited = append(awaited, shard.ID)
		}
	}
	losing := picture.Shards[0].Replicas
	gone := slices.IndexFunc(losing, func(id uint64) bool { return !inCatalog(id) })
	for _, id := range slices.Concat(losing, down) {
		c.Nodes[indexOf[id]].Kill()
	}
	for _, id := range slices.Delete(slices.Clone(losing), gone, gone+1) {
		require.NoError(t, os.RemoveAll(c.Nodes[indexOf[id]].MarkDir))
		require.NoError(t, c.Nodes[indexOf[id]].Start())
	}
	d := c.endpoint(indexOf[last[slices.IndexFunc(last, inCatalog)]])
	await(t, "the shards wait", func() bool {
		waiting := d.refuses("recover")
		return strings.Count(waiting, " waits.") == len(awaited) && !strings.Contains(waiting, "Shard 0 waits") && !strings.Contains(waiting, "Too few")
	})
	require.Contains(t, d.run("recover", "--accept-data-loss"), "`millrace status` names those")

	named := fmt.Sprintf("They wait for shards %v, which have no leader", awaited)
	await(t, "the shards that are down are named", func() bool { return strings.Contains(d.run("status"), named) })
	require.Contains(t, d.refuses("recover"), named)
	for _, id := range down {
		require.NoError(t, c.Nodes[indexOf[id]].Start())
	}
	await(t, "the loss is repaired", func() bool { return d.cluster().LossRepair == nil })
}
