package catalog

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A cell is three to five nodes that replicate each other's shards. A node therefore replicates
// with a handful of peers however large the cluster is, and two simultaneous failures rarely hit
// the same shard. A node of a large cluster is in two cells; see second_cells.go.
type cell []*record.Member

// weight returns how many shards each of the cell's nodes is to lead. The smallest node decides, because it has to
// follow the shards of the others.
func (c cell) weight() int { return weightOf(c[leastBy(c, weightOf)]) }

// sortByFailureDomain returns the nodes sorted by zone and machine, so that those which would fail
// together are adjacent.
func sortByFailureDomain(nodes []*record.Member) []*record.Member {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Id, b.Id))
	})
}

// formCells divides nodes into cells, and keeps those of one size together where it can. It mixes quick nodes with slow ones.
func (p *placer) formCells(nodes []*record.Member) (cells []cell) {
	for _, class := range p.sizeClasses(nodes) {
		cells = append(cells, p.mixSpeeds(p.partMates(dealCells(class)))...)
	}
	return cells
}

// sizeClasses divides nodes by their weight, largest first. A class takes in the next smaller nodes until
// both it and the rest can keep a shard's replicas apart without the other.
func (p *placer) sizeClasses(nodes []*record.Member) (classes [][]*record.Member) {
	rest := slices.Clone(nodes)
	slices.SortStableFunc(rest, func(a, b *record.Member) int { return cmp.Compare(weightOf(b), weightOf(a)) })
	for end := 1; end < len(rest); end++ {
		if weightOf(rest[end]) < weightOf(rest[end-1]) && p.canSpread(rest[:end]) && p.canSpread(rest[end:]) {
			classes = append(classes, rest[:end])
			rest = rest[end:]
			end = 0
		}
	}
	return append(classes, rest)
}

// canSpread reports whether some nodes are enough for a replica set that crowds no failure domain.
func (p *placer) canSpread(nodes []*record.Member) bool {
	among := newPlacer(nodes)
	return len(nodes) >= replicasPerGroup && among.perMachine == p.perMachine && among.perZone == p.perZone
}

// dealCells assigns nodes to cells round-robin in order of failure domain, which puts nodes that
// would fail together in different cells.
func dealCells(nodes []*record.Member) []cell {
	cells := make([]cell, max(1, len(nodes)/replicasPerGroup))
	for i, node := range sortByFailureDomain(nodes) {
		cells[i%len(cells)] = append(cells[i%len(cells)], node)
	}
	return cells
}

// cellsOf returns the first cells that some nodes are in, and the nodes that are in none.
func cellsOf(nodes []*record.Member) (cells []cell, unassigned []*record.Member) {
	return cellsBy(nodes, firstCell)
}

// A cellField picks the number of one of a node's cells.
type cellField func(*record.Member) *uint32

func firstCell(node *record.Member) *uint32 { return &node.Cell }

func cellsBy(nodes []*record.Member, field cellField) (cells []cell, unassigned []*record.Member) {
	byNumber := map[uint32]cell{}
	for _, node := range sortByFailureDomain(nodes) {
		byNumber[*field(node)] = append(byNumber[*field(node)], node)
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		if number != 0 {
			cells = append(cells, byNumber[number])
		}
	}
	return cells, byNumber[0]
}

// regroup returns the members whose cell must change so that all active ones are in cells of the
// right size. It changes as few as it can, since each change moves data.
func (m *Map) regroup() (changed []*record.Member) {
	active := m.active()
	for i, node := range active {
		active[i] = proto.CloneOf(node)
	}
	weighNewcomers(active)
	m.number(newPlacer(active).mendCells(cellsOf(active)), firstCell)
	m.assignSecondCells(active)
	return slices.DeleteFunc(active, func(node *record.Member) bool {
		listed := m.Member(node.Id)
		return node.Cell == listed.Cell && node.SecondCell == listed.SecondCell
	})
}

