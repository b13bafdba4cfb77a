package feel

import (
	"cmp"
	"slices"
	"strings"
)

// verdict folds conditions in three-valued logic. One that equals decisive settles it (true for
// `or`, false for `and`); failing that, one that is not a boolean makes it null.
type verdict struct{ decisive, settled, unknown bool }

func (v *verdict) settledBy(condition Value) bool {
	b, ok := condition.(bool)
	v.unknown = v.unknown || !ok
	v.settled = ok && b == v.decisive
	return v.settled
}

func (v *verdict) result() Value {
	if v.settled {
		return v.decisive
	}
	return orNull(!v.decisive, !v.unknown)
}

// equality is null between different types, and between a local time and one with a zone.
// Anything can be compared with null.
func equality(want bool) operator {
	return func(m *machine, a, b Value) Value {
		if a != nil && b != nil && TypeName(a) != TypeName(b) {
			return nil
		}
		switch a.(type) {
		case Time, DateTime:
			if _, _, placed := instants(a, b); b != nil && !placed {
				m.mixedZones = true
				return nil
			}
		}
		return m.equal(a, b) == want
	}
}

func ordering(holds func(order int) bool) operator {
	return func(m *machine, a, b Value) Value {
		order, ok := m.compare(a, b)
		return orNull(holds(order), ok)
	}
}

func (m *machine) compare(a, b Value) (order int, ok bool) {
	m.inspect(a)
	m.inspect(b)
	switch x := a.(type) {
	case Number:
		y, ok := b.(Number)
		return x.cmp(y), ok
	case string:
		y, ok := b.(string)
		return strings.Compare(x, y), ok
	case DayTimeDuration:
		y, ok := b.(DayTimeDuration)
		return cmp.Or(cmp.Compare(x.seconds, y.seconds), cmp.Compare(x.nanos, y.nanos)), ok
	case YearMonthDuration:
		y, ok := b.(YearMonthDuration)
		return cmp.Compare(x.months, y.months), ok
	}
	x, y, ok := instants(a, b)
	switch a.(type) {
	case Time, DateTime:
		m.mixedZones = m.mixedZones || !ok && TypeName(a) == TypeName(b)
	}
	return x.Compare(y), ok
}

func (m *machine) equal(a, b Value) bool {
	m.read(1)
	switch x := a.(type) {
	case nil, bool:
		return a == b
	case List:
		y, ok := b.(List)
		m.descend()
		defer m.ascend()
		return ok && slices.EqualFunc(x, y, m.equal)
	case *Context:
		y, ok := b.(*Context)
		return ok && m.equalContexts(x, y)
	case Range:
		y, ok := b.(Range)
		return ok && x.startIncluded == y.startIncluded && x.endIncluded == y.endIncluded &&
			m.equal(x.start, y.start) && m.equal(x.end, y.end)
	}
	order, ok := m.compare(a, b)
	return ok && order == 0
}

func (m *machine) equalContexts(a, b *Context) bool {
	m.descend()
	defer m.ascend()
	return len(a.entries) == len(b.entries) && !slices.ContainsFunc(a.entries, func(e entry) bool {
		m.spend(len(e.name) / bytesPerStep)
		other, ok := b.Get(e.name)
		return !ok || !m.equal(e.value, other)
	})
}

func (m *machine) contains(list List, v Value) bool {
	return slices.ContainsFunc(list, func(item Value) bool { return m.equal(item, v) })
}

// isIn applies a unary test that has no operator and is not a literal.
func (m *machine) isIn(v, test Value) Value {
	switch test := test.(type) {
	case bool:
		// A condition that holds passes any input, as in Camunda.
		return test || v == false
	case Range:
		return m.within(v, test)
	case List:
		return m.contains(test, v) || TypeName(v) == TypeName(test) && m.equal(v, test)
	}
	return equality(true)(m, v, test)
}

// withinBounds keeps null from passing for a range whose bounds are missing.
func withinBounds(m *machine, v, test Value) Value {
	if r, ok := test.(Range); ok {
		return m.within(v, r)
	}
	return nil
}

func (m *machine) within(v Value, r Range) Value {
	fromStart, startOK := m.compare(v, r.start)
	toEnd, endOK := m.compare(v, r.end)
	inside := (fromStart > 0 || fromStart == 0 && r.startIncluded) && (toEnd < 0 || toEnd == 0 && r.endIncluded)
	return orNull(inside, startOK && endOK)
}
