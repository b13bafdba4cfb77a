package feel

import "slices"

var listFunctions = []definition{
	{"count(list)", takes1(func(_ *machine, l List) Value { return integer(len(l)) })},
	{"is empty(list)", takes1(func(_ *machine, l List) Value { return len(l) == 0 })},
	{"list contains(list, element)", takes2(func(m *machine, l List, v Value) Value { return m.contains(l, v) })},
	{"index of(list, match)", takes2(indexOf)},
	{"min(list...)", takesItems(extreme(-1))},
	{"max(list...)", takesItems(extreme(+1))},
	{"sublist(list, start position, length?)", sublist},
	{"sublist(list, start, length?)", sublist},
	{"append(list, items...)", appendItems},
	{"concatenate(lists...)", takesItems(func(m *machine, lists List) Value { return m.concatenate(lists) })},
	{"insert before(list, position, newItem)", takes3(insertBefore)},
	{"remove(list, position)", takes2(remove)},
	{"reverse(list)", takes1(reverse)},
	{"union(list...)", takesItems(union)},
	{"union(lists...)", takesItems(union)},
	{"distinct values(list)", takes1(distinctValues)},
	{"duplicate values(list)", takes1(duplicateValues)},
	{"flatten(list)", takes1(func(m *machine, l List) Value { return m.flatten(List{}, l) })},
	{"sort(list, precedes)", takes2(sortList)},
	{"partition(list, size)", takes2(partition)},
}

// splice copies lists into a new one.
func (m *machine) splice(lists ...List) List {
	for _, list := range lists {
		m.spend(len(list))
	}
	return slices.Concat(lists...)
}

func indexOf(m *machine, list List, v Value) Value {
	positions := List{}
	for i, item := range list {
		if m.equal(item, v) {
			positions = append(positions, integer(i+1))
		}
	}
	return positions
}

func extreme(direction int) func(*machine, List) Value {
	return func(m *machine, items List) (best Value) {
		for i, item := range items {
			if i == 0 {
				best = item
			}
			order, ok := m.compare(item, best)
			if !ok {
				return nil
			}
			if order == direction {
				best = item
			}
		}
		return best
	}
}

func sublist(_ *machine, arguments []Value) Value {
	list, isList := arguments[0].(List)
	if from, to, ok := span(arguments, len(list)); isList && ok {
		return list[from:to:to]
	}
	return nil
}

func appendItems(m *machine, arguments []Value) Value {
	list, ok := arguments[0].(List)
	return orNull(m.splice(list, arguments[1:]), ok)
}

// concatenate takes anything else as a list of one item.
func (m *machine) concatenate(values []Value) List {
	lists := make([]List, len(values))
	for i, v := range values {
		var ok bool
		lists[i], ok = v.(List)
		if !ok {
			lists[i] = List{v}
		}
	}
	return m.splice(lists...)
}

func union(m *machine, lists List) Value { return distinctValues(m, m.concatenate(lists)) }

func insertBefore(m *machine, list List, position Number, item Value) Value {
	if i, ok := indexAt(position, len(list)); ok {
		return m.splice(list[:i], List{item}, list[i:])
	}
	return nil
}

func remove(m *machine, list List, position Number) Value {
	if i, ok := indexAt(position, len(list)); ok {
		return m.splice(list[:i], list[min(i+1, len(list)):])
	}
	return nil
}

func reverse(m *machine, list List) Value {
	reversed := m.splice(list)
	slices.Reverse(reversed)
	return reversed
}

// tally returns the distinct items in order of first appearance, and how often each appears.
func (m *machine) tally(list List) (distinct List, counts []int) {
	// Equal items share a bucket. Strings and numbers, the usual items, have one to themselves.
	buckets := map[string][]int{}
	for _, item := range list {
		m.touch(item)
		m.spend(builtinSteps)
		key, _ := item.(string)
		if n, ok := item.(Number); ok {
			key = n.String()
		}
		bucket := buckets[key]
		if i := slices.IndexFunc(bucket, func(i int) bool { return m.equal(distinct[i], item) }); i >= 0 {
			counts[bucket[i]]++
			continue
		}
		buckets[key] = append(bucket, len(distinct))
		distinct = append(distinct, item)
		counts = append(counts, 1)
	}
	return distinct, counts
}

// occurring keeps the items of a tally that appear at least so often.
func occurring(distinct List, counts []int, least int) List {
	kept := List{}
	for i, item := range distinct {
		if counts[i] >= least {
			kept = append(kept, item)
		}
	}
	return kept
}

func distinctValues(m *machine, list List) Value {
	distinct, _ := m.tally(list)
	return distinct
}

func duplicateValues(m *machine, list List) Value {
	distinct, counts := m.tally(list)
	return occurring(distinct, counts, 2)
}

func (m *machine) flatten(into, list List) List {
	m.spend(len(list))
	m.descend()
	defer m.ascend()
	for _, item := range list {
		if inner, ok := item.(List); ok {
			into = m.flatten(into, inner)
		} else {
			into = append(into, item)
		}
	}
	return into
}

func sortList(m *machine, list List, precedes Function) Value {
	if len(precedes.parameters) != 2 {
		return nil
	}
	valid := true
	sorted := mergeSort(list, func(a, b Value) bool {
		m.spend(2)
		before, ok := m.invoke(precedes, a, b).(bool)
		valid = valid && ok
		return before
	})
	return orNull(sorted, valid)
}

// mergeSort is stable. The standard library's sort would do, except that the steps spent, and
// the result of an inconsistent order, would then depend on the Go release that built a replica.
func mergeSort[S ~[]T, T any](items S, precedes func(a, b T) bool) S {
	if len(items) < 2 {
		return items
	}
	left := mergeSort(items[:len(items)/2], precedes)
	right := mergeSort(items[len(items)/2:], precedes)
	merged := make(S, 0, len(items))
	for len(left) > 0 && len(right) > 0 {
		if precedes(right[0], left[0]) {
			merged = append(merged, right[0])
			right = right[1:]
		} else {
			merged = append(merged, left[0])
			left = left[1:]
		}
	}
	return append(append(merged, left...), right...)
}

func partition(m *machine, list List, size Number) Value {
	n, ok := size.truncated()
	if !ok || n < 1 {
		return nil
	}
	m.spend(len(list) / n)
	parts := List{}
	for part := range slices.Chunk(list, n) {
		parts = append(parts, part)
	}
	return parts
}
