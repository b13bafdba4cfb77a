package inbound

import (
	"slices"

	"github.com/millrace-io/millrace/client"
)

// mostListed is the API's limit for the alternatives of a receiver, and for the other ids of a message.
const mostListed = 64

// noteSiblings sets verdict.siblings.
func noteSiblings(verdicts []verdict) {
	for i := range verdicts {
		v := &verdicts[i]
		for j := range verdicts {
			if s := &verdicts[j]; s.matches && !s.Starts && s.Definition.ProcessID == v.Definition.ProcessID && !v.isSameAs(s.Route) {
				v.siblings = append(v.siblings, s)
			}
		}
	}
}

// hasSiblingFor reports whether an element beside this one gets a message.
func (v *verdict) hasSiblingFor(w *Write) bool {
	return slices.ContainsFunc(v.siblings, func(s *verdict) bool { return s.write.isSameAs(*w) })
}

// inOtherVersions returns the verdicts by which the input reaches this element in other versions, by other messages.
func (v *verdict) inOtherVersions(verdicts []verdict) (found []*verdict) {
	for i := range verdicts {
		other := &verdicts[i]
		if !other.isSent || v.Starts || other.Starts || !v.isSameAs(other.Route) || v.matches && v.write.isSameAs(other.write) {
			continue
		}
		if v.ElementID == other.ElementID || !v.hasSiblingFor(&other.write) && !other.hasSiblingFor(&v.write) {
			found = append(found, other)
		}
	}
	return found
}

// isElsewhereFor reports whether the element gets a message in another version.
func (v *verdict) isElsewhereFor(w *Write) bool {
	return slices.ContainsFunc(v.others, func(other *verdict) bool { return other.write.isSameAs(*w) })
}

// noteAlternatives sets verdict.others and verdict.marks, once all verdicts are known.
func noteAlternatives(verdicts []verdict, id Identity) {
	for i := range verdicts {
		v := &verdicts[i]
		if v.isAlias {
			continue
		}
		v.others = v.inOtherVersions(verdicts)
		// A new call may have an earlier one's body. If this element tells those apart, the other's message names this one's instead.
		named := slices.Clone(v.others)
		if len(named) > 0 && !id.IsUnique && !v.hasIDOfContent() {
			named = slices.DeleteFunc(named, func(other *verdict) bool { return other.hasIDOfContent() })
		}
		// Those of aliases and of the oldest versions come last, and give way. Their own messages still name the newest.
		v.marks = v.marksOf(named...)
		for fitting := min(len(named), mostListed); len(v.marks)+2 > mostListed; fitting-- {
			v.marks = v.marksOf(named[:fitting]...)
		}
	}
}

// marksOf returns a mark for each way in which an instance may have taken some verdicts' messages. Which element
// has taken one matters only if it is a sibling's too, and the two do not just compete for it in the other version.
func (v *verdict) marksOf(others ...*verdict) (marks []uint64) {
	for _, other := range others {
		if other.taking == 0 {
			other.taking = other.write.taking()
		}
		takesApart := func(s *verdict) bool {
			return s.write.isSameAs(other.write) && (s.overlaps(v.element) || !s.overlaps(other.element))
		}
		if slices.ContainsFunc(v.siblings, takesApart) || slices.ContainsFunc(other.siblings, takesApart) {
			marks = append(marks, client.MarkOfTaking(other.taking, other.ElementID), client.MarkOfTaking(other.taking, v.ElementID))
		} else {
			marks = append(marks, other.taking)
		}
	}
	return sortedSet(marks)
}

func sortedSet(marks []uint64) []uint64 {
	slices.Sort(marks)
	return slices.Compact(marks)
}
