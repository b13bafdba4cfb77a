package store

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
)

// A layer is the writes between two checkpoints.
type layer struct {
	tables [tableCount]*table
	bytes  int
}

// find returns what the layer says about key, or nil if it says nothing.
func (l *layer) find(key []byte, hash uint32) *row {
	t := l.tables[key[0]]
	if t == nil {
		return nil
	}
	if at, ok := t.probe(key, hash); ok {
		return &t.rows[t.slots[at].row-1]
	}
	return nil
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

// A table is one table's part of a layer: a hash table with linear probing.
// Go's map would cost an allocation and a pointer for every key; here keys lie
// end to end in one array, and a row's only pointer is to the caller's value.
type table struct {
	slots []slot // a power of two, at most half full
	rows  []row
	keys  []byte
	free  []uint32 // cancelled rows, to be reused with their room in keys
	order *order   // of the rows that have a value; nil unless Ordered
}

type slot struct {
	hash uint32
	row  uint32 // index into rows plus one; 0 in an empty slot
}

type row struct {
	value   []byte // nil in a tombstone
	keyAt   uint32
	keyLen  uint32 // 0 in a cancelled row
	keyRoom uint32
	fresh   bool // nothing below this layer has the row
}

// rowOverhead is the size of a row and its share of the slots.
const rowOverhead = 64

// tableSize lets a table start as large as it was at the last checkpoint.
type tableSize struct{ rows, keyBytes int }

func newTable(number byte, expect tableSize) *table {
	if number < firstTable || number > lastTable {
		panic(fmt.Sprintf("store: table %#x is reserved", number))
	}
	t := &table{
		slots: make([]slot, max(8, 2<<bits.Len(uint(expect.rows)))),
		rows:  make([]row, 0, expect.rows+expect.rows/8),
		keys:  make([]byte, 0, expect.keyBytes+expect.keyBytes/8),
	}
	if number&Ordered != 0 {
		t.order = &order{table: t}
	}
	return t
}

// snapshot returns a copy that later writes leave alone, without the order.
func (t *table) snapshot() *table {
	return &table{slots: slices.Clone(t.slots), rows: slices.Clone(t.rows), keys: slices.Clone(t.keys)}
}

func (t *table) key(id uint32) []byte {
	r := &t.rows[id]
	end := r.keyAt + r.keyLen
	return t.keys[r.keyAt:end:end]
}

// probe returns the slot that holds key, or else the one that would.
func (t *table) probe(key []byte, hash uint32) (at uint32, found bool) {
	mask := uint32(len(t.slots) - 1)
	for at = hash & mask; t.slots[at].row != 0; at = (at + 1) & mask {
		if s := t.slots[at]; s.hash == hash && bytes.Equal(t.key(s.row-1), key) {
			return at, true
		}
	}
	return at, false
}

// set stores a value, or a tombstone for nil, and returns the change in memory.
// fresh counts only if the layer knew nothing of the key: after a tombstone the
// row may well exist below.
func (t *table) set(key, value []byte, fresh bool) (grown int) {
	hash := hashKey(key)
	at, found := t.probe(key, hash)
	if !found {
		var id uint32
		id, grown = t.allocate(key, fresh)
		t.slots[at] = slot{hash, id + 1}
	}
	id := t.slots[at].row - 1
	r := &t.rows[id]
	switch {
	case t.order == nil:
	case r.value == nil && value != nil:
		t.order.add(id)
	case r.value != nil && value == nil:
		t.order.remove(id)
	}
	grown += len(value) - len(r.value)
	r.value = value
	if value == nil && r.fresh {
		r.keyLen = 0
		t.free = append(t.free, id)
		t.vacate(at)
	} else if 2*len(t.rows) > len(t.slots) {
		t.doubleSlots()
	}
	return grown
}

func (t *table) allocate(key []byte, fresh bool) (id uint32, grown int) {
	if n := len(t.free); n > 0 {
		id, t.free = t.free[n-1], t.free[:n-1]
	} else {
		id, grown = uint32(len(t.rows)), rowOverhead
		t.rows = append(t.rows, row{})
	}
	r := &t.rows[id]
	r.keyLen, r.fresh = uint32(len(key)), fresh
	if r.keyLen <= r.keyRoom {
		copy(t.keys[r.keyAt:], key)
		return id, grown
	}
	r.keyAt, r.keyRoom = uint32(len(t.keys)), r.keyLen
	t.keys = append(t.keys, key...)
	return id, grown + len(key)
}

// vacate empties a slot and moves back those that had probed past it, so that
// churn leaves no markers behind to lengthen later probes.
func (t *table) vacate(hole uint32) {
	mask := uint32(len(t.slots) - 1)
	for at := (hole + 1) & mask; t.slots[at].row != 0; at = (at + 1) & mask {
		if (at-t.slots[at].hash)&mask >= (at-hole)&mask {
			t.slots[hole], hole = t.slots[at], at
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
