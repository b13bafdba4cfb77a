package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Following a shard costs far less than leading it. So the nodes of a cell need not be equally fast: the quicker ones lead
// more. Only a node that could not even follow the others holds its cell back.
const (
	// usualSpeed is that of a node which has not been weighed.
	usualSpeed = 100
	// holdingCost is the part of a node's work that remains if the others of its cell lead its shards too.
	holdingCost = 0.45
	// leastLead is what the slowest node leads, as a share of the mean in its cell.
	leastLead = 0.2
)

func speedOf(node *record.Member) uint32 { return cmp.Or(node.GetSpeed(), usualSpeed) }

// isFarSlower reports whether a node had better only follow beside another.
func isFarSlower(node, other *record.Member) bool { return 2*speedOf(node) < speedOf(other) }

func (m *Map) isFarSlower(node uint64, replicas []uint64) bool {
	isRival := func(id uint64) bool { return id != node && !isFarSlower(m.Member(node), m.Member(id)) }
	return len(replicas) > 1 && !slices.ContainsFunc(replicas, isRival)
}

// powerOf returns how many cores of the usual speed a node is worth to a cell of some weight. Spare cores make up for slow ones, and no more.
func powerOf(node *record.Member, weight int) float64 {
	speed := int(speedOf(node))
	return float64(min(weightOf(node)*speed, weight*max(speed, usualSpeed))) / usualSpeed
}

// power returns the work that the cell can do for each of its nodes, which decides its share of the slots.
func (c cell) power() float64 {
	weight := c.weight()
	sum := 0.0
	least := math.Inf(1)
	for _, node := range c {
		sum += powerOf(node, weight)
		least = min(least, powerOf(node, weight))
	}
	return min(sum/float64(len(c)), least/(holdingCost+leastLead*(1-holdingCost)))
}

func totalPower(cells ...cell) (total float64) {
	for _, c := range cells {
		total += float64(len(c)) * c.power()
	}
	return total
}

// leads returns what each node is to lead, as a share of the mean. That goes by the power that it has left after holding its replicas.
func (c cell) leads() []float64 {
	holding := holdingCost * c.power()
	leads := make([]float64, len(c))
	for i, node := range c {
		leads[i] = powerOf(node, c.weight()) - holding
	}
	divideByMean(leads)
	for i := range leads {
		leads[i] = max(leads[i], leastLead)
	}
	divideByMean(leads)
	return leads
}

// divideByMean turns equal values into exactly one each.
func divideByMean(values []float64) {
	first := values[0]
	excess := 0.0
	for _, value := range values {
		excess += value - first
	}
	for i := range values {
		values[i] /= first + excess/float64(len(values))
	}
}
