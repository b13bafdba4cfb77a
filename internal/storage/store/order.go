package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// An order lists rows of a table by key. It is a B-tree of two levels, which
// is enough for what fits between two checkpoints. Unlike the libraries' trees
// it holds no pointer per row, it has a cursor, which merging needs, and it removes a row without a search.
type order struct {
	table *table
	// sorted has the pages that are in use. None of those is empty.
	sorted []*page
	// pages has all pages by their numbers, and spare has the unused ones.
	pages, spare []*page
	// waiting has the rows added since the order was last used, including some that have been
	// deleted since. In a table that is seldom scanned, most rows never need to be inserted.
	waiting []rowID
	// finger is the page of the last search. A queue is used at the same place many times in a row.
	finger int
}

// An entry has the start of its row's key, so few comparisons have to visit the row.
type entry struct {
	head head
	row  rowID
}

// A head is the bytes of a key that follow its table.
type head [headBytes / 8]uint64

const headBytes = 24

func headOf(key []byte) head {
	b := key[1:]
	if len(b) < headBytes {
		var padded [headBytes]byte
		copy(padded[:], b)
		b = padded[:]
	}
	return head{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])}
}

func (h *head) compare(other *head) int {
	for i := range h {
		if h[i] != other[i] {
			return cmp.Compare(h[i], other[i])
		}
	}
	return 0
}

// pageFor returns the index of the last page that begins at or before key, or else zero. There must be a page.
func (o *order) pageFor(key []byte) int {
	beginsAfter := func(at int) bool {
		return at >= len(o.sorted) || at > 0 && bytes.Compare(o.sorted[at].from, key) > 0
	}
	if beginsAfter(o.finger) || !beginsAfter(o.finger+1) {
		o.finger = sort.Search(len(o.sorted), beginsAfter) - 1
	}
	return o.finger
}

// addPage inserts an empty page, for the keys from a given one on.
func (o *order) addPage(at int, from []byte) *page {
	if len(o.spare) == 0 {
		o.pages = append(o.pages, &page{table: o.table, number: uint32(len(o.pages))})
		o.spare = append(o.spare, o.pages[len(o.pages)-1])
	}
	p := o.spare[len(o.spare)-1]
	o.spare = o.spare[:len(o.spare)-1]
	p.begin(from)
	o.sorted = slices.Insert(o.sorted, at, p)
	return p
}

func (o *order) add(id rowID, c cell) {
	c[flagsAt] |= unlisted
	o.waiting = append(o.waiting, id)
}

// insertWaiting inserts the waiting rows in their places. It leaves the cells of a frozen layer as they
// are, because other goroutines read them. A follower that audits may find thousands waiting, so it calls used for each.
func (o *order) insertWaiting(used func()) {
	for i, id := range o.waiting {
		used()
		if i+fetchAhead < len(o.waiting) {
			o.table.layer.arena.fetch(o.waiting[i+fetchAhead], 1+headBytes)
		}
		// The cell may have been reused for a row of another table.
		if c := o.table.cell(id); c[flagsAt]&unlisted != 0 && o.table.layer.tables[c.key()[0]] == o.table {
			if !o.table.layer.frozen {
				c[flagsAt] &^= unlisted
			}
			o.insert(id, c.key())
		}
	}
	o.waiting = o.waiting[:0]
}

// insert does nothing if the row is listed already. A cell that was reused waits more than once.
func (o *order) insert(id rowID, key []byte) {
	if len(o.sorted) == 0 {
		o.addPage(0, key)
	}
	at := o.pageFor(key)
	p := o.sorted[at]
	switch rank := p.search(key); {
	case rank < p.rows && p.at(rank).row == id:
	case p.rows < pageRows:
		p.insert(rank, id)
	case rank == pageRows && at == len(o.sorted)-1:
		o.addPage(at+1, key).insert(0, id) // A queue grows at its end, so full pages are not split there.
	default:
		p.moveUpperHalf(o.addPage(at+1, p.cell(pageRows/2).key()))
		o.insert(id, key)
	}
}

func (o *order) remove(c cell) {
	if c[flagsAt]&unlisted != 0 {
		c[flagsAt] &^= unlisted
		return
	}
	p := o.pages[c.pageSlot()/pageRows]
	p.remove(byte(c.pageSlot() % pageRows))
	if p.rows == 0 {
		at := o.pageFor(c.key())
		o.sorted = slices.Delete(o.sorted, at, at+1)
		o.spare = append(o.spare, p)
	}
}

// sourceOf returns a source that has at least the table's rows in [from, to).
func sourceOf(t *table, from, to []byte, used func()) source {
	if t == nil {
		return noRows{}
	}
	if t.order != nil {
		t.order.insertWaiting(used)
		return &orderCursor{order: t.order}
	}
	return &listCursor{table: t, rows: t.sorted(func(_ rowID, c cell) bool {
		return c.value() != nil && bytes.Compare(from, c.key()) <= 0 && bytes.Compare(c.key(), to) < 0
	}, func() {})}
}

// noRows is the source for a layer that lacks the table.
type noRows struct{}

func (noRows) seek([]byte) []byte { return nil }
func (noRows) next() []byte       { return nil }
func (noRows) value() []byte      { return nil }
func (noRows) tombstones() int    { return 0 }

// An orderCursor is the source for a layer's Ordered table.
type orderCursor struct {
	*order
	page, rank int
}

func (c *orderCursor) seek(key []byte) []byte {
	if len(c.sorted) == 0 {
		return nil
	}
	c.page = c.pageFor(key)
	c.rank = c.sorted[c.page].search(key) - 1
	c.sorted[c.page].fetch(c.rank+1, 2*fetchAhead)
	return c.next()
}

func (c *orderCursor) next() []byte {
	c.rank++
	if c.rank == c.sorted[c.page].rows {
		c.page++
		c.rank = 0
		if c.page == len(c.sorted) {
			return nil
		}
	}
	if c.rank%fetchAhead == 0 {
		c.sorted[c.page].fetch(c.rank, 2*fetchAhead)
	}
	return c.sorted[c.page].cell(c.rank).key()
}

func (c *orderCursor) value() []byte   { return c.sorted[c.page].cell(c.rank).value() }
func (c *orderCursor) tombstones() int { return 0 }

// A listCursor is the source for a layer's other tables.
type listCursor struct {
	table *table
	rows  []entry
	at    int
}

func (c *listCursor) seek(key []byte) []byte {
	c.at = sort.Search(len(c.rows), func(i int) bool { return bytes.Compare(c.table.cell(c.rows[i].row).key(), key) >= 0 }) - 1
	return c.next()
}

func (c *listCursor) next() []byte {
	c.at++
	if c.at == len(c.rows) {
		return nil
	}
	return c.table.cell(c.rows[c.at].row).key()
}

func (c *listCursor) value() []byte   { return c.table.cell(c.rows[c.at].row).value() }
func (c *listCursor) tombstones() int { return 0 }
