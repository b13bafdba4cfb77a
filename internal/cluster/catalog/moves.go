package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// whereabouts is where the groups are, apart from Map.Shards and Map.Catalog. Those name a
// group until the catalog hears that its move has finished, which is a little after
// its heirs have taken over, or long after if the catalog was down.
type whereabouts struct {
	// Moves are those under way, by id.
	Moves []*record.Move
	// LastGroup is the highest id given to a group.
	LastGroup uint64

	// groups has the heirs of Moves too.
	groups map[uint64]*record.Placement
	// origins has the move that began a group, for those that the cluster was not founded with.
	origins map[uint64]*record.Move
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

// Ended reports whether a group has been and is no more.
func (m *Map) Ended(group uint64) bool { return group <= m.LastGroup && m.groups[group] == nil }

// MoveOf returns the move under way that is to end a group, or nil.
func (m *Map) MoveOf(group uint64) *record.Move {
	for _, move := range m.Moves {
		if move.From == group {
			return move
		}
	}
	return nil
}

// Move returns the move under way that has an id, or nil.
func (m *Map) Move(id uint64) *record.Move {
	if at, ok := slices.BinarySearchFunc(m.Moves, id, func(move *record.Move, id uint64) int { return cmp.Compare(MoveID(move), id) }); ok {
		return m.Moves[at]
	}
	return nil
}

// Successors returns the groups that are to take a group's place, in order of slot.
func (m *Map) Successors(group uint64) []*record.Placement { return m.MoveOf(group).GetTo() }

// Span returns the slots around one that are sure to have the same owner, however far a move has got.
func (m *Map) Span(slot uint32) keys.Range {
	owner := m.Owner(slot)
	for _, heir := range m.Successors(owner.Id) {
		if slot <= heir.LastSlot {
			return Slots(heir)
		}
	}
	return Slots(owner)
}

// Origin returns the move that began a group, or nil.
func (m *Map) Origin(group uint64) *record.Move { return m.origins[group] }

// Groups returns the catalog's group, the shards, and the heirs of both.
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
	m.whereabouts = whereabouts{LastGroup: uint64(len(c.Shards)), groups: map[uint64]*record.Placement{}, origins: map[uint64]*record.Move{}}
	for _, p := range m.Groups() {
		m.groups[p.Id] = p
	}
}

func movesGroups(c *record.Change) bool { return len(c.Moves)+len(c.Finished)+len(c.Abandoned) > 0 }

// unshare gives m whereabouts that it may change.
func (m *Map) unshare() {
	m.Moves = slices.Clone(m.Moves)
	m.Shards = slices.Clone(m.Shards)
	m.groups = maps.Clone(m.groups)
	m.origins = maps.Clone(m.origins)
}

func (m *Map) applyMoves(c *record.Change) {
	for _, move := range c.Moves {
		m.begin(move)
	}
	for _, id := range c.Finished {
		if move := m.end(id); move != nil {
			m.succeed(move)
		}
	}
	for _, id := range c.Abandoned {
		m.drop(m.end(id).GetTo()...)
	}
}

// begin passes over a move that does not fit, which an outline cannot tell.
func (m *Map) begin(move *record.Move) {
	last := move.To[len(move.To)-1]
	m.LastGroup = last.Id
	from := m.groups[move.From]
	current := from != nil && (from == m.Catalog && len(move.To) == 1 || from == m.Owner(from.FirstSlot))
	if !current || m.MoveOf(from.Id) != nil || move.To[0].FirstSlot != from.FirstSlot || last.LastSlot != from.LastSlot {
		return
	}
	m.Moves = append(m.Moves, move)
	for _, p := range move.To {
		m.groups[p.Id] = p
		m.origins[p.Id] = move
	}
}

func (m *Map) end(id uint64) *record.Move {
	move := m.Move(id)
	m.Moves = slices.DeleteFunc(m.Moves, func(other *record.Move) bool { return other == move })
	return move
}

func (m *Map) succeed(move *record.Move) {
	from := m.groups[move.From]
	m.drop(from)
	if from == m.Catalog {
		m.Catalog = move.To[0]
	} else {
		at := slices.Index(m.Shards, from)
		m.Shards = slices.Replace(m.Shards, at, at+1, move.To...)
	}
}

func (m *Map) drop(groups ...*record.Placement) {
	for _, p := range groups {
		delete(m.groups, p.Id)
		delete(m.origins, p.Id)
	}
}
