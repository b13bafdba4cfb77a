package catalog

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Machines of one size differ in speed, and with equal shares the slowest would set the capacity of the whole cluster.
// So a member has a speed, and a cell gets slots in proportion to its power.
//
// A node's first speed comes from a trial before it joins. It holds no data then, so it costs nothing to put quick and slow
// nodes in each new cell, and to give each its share.
//
// A machine's speed changes within minutes, which is too often for moves. From then on only the leads follow it; see raft/leadership/balance.go.

const (
	// These bounds keep a wild figure from emptying or flooding a cell.
	lowestSpeed, highestSpeed = 10, 400
	// trialNoise is the factor by which the first trials of equal machines may differ from their mean.
	trialNoise = 1.25
	// fewestWeighed make two cells. In one, all nodes hold the same.
	fewestWeighed = 2 * replicasPerGroup
)

func percent(speed float64) uint32 {
	return uint32(min(max(lowestSpeed, math.Round(usualSpeed*speed)), highestSpeed))
}

// weighNewcomers sets the speeds of the nodes that have no cell yet, by their first trials, unless all are about as quick as usual.
func weighNewcomers(nodes []*record.Member) {
	tried := slices.DeleteFunc(slices.Clone(nodes), func(node *record.Member) bool { return node.FirstTrial == 0 })
	standard := slices.DeleteFunc(slices.Clone(tried), isNew)
	if len(standard) == 0 {
		standard = tried
	}
	var speeds, trials float64
	for _, node := range standard {
		speeds += float64(speedOf(node)) / usualSpeed
		trials += float64(node.FirstTrial)
	}
	speed := func(node *record.Member) float64 { return float64(node.FirstTrial) * speeds / trials }
	newcomers := slices.DeleteFunc(tried, func(node *record.Member) bool { return !isNew(node) })
	differs := func(node *record.Member) bool { return max(speed(node), 1/speed(node)) > trialNoise }
	if len(nodes) >= fewestWeighed && slices.ContainsFunc(newcomers, differs) {
		for _, node := range newcomers {
			node.Speed = percent(speed(node))
		}
	}
}

// mixSpeeds swaps nodes between new cells until their mean speeds are as even as single swaps can make them. A commit then seldom
// waits for a slow node, and an error in one trial changes little.
func (p *placer) mixSpeeds(cells []cell) []cell {
	for swapped := true; swapped; {
		swapped = false
		for i, a := range cells {
			for _, b := range cells[i+1:] {
				swapped = p.evenOutSpeeds(a, b) || swapped
			}
		}
	}
	for i, c := range cells {
		cells[i] = sortByFailureDomain(c)
	}
	return cells
}

// evenOutSpeeds makes the first swap that brings two cells nearer to each other, and crowds no machine or zone more than before.
// It lowers the sum of the squares of the cells' mean speeds, counted once for each node, so the swaps end.
func (p *placer) evenOutSpeeds(a, b cell) (swapped bool) {
	sumOfA := a.summedSpeed()
	sumOfB := b.summedSpeed()
	squares := func(gain int) int { return (sumOfA+gain)*(sumOfA+gain)*len(b) + (sumOfB-gain)*(sumOfB-gain)*len(a) }
	for i := range a {
		for j := range b {
			if weightOf(a[i]) != weightOf(b[j]) || squares(int(speedOf(b[j]))-int(speedOf(a[i]))) >= squares(0) {
				continue
			}
			crowdingOfA := p.crowding(a)
			crowdingOfB := p.crowding(b)
			a[i], b[j] = b[j], a[i]
			if p.crowding(a) <= crowdingOfA && p.crowding(b) <= crowdingOfB {
				return true
			}
			a[i], b[j] = b[j], a[i]
		}
	}
	return false
}

func (c cell) summedSpeed() (sum int) {
	for _, node := range c {
		sum += int(speedOf(node))
	}
	return sum
}

// crowding is zero for a cell in which no machine or zone has more than its share.
func (p *placer) crowding(c cell) (cost int) {
	for i, node := range c {
		cost += p.overlap(replicaSet(c[:i]), node)
	}
	return cost
}
