package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Load is measured in slots led, as a share of what is fair for that node. Shards never merge, so every split is
// permanent, and the cluster tolerates some imbalance to avoid making tiny shards.
const (
	// Slots pass from one node to another if the first is above highShare or the second is below
	// lowShare.
	highShare, lowShare = 1.15, 0.75
	smallestPiece       = 1.0 / 6
	// fewestSlots is the least fair share, so that its smallest piece has some.
	fewestSlots = 12
	// A shard moves whole if it is within this factor of the piece that is wanted.
	closeEnough = 4.0 / 3
	// maxMoves bounds the moves under way in the whole cluster, and with them the catalog's work.
	maxMoves = 64
	// maxMovesOfNode keeps the copying from taking all of a large node's disk and network.
	maxMovesOfNode = 4
)

// A planner computes the next moves from one version of the catalog. See Map.Plan.
type planner struct {
	*Map
	// hasArbiters says that some member offers to be one.
	hasArbiters bool
	Conditions
	placer *placer
	// memberships has those of each active node.
	memberships map[uint64]memberships
	// leads has the shards that each node will lead once the moves under way are over, and slots has
	// the number of their slots.
	leads map[uint64][]*record.Placement
	slots map[uint64]float64
	// fair has how many slots each active node should lead, and mean the mean of that in its cells.
	fair, mean map[uint64]float64
	// spared has the nodes that are to get no new replica for now.
	spared map[uint64]bool
	// busy counts the moves that each node takes part in.
	busy    map[uint64]int
	planned []*record.Move
	lastID  uint64
}

// Conditions are what the catalog's leader knows beyond the catalog. The zero value is a cluster
// in which all is well.
type Conditions struct {
	// BackingOff, if set, reports whether a group must not be moved now.
	BackingOff func(group uint64) bool
	// Silent has the nodes that do not answer. No replica is placed on them.
	Silent map[uint64]bool
	// Full has the nodes whose disks have no room. They keep their replicas, and others stand in for any that they would be given.
	Full map[uint64]bool
	// ReplaceSilent lets a new node take the place of a silent one before its grace period is over.
	ReplaceSilent bool
}

func (c Conditions) backingOff(group uint64) bool { return c.BackingOff != nil && c.BackingOff(group) }

func (c Conditions) silent(node uint64) bool { return c.Silent[node] }

