package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// pageRows is small enough that an insert moves at most a kilobyte and a half.
const pageRows = 64

// An order lists rows of a table by key. It is a B-tree of two levels, which
// is enough for what fits between two checkpoints. Unlike the libraries' trees
// it holds no pointer per row, and it has a cursor, which merging needs.
type order struct {
	table *table
	pages []page // none is empty
	// waiting has the rows added since the order was last used, including some that have been
	// deleted since. In a table that is seldom scanned, most rows never need to be inserted.
	waiting []rowID
	// finger is the page of the last search. A queue is used at the same place many times in a row.
	finger int
}

type page struct {
	// last repeats the last of the entries, so that a search visits only one page.
	last    entry
	entries []entry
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

// locate returns the place of the first row at or after key. Past the last
// row, page is len(o.pages).
func (o *order) locate(key []byte) (page, at int) {
	h := headOf(key)
	page = o.finger
	if page >= len(o.pages) || !o.reaches(&o.pages[page].last, &h, key) || page > 0 && o.reaches(&o.pages[page-1].last, &h, key) {
		page = sort.Search(len(o.pages), func(p int) bool { return o.reaches(&o.pages[p].last, &h, key) })
	}
	if page == len(o.pages) {
		return page, 0
	}
	o.finger = page
	entries := o.pages[page].entries
	if o.reaches(&entries[0], &h, key) {
		return page, 0
	}
	return page, sort.Search(len(entries), func(i int) bool { return o.reaches(&entries[i], &h, key) })
}

// reaches reports whether an entry is at or after a key with the given head.
func (o *order) reaches(e *entry, h *head, key []byte) bool {
	if c := e.head.compare(h); c != 0 {
		return c > 0
	}
	return bytes.Compare(o.table.cell(e.row).key(), key) >= 0
}

func pageOf(entries []entry) page { return page{entries[len(entries)-1], entries} }

func (o *order) add(id rowID, c cell) {
	c[flagsAt] |= unlisted
	o.waiting = append(o.waiting, id)
}

// insertWaiting inserts the waiting rows in their places. It leaves the cells of a frozen layer as they
// are, because other goroutines read them.
func (o *order) insertWaiting() {
	for i, id := range o.waiting {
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
	e := entry{headOf(key), id}
	at := len(o.pages)
	place := 0
	if at > 0 && o.reaches(&o.pages[at-1].last, &e.head, key) {
		at, place = o.locate(key)
	}
	if at < len(o.pages) && o.pages[at].entries[place].row == id {
		return
	}
	if at == len(o.pages) {
		// A queue grows at its end, so full pages are not split there.
		if at == 0 || len(o.pages[at-1].entries) == pageRows-1 {
			o.pages = append(o.pages, pageOf(append(make([]entry, 0, pageRows), e)))
			return
		}
		at--
		place = len(o.pages[at].entries)
	}
	entries := slices.Insert(o.pages[at].entries, place, e)
	if len(entries) == pageRows {
		o.pages = slices.Insert(o.pages, at+1, pageOf(append(make([]entry, 0, pageRows), entries[pageRows/2:]...)))
		entries = entries[:pageRows/2]
	}
	o.pages[at] = pageOf(entries)
}

func (o *order) remove(c cell) {
	if c[flagsAt]&unlisted != 0 {
		c[flagsAt] &^= unlisted
		return
	}
	at, place := o.locate(c.key())
	switch entries := o.pages[at].entries; {
	case len(entries) == 1:
		o.pages = slices.Delete(o.pages, at, at+1)
	case place == 0:
		o.pages[at].entries = entries[1:]
	default:
		o.pages[at] = pageOf(slices.Delete(entries, place, place+1))
	}
}

// orderOf returns an order that has at least the table's rows in [from, to).
func orderOf(t *table, from, to []byte) *order {
	if t == nil {
		return &order{}
	}
	if t.order != nil {
		t.order.insertWaiting()
		return t.order
	}
	entries := t.sorted(func(_ rowID, c cell) bool {
		return c.value() != nil && bytes.Compare(from, c.key()) <= 0 && bytes.Compare(c.key(), to) < 0
	}, func() {})
	if len(entries) == 0 {
		return &order{}
	}
	return &order{table: t, pages: []page{pageOf(entries)}}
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
	c.at++
	if c.at == len(c.pages[c.page].entries) {
		c.page = c.page + 1
		c.at = 0
	}
	return c.key()
}

func (c *orderCursor) cell() cell { return c.table.cell(c.pages[c.page].entries[c.at].row) }

func (c *orderCursor) key() []byte {
	if c.page == len(c.pages) {
		return nil
	}
	return c.cell().key()
}

func (c *orderCursor) value() []byte { return c.cell().value() }

func (c *orderCursor) tombstones() int { return 0 }
