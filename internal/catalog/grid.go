package catalog

import (
	"math"
	"slices"
)

// Relay returns the node by way of which one node best reaches another, which may be
// that one itself. The nodes stand in a grid, and each talks along its own row and
// column, to about 2√N others. The columns are the shorter, since they get more packets.
func (m *Map) Relay(from, to uint64) uint64 {
	a, hasFrom := slices.BinarySearch(m.ring, from)
	b, hasTo := slices.BinarySearch(m.ring, to)
	width := int(math.Ceil(math.Sqrt(float64(2*len(m.ring)))))
	if !hasFrom || !hasTo || a%width == b%width {
		return to
	}
	corner := a - a%width + b%width
	if corner >= len(m.ring) { // The last row is short.
		corner = b - b%width + a%width
	}
	return m.ring[corner]
}
