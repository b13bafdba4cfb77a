package rest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAZoneIsARiskIfAGroupNeedsItForItsQuorum(t *testing.T) {
	risks := func(down uint64, zones ...string) []ZoneRisk {
		c := &api.Cluster{CatalogReplicas: []uint64{1, 2, 3}, Shards: []*api.Shard{{Id: 7, Replicas: []uint64{2, 3, 4}}}}
		for i, zone := range zones {
			c.Nodes = append(c.Nodes, &api.Node{Id: uint64(i + 1), Zone: zone})
		}
		if down != 0 {
			c.Nodes[down-1].State = "UNREACHABLE"
		}
		return zoneRisksOf(c)
	}
	require.Empty(t, risks(0, "a", "b", "c", "a"))
	require.Empty(t, risks(0, "", "", "", ""))
	require.Equal(t, []ZoneRisk{{"a", []uint64{}, true}, {"b", []uint64{7}, false}}, risks(0, "a", "b", "a", "b"))
	require.Equal(t, []ZoneRisk{{"", []uint64{7}, false}}, risks(0, "a", "b", "", ""))
	require.Equal(t, []ZoneRisk{{"b", []uint64{7}, false}, {"c", []uint64{7}, false}}, risks(4, "a", "b", "c", "a"))
}
