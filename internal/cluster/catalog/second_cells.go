package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Second cells.
//
// The problem: a lead can pass only to a node that holds its shard. With one cell for each node, a slow machine overloads its two
// mates while other cells idle, and moving data takes longer than a machine stays slow.
//
// The invariant: a node is in two cells at most. So it has twice the peers, and twice as many pairs of nodes share a shard, but each
// such pair shares half as many.
//
// The steps:
//
//  1. The nodes that lead several shards are divided into cells once more, by the same rules. Mates of a first cell count as one more
//     failure domain, the least important, so they end up in different second cells.
//  2. A node leads half of its shards in each of its cells; see memberships.go.
//  3. The cells overlap like the links of a chain, so leads can flow through the whole cluster; see raft/leadership/balance.go.

// A cluster of fewestForSecondCells relays its frames, and the links to a second cell replace others there. In a smaller one they would cost
// more than they gain. A cluster that shrinks keeps them for a while, so that the loss of a node does not move half of all shards.
const fewestForSecondCells, fewestToKeepThem = 24, 12

func secondCell(node *record.Member) *uint32 { return &node.SecondCell }

// assignSecondCells changes nodes that have their first cells.
func (m *Map) assignSecondCells(active []*record.Member) {
	first, _ := cellsOf(active)
	nodes := slices.Concat(slices.DeleteFunc(first, func(c cell) bool { return c.weight() == 1 })...)
	cells, unassigned := cellsBy(nodes, secondCell)
	if len(nodes) < fewestToKeepThem || len(nodes) < fewestForSecondCells && len(cells) == 0 {
		nodes = nil
	}
	isIn := map[*record.Member]bool{}
	for _, node := range nodes {
		isIn[node] = true
	}
	for _, node := range active {
		if !isIn[node] {
			node.SecondCell = 0
		}
	}
	if len(nodes) > 0 {
		p := newPlacer(active)
		p.partsMates = true
		m.number(p.partMates(p.mendCells(cells, unassigned)), secondCell)
	}
}

// matesIn counts the other nodes of a set that share a node's first cell.
func matesIn(set []*record.Member, node *record.Member) (mates int) {
	for _, other := range set {
		if other != node && other.Cell == node.Cell {
			mates++
		}
	}
	return mates
}

// partMates swaps nodes between second cells for as long as that parts mates. Each swap lowers the crowding, so they end.
func (p *placer) partMates(cells []cell) []cell {
	for swapped := p.partsMates; swapped; {
		swapped = false
		for _, c := range cells {
			for i, node := range c {
				swapped = matesIn(c, node) > 0 && p.swapAway(c, i, cells) || swapped
			}
		}
	}
	return cells
}

// swapAway makes the first swap of one of a cell's nodes that lowers the crowding. Each node begins its search at another cell, so
// that any two cells are only a few steps apart.
func (p *placer) swapAway(a cell, i int, cells []cell) bool {
	first := int(placeOnRing(a[i], rings) % uint64(len(cells)))
	for _, b := range slices.Concat(cells[first:], cells[:first]) {
		for j := range b {
			if b[0] == a[0] || weightOf(a[i]) != weightOf(b[j]) {
				continue
			}
			before := p.crowding(a) + p.crowding(b)
			a[i], b[j] = b[j], a[i]
			if p.crowding(a)+p.crowding(b) < before {
				return true
			}
			a[i], b[j] = b[j], a[i]
		}
	}
	return false
}
