package catalog

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

const (
	replicasPerGroup = 3
	// A replica applies on one core, so a node with more cores leads more shards.
	coresPerShard, maxShardsPerNode = 4, 4
)

// Found returns the first change of a cluster of these nodes.
func Found(cluster uint64, founders []*record.Member) *record.Change {
	founders = slices.Clone(founders)
	slices.SortFunc(founders, func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(len(a.PeerAddress), len(b.PeerAddress)), cmp.Compare(a.PeerAddress, b.PeerAddress))
	})
	for i, m := range founders {
		m.Id = uint64(i + 1)
	}

	change := &record.Change{Cluster: cluster, Members: founders, ClusterVersion: sharedBehaviour(founders)}
	cells := deal(founders)
	p := newPlacer(founders)
	perNode := shardsPerNode(founders)
	teams := p.teams(cells, func(uint64) []*record.Member { return nil })
	var everyCell []*record.Member
	for i, c := range cells {
		for _, node := range c {
			node.Cell = uint32(i + 1)
			for range perNode {
				change.Shards = append(change.Shards, &record.Placement{Replicas: teams[node.Id].ids()})
			}
		}
		everyCell = append(everyCell, c[i%len(c)])
	}
	for i, shard := range change.Shards {
		n := len(change.Shards)
		shard.Id = uint64(i + 1)
		shard.FirstSlot = uint32(i * keys.Slots / n)
		shard.LastSlot = uint32((i+1)*keys.Slots/n - 1)
	}
	change.Catalog = &record.Placement{Replicas: p.complete(p.within(everyCell)).ids()}
	return change
}

// shardsPerNode goes by the smallest node, since all lead the same share.
func shardsPerNode(nodes []*record.Member) int {
	n := uint32(maxShardsPerNode)
	for _, node := range nodes {
		n = min(n, max(1, node.Cores/coresPerShard))
	}
	return int(n)
}

// A team is the nodes that hold a group, its usual leader first.
type team []*record.Member

func (t team) ids() (ids []uint64) {
	for _, node := range t {
		ids = append(ids, node.Id)
	}
	return ids
}

type placer struct {
	nodes []*record.Member
	// With fewer than three machines or zones, one of them has a majority whatever
	// is done, so no balance is given up for them.
	manyMachines, manyZones bool
	// load counts each node's teams, by id.
	load map[uint64]int
}

func newPlacer(nodes []*record.Member) *placer {
	machines := map[string]bool{}
	zones := map[string]bool{}
	for _, node := range nodes {
		machines[node.Machine] = true
		zones[node.Zone] = true
	}
	return &placer{nodes, len(machines) >= replicasPerGroup, len(zones) >= replicasPerGroup, map[uint64]int{}}
}

// overlap weighs what a node has in common with a team.
func (p *placer) overlap(t team, node *record.Member) (cost int) {
	for _, mate := range t {
		if mate == node {
			cost += 100
		}
		if p.manyMachines && mate.Machine == node.Machine {
			cost += 10
		}
		if p.manyZones && mate.Zone == node.Zone {
			cost++
		}
	}
	return cost
}

func (p *placer) add(t team, node *record.Member) team {
	p.load[node.Id]++
	return append(t, node)
}

// within begins a team with as many of some nodes, in order, as have nothing in common.
func (p *placer) within(nodes []*record.Member) (t team) {
	for _, node := range nodes {
		if len(t) < replicasPerGroup && p.overlap(t, node) == 0 {
			t = p.add(t, node)
		}
	}
	return t
}

// complete fills a team's empty places from the whole cluster.
func (p *placer) complete(t team) team {
	for len(t) < min(replicasPerGroup, len(p.nodes)) {
		t = p.add(t, slices.MinFunc(p.nodes, func(a, b *record.Member) int {
			return cmp.Or(cmp.Compare(p.overlap(t, a), p.overlap(t, b)), cmp.Compare(p.load[a.Id], p.load[b.Id]))
		}))
	}
	return t
}

// keep fills a team's empty places with nodes that hold its data already, where no other would do better.
func (p *placer) keep(t team, holders []*record.Member) team {
	for len(t) < min(replicasPerGroup, len(p.nodes)) && len(holders) > 0 {
		overlap := func(node *record.Member) int { return p.overlap(t, node) }
		best := holders[leastBy(holders, overlap)]
		if overlap(best) > 0 && overlap(best) > overlap(p.nodes[leastBy(p.nodes, overlap)]) {
			break
		}
		t = p.add(t, best)
	}
	return t
}

// teams returns the team of each node's shards, which is within its cell.
//
// Where zones or machines differ in size, some cells cannot keep a shard's replicas
// apart. Those borrow: the nodes that hold the leader's shards now, or else the least
// loaded that will do. A small zone works harder, rather than a large one taking a
// majority down with it.
func (p *placer) teams(cells []cell, holders func(leader uint64) []*record.Member) map[uint64]team {
	teams := map[uint64]team{}
	for _, c := range cells {
		for i, leader := range c {
			teams[leader.Id] = p.keep(p.within(slices.Concat(c[i:], c[:i])), holders(leader.Id))
		}
	}
	// New borrowing comes second, when it is known what each node does already.
	for _, leader := range slices.Concat(cells...) {
		teams[leader.Id] = p.complete(teams[leader.Id])
	}
	return teams
}
