package mesh

import (
	"slices"
	"time"
)

// Crowds.
//
// The problem: a node that is short of time echoes late, so every other node takes the overlay for the cause and writes
// to it directly. Each asks for direct answers too. In a large cluster those packets take the rest of its time.
//
// The steps:
//
//  1. A node is crowded if too many peers ask for direct frames, although one of its links works.
//  2. It then answers them through the overlay, and says in each frame that it is crowded.
//  3. A peer that hears this through the overlay begins no bypass to it for a while. One that the overlay really does
//     not reach insists, and is answered directly.
const (
	largestCrowd = 2 * maxBypasses
	// crowdedFor is long beside directFor, because the crowd may gather again as soon as it is over.
	crowdedFor = 10 * time.Second
)

// reviewCrowd runs at each tick.
func (m *Mesh) reviewCrowd(now time.Duration) {
	asking := 0
	for _, p := range m.active {
		if p.isTrunk && now < p.asksDirectUntil.get() {
			asking++
		}
	}
	if asking <= largestCrowd && now >= m.crowdedUntil.get() {
		return
	}
	works := func(link uint64) bool { return m.states[link] != silent }
	if !m.relays() || !slices.ContainsFunc(m.Overlay().Links(m.Self), works) {
		m.crowdedUntil.set(0)
	} else if asking > largestCrowd {
		m.crowdedUntil.set(now + crowdedFor)
	}
}