// mendCells finds a cell for each unassigned node, and brings all to the right size.
func (p *placer) mendCells(cells []cell, unassigned []*record.Member) []cell {
	cells, unassigned = p.refill(cells, unassigned)
	if len(unassigned) >= replicasPerGroup || len(cells) == 0 {
		cells = append(cells, p.formCells(unassigned)...)
		unassigned = nil
	}
	for _, node := range unassigned {
		at := leastBy(cells, func(c cell) int { return sizeMismatch(c, node) + 1000*len(c) + p.overlap(replicaSet(c), node) })
		cells = slices.Replace(cells, at, at+1, p.formCells(append(cells[at], node))...)
	}
	return p.sortOutSizes(cells)
}

// number writes the numbers of some cells into their nodes. A cell keeps the number that most of its nodes had, if that is free.
func (m *Map) number(cells []cell, field cellField) {
	last := uint32(0)
	taken := map[uint32]bool{0: true}
	for _, member := range m.Members {
		last = max(last, *field(member))
	}
	for _, c := range cells {
		number := c.commonestNumber(field)
		if taken[number] {
			last++
			number = last
		}
		taken[number] = true
		for _, node := range c {
			*field(node) = number
		}
	}
}

// sortOutSizes forms new cells from those whose nodes differ in size, if that puts clearly more of their
// cores to work. Such cells are left by nodes that join one at a time.
func (p *placer) sortOutSizes(cells []cell) []cell {
	var even, mixed []cell
	for _, c := range cells {
		if slices.ContainsFunc(c, func(node *record.Member) bool { return weightOf(node) > c.weight() }) {
			mixed = append(mixed, c)
		} else {
			even = append(even, c)
		}
	}
	if len(mixed) < 2 {
		return cells
	}
	sorted := p.formCells(slices.Concat(mixed...))
	if totalPower(sorted...) <= highShare*totalPower(mixed...) {
		return cells
	}
	return append(even, sorted...)
}

// sizeMismatch is the cost of the cores that would be left idle if a node joined a cell. It outweighs the
// other costs of that choice.
func sizeMismatch(c cell, node *record.Member) int {
	const idleCore = 10_000
	if len(c) == 0 {
		return 0
	}
	spare := weightOf(node) - c.weight()
	return idleCore * max(spare, -spare*len(c))
}

// refill tops up the cells that have lost nodes, with unassigned nodes or else from the largest
// cells. A cell that cannot be topped up is dissolved.
func (p *placer) refill(cells []cell, unassigned []*record.Member) ([]cell, []*record.Member) {
	for i := range cells {
		for len(cells[i]) < replicasPerGroup {
			from := &unassigned
			if largest := leastBy(cells, func(c cell) int { return -len(c) }); len(unassigned) == 0 && len(cells[largest]) > replicasPerGroup {
				from = (*[]*record.Member)(&cells[largest])
			} else if len(unassigned) == 0 {
				unassigned = cells[i]
				cells[i] = nil
				break
			}
			at := leastBy(*from, func(node *record.Member) int {
				return sizeMismatch(cells[i], node) + p.overlap(replicaSet(cells[i]), node)
			})
			cells[i] = append(cells[i], (*from)[at])
			*from = slices.Delete(*from, at, at+1)
		}
	}
	return slices.DeleteFunc(cells, func(c cell) bool { return len(c) == 0 }), unassigned
}

func (c cell) commonestNumber(field cellField) uint32 {
	counts := map[uint32]int{}
	for _, node := range c {
		counts[*field(node)]++
	}
	counts[0] = 0
	return *field(c[leastBy(c, func(node *record.Member) int { return -counts[*field(node)] })])
}

// leastBy returns the index of the first item of least cost.
func leastBy[T any](items []T, cost func(T) int) int {
	best := 0
	least := cost(items[0])
	for i, item := range items {
		if c := cost(item); c < least {
			best = i
			least = c
		}
	}
	return best
}
