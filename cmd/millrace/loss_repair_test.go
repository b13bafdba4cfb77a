package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestStatusNamesTheShardsThatALosingShardWaitsFor(t *testing.T) {
	leader := uint64(1)
	status := func(repair *rest.LossRepair) string {
		var out strings.Builder
		describeCluster(&out, rest.Cluster{Shards: []rest.Shard{{ID: 1, Leader: &leader}, {ID: 2, Leader: &leader}, {ID: 3}}, LossRepair: repair})
		return out.String()
	}
	require.NotContains(t, status(nil), "lost writes")
	waiting := status(&rest.LossRepair{LosingShards: []uint64{1}, AwaitedShards: []uint64{2, 3}})
	require.Contains(t, waiting, "Shards [1] have lost writes")
	require.Contains(t, waiting, "shards [3], which have no leader")
	require.Contains(t, waiting, "shards [2], which are reading")
	require.Contains(t, status(&rest.LossRepair{LosingShards: []uint64{1}}), "wait for the catalog")
}