// Plan returns the next change that brings the cluster nearer to its desired state, or nil.
//
// Nodes join, drain and die, and shards must follow with little copying. A group's replicas never
// change. Instead a move replaces the group with successors that have new ids. The invariants are
// that a move's successors cover exactly the slots of their predecessor, and that a group has at
// most one move at a time.
//
// Plan has no state and counts the moves under way as done, so a new leader carries on where the
// old one stopped. Its steps are in order of urgency:
//
//  1. If any node needs a new cell, the change says only that, and moves are planned next time.
//  2. The catalog's group is moved if it is short of replicas or badly spread.
//  3. Shards that are short of replicas are moved.
//  4. Slots are passed from the nodes that lead most to those that lead least.
//  5. Shards are brought into their leaders' cells, and those that are too large are split. A leader with two cells gets half of its slots in each.
//  6. Groups are moved in place to change their arbiters.
//
// A move that cannot begin now, because one of its nodes is busy or silent, is left for a later
// call.
func (m *Map) Plan(conditions Conditions) *record.Change {
	active := m.active()
	if len(active) < len(m.Catalog.Replicas) {
		return m.planWithFewNodes(active, conditions)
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
	p.eachShard(p.repair)
	p.spared = p.overburdened()
	p.evenOut()
	if len(p.spared) > 0 && len(p.busy) == 0 {
		p.spared = nil
		p.evenOut()
	}
	p.renewArbiter(p.Catalog)
	p.eachShard(p.renewArbiter)
	return p.change()
}

func (p *planner) evenOut() {
	p.balance()
	p.eachShard(p.realign)
	p.eachShard(p.switchCell)
}

// overburdened returns the slow nodes that hold more than their share. They are the bottleneck, so they get new replicas
// only once they have been relieved, or nothing else can move.
func (p *planner) overburdened() map[uint64]bool {
	held := map[uint64]float64{}
	for _, shard := range p.Shards {
		for _, node := range shard.Replicas {
			held[node] += size(shard)
		}
	}
	over := map[uint64]bool{}
	for _, node := range p.placer.nodes {
		if speedOf(node) < lowShare*usualSpeed && held[node.Id] > replicasPerGroup*p.mean[node.Id] {
			over[node.Id] = true
		}
	}
	return over
}

// planWithFewNodes moves only the shards that gain replicas by it, as one that was left to its survivor does. For
// the others, a replica that may come back is better than none.
func (m *Map) planWithFewNodes(active []*record.Member, conditions Conditions) *record.Change {
	short := slices.DeleteFunc(slices.Clone(m.Shards), func(shard *record.Placement) bool { return len(shard.Replicas) >= len(active) })
	if len(short) == 0 {
		return nil
	}
	if members := m.regroup(); len(members) > 0 {
		return &record.Change{Members: members}
	}
	p := m.newPlanner(active, conditions)
	for _, shard := range short {
		p.repair(shard)
	}
	return p.change()
}

// change returns nil if no move has been planned.
func (p *planner) change() *record.Change {
	if len(p.planned) == 0 {
		return nil
	}
	return &record.Change{Moves: p.planned}
}

// Settled reports whether no move is under way and none can be planned.
func (m *Map) Settled() bool {
	return len(m.Moves) == 0 && m.Plan(Conditions{}) == nil
}

// Draining reports whether a node that is being drained is still needed. With too few other nodes, that
// lasts although no move can be planned.
func (m *Map) Draining() bool {
	return slices.ContainsFunc(m.Members, func(node *record.Member) bool { return node.Draining && m.Needs(node.Id) })
}

func (m *Map) newPlanner(active []*record.Member, conditions Conditions) *planner {
	p := &planner{
		Map: m, placer: newPlacer(active), leads: map[uint64][]*record.Placement{}, slots: map[uint64]float64{}, busy: map[uint64]int{},
		fair: map[uint64]float64{}, mean: map[uint64]float64{}, Conditions: conditions, lastID: m.LastGroup,
	}
	p.hasArbiters = slices.ContainsFunc(m.Members, func(node *record.Member) bool { return node.Arbiter != record.Member_NEVER })
	for _, shard := range m.Shards {
		p.count(shard)
	}
	for _, move := range m.Moves {
		p.account(move)
	}
	p.memberships = p.placer.enrol(p.holdersOf)
	total := 0.0
	for _, node := range active {
		total += p.memberships[node.Id].lead()
	}
	for node, s := range p.memberships {
		p.mean[node] = s.mean() * keys.Slots / total
		p.fair[node] = max(fewestSlots, s.lead()*keys.Slots/total)
	}
	return p
}

// load returns the slots that an active node will lead, as a share of what is fair.
func (p *planner) load(node uint64) float64 { return p.slots[node] / p.fair[node] }

func size(shard *record.Placement) float64 { return float64(shard.LastSlot - shard.FirstSlot + 1) }

func (p *planner) count(shard *record.Placement) {
	leader := shard.Replicas[0]
	p.leads[leader] = append(p.leads[leader], shard)
	p.slots[leader] += size(shard)
}

// account counts a move as done, and its nodes as busy. A move that waits for a lost quorum makes
// no node busy, since it would block their other moves indefinitely.
func (p *planner) account(move *record.Move) {
	from := p.Placement(move.From)
	if !p.lacksQuorum(from) && !slices.ContainsFunc(move.To, p.lacksQuorum) {
		for _, node := range NodesOf(append(slices.Clip(move.To), from)...) {
			p.busy[node]++
		}
	}
	if from == p.Catalog {
		return
	}
	leader := from.Replicas[0]
	p.leads[leader] = slices.DeleteFunc(p.leads[leader], func(shard *record.Placement) bool { return shard == from })
	p.slots[leader] -= size(from)
	for _, successor := range move.To {
		p.count(successor)
	}
}

// lacksQuorum reports whether so many of a group's nodes are gone that the rest are no quorum.
func (p *planner) lacksQuorum(group *record.Placement) bool {
	present := slices.DeleteFunc(slices.Clone(group.Replicas), func(id uint64) bool { return p.Member(id).Gone })
	return 2*len(present) <= len(group.Replicas)
}

// free reports whether all of some nodes can take part in one more move.
func (p *planner) free(nodes ...uint64) bool {
	return !slices.ContainsFunc(nodes, func(id uint64) bool { return p.busy[id] >= movesAtOnce(p.Member(id)) })
}

// movesAtOnce returns how many moves a node may take part in.
func movesAtOnce(node *record.Member) int { return min(weightOf(node), maxMovesOfNode) }

// movable reports whether a move may begin from a group now.
func (p *planner) movable(group *record.Placement) bool {
	from := func(move *record.Move) bool { return move.From == group.Id }
	return len(p.Moves)+len(p.planned) < maxMoves && p.free(group.Replicas...) &&
		(group == p.Catalog || group == p.Owner(group.FirstSlot)) &&
		!slices.ContainsFunc(p.Moves, from) && !slices.ContainsFunc(p.planned, from) && !p.lacksQuorum(group) && !p.backingOff(group.Id)
}

// lacksRoom reports whether a node would have to copy a group, and cannot.
func (p *planner) lacksRoom(node uint64, group *record.Placement) bool {
	return p.Full[node] && !slices.Contains(group.Replicas, node)
}

// withRoom returns those of some nodes that can hold a group's successors.
func (p *planner) withRoom(nodes []*record.Member, group *record.Placement) []*record.Member {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *record.Member) bool { return p.lacksRoom(node.Id, group) })
}

