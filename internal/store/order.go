package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// pageRows makes an insert move half a kilobyte at most.
const pageRows = 128

// An order lists rows of a table by key. It is a B-tree of two levels, which
// is enough for what fits between two checkpoints. Unlike the libraries' trees
// it holds no pointer per row, and it has a cursor, which merging needs.
type order struct {
	table *table
	pages [][]uint32 // none is empty
}

// locate returns the place of the first row at or after key. Past the last
// row, page is len(o.pages).
func (o *order) locate(key []byte) (page, at int) {
	page = sort.Search(len(o.pages), func(p int) bool {
		ids := o.pages[p]
		return bytes.Compare(o.table.key(ids[len(ids)-1]), key) >= 0
	})
	if page == len(o.pages) {
		return page, 0
	}
	ids := o.pages[page]
	return page, sort.Search(len(ids), func(i int) bool {
		return bytes.Compare(o.table.key(ids[i]), key) >= 0
	})
}

func (o *order) add(id uint32) {
	if len(o.pages) == 0 {
		o.pages = append(o.pages, []uint32{id})
		return
	}
	page, at := o.locate(o.table.key(id))
	if page == len(o.pages) {
		page--
		at = len(o.pages[page])
	}
	ids := slices.Insert(o.pages[page], at, id)
	if len(ids) >= pageRows {
		upper := append(make([]uint32, 0, pageRows), ids[pageRows/2:]...)
		o.pages = slices.Insert(o.pages, page+1, upper)
		ids = ids[:pageRows/2]
	}
	o.pages[page] = ids
}

func (o *order) remove(id uint32) {
	page, at := o.locate(o.table.key(id))
	o.pages[page] = slices.Delete(o.pages[page], at, at+1)
	if len(o.pages[page]) == 0 {
		o.pages = slices.Delete(o.pages, page, page+1)
	}
}

// sorted returns the rows and tombstones that keep accepts, by key.
func (t *table) sorted(keep func(key, value []byte) bool) []uint32 {
	// With the start of the key at hand, few comparisons have to visit a row.
	type entry struct {
		head uint64
		id   uint32
	}
	entries := make([]entry, 0, len(t.rows)-len(t.free))
	for id := range uint32(len(t.rows)) {
		if key := t.key(id); len(key) > 0 && keep(key, t.rows[id].value) {
			var head [8]byte
			copy(head[:], key[1:])
			entries = append(entries, entry{binary.BigEndian.Uint64(head[:]), id})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(t.key(a.id), t.key(b.id))
	})
	ids := make([]uint32, len(entries))
	for i, e := range entries {
		ids[i] = e.id
	}
	return ids
}

// orderOf returns an order that has at least the table's rows in [from, to).
func orderOf(t *table, from, to []byte) *order {
	if t == nil {
		return &order{}
	}
	if t.order != nil {
		return t.order
	}
	ids := t.sorted(func(key, value []byte) bool {
		return value != nil && bytes.Compare(from, key) <= 0 && bytes.Compare(key, to) < 0
	})
	return &order{table: t, pages: slices.Collect(slices.Chunk(ids, pageRows))}
}

// An orderCursor is the source for a layer.
type orderCursor struct {
	*order
	page, at int
}

func (c *orderCursor) seek(key []byte) []byte {
	c.page, c.at = c.locate(key)
	return c.key()
}

func (c *orderCursor) next() []byte {
	if c.at++; c.at == len(c.pages[c.page]) {
		c.page, c.at = c.page+1, 0
	}
	return c.key()
}

func (c *orderCursor) key() []byte {
	if c.page == len(c.pages) {
		return nil
	}
	return c.table.key(c.pages[c.page][c.at])
}

func (c *orderCursor) value() []byte { return c.table.rows[c.pages[c.page][c.at]].value }

func (c *orderCursor) tombstones() int { return 0 }
