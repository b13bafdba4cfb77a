package feel

import (
	"cmp"
	"fmt"
)

// The range functions are Allen's interval relations. With a point taken as a range of no width,
// each is a statement about how four bounds are ordered, whatever its arguments are.
var rangeFunctions = relations([]relation{
	{"before", "after", anyOperands, func(b bounds) bool { return b.endToStart < 0 }},
	{"meets", "met by", twoRanges, func(b bounds) bool { return b.endToStart == 0 }},
	{"overlaps", "", twoRanges, func(b bounds) bool { return b.endToStart >= 0 && b.startToEnd <= 0 }},
	{"overlaps before", "overlaps after", twoRanges, func(b bounds) bool { return b.starts < 0 && b.endToStart >= 0 && b.ends <= 0 }},
	{"during", "includes", rangeSecond, func(b bounds) bool { return b.starts >= 0 && b.ends <= 0 }},
	{"starts", "started by", rangeSecond, func(b bounds) bool { return b.starts == 0 && b.ends <= 0 }},
	{"finishes", "finished by", rangeSecond, func(b bounds) bool { return b.ends == 0 && b.starts >= 0 }},
	{"coincides", "", sameKind, func(b bounds) bool { return b.starts == 0 && b.ends == 0 }},
})

type relation struct {
	// converse names the same relation with its arguments swapped.
	name, converse string
	accepts        func(aIsRange, bIsRange bool) bool
	holds          func(bounds) bool
}

func anyOperands(_, _ bool) bool { return true }
func twoRanges(a, b bool) bool   { return a && b }
func rangeSecond(_, b bool) bool { return b }
func sameKind(a, b bool) bool    { return a == b }

// bounds holds how the bounds of the first range compare with those of the second.
type bounds struct{ starts, ends, endToStart, startToEnd int }

// relations defines an overload for each naming of the parameters that a relation allows.
func relations(all []relation) (definitions []definition) {
	namings := []struct {
		parameters         string
		aIsRange, bIsRange bool
	}{
		{"range1, range2", true, true},
		{"point, range", false, true},
		{"range, point", true, false},
		{"point1, point2", false, false},
	}
	for _, r := range all {
		converse := func(m *machine, a, b Value) Value { return r.test(m, b, a) }
		for _, n := range namings {
			if r.accepts(n.aIsRange, n.bIsRange) {
				definitions = append(definitions, definition{fmt.Sprintf("%s(%s)", r.name, n.parameters), takes2(r.test)})
			}
			if r.converse != "" && r.accepts(n.bIsRange, n.aIsRange) {
				definitions = append(definitions, definition{fmt.Sprintf("%s(%s)", r.converse, n.parameters), takes2(converse)})
			}
		}
	}
	return definitions
}

func (r relation) test(m *machine, a, b Value) Value {
	aStart, aEnd, aIsRange := boundsOf(a)
	bStart, bEnd, bIsRange := boundsOf(b)
	ok := r.accepts(aIsRange, bIsRange)
	order := func(x, y bound) int {
		order, ordered := m.compare(x.value, y.value)
		ok = ok && ordered
		return cmp.Or(order, cmp.Compare(x.side, y.side))
	}
	holds := r.holds(bounds{order(aStart, bStart), order(aEnd, bEnd), order(aEnd, bStart), order(aStart, bEnd)})
	return orNull(holds, ok)
}

// bound is at a value (side 0), or, if the range excludes the value, just below or above it.
type bound struct {
	value Value
	side  int
}

func boundsOf(v Value) (start, end bound, isRange bool) {
	r, isRange := v.(Range)
	if !isRange {
		return bound{value: v}, bound{value: v}, false
	}
	start = bound{value: r.start}
	end = bound{value: r.end}
	if !r.startIncluded {
		start.side = +1
	}
	if !r.endIncluded {
		end.side = -1
	}
	return start, end, true
}