// standIn replaces the nodes of a replica set that have no room for a group, if there are others. Those that hold the group
// come first. A failure domain is crowded only for a group that is short of replicas.
func (p *planner) standIn(wanted replicaSet, group *record.Placement) []uint64 {
	kept := p.withRoom(wanted, group)
	if len(kept) == len(wanted) {
		return wanted.ids()
	}
	among := *p.placer
	among.nodes = p.withRoom(among.nodes, group)
	among.load = maps.Clone(among.load)
	holders := p.activeOf(group.Replicas)
	set := among.complete(among.keep(kept, holders))
	crowds := len(among.within(set)) < len(among.within(wanted))
	if len(set) < len(wanted) || crowds && len(holders) == len(wanted) {
		return wanted.ids()
	}
	return set.ids()
}

// try plans a move, unless one of its nodes is busy, or is to get a replica and is silent or has no room.
func (p *planner) try(from *record.Placement, to ...*record.Placement) bool {
	targets := NodesOf(to...)
	unfit := func(node uint64) bool {
		return p.silent(node) || p.lacksRoom(node, from) || p.spared[node] && !slices.Contains(from.Replicas, node)
	}
	if !p.movable(from) || !p.free(targets...) || slices.ContainsFunc(targets, unfit) {
		return false
	}
	first := to[0].FirstSlot
	last := to[len(to)-1].LastSlot
	if first != from.FirstSlot || last != from.LastSlot {
		panic(fmt.Sprintf("catalog: group %d has slots %d to %d, but its successors would have %d to %d",
			from.Id, from.FirstSlot, from.LastSlot, first, last))
	}
	for _, successor := range to {
		p.lastID++
		successor.Id = p.lastID
		successor.Arbiter = p.arbiterFor(successor)
	}
	move := &record.Move{From: from.Id, To: to}
	p.planned = append(p.planned, move)
	p.account(move)
	return true
}

// parts returns how many shards a number of slots should be divided into, for a node to lead.
func (p *planner) parts(slots float64, leader uint64) uint32 {
	weight := p.memberships[leader].weight()
	return uint32(min(max(1, slots*weight/p.mean[leader]+0.25), weight, slots))
}

// divide returns the shards that a range of one shard's slots should form, for a node to lead.
func (p *planner) divide(from *record.Placement, first, last uint32, leader uint64) (shards []*record.Placement) {
	slots := last - first + 1
	n := p.parts(float64(slots), leader)
	for i := range n {
		shards = append(shards, p.placeIn(p.membershipFor(from, leader, shards), from, first+i*slots/n, first+(i+1)*slots/n-1))
	}
	return shards
}

