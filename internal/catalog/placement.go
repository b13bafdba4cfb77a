package catalog

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
)

const (
	replicasPerGroup = 3
	// A replica applies on one core, so a node with more cores leads more shards.
	coresPerShard, maxShardsPerNode = 4, 4
)

// Found returns the first change of a cluster of these nodes.
//
// The nodes are dealt into cells of three (four or five, where they do not divide),
// and each shard lives within one cell. So a node replicates with a handful of
// peers however large the cluster is, and two failures at once rarely meet.
func Found(cluster uint64, founders []*record.Member) *record.Change {
	founders = slices.Clone(founders)
	slices.SortFunc(founders, func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(len(a.PeerAddress), len(b.PeerAddress)), cmp.Compare(a.PeerAddress, b.PeerAddress))
	})
	perNode := uint32(maxShardsPerNode)
	for i, m := range founders {
		m.Id, perNode = uint64(i+1), min(perNode, max(1, m.Cores/coresPerShard))
	}

	change := &record.Change{Cluster: cluster, Members: founders}
	cells := deal(founders)
	var everyCell []*record.Member
	for _, cell := range cells {
		for leader := range cell {
			for range perNode {
				change.Shards = append(change.Shards, &record.Placement{Replicas: apart(slices.Concat(cell[leader:], cell[:leader]), founders)})
			}
		}
		everyCell = append(everyCell, cell[len(everyCell)%len(cell)])
	}
	for i, shard := range change.Shards {
		n := len(change.Shards)
		shard.Id, shard.FirstSlot, shard.LastSlot = uint64(i+1), uint32(i*keys.Slots/n), uint32((i+1)*keys.Slots/n-1)
	}
	change.Catalog = &record.Placement{Id: Group, Replicas: apart(everyCell, founders)}
	return change
}

// deal lines the nodes up by zone and machine and deals them round the cells, which
// puts those that would fail together in different cells.
func deal(nodes []*record.Member) [][]*record.Member {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine))
	})
	cells := make([][]*record.Member, max(1, len(nodes)/replicasPerGroup))
	for i, node := range nodes {
		cells[i%len(cells)] = append(cells[i%len(cells)], node)
	}
	return cells
}

// apart chooses a group's replicas: the first of the preferred nodes, and then
// whichever share the least with those chosen. It takes from the rest of the
// cluster only to avoid sharing a machine or a zone.
func apart(preferred, rest []*record.Member) []uint64 {
	chosen := []*record.Member{preferred[0]}
	shared := func(node *record.Member) (cost int) {
		for _, c := range chosen {
			switch {
			case c == node:
				cost += 100
			case c.Machine == node.Machine:
				cost += 10
			case c.Zone == node.Zone:
				cost++
			}
		}
		return cost
	}
	// Beginning after the leader spreads the outsiders over the cluster.
	after := int(preferred[0].Id)
	candidates := slices.Concat(preferred, rest[after:], rest[:after])
	ids := []uint64{chosen[0].Id}
	for len(chosen) < min(replicasPerGroup, len(rest)) {
		best := slices.MinFunc(candidates, func(a, b *record.Member) int { return cmp.Compare(shared(a), shared(b)) })
		chosen, ids = append(chosen, best), append(ids, best.Id)
	}
	return ids
}
