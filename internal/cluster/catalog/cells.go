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
// the same shard.
type cell []*record.Member

// sortByFailureDomain returns the nodes sorted by zone and machine, so that those which would fail
// together are adjacent.
func sortByFailureDomain(nodes []*record.Member) []*record.Member {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Id, b.Id))
	})
}

// formCells assigns nodes to cells round-robin in order of failure domain, which puts nodes that
// would fail together in different cells.
func formCells(nodes []*record.Member) []cell {
	cells := make([]cell, max(1, len(nodes)/replicasPerGroup))
	for i, node := range sortByFailureDomain(nodes) {
		cells[i%len(cells)] = append(cells[i%len(cells)], node)
	}
	return cells
}

// cellsOf returns the cells that some nodes are in, and the nodes that are in none.
func cellsOf(nodes []*record.Member) (cells []cell, unassigned []*record.Member) {
	byNumber := map[uint32]cell{}
	for _, node := range sortByFailureDomain(nodes) {
		byNumber[node.Cell] = append(byNumber[node.Cell], node)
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
	p := newPlacer(active)
	cells, unassigned := cellsOf(active)
	cells, unassigned = p.refill(cells, unassigned)
	if len(unassigned) >= replicasPerGroup || len(cells) == 0 {
		cells = append(cells, formCells(unassigned)...)
		unassigned = nil
	}
	for _, node := range unassigned {
		at := leastBy(cells, func(c cell) int { return 1000*len(c) + p.overlap(replicaSet(c), node) })
		cells = slices.Replace(cells, at, at+1, formCells(append(cells[at], node))...)
	}

	last := uint32(0)
	taken := map[uint32]bool{0: true}
	for _, member := range m.Members {
		last = max(last, member.Cell)
	}
	for _, c := range cells {
		number := c.commonestNumber()
		if taken[number] {
			last++
			number = last
		}
		taken[number] = true
		for _, node := range c {
			if node.Cell != number {
				node = proto.CloneOf(node)
				changed = append(changed, node)
				node.Cell = number
			}
		}
	}
	return changed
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
			at := leastBy(*from, func(node *record.Member) int { return p.overlap(replicaSet(cells[i]), node) })
			cells[i] = append(cells[i], (*from)[at])
			*from = slices.Delete(*from, at, at+1)
		}
	}
	return slices.DeleteFunc(cells, func(c cell) bool { return len(c) == 0 }), unassigned
}

func (c cell) commonestNumber() uint32 {
	counts := map[uint32]int{}
	for _, node := range c {
		counts[node.Cell]++
	}
	counts[0] = 0
	return c[leastBy(c, func(node *record.Member) int { return -counts[node.Cell] })].Cell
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
