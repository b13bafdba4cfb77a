package catalog

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Machines of one size differ in speed, and with equal shares the slowest would set the capacity of the whole cluster.
// So a member has a speed, and a cell gets slots in proportion to its power. Weighing changes only the
// members' speeds and cells. The planner then moves the shards, as it does after a join.
//
// Moves cost copying, and splits are permanent. So the cluster is weighed only if that should raise its capacity by
// leastGain. Then all that is worth changing is changed at once, since each step on the way would split shards of its own.

const (
	// These bounds keep a wild figure from emptying or flooding a cell.
	lowestSpeed, highestSpeed = 10, 400
	leastGain                 = 1.15
	// leastSwapGain is what a swap of two nodes must add to the power of their two cells.
	leastSwapGain = 1.05
)

// A Speed is what has been measured of a node's cores for some time, as a share of the cluster's mean.
type Speed struct {
	// Usual is the median. Nearly all measurements were between Low and High.
	Low, Usual, High float64
}

func percent(speed float64) uint32 {
	return uint32(min(max(lowestSpeed, math.Round(usualSpeed*speed)), highestSpeed))
}

// Weighable returns the nodes whose speeds matter. There are none in a cluster of one cell, where all nodes hold the same.
func (m *Map) Weighable() []uint64 {
	if active := m.active(); len(active) >= 2*replicasPerGroup {
		return replicaSet(active).ids()
	}
	return nil
}

// Weigh returns the change that adapts the cells and their shares to the speeds of some nodes, and the factor by which
// that should raise the capacity. The change is nil if the gain is small, or the cluster is still changing its shape.
// Other nodes keep their speeds, and their cells stay as they are.
func (m *Map) Weigh(measured map[uint64]Speed) (change *record.Change, gain float64) {
	if len(m.Weighable()) == 0 || m.HandsOver() || !m.Settled() {
		return nil, 1
	}
	active := m.active()
	p := newPlacer(active)
	cells, _ := cellsOf(active)
	isMeasured := func(node *record.Member) bool { _, ok := measured[node.Id]; return ok }

	// The gain is judged by the speeds that are nearest to the recorded ones and still agree with the measurements.
	proven := withSpeeds(cells, measured, func(recorded uint32, s Speed) uint32 { return min(max(recorded, percent(s.Low)), percent(s.High)) })
	worst := math.Inf(1)
	for i, c := range cells {
		worst = min(worst, proven[i].power()/c.power())
	}
	p.sortBySpeed(proven, isMeasured)
	gain = totalPower(proven...) / (worst * totalPower(cells...))
	if gain < leastGain {
		return nil, gain
	}

	next := withSpeeds(cells, measured, func(recorded uint32, s Speed) uint32 {
		if percent(s.Low) <= recorded && recorded <= percent(s.High) {
			return recorded
		}
		return percent(s.Usual)
	})
	p.sortBySpeed(next, isMeasured)
	change = new(record.Change)
	for _, node := range slices.Concat(next...) {
		if !proto.Equal(node, m.Member(node.Id)) {
			change.Members = append(change.Members, node)
		}
	}
	return change, gain
}

// withSpeeds returns a deep copy of some cells, in which the measured nodes have other speeds.
func withSpeeds(cells []cell, measured map[uint64]Speed, choose func(recorded uint32, s Speed) uint32) []cell {
	copies := make([]cell, len(cells))
	for i, c := range cells {
		for _, node := range c {
			node = proto.CloneOf(node)
			if s, ok := measured[node.Id]; ok {
				node.Speed = choose(speedOf(node), s)
			}
			copies[i] = append(copies[i], node)
		}
	}
	return copies
}

// sortBySpeed swaps nodes between cells until no swap is worth its copying. The weakest cells choose first. Each swap raises
// the total power, so this ends.
func (p *placer) sortBySpeed(cells []cell, mayMove func(*record.Member) bool) {
	cells = slices.DeleteFunc(slices.Clone(cells), func(c cell) bool {
		return slices.ContainsFunc(c, func(node *record.Member) bool { return !mayMove(node) })
	})
	for swapped := true; swapped; {
		swapped = false
		slices.SortStableFunc(cells, func(a, b cell) int { return cmp.Compare(a.power(), b.power()) })
		for i, c := range cells {
			if node, other := p.bestSwap(c, cells[i+1:]); node != nil {
				(*node).Cell, (*other).Cell = (*other).Cell, (*node).Cell
				*node, *other = *other, *node
				swapped = true
			}
		}
	}
}

// bestSwap returns a place in a cell and one in another, whose nodes gain most by changing places, or nil. No swap crowds
// a machine or a zone more than before.
func (p *placer) bestSwap(a cell, others []cell) (node, other **record.Member) {
	best := 0.0
	for _, b := range others {
		before := totalPower(a, b)
		crowdingOfA := p.crowding(a)
		crowdingOfB := p.crowding(b)
		for i := range a {
			for j := range b {
				a[i], b[j] = b[j], a[i]
				after := totalPower(a, b)
				if after-before > best && after >= leastSwapGain*before && p.crowding(a) <= crowdingOfA && p.crowding(b) <= crowdingOfB {
					best = after - before
					node = &a[i]
					other = &b[j]
				}
				a[i], b[j] = b[j], a[i]
			}
		}
	}
	return node, other
}

// crowding is zero for a cell in which no machine or zone has more than its share.
func (p *placer) crowding(c cell) (cost int) {
	for i, node := range c {
		cost += p.overlap(replicaSet(c[:i]), node)
	}
	return cost
}
