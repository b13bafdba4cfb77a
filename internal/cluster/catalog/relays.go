package catalog

import (
	"math"
	"slices"
)

// Relay returns the node by way of which one node best reaches another, which may be
// that one itself.
//
// The nodes form a de Bruijn graph. With d as the root of their number, the node at place i
// on the ring writes only to the d that begin at place i×d. Those in turn write to the d×d that
// begin at i×d×d, which is everybody. So its own frames and those that it relays share d links.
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
