// Package spelling finds the name that a misspelt one was meant to be.
package spelling

import (
	"iter"
	"strings"

	"github.com/agnivade/levenshtein"
)

// maxBytes bounds the work, which is the product of two lengths.
const maxBytes = 64

var separators = strings.NewReplacer("_", "", "-", "", " ", "")

// Nearest returns the one of some names that differs least from a typed one, or "" if none is near. Case and
// separators do not count. The result does not depend on the order of the names.
func Nearest(typed string, names iter.Seq[string]) (nearest string) {
	if len(typed) > maxBytes {
		return ""
	}
	typed = separators.Replace(strings.ToLower(typed))
	least := min((len(typed)+1)/3, 3)
	for name := range names {
		if len(name) > maxBytes {
			continue
		}
		distance := levenshtein.ComputeDistance(typed, separators.Replace(strings.ToLower(name)))
		if distance < least || distance == least && (nearest == "" || name < nearest) {
			nearest = name
			least = distance
		}
	}
	return nearest
}
