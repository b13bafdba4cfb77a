package catalog

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Balance is by slots led, in shares of the mean. Shards never merge, so every split is
// for ever, and the cluster puts up with some unevenness rather than make slivers.
const (
	// Slots pass from one node to another if the first is above the one, or the second below the other.
	highShare, lowShare = 1.15, 0.75
	smallestPiece       = 1.0 / 6
	// A shard moves whole if it is within this factor of the piece that is wanted.
	closeEnough = 4.0 / 3
	// maxMoves bounds the moves under way in the whole cluster, and so the catalog's work.
	maxMoves = 64
)

// A planner works out the next moves from one version of the catalog.
type planner struct {
	*Map
	Conditions
	placer *placer
	// teams has the nodes that each node's shards belong on.
	teams map[uint64]team
	// leads has the shards that each node should lead once the moves under way are over, and load their slots.
	leads map[uint64][]*record.Placement
	load  map[uint64]float64
	mean  float64
	// A node leads perNode shards, and takes part in as many moves at once.
	perNode int
	busy    map[uint64]int
	planned []*record.Move
	lastID  uint64
}

// Conditions are what the catalog's leader knows beyond the catalog. The zero value is a cluster
// in which all is well.
type Conditions struct {
	// Resting, if set, reports whether a group must not be moved now.
	Resting func(group uint64) bool
	// Silent has the nodes that do not answer. No replica is placed on them.
	Silent map[uint64]bool
	// ReplaceSilent lets a new node take the place of a silent one before its grace period is over.
	ReplaceSilent bool
}

func (c Conditions) resting(group uint64) bool { return c.Resting != nil && c.Resting(group) }

func (c Conditions) silent(node uint64) bool { return c.Silent[node] }

// Plan returns the next change that brings the cluster nearer to where it should be, or nil.
func (m *Map) Plan(conditions Conditions) *record.Change {
	active := m.active()
	if len(active) < len(m.Catalog.Replicas) {
		return nil // A replica that may come back is better than none.
	}
	if givenUp := m.replaceSilent(conditions.Silent); conditions.ReplaceSilent && len(givenUp) > 0 {
		// The new nodes get their cells in the same change, so that none replaces a second node.
		return &record.Change{Members: append(givenUp, m.With(&record.Change{Members: givenUp}).regroup()...)}
	}
	if members := m.regroup(); len(members) > 0 {
		return &record.Change{Members: members}
	}
	p := m.newPlanner(active, conditions)
	p.placeCatalog()
	p.eachShard(p.rescue)
	p.balance()
	p.eachShard(p.tidy)
	if len(p.planned) == 0 {
		return nil
	}
	return &record.Change{Moves: p.planned}
}

// Settled reports whether no move is under way and none is called for.
func (m *Map) Settled() bool {
	return len(m.Moves) == 0 && m.Plan(Conditions{}) == nil
}

func (m *Map) newPlanner(active []*record.Member, conditions Conditions) *planner {
	p := &planner{
		Map: m, placer: newPlacer(active), leads: map[uint64][]*record.Placement{}, load: map[uint64]float64{}, busy: map[uint64]int{},
		mean: keys.Slots / float64(len(active)), perNode: shardsPerNode(active), Conditions: conditions, lastID: m.LastGroup,
	}
	for _, shard := range m.Shards {
		p.count(shard)
	}
	for _, move := range m.Moves {
		p.account(move)
	}
	cells, _ := cellsOf(active)
	p.teams = p.placer.teams(cells, func(leader uint64) []*record.Member { return m.activeOf(NodesOf(p.leads[leader]...)) })
	return p
}

func size(shard *record.Placement) float64 { return float64(shard.LastSlot - shard.FirstSlot + 1) }

func (p *planner) count(shard *record.Placement) {
	leader := shard.Replicas[0]
	p.leads[leader] = append(p.leads[leader], shard)
	p.load[leader] = p.load[leader] + size(shard)
}

// account counts a move as done, and its nodes as busy. A move that waits for a lost
// majority would keep them from all others.
func (p *planner) account(move *record.Move) {
	from := p.Placement(move.From)
	if !p.stranded(from) && !slices.ContainsFunc(move.To, p.stranded) {
		for _, node := range NodesOf(append(slices.Clip(move.To), from)...) {
			p.busy[node]++
		}
	}
	if from == p.Catalog {
		return
	}
	leader := from.Replicas[0]
	p.leads[leader] = slices.DeleteFunc(p.leads[leader], func(shard *record.Placement) bool { return shard == from })
	p.load[leader] -= size(from)
	for _, heir := range move.To {
		p.count(heir)
	}
}

func (p *planner) stranded(group *record.Placement) bool {
	present := slices.DeleteFunc(slices.Clone(group.Replicas), func(id uint64) bool { return p.Member(id).Gone })
	return 2*len(present) <= len(group.Replicas)
}

func (p *planner) free(nodes []uint64) bool {
	return !slices.ContainsFunc(nodes, func(id uint64) bool { return p.busy[id] >= p.perNode })
}

// movable reports whether a move may begin from a group now.
func (p *planner) movable(group *record.Placement) bool {
	from := func(move *record.Move) bool { return move.From == group.Id }
	return len(p.Moves)+len(p.planned) < maxMoves && p.free(group.Replicas) &&
		(group == p.Catalog || group == p.Owner(group.FirstSlot)) &&
		!slices.ContainsFunc(p.Moves, from) && !slices.ContainsFunc(p.planned, from) && !p.stranded(group) && !p.resting(group.Id)
}

