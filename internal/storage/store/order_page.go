package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// pageRows is the number of bits in page.taken.
const pageRows = 64

// A page lists some consecutive rows of an order.
//
// Few of its lines are in the processor's cache when it is used, so it is built to touch few. An entry keeps its
// slot until the page is split, and its row's cell says which that is. Only the short list of slots is kept sorted.
type page struct {
	// pageSlots has the slots of the rows, by key. A row's place in it is its rank.
	pageSlots [pageRows]byte
	rows      int
	taken     uint64

	table  *table
	number uint32
	// from is the key with which the page began. Only the first page can have lesser ones.
	from []byte
	// All the keys begin with the same skipped bytes after their table as from does. The heads leave those out.
	skipped int
	entries [pageRows]entry
}

// pageSlot returns the row's slot, counted through all the pages of its order.
func (c cell) pageSlot() uint32 { return binary.LittleEndian.Uint32(c[pageSlotAt:]) }

func (p *page) begin(from []byte) {
	p.from = append(p.from[:0], from...)
	p.skipped = max(0, len(from)-1-headBytes)
}

func (p *page) at(rank int) *entry { return &p.entries[p.pageSlots[rank]] }
func (p *page) cell(rank int) cell { return p.table.cell(p.at(rank).row) }

// fetch has the processor fetch the keys of some rows from a rank on.
func (p *page) fetch(rank, rows int) {
	for end := min(rank+rows, p.rows); rank < end; rank++ {
		p.table.layer.arena.fetch(p.at(rank).row, len(p.from))
	}
}

// search returns the rank of the first row at or after key.
func (p *page) search(key []byte) int {
	if common := p.from[:1+p.skipped]; !bytes.HasPrefix(key, common) {
		return max(0, bytes.Compare(key, common)) * p.rows
	}
	h := headOf(key[p.skipped:])
	low := 0
	high := p.rows
	// The last row is tried first, since a queue grows at its end.
	for middle := high - 1; low < high; middle = (low + high) / 2 {
		c := p.at(middle).head.compare(&h)
		if c == 0 {
			c = bytes.Compare(p.cell(middle).key(), key)
		}
		if c < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// insert needs a free slot. It does not write to the cells of a frozen layer, from which nothing is removed.
func (p *page) insert(rank int, id rowID) {
	c := p.table.cell(id)
	if common := p.from[:1+p.skipped]; !bytes.HasPrefix(c.key(), common) {
		p.skipOnly(sharedPrefix(c.key(), common) - 1)
	}
	pageSlot := bits.TrailingZeros64(^p.taken)
	p.taken |= 1 << pageSlot
	p.entries[pageSlot] = entry{headOf(c.key()[p.skipped:]), id}
	copy(p.pageSlots[rank+1:], p.pageSlots[rank:p.rows])
	p.pageSlots[rank] = byte(pageSlot)
	p.rows++
	if !p.table.layer.frozen {
		binary.LittleEndian.PutUint32(c[pageSlotAt:], p.number*pageRows+uint32(pageSlot))
	}
}

func (p *page) skipOnly(skipped int) {
	p.skipped = skipped
	p.fetch(0, p.rows)
	for rank := range p.rows {
		p.at(rank).head = headOf(p.cell(rank).key()[skipped:])
	}
}

func (p *page) remove(pageSlot byte) {
	rank := bytes.IndexByte(p.pageSlots[:], pageSlot)
	copy(p.pageSlots[rank:], p.pageSlots[rank+1:])
	p.rows--
	p.taken &^= 1 << pageSlot
}

// moveUpperHalf moves half of a full page to an empty one.
func (p *page) moveUpperHalf(to *page) {
	p.fetch(pageRows/2, pageRows/2)
	p.rows = pageRows / 2
	for _, pageSlot := range p.pageSlots[p.rows:] {
		to.insert(to.rows, p.entries[pageSlot].row)
		p.taken &^= 1 << pageSlot
	}
}
