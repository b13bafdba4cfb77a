package record

import (
	"cmp"
	"slices"
)

// HeldIn returns the ids of the elements that the suspension of a definition has named. s may be nil.
func (s *ProcessSettings) HeldIn(definition uint64) []string {
	at, found := slices.BinarySearchFunc(s.GetHeld(), definition, func(h *HeldElements, key uint64) int { return cmp.Compare(h.Definition, key) })
	if !found {
		return nil
	}
	return s.Held[at].ElementIds
}
