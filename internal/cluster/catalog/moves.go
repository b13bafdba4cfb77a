package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// groupIndex says where the groups are, beyond Map.Shards and Map.Catalog. Those two list a group
// until the catalog has recorded that its move is finished. That is a little after its successors
// have taken over, or long after if the catalog was down.
type groupIndex struct {
	// Moves are those under way, by id.
	Moves []*record.Move
	// LastGroup is the highest id given to a group.
	LastGroup uint64

	// groups has all groups by id, including the successors in Moves.
	groups map[uint64]*record.Placement
	// origins has the move that created each group, except for the cluster's first groups.
	origins map[uint64]*record.Move
	// movesFrom has Moves by the group that each is to replace.
	movesFrom map[uint64]*record.Move
	// catalogs has the ids of all groups that were ever meant to hold the catalog, in order.
	catalogs []uint64
}

// MoveID returns the id of a move, or zero for nil.
func MoveID(move *record.Move) uint64 {
	if move == nil {
		return 0
	}
	return move.To[0].Id
}

// Placement returns where a group is or is about to be, or nil.
func (m *Map) Placement(group uint64) *record.Placement { return m.groups[group] }

// CatalogGroup returns the id of the group that holds the catalog.
func (m *Map) CatalogGroup() uint64 { return m.Catalog.Id }

// HoldsCatalog reports whether a group is the catalog's or is about to be, and not a shard.
func (m *Map) HoldsCatalog(group uint64) bool {
	return group == m.Catalog.Id || group != 0 && group == MoveID(m.MoveOf(m.Catalog.Id))
}

// Stripe returns what decides the lane of a group. For a group up to LastGroup, every later map says the same.
// A node's shards mostly have consecutive ids, and so spread evenly over any number of lanes.
func (m *Map) Stripe(group uint64) lane.Stripe {
	if _, found := slices.BinarySearch(m.catalogs, group); found {
		return lane.Control
	}
	return lane.Stripe(group % lane.Stripes)
}

// GroupName names a group in a message for users.
func (m *Map) GroupName(group uint64) string {
	if m.HoldsCatalog(group) {
		return "the catalog"
	}
	return "shard " + strconv.FormatUint(group, 10)
}

// Ended reports whether a group once existed and no longer does.
func (m *Map) Ended(group uint64) bool { return group <= m.LastGroup && m.groups[group] == nil }

// MoveOf returns the move under way that is to replace a group, or nil.
func (m *Map) MoveOf(group uint64) *record.Move { return m.movesFrom[group] }

// Move returns the move under way that has an id, or nil.
func (m *Map) Move(id uint64) *record.Move {
	if at, ok := slices.BinarySearchFunc(m.Moves, id, func(move *record.Move, id uint64) int { return cmp.Compare(MoveID(move), id) }); ok {
		return m.Moves[at]
	}
	return nil
}

// Successors returns the groups that are to take a group's place, in order of slot.
func (m *Map) Successors(group uint64) []*record.Placement { return m.MoveOf(group).GetTo() }

// Span returns the range around a slot that is sure to have a single owner, however far a move has
// progressed.
func (m *Map) Span(slot uint32) keys.Range {
	owner := m.Owner(slot)
	for _, successor := range m.Successors(owner.Id) {
		if slot <= successor.LastSlot {
			return Slots(successor)
		}
	}
	return Slots(owner)
}

// Origin returns the move that created a group, or nil.
func (m *Map) Origin(group uint64) *record.Move { return m.origins[group] }

// Groups returns the catalog's group, the shards, and the successors of both.
func (m *Map) Groups() []*record.Placement {
	all := append([]*record.Placement{m.Catalog}, m.Shards...)
	for _, move := range m.Moves {
		all = append(all, move.To...)
	}
	return all
}

// NodesOf returns the nodes that hold any of some groups, in order.
func NodesOf(groups ...*record.Placement) (nodes []uint64) {
	for _, p := range groups {
		nodes = append(nodes, p.Replicas...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (m *Map) found(c *record.Change) {
	m.Cluster = c.Cluster
	m.Shards = slices.Clone(c.Shards)
	m.Catalog = c.Catalog
	m.Salt = keys.Salt(cmp.Or(c.Restored.GetSalt(), c.Cluster))
	m.groupIndex = groupIndex{LastGroup: uint64(len(c.Shards)), groups: map[uint64]*record.Placement{}, origins: map[uint64]*record.Move{}}
	m.movesFrom = map[uint64]*record.Move{}
	m.catalogs = []uint64{c.Catalog.GetId()}
	for _, p := range m.Groups() {
		m.groups[p.Id] = p
	}
}

func movesGroups(c *record.Change) bool {
	return len(c.Moves)+len(c.Finished)+len(c.Abandoned)+len(c.LostArbiters) > 0 || c.Survivor != nil
}

// unshare clones the placements, so that m can change them without affecting older maps.
func (m *Map) unshare() {
	m.Moves = slices.Clone(m.Moves)
	m.Shards = slices.Clone(m.Shards)
	m.groups = maps.Clone(m.groups)
	m.origins = maps.Clone(m.origins)
	m.movesFrom = maps.Clone(m.movesFrom)
}

func (m *Map) applyMoves(c *record.Change) {
	for _, move := range c.Moves {
		m.beginMove(move)
	}
	for _, id := range c.Finished {
		if move := m.removeMove(id); move != nil {
			m.replaceWithSuccessors(move)
		}
	}
	for _, id := range c.Abandoned {
		m.drop(m.removeMove(id).GetTo()...)
	}
	if m.canSurvive(c.Survivor) {
		m.leaveToSurvivor(c.Survivor)
	}
	m.dropArbiters(c.LostArbiters)
}

// beginMove records a move. It ignores one that does not match a current group, which a summary
// cannot check.
func (m *Map) beginMove(move *record.Move) {
	last := move.To[len(move.To)-1]
	m.LastGroup = last.Id
	from := m.groups[move.From]
	current := from != nil && (from == m.Catalog && len(move.To) == 1 || from == m.Owner(from.FirstSlot))
	if !current || m.MoveOf(from.Id) != nil || move.To[0].FirstSlot != from.FirstSlot || last.LastSlot != from.LastSlot {
		return
	}
	m.Moves = append(m.Moves, move)
	m.movesFrom[move.From] = move
	if from == m.Catalog {
		m.catalogs = append(slices.Clip(m.catalogs), last.Id)
	}
	for _, p := range move.To {
		m.groups[p.Id] = p
		m.origins[p.Id] = move
	}
}

func (m *Map) removeMove(id uint64) *record.Move {
	move := m.Move(id)
	if move == nil {
		return nil
	}
	delete(m.movesFrom, move.From)
	m.Moves = slices.DeleteFunc(m.Moves, func(other *record.Move) bool { return other == move })
	return move
}

func (m *Map) replaceWithSuccessors(move *record.Move) {
	from := m.groups[move.From]
	m.drop(from)
	if from == m.Catalog {
		m.Catalog = move.To[0]
	} else {
		at := slices.Index(m.Shards, from)
		if at < 0 {
			panic(fmt.Sprintf("catalog: move %d replaces group %d, which is not a current shard", MoveID(move), move.From))
		}
		m.Shards = slices.Replace(m.Shards, at, at+1, move.To...)
	}
}

func (m *Map) drop(groups ...*record.Placement) {
	for _, p := range groups {
		delete(m.groups, p.Id)
		delete(m.origins, p.Id)
	}
}
