package index

import (
	"bytes"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// An Update gives an instance its entry, or with an empty one removes it.
type Update struct {
	Key   uint64
	Entry Entry
}

// Apply makes updates, which are in the order of age and have no key twice.
func (x *Index) Apply(updates []Update) {
	for n := 0; n < len(updates) && x.rows.WaitsForDisk(); n++ {
		if number := PageOf(updates[n].Key); n == 0 || number != PageOf(updates[n-1].Key) {
			x.rows.Expect(x.key(rowPage, number))
		}
	}
	for len(updates) > 0 {
		number := PageOf(updates[0].Key)
		n := 1
		for n < len(updates) && PageOf(updates[n].Key) == number {
			n++
		}
		x.rewrite(x.Page(number), updates[:n])
		updates = updates[n:]
	}
	for _, delta := range x.batch.counts {
		x.count(delta)
	}
	x.batch.clear()
}

// Prune removes the instances of other slots from some pages, from a number on. It
// returns the number to go on from, if there are more.
func (x *Index) Prune(slots keys.Range, from uint64, limit int) (next uint64, more bool) {
	var updates []Update
	pages := x.PagesFrom(from, limit)
	for _, page := range pages {
		for key := range page.Entries() {
			if !slots.Contains(keys.Slot(key)) {
				updates = append(updates, Update{Key: key})
			}
		}
		next = page.Number + 1
	}
	x.Apply(updates)
	return next, len(pages) == limit
}

func (x *Index) rewrite(old Page, updates []Update) {
	x.data = x.data[:0]
	for key, entry := range old.Entries() {
		for ; len(updates) > 0 && keys.Age(updates[0].Key) < keys.Age(key); updates = updates[1:] {
			x.replace(nil, updates[0])
		}
		if len(updates) > 0 && updates[0].Key == key {
			x.replace(entry, updates[0])
			updates = updates[1:]
		} else {
			x.data = appendToPage(x.data, key, entry)
		}
	}
	for _, u := range updates {
		x.replace(nil, u)
	}
	x.shapes.moveTo(&x.page) // Storing the page overwrites the old shapes.
	if !bytes.Equal(old.data, x.data) {
		x.store(x.key(rowPage, old.Number), x.data)
	}

	page := Page{old.Number, x.data}
	x.storeEnds(page)
	for _, delta := range x.page.counts {
		// Values are only searched, never counted, which saves a row for each.
		if delta.Term.Kind() != Value {
			x.batch.add(delta)
		}
		// Timer and Size terms are only counted, never searched, so they need no bitmap.
		if gained := delta.Instances > 0; delta.Term.Kind() != Timer && delta.Term.Kind() != Size && (gained || delta.Instances < 0 && !page.has(delta.Term)) {
			x.mark(delta.Term, page.Number, gained)
		}
	}
	x.page.clear()
}

func (x *Index) replace(old Entry, u Update) {
	x.noteEnd(old, u.Entry)
	x.shapes.add(old.shape(), -1)
	x.shapes.add(u.Entry.shape(), 1)
	if len(u.Entry) > 0 {
		x.data = appendToPage(x.data, u.Key, u.Entry)
	}
}

// mark sets or clears a page's bit.
func (x *Index) mark(term Term, page uint64, set bool) {
	key := x.key(rowBitmap, uint64(term), page/pagesPerBitmap)
	offset, stored := storedBitmap(x.rows.Get(key))
	at := int(page % pagesPerBitmap / 8)
	if len(stored) == 0 {
		offset = at
	}
	var bitmap [pagesPerBitmap / 8]byte
	copy(bitmap[offset:], stored)
	if bit := byte(1) << (page % 8); (bitmap[at]&bit != 0) != set {
		bitmap[at] ^= bit
		from := min(offset, at)
		x.row = appendBitmap(x.row[:0], from, bitmap[from:max(offset+len(stored), at+1)])
		x.store(key, x.row)
	}
}

// appendBitmap appends what storedBitmap decodes, or nothing if no bit is set. All bytes outside the part at offset are zero.
func appendBitmap(dst []byte, offset int, part []byte) []byte {
	rest := bytes.TrimLeft(part, "\x00")
	if len(rest) == 0 {
		return dst
	}
	return append(binary.AppendUvarint(dst, uint64(offset+len(part)-len(rest))), bytes.TrimRight(rest, "\x00")...)
}

func (x *Index) count(delta Count) {
	if delta.Instances == 0 && delta.Times == 0 {
		return
	}
	key := x.key(rowCount, uint64(delta.Term))
	var value []byte
	if c := decodeCount(delta.Term, x.rows.Get(key)); c.Instances+delta.Instances != 0 {
		value = binary.AppendVarint(binary.AppendVarint(nil, c.Instances+delta.Instances), c.Times+delta.Times)
	}
	x.store(key, value)
}

func (x *Index) store(key, value []byte) {
	if len(value) == 0 {
		x.rows.Delete(key)
	} else {
		x.rows.Put(key, value)
	}
}

// A shapeTally counts the entries that a page gains and loses by their shapes, so that few have to be decoded.
type shapeTally []shapeCount

type shapeCount struct {
	shape     shape
	instances int64
}

// recentShapes bounds the search for an equal shape. With indexed variables, no two are equal.
const recentShapes = 4

func (t *shapeTally) add(s shape, instances int64) {
	recent := (*t)[max(0, len(*t)-recentShapes):]
	for i := range recent {
		if bytes.Equal(recent[i].shape, s) {
			recent[i].instances += instances
			return
		}
	}
	*t = append(*t, shapeCount{s, instances})
}

func (t *shapeTally) moveTo(terms *tally) {
	for _, c := range *t {
		for term, times := range c.shape.terms() {
			terms.add(Count{term, c.instances, c.instances * times})
		}
	}
	clear(*t)
	*t = (*t)[:0]
}

// A tally adds up counts by term, and keeps them in the order first seen.
type tally struct {
	counts []Count
	at     map[Term]int
}

func (t *tally) add(c Count) {
	if at, ok := t.at[c.Term]; ok {
		t.counts[at].Instances += c.Instances
		t.counts[at].Times += c.Times
		return
	}
	if t.at == nil {
		t.at = map[Term]int{}
	}
	t.at[c.Term] = len(t.counts)
	t.counts = append(t.counts, c)
}

// clear deletes term by term, because the built-in clear takes time in proportion to the largest
// size that the map ever had.
func (t *tally) clear() {
	for _, c := range t.counts {
		delete(t.at, c.Term)
	}
	t.counts = t.counts[:0]
}
