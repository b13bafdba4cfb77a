package feel

import "slices"

// walk visits the bindings of a loop's variables until visit returns false. It reports whether
// there was something to iterate over; if not, the loop is null.
type walk func(m *machine, f *frame, visit func(*frame) bool) (iterable bool)

func (c *compiler) loop(n loopNode) code {
	each := c.iterators(n.iterators)
	body := c.repeated(n.body)
	if n.keyword == "for" {
		return collect(each, body)
	}
	decisive := n.keyword == "some"
	return func(m *machine, f *frame) Value {
		v := verdict{decisive: decisive}
		if !each(m, f, func(f *frame) bool { return !m.settles(&v, body(m, f)) }) {
			return nil
		}
		return v.result()
	}
}

func collect(each walk, body code) code {
	return func(m *machine, f *frame) Value {
		results := List{}
		iterable := each(m, f, func(f *frame) bool {
			m.spend(3)
			results = append(results, body(m, &frame{name: "partial", value: slices.Clip(results), parent: f}))
			return true
		})
		return orNull(results, iterable)
	}
}

// iterators nests the walks, so that a later source can use an earlier variable.
func (c *compiler) iterators(iterators []iterator) walk {
	outer := c.iterator(iterators[0])
	if len(iterators) == 1 {
		return outer
	}
	inner := c.iterators(iterators[1:])
	return func(m *machine, f *frame, visit func(*frame) bool) bool {
		more := true
		iterable := true
		return outer(m, f, func(f *frame) bool {
			iterable = inner(m, f, func(f *frame) bool {
				more = visit(f)
				return more
			})
			return more && iterable
		}) && iterable
	}
}

func (c *compiler) iterator(it iterator) walk {
	source := c.repeated(it.source)
	if it.end != nil {
		return counter(it.name, source, c.repeated(it.end))
	}
	c.locals = append(c.locals, local{name: it.name})
	return func(m *machine, f *frame, visit func(*frame) bool) bool {
		list, ok := m.list("what a loop runs over must be a list", source(m, f))
		for _, item := range list {
			if !visit(&frame{name: it.name, value: item, parent: f}) {
				break
			}
		}
		return ok
	}
}

// counter counts up or down without building the list.
func counter(name string, start, end code) walk {
	return func(m *machine, f *frame, visit func(*frame) bool) bool {
		i, startOK := m.wholeNumber(start(m, f))
		last, endOK := m.wholeNumber(end(m, f))
		if !startOK || !endOK {
			return false
		}
		step := int64(1)
		if last < i {
			step = -1
		}
		for visit(&frame{name: name, value: integer(i), parent: f}) && i != last {
			m.spend(2) // Each turn builds a number.
			i += step
		}
		return true
	}
}

func (m *machine) wholeNumber(v Value) (int64, bool) {
	m.touch(v)
	if n, ok := v.(Number); ok {
		if whole, ok := n.Int64(); ok {
			return whole, true
		}
	}
	m.null(wrongOperand, "a loop must count between whole numbers", v)
	return 0, false
}

// filter compiles list[x], which is an index if x is a number without the help of an item.
func (c *compiler) filter(n filterNode) code {
	target := c.compile(n.target)
	condition := c.repeated(n.condition)
	binary, isBinary := n.condition.(binaryNode)
	mayBeIndex := !isBinary || precedence[binary.operator] > comparisonLevel
	return func(m *machine, f *frame) Value {
		list, ok := m.list("what is filtered or indexed must be a list", target(m, f))
		if !ok {
			return nil
		}
		if mayBeIndex {
			if position, ok := condition(m, f).(Number); ok {
				return m.itemAt(list, position)
			}
		}
		kept := List{}
		for _, item := range list {
			entries, _ := item.(*Context)
			if condition(m, &frame{name: "item", value: item, entries: entries, parent: f}) == true {
				m.spend(1)
				kept = append(kept, item)
			}
		}
		return kept
	}
}

func (m *machine) list(demand string, v Value) (List, bool) {
	list, ok := v.(List)
	if !ok {
		m.null(wrongOperand, demand, v)
	}
	return list, ok
}

func (m *machine) itemAt(list List, position Number) Value {
	if i, ok := indexAt(position, len(list)); ok && i < len(list) {
		return list[i]
	}
	return m.null(failedOperator, "[]", list, position)
}

// indexAt converts a position that counts from 1 at the start or from -1 at the end. Any position
// beyond the last item gives length.
func indexAt(position Number, length int) (int, bool) {
	p, ok := position.truncated()
	if p < 0 {
		p += length + 1
	}
	return min(p-1, length), ok && p >= 1
}
