package store

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

// A layer is the writes between two checkpoints.
type layer struct {
	tables [tableCount]*table
	arena  arena
	rows   int
	// now counts the store's writes, and began is what it was before the layer's first.
	now, began uint32
	// frozen says that the rows no longer change. Only the tables' orders do, which stay with the store's goroutine.
	frozen bool
	// marks are set once the rows no longer change.
	marks marks
	// passed is the flag of that name in the cells that need no visit.
	passed byte
	// cancelled is the flag unwritten once no frozen layer lies below this one. Such a row then needs no tombstone.
	cancelled byte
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

// fetchSlot has the processor fetch the slot at which the search for a key begins.
func (l *layer) fetchSlot(table byte, hash uint32) {
	if t := l.tables[table]; t != nil {
		cpucache.Fetch(&t.slots[hash&uint32(len(t.slots)-1)])
	}
}

// fetchCell has the processor fetch some bytes of the row that probably has a key. It returns false if there is none.
func (l *layer) fetchCell(table byte, hash uint32, bytes int) bool {
	t := l.tables[table]
	if t == nil {
		return false
	}
	mask := uint32(len(t.slots) - 1)
	for at := hash & mask; t.slots[at].row != 0; at = (at + 1) & mask {
		if t.slots[at].hash == hash {
			l.arena.fetch(t.slots[at].row, bytes)
			return true
		}
	}
	return false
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
	// tombstones counts those that may have a row on the disk.
	tombstones int
	lifespans  lifespans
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

// unorderedTable returns a table of a layer that is never scanned, and makes it if need be.
func (l *layer) unorderedTable(number byte) *table {
	if l.tables[number] == nil {
		l.newTable(number, 0).order = nil
	}
	return l.tables[number]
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

// A place is where a table has a key, or would put it. It is valid until the table is written elsewhere.
type place struct {
	table    *table
	at, hash uint32
	// cell is nil if the table has neither a row nor a tombstone there.
	cell cell
}

// find moves the place to a key. A place is not returned by value, because copying one that has just been
// filled makes the processor wait for all its earlier writes to reach the cache.
func (p *place) find(t *table, key []byte, hash uint32) {
	p.table = t
	p.hash = hash
	p.at, p.cell = t.probe(key, hash)
}

func (p *place) row() rowID { return p.table.slots[p.at].row }

// set stores a value, or a tombstone for nil. If the place has a value, that begins with the same kept bytes.
func (p *place) set(key []byte, kept int, value []byte, flags byte) {
	if value == nil {
		p.delete(key)
	} else {
		p.splice(key, value[:kept], value[kept:], flags)
	}
}

// splice stores head followed by rest. If the place has a value, that begins with head. The fresh flag counts only if
// the layer has no entry for the key, since after a tombstone the row may well exist below.
func (p *place) splice(key, head, rest []byte, flags byte) {
	t := p.table
	arena := &t.layer.arena
	need := headerBytes + len(key) + len(head) + len(rest)
	old := p.cell
	if old != nil {
		t.noteWrite(old)
		if old.deletesFromDisk() {
			t.tombstones--
		}
	}
	switch {
	case old == nil:
		p.fill(key, need, flags)
		t.layer.now++
		p.cell.setValue(0, head, rest)
	case need <= old.size() && old.value() != nil:
		old.setValue(len(head), nil, rest)
		return
	case need <= old.size():
		old.setValue(0, head, rest)
	default:
		id := p.row()
		if old.value() != nil {
			t.unlist(old)
		}
		t.slots[p.at].row, p.cell = arena.add(key, need+roomToGrow(need, need-old.size()), old[flagsAt])
		p.cell.setNote(old.note())
		p.cell.setBorn(old.born())
		p.cell[lifespanAt] = old[lifespanAt]
		p.cell.setValue(0, head, rest)
		arena.release(id)
	}
	if t.order != nil {
		t.order.add(p.row(), p.cell)
	}
}

// roomToGrow is for a row that has outgrown its cell, as a journal would again at every step.
func roomToGrow(need, lacking int) int { return min(need/2, 3*lacking, 1<<10) }

// fill gives an empty place a cell with a tombstone.
func (p *place) fill(key []byte, need int, flags byte) {
	t := p.table
	if 2*(t.rows+1) > len(t.slots) {
		t.doubleSlots()
		p.at, _ = t.probe(key, p.hash)
	}
	t.slots[p.at].hash = p.hash
	t.slots[p.at].row, p.cell = t.layer.arena.add(key, need, flags|t.layer.passed)
	t.noteArrival(p.cell)
	t.count(1)
}

func (p *place) delete(key []byte) {
	t := p.table
	if p.cell == nil {
		p.fill(key, headerBytes+len(key), 0)
		t.tombstones++
		t.layer.now++
		return
	}
	if p.cell.value() == nil {
		return
	}
	t.noteWrite(p.cell)
	t.unlist(p.cell)
	if p.cell[flagsAt]&(fresh|t.layer.cancelled) == 0 {
		p.cell[flagsAt] = p.cell[flagsAt]&^older | tombstone
		if p.cell.deletesFromDisk() {
			t.tombstones++
		}
		return
	}
	t.layer.arena.release(p.row())
	t.vacate(p.at)
	t.count(-1)
}

func (t *table) unlist(c cell) {
	if t.order != nil {
		t.order.remove(c)
	}
}

func (t *table) count(rows int) {
	t.layer.rows += rows
	t.rows += rows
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