// try plans a move, unless one of its nodes has enough to do, or is to get a replica and is silent.
func (p *planner) try(from *record.Placement, to ...*record.Placement) bool {
	targets := NodesOf(to...)
	if !p.movable(from) || !p.free(targets) || slices.ContainsFunc(targets, p.silent) {
		return false
	}
	for _, heir := range to {
		p.lastID++
		heir.Id = p.lastID
	}
	move := &record.Move{From: from.Id, To: to}
	p.planned = append(p.planned, move)
	p.account(move)
	return true
}

// parts returns how many shards so many slots should make.
func (p *planner) parts(slots float64) uint32 {
	return uint32(min(max(1, slots*float64(p.perNode)/p.mean+0.25), float64(p.perNode), slots))
}

// carve makes shards of some slots for a node to lead.
func (p *planner) carve(first, last uint32, leader uint64) (shards []*record.Placement) {
	slots := last - first + 1
	n := p.parts(float64(slots))
	for i := range n {
		shards = append(shards, &record.Placement{FirstSlot: first + i*slots/n, LastSlot: first + (i+1)*slots/n - 1, Replicas: p.teams[leader].ids()})
	}
	return shards
}

func (p *planner) give(shard *record.Placement, leader uint64) bool {
	return p.try(shard, p.carve(shard.FirstSlot, shard.LastSlot, leader)...)
}

func (p *planner) eachShard(f func(*record.Placement)) {
	for _, shard := range p.Shards {
		f(shard)
	}
}

func (p *planner) placeCatalog() {
	now := p.Catalog
	next := &record.Placement{Replicas: p.placer.complete(p.placer.keep(nil, p.activeOf(now.Replicas))).ids()}
	if !slices.Equal(NodesOf(now), NodesOf(next)) {
		p.try(now, next)
	}
}

// rescue moves a shard that is short of replicas. If its leader is to go, a node with
// room takes it, or else one that has the data already.
func (p *planner) rescue(shard *record.Placement) {
	left := p.activeOf(shard.Replicas)
	if len(left) == min(replicasPerGroup, len(p.teams)) || !p.movable(shard) {
		return
	}
	leader := shard.Replicas[0]
	if p.teams[leader] == nil {
		leader = p.lightest(p.placer.nodes)
		if p.load[leader]+size(shard) > highShare*p.mean && len(left) > 0 {
			leader = p.lightest(left)
		}
	}
	p.give(shard, leader)
}

func (p *planner) lightest(nodes []*record.Member) uint64 {
	return nodes[leastBy(nodes, func(node *record.Member) int { return int(p.load[node.Id]) })].Id
}

// balance passes slots from the nodes that lead most to those that lead least. It waits
// for those if they are busy, since a second best would only have to pass them on.
func (p *planner) balance() {
	nodes := team(p.placer.nodes).ids()
	slices.SortStableFunc(nodes, func(a, b uint64) int { return cmp.Compare(p.load[a], p.load[b]) })
	step := smallestPiece * p.mean
	light := max(p.load[nodes[0]]+step/2, p.mean-step)
	heavy := min(p.load[nodes[len(nodes)-1]]-step/2, p.mean+step)
	takers := slices.DeleteFunc(slices.Clone(nodes), func(id uint64) bool { return p.load[id] > light })
	for _, giver := range slices.Backward(nodes) {
		for _, taker := range takers {
			has := p.load[giver]
			lacks := p.load[taker]
			if has < heavy || p.busy[giver] >= p.perNode {
				break
			}
			if p.busy[taker] < p.perNode && lacks <= light && has-lacks > 1.5*step && (has > highShare*p.mean || lacks < lowShare*p.mean) {
				p.pass(giver, taker, max(step, min(has-p.mean, p.mean-lacks)))
			}
		}
	}
}

// pass gives about so many slots, as a whole shard if one is near enough.
func (p *planner) pass(giver, taker uint64, slots float64) {
	shards := p.leads[giver]
	shard := shards[leastBy(shards, func(shard *record.Placement) int {
		switch miss := int(max(size(shard)-slots, slots-size(shard))); {
		case size(shard) < slots/closeEnough:
			return 2*keys.Slots + miss
		case size(shard) > slots*closeEnough:
			return keys.Slots + miss
		default:
			return miss
		}
	})]
	// A whole shard that takes the taker above its share would have to be split after all.
	fits := p.load[taker]+size(shard) <= max(p.load[taker]+slots+1, highShare*p.mean)
	if size(shard) <= slots*closeEnough && fits {
		p.give(shard, taker)
		return
	}
	cut := shard.LastSlot - uint32(slots)
	p.try(shard, append(p.carve(shard.FirstSlot, cut, giver), p.carve(cut+1, shard.LastSlot, taker)...)...)
}

// tidy brings a shard into its leader's cell, and splits one that is too large for a core.
func (p *planner) tidy(shard *record.Placement) {
	leader := shard.Replicas[0]
	if p.teams[leader] == nil {
		return
	}
	misplaced := !slices.Equal(NodesOf(shard), slices.Sorted(slices.Values(p.teams[leader].ids())))
	if misplaced || len(p.leads[leader]) < p.perNode && p.parts(size(shard)) > 1 {
		p.give(shard, leader)
	}
}
