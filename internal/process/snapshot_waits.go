package process

import (
	"iter"
	"slices"
)

// WaitsOf is Waits for those of some kinds. It reads no page unless one has such a wait, so the timer or the signal on
// the boundary of a wide activity is found at the same cost at any width. The caller must not open or close waits meanwhile.
func (inst *Instance) WaitsOf(kinds ...WaitKind) iter.Seq[*Wait] {
	return func(yield func(*Wait) bool) {
		if waits, _, areAll := inst.waitsInCore(kinds); areAll {
			slices.Values(waits)(yield)
			return
		}
		for w := range inst.Waits() {
			if slices.Contains(kinds, w.Kind) && !yield(w) {
				return
			}
		}
	}
}

// BreadthOf is the part of Breadth that WaitsOf looks at.
func (inst *Instance) BreadthOf(kinds ...WaitKind) int {
	if _, breadth, areAll := inst.waitsInCore(kinds); areAll {
		return breadth
	}
	return inst.Breadth()
}

// waitsInCore returns a paged instance's waits of some kinds that are in the root's page, in the order of their IDs.
// That page is always in memory, so all replicas find the same.
func (inst *Instance) waitsInCore(kinds []WaitKind) (waits []*Wait, breadth int, areAll bool) {
	if inst.PagedTokens() == 0 {
		return nil, 0, false
	}
	for _, t := range appendPageTokens(nil, &inst.root) {
		breadth++
		for w := t.waits; w != nil; w = w.next {
			breadth++
			if slices.Contains(kinds, w.Kind) {
				waits = append(waits, w)
			}
		}
	}
	sortWaits(waits)
	count := 0
	for _, kind := range kinds {
		count += inst.waiting[kind]
	}
	return waits, breadth, len(waits) == count
}
