package catalog

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A membership is a node's place in one of its cells.
type membership struct {
	// replicas are where the shards belong that the node leads there. It is the first of them.
	replicas replicaSet
	isSecond bool
	// shards is how many it has there when the cluster is founded.
	shards int
	// lead is the power that it is to lead there, and mean the same for the cell's mean node.
	lead, mean float64
}

// memberships are all those of one node, with its first cell first.
type memberships []*membership

func (s memberships) sum(of func(*membership) float64) (total float64) {
	for _, in := range s {
		total += of(in)
	}
	return total
}

func (s memberships) lead() float64 { return s.sum(func(s *membership) float64 { return s.lead }) }

func (s memberships) mean() float64 { return s.sum(func(s *membership) float64 { return s.mean }) }

// weight returns how many shards the node is to lead.
func (s memberships) weight() float64 {
	return s.sum(func(s *membership) float64 { return float64(s.shards) })
}

// of returns the membership in which a shard of the node's belongs.
func (s memberships) of(shard *record.Placement) *membership {
	if shard.InSecondCell {
		return s[len(s)-1]
	}
	return s[0]
}

// enrol returns the memberships of the placer's nodes, by id. holders returns the nodes that have the shards of one now.
//
// Where zones or machines differ in size, some cells cannot keep a shard's replicas apart. Those
// borrow nodes from outside: the ones that hold the membership's shards now, or else the least loaded
// that are suitable. A small zone then works harder, but the loss of a large one takes no quorum
// with it.
func (p *placer) enrol(holders func(leader uint64, isSecond bool) []*record.Member) map[uint64]memberships {
	byNode := map[uint64]memberships{}
	weight := map[uint64]int{}
	var all memberships
	for _, field := range []cellField{firstCell, secondCell} {
		cells, _ := cellsBy(p.nodes, field)
		for _, c := range cells {
			for i, lead := range c.leads() {
				node := c[i]
				s := &membership{isSecond: len(byNode[node.Id]) > 0}
				weight[node.Id] = cmp.Or(weight[node.Id], c.weight())
				s.shards = weight[node.Id]
				if s.isSecond {
					s.shards /= 2
				} else if node.SecondCell != 0 {
					s.shards -= s.shards / 2
				}
				s.mean = c.power() * (float64(s.shards) / float64(weight[node.Id]))
				s.lead = lead * s.mean
				s.replicas = p.keep(p.within(slices.Concat(c[i:], c[:i])), holders(node.Id, s.isSecond))
				byNode[node.Id] = append(byNode[node.Id], s)
				all = append(all, s)
			}
		}
	}
	// New nodes are borrowed last, when the load of each node is known.
	for _, s := range all {
		t := p.complete(s.replicas)
		// The second in line inherits the lead.
		if len(t) == replicasPerGroup && isFarSlower(t[1], t[2]) {
			t[1], t[2] = t[2], t[1]
		}
		s.replicas = t
	}
	return byNode
}

// holdersOf returns the active nodes that will hold the shards of one of a leader's memberships.
func (p *planner) holdersOf(leader uint64, isSecond bool) []*record.Member {
	hasTwo := p.Member(leader).SecondCell != 0
	shards := slices.DeleteFunc(slices.Clone(p.leads[leader]), func(shard *record.Placement) bool { return hasTwo && shard.InSecondCell != isSecond })
	return p.activeOf(NodesOf(shards...))
}

// excess returns how many slots more than its part one of a node's memberships has, if the node leads some shards.
func (s memberships) excess(in *membership, led []*record.Placement) (slots float64) {
	for _, shard := range led {
		if s.of(shard) == in {
			slots += size(shard)
		}
		slots -= size(shard) * in.lead / s.lead()
	}
	return slots
}

// membershipFor chooses the membership for a piece of a shard, after some other pieces for the same leader. The first stays with
// the shard's data if it can, and the others go where the leader has least.
func (p *planner) membershipFor(from *record.Placement, leader uint64, pieces []*record.Placement) *membership {
	s := p.memberships[leader]
	switch {
	case len(pieces) == 0 && leader == from.Replicas[0]:
		return s.of(from)
	case len(pieces) == 0 && slices.Contains(from.Replicas, leader):
		return s[leastBy(s, func(in *membership) int { return len(NodesOf(from, &record.Placement{Replicas: in.replicas.ids()})) })]
	}
	led := slices.DeleteFunc(slices.Concat(p.leads[leader], pieces), func(shard *record.Placement) bool { return shard == from })
	return s[leastBy(s, func(in *membership) int { return int(s.excess(in, led)) })]
}

// placeIn returns a successor of a group that has some of its slots, in a membership.
func (p *planner) placeIn(s *membership, from *record.Placement, first, last uint32) *record.Placement {
	return &record.Placement{FirstSlot: first, LastSlot: last, Replicas: p.standIn(s.replicas, from), InSecondCell: s.isSecond}
}

// switchCell moves a shard to its leader's other cell, if that makes the two clearly more even.
func (p *planner) switchCell(shard *record.Placement) {
	// A shard of twice the excess would only turn that round.
	const largest = 1.5
	leader := shard.Replicas[0]
	s := p.memberships[leader]
	if len(s) < 2 || size(shard) > largest*s.excess(s.of(shard), p.leads[leader]) {
		return
	}
	other := s.of(&record.Placement{InSecondCell: !shard.InSecondCell})
	// Cells with the same nodes are one, and a node without room would be left out.
	if to := p.placeIn(other, shard, shard.FirstSlot, shard.LastSlot); slices.Equal(to.Replicas, other.replicas.ids()) && !slices.Equal(NodesOf(to), NodesOf(shard)) {
		p.try(shard, to)
	}
}
