package catalog

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A cell is three to five nodes that replicate each other's shards. So a node replicates
// with a handful of peers however large the cluster is, and two failures at once rarely meet.
type cell []*record.Member

// lineUp puts nodes that would fail together side by side.
func lineUp(nodes []*record.Member) []*record.Member {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *record.Member) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Id, b.Id))
	})
}

// deal lines the nodes up and deals them round the cells, which puts those that would
// fail together in different ones.
func deal(nodes []*record.Member) []cell {
	cells := make([]cell, max(1, len(nodes)/replicasPerGroup))
	for i, node := range lineUp(nodes) {
		cells[i%len(cells)] = append(cells[i%len(cells)], node)
	}
	return cells
}

// cellsOf returns the cells that some nodes are in, and the nodes that are in none.
func cellsOf(nodes []*record.Member) (cells []cell, loose []*record.Member) {
	byNumber := map[uint32]cell{}
	for _, node := range lineUp(nodes) {
		byNumber[node.Cell] = append(byNumber[node.Cell], node)
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		if number != 0 {
			cells = append(cells, byNumber[number])
		}
	}
	return cells, byNumber[0]
}

// regroup returns the members whose cell must change for all the active ones to be in
// cells of the right size. It changes as few as it can, since each takes data along.
func (m *Map) regroup() (changed []*record.Member) {
	active := m.active()
	p := newPlacer(active)
	cells, loose := cellsOf(active)
	cells, loose = p.refill(cells, loose)
	if len(loose) >= replicasPerGroup || len(cells) == 0 {
		cells = append(cells, deal(loose)...)
		loose = nil
	}
	for _, node := range loose {
		at := leastBy(cells, func(c cell) int { return 1000*len(c) + p.overlap(team(c), node) })
		cells = slices.Replace(cells, at, at+1, deal(append(cells[at], node))...)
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

// refill makes up the cells that have lost nodes, with loose ones or from the largest
// cells. One that cannot be made up is dissolved.
func (p *placer) refill(cells []cell, loose []*record.Member) ([]cell, []*record.Member) {
	for i := range cells {
		for len(cells[i]) < replicasPerGroup {
			from := &loose
			if largest := leastBy(cells, func(c cell) int { return -len(c) }); len(loose) == 0 && len(cells[largest]) > replicasPerGroup {
				from = (*[]*record.Member)(&cells[largest])
			} else if len(loose) == 0 {
				loose = cells[i]
				cells[i] = nil
				break
			}
			at := leastBy(*from, func(node *record.Member) int { return p.overlap(team(cells[i]), node) })
			cells[i] = append(cells[i], (*from)[at])
			*from = slices.Delete(*from, at, at+1)
		}
	}
	return slices.DeleteFunc(cells, func(c cell) bool { return len(c) == 0 }), loose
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
