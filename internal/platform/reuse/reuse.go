// Package reuse has memory for values that live only during one turn of some work, such as one command. Each turn
// uses the memory of the one before, which the processor still has in its cache, and leaves no garbage.
package reuse

import "slices"

// kept bounds the values of one kind whose memory is reused. A turn that needs more gets them from the heap.
const kept = 64

// A Turn counts the turns. Raising it ends the life of all values that were made in the last.
type Turn uint64

// Values makes values of one type. The zero value is ready for use.
type Values[T any] struct {
	all  []*T
	used int
	turn Turn
}

// New returns a copy of value that is valid during a turn.
func (v *Values[T]) New(turn Turn, value T) *T {
	p := v.next(turn)
	*p = value
	return p
}

// Zero is New for the zero value.
func (v *Values[T]) Zero(turn Turn) *T {
	var zero T
	p := v.next(turn)
	*p = zero
	return p
}

func (v *Values[T]) next(turn Turn) *T {
	if turn != v.turn {
		var zero T
		for ; v.used > 1; v.used-- {
			*v.all[v.used-1] = zero // It could keep something large alive for long.
		}
		v.used = 0
		v.turn = turn
	}
	if v.used == kept {
		return new(T)
	}
	if v.used == len(v.all) {
		v.all = append(v.all, new(T))
	}
	v.used++
	return v.all[v.used-1]
}

// A Table has the values that one turn has loaded, by their keys and in order. The zero value is ready for use.
type Table[T any] struct {
	// All has the values in the order in which they were added.
	All  []*T
	keys []uint64
	// index has the keys after the first few, which are quicker to search.
	index  map[uint64]*T
	memory Values[T]
	turn   Turn
}

// Get returns the value of a key, or nil.
func (t *Table[T]) Get(key uint64) *T {
	if n := slices.Index(t.keys, key); n >= 0 {
		return t.All[n]
	}
	return t.index[key]
}

// Add gives a zero value to a key that has none, and that is not zero.
func (t *Table[T]) Add(key uint64) *T {
	value := t.memory.Zero(t.turn)
	t.All = append(t.All, value)
	switch {
	case len(t.keys) < kept:
		t.keys = append(t.keys, key)
	case t.index == nil:
		t.index = map[uint64]*T{key: value}
	default:
		t.index[key] = value
	}
	return value
}

// Forget takes its value from a key. The value stays in All.
func (t *Table[T]) Forget(key uint64) {
	if n := slices.Index(t.keys, key); n >= 0 {
		t.keys[n] = 0
	}
	delete(t.index, key)
}

// Clear ends the turn.
func (t *Table[T]) Clear() {
	clear(t.All)
	t.All = t.All[:0]
	t.keys = t.keys[:0]
	t.index = nil
	t.turn++
}
