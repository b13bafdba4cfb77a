package api

import "slices"

// MaxHoldBefore bounds the elements that the suspension of one instance or definition names.
const MaxHoldBefore = 32

// MergeHoldBefore returns the sorted union of two lists of element ids, in new memory.
func MergeHoldBefore(known, more []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, more))))
}
