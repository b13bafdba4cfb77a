package rest

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A ZoneRisk says what would stop if one zone were lost.
type ZoneRisk struct {
	Zone    string   `json:"zone" doc:"Empty for the nodes that have none."`
	Shards  []uint64 `json:"shards"`
	Catalog bool     `json:"catalog,omitempty"`
}

// zoneRisksOf counts only the nodes that are reachable, and leaves out the groups that have no quorum already.
func zoneRisksOf(c *api.Cluster) (risks []ZoneRisk) {
	if !slices.ContainsFunc(c.GetNodes(), func(n *api.Node) bool { return n.Zone != "" }) {
		return nil
	}
	zoneOf := map[uint64]string{}
	for _, n := range c.Nodes {
		if n.State != "UNREACHABLE" {
			zoneOf[n.Id] = n.Zone
		}
	}
	needs := func(replicas []uint64, zone string) bool {
		var up, elsewhere int
		for _, node := range replicas {
			if at, isUp := zoneOf[node]; isUp {
				up++
				if at != zone {
					elsewhere++
				}
			}
		}
		return 2*up > len(replicas) && 2*elsewhere <= len(replicas)
	}
	for _, zone := range slices.Compact(slices.Sorted(maps.Values(zoneOf))) {
		risk := ZoneRisk{Zone: zone, Shards: []uint64{}, Catalog: needs(c.CatalogReplicas, zone)}
		for _, shard := range c.Shards {
			if needs(shard.Replicas, zone) {
				risk.Shards = append(risk.Shards, shard.Id)
			}
		}
		if risk.Catalog || len(risk.Shards) > 0 {
			risks = append(risks, risk)
		}
	}
	return risks
}
