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
//
// Where zones or machines differ in size, some cells cannot keep a shard's replicas
// apart. Those borrow the least loaded nodes that can: a small zone works harder,
// rather than a large one taking a majority down with it.
func Found(cluster uint64, founders []*record.Member) *record.Change {
	founders = slices.Clone(founders)
	slices.SortFunc(founders, func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(len(a.PeerAddress), len(b.PeerAddress)), cmp.Compare(a.PeerAddress, b.PeerAddress))
	})
	perNode := uint32(maxShardsPerNode)
	for i, m := range founders {
		m.Id, perNode = uint64(i+1), min(perNode, max(1, m.Cores/coresPerShard))
	}

	var teams []team
	var everyCell []*record.Member
	p := newPlacer(founders)
	for _, cell := range deal(founders) {
		for leader := range cell {
			teams = append(teams, p.within(slices.Concat(cell[leader:], cell[:leader])))
		}
		everyCell = append(everyCell, cell[len(everyCell)%len(cell)])
	}
	// Borrowing comes second, when it is known what each node does for its own cell.
	change := &record.Change{Cluster: cluster, Members: founders}
	for _, t := range teams {
		t = p.complete(t)
		for range perNode {
			change.Shards = append(change.Shards, &record.Placement{Replicas: t.ids()})
		}
	}
	for i, shard := range change.Shards {
		n := len(change.Shards)
		shard.Id, shard.FirstSlot, shard.LastSlot = uint64(i+1), uint32(i*keys.Slots/n), uint32((i+1)*keys.Slots/n-1)
	}
	change.Catalog = &record.Placement{Id: Group, Replicas: p.complete(p.within(everyCell)).ids()}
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
	load []int
}

func newPlacer(nodes []*record.Member) *placer {
	machines, zones := map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		machines[node.Machine], zones[node.Zone] = true, true
	}
	return &placer{nodes, len(machines) >= replicasPerGroup, len(zones) >= replicasPerGroup, make([]int, len(nodes)+1)}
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