func (p *planner) give(shard *record.Placement, leader uint64) bool {
	return p.try(shard, p.divide(shard, shard.FirstSlot, shard.LastSlot, leader)...)
}

func (p *planner) eachShard(f func(*record.Placement)) {
	for _, shard := range p.Shards {
		f(shard)
	}
}

func (p *planner) placeCatalog() {
	now := p.Catalog
	next := &record.Placement{Replicas: p.standIn(p.placer.complete(p.placer.keep(nil, p.activeOf(now.Replicas))), now)}
	if !slices.Equal(NodesOf(now), NodesOf(next)) {
		p.try(now, next)
	}
}

// repair moves a shard that is short of replicas. If its leader is leaving, a node with spare
// capacity takes over, or else one that has the data already.
func (p *planner) repair(shard *record.Placement) {
	left := p.activeOf(shard.Replicas)
	candidates := p.withRoom(p.placer.nodes, shard)
	if len(left) == min(replicasPerGroup, len(candidates)) || !p.movable(shard) {
		return
	}
	leader := shard.Replicas[0]
	if p.memberships[leader] == nil {
		leader = p.lightest(candidates)
		if p.slots[leader]+size(shard) > highShare*p.fair[leader] && len(left) > 0 {
			leader = p.lightest(left)
		}
	}
	p.give(shard, leader)
}

func (p *planner) lightest(nodes []*record.Member) uint64 {
	return slices.MinFunc(nodes, func(a, b *record.Member) int { return cmp.Compare(p.load(a.Id), p.load(b.Id)) }).Id
}

// balance passes slots from the nodes that lead most to those that lead least. It waits for those
// if they are busy, since a second choice would only have to pass the slots on.
func (p *planner) balance() {
	nodes := slices.DeleteFunc(replicaSet(p.placer.nodes).ids(), func(id uint64) bool { return p.Full[id] && p.load(id) < 1 })
	if len(nodes) == 0 {
		return
	}
	slices.SortStableFunc(nodes, func(a, b uint64) int { return cmp.Compare(p.load(a), p.load(b)) })
	const step = smallestPiece
	light := max(p.load(nodes[0])+step/2, 1-step)
	heavy := min(p.load(nodes[len(nodes)-1])-step/2, 1+step)
	recipients := slices.DeleteFunc(slices.Clone(nodes), func(id uint64) bool { return p.load(id) > light })
	for _, donor := range slices.Backward(nodes) {
		for _, recipient := range recipients {
			has := p.load(donor)
			lacks := p.load(recipient)
			if has < heavy || !p.free(donor) {
				break
			}
			if p.free(recipient) && lacks <= light && has-lacks > 1.5*step && (has > highShare || lacks < lowShare) {
				surplus := p.slots[donor] - p.fair[donor]
				deficit := p.fair[recipient] - p.slots[recipient]
				p.transfer(donor, recipient, max(step*min(p.fair[donor], p.fair[recipient]), min(surplus, deficit)))
			}
		}
	}
}

// transfer gives about so many slots to another node. It moves a whole shard if one is near enough
// in size, and splits one otherwise.
func (p *planner) transfer(donor, recipient uint64, slots float64) {
	shards := p.leads[donor]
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
	// A whole shard that takes the recipient above its share would have to be split after all.
	fits := p.slots[recipient]+size(shard) <= max(p.slots[recipient]+slots+1, highShare*p.fair[recipient])
	if size(shard) <= slots*closeEnough && fits {
		p.give(shard, recipient)
		return
	}
	boundary := shard.LastSlot - uint32(slots)
	p.try(shard, append(p.divide(shard, shard.FirstSlot, boundary, donor), p.divide(shard, boundary+1, shard.LastSlot, recipient)...)...)
}

// realign brings a shard into its leader's cell, and splits one that is too large for a core.
func (p *planner) realign(shard *record.Placement) {
	leader := shard.Replicas[0]
	if p.memberships[leader] == nil {
		return
	}
	misplaced := !slices.Equal(NodesOf(shard), slices.Sorted(slices.Values(p.standIn(p.memberships[leader].of(shard).replicas, shard))))
	if misplaced || float64(len(p.leads[leader])) < p.memberships[leader].weight() && p.parts(size(shard), leader) > 1 {
		p.give(shard, leader)
	}
}
