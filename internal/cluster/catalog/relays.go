package catalog

import (
	"math"
	"slices"
)

// Relay returns the relay through which one node best reaches another, or the destination itself.
//
// The nodes form a de Bruijn graph. Let d be the square root of their number. The node at place i
// on the ring sends to the d nodes that begin at place i×d. Those in turn send to the d×d that
// begin at i×d×d, which is all of them. So a node's own relayed frames and those that it passes on
// share d links.
func (m *Map) Relay(from, to uint64) uint64 {
	a, hasFrom := slices.BinarySearch(m.ring, from)
	b, hasTo := slices.BinarySearch(m.ring, to)
	if !hasFrom || !hasTo {
		return to
	}
	n := len(m.ring)
	d := int(math.Ceil(math.Sqrt(float64(n))))
	beyond := func(first int) int { return (b + n - first%n) % n }
	if beyond(a*d) < d {
		return to
	}
	return m.ring[(a*d+beyond(a*d*d)/d)%n]
}
