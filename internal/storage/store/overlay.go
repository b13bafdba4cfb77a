package store

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
)

// A layer is the writes between two checkpoints.
type layer struct {
	tables [tableCount]*table
	arena  arena
	rows   int
	// frozen says that the rows no longer change. Only the tables' orders do, which stay with the store's goroutine.
	frozen bool
}

// slotBytes is a row's share of its table's slots.
const slotBytes = 24

func (l *layer) bytes() int { return l.arena.bytes + l.rows*slotBytes }

// find returns the layer's row or tombstone for key, or nil if it has neither.
func (l *layer) find(key []byte, hash uint32) cell {
	t := l.tables[key[0]]
	if t == nil {
		return nil
	}
	_, c := t.probe(key, hash)
	return c
}

// clone returns a copy of the tables below end, without their order. Later writes do not affect it.
func (l *layer) clone(end int) *layer {
	copied := &layer{arena: l.arena.clone()}
	for number, t := range l.tables[:end] {
		if t != nil {
			copied.tables[number] = &table{layer: copied, slots: slices.Clone(t.slots)}
		}
	}
	return copied
}

// hides reports whether any of the layers has a row or a tombstone for key.
func hides(layers []*layer, key []byte) bool {
	hash := hashKey(key)
	for _, l := range layers {
		if l.find(key, hash) != nil {
			return true
		}
	}
	return false
}

// Clients choose parts of some keys, so the hash is seeded. No order that
// leaves this package depends on it.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// A table is one table's part of a layer: a hash table with linear probing, whose
// rows are in the layer's arena.
type table struct {
	layer *layer
	slots []slot // a power of two, at most half full
	rows  int
	// tombstones counts the rows below that have been deleted, even if some were written again.
	tombstones int
	order      *order // of the rows that have a value; nil unless Ordered
}

type slot struct {
	hash uint32
	row  rowID
}

func (l *layer) newTable(number byte, expectRows int) *table {
	if number < firstTable || number > lastTable {
		panic(fmt.Sprintf("store: table %#x is reserved", number))
	}
	t := &table{layer: l, slots: make([]slot, max(8, 2<<bits.Len(uint(expectRows))))}
	if number&Ordered != 0 {
		t.order = &order{table: t}
	}
	l.tables[number] = t
	return t
}

func (t *table) cell(id rowID) cell { return t.layer.arena.cell(id) }

// all yields the rows and tombstones, in no order.
func (t *table) all() iter.Seq2[rowID, cell] {
	return func(yield func(rowID, cell) bool) {
		for _, s := range t.slots {
			if s.row != 0 && !yield(s.row, t.cell(s.row)) {
				return
			}
		}
	}
}

// probe returns the slot that holds key and its cell, or else the slot that would.
func (t *table) probe(key []byte, hash uint32) (uint32, cell) {
	mask := uint32(len(t.slots) - 1)
	at := hash & mask
	for ; t.slots[at].row != 0; at = (at + 1) & mask {
		if s := t.slots[at]; s.hash == hash {
			if c := t.cell(s.row); bytes.Equal(c.key(), key) {
				return at, c
			}
		}
	}
	return at, nil
}

// set stores a value, or a tombstone for nil. The fresh flag counts only if the layer has no entry
// for the key, since after a tombstone the row may well exist below.
func (t *table) set(key, value []byte, flags byte) {
	hash := hashKey(key)
	arena := &t.layer.arena
	at, old := t.probe(key, hash)
	if old == nil {
		t.slots[at] = slot{hash, arena.add(key, value, flags)}
		t.list(t.slots[at].row, value)
		t.count(1)
		if value == nil {
			t.tombstones++
		}
		return
	}

	id := t.slots[at].row
	listed := old.value() != nil
	fits := headerBytes+len(key)+len(value) <= old.size()
	if listed && t.order != nil && (value == nil || !fits) {
		t.order.remove(old)
		listed = false
	}
	switch {
	case value == nil && old[flagsAt]&fresh != 0:
		arena.release(id)
		t.vacate(at)
		t.count(-1)
	case fits:
		old.setValue(value)
	default:
		t.slots[at].row = arena.add(key, value, old[flagsAt])
		arena.release(id)
	}
	if !listed {
		t.list(t.slots[at].row, value)
	}
}

func (t *table) list(id rowID, value []byte) {
	if t.order != nil && value != nil {
		t.order.add(id)
	}
}

func (t *table) count(rows int) {
	t.layer.rows += rows
	t.rows += rows
	if 2*t.rows > len(t.slots) {
		t.doubleSlots()
	}
}

// vacate empties a slot and shifts back the entries that had probed past it, so that deletions
// leave no markers behind to lengthen later probes.
func (t *table) vacate(hole uint32) {
	mask := uint32(len(t.slots) - 1)
	for at := (hole + 1) & mask; t.slots[at].row != 0; at = (at + 1) & mask {
		if (at-t.slots[at].hash)&mask >= (at-hole)&mask {
			t.slots[hole] = t.slots[at]
			hole = at
		}
	}
	t.slots[hole] = slot{}
}

func (t *table) doubleSlots() {
	old := t.slots
	t.slots = make([]slot, 2*len(old))
	mask := uint32(len(t.slots) - 1)
	for _, s := range old {
		if s.row == 0 {
			continue
		}
		at := s.hash & mask
		for t.slots[at].row != 0 {
			at = (at + 1) & mask
		}
		t.slots[at] = s
	}
}
