// Package index finds and counts a shard's instances by their terms, without a row for each
// instance.
//
// Instances of the same age move through their process together, so their entries share a page, and
// one write serves dozens of steps. For each term, a bitmap says which pages have it, and a counter
// says how many instances do. Nothing stays in memory between calls.
package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/millrace-io/millrace/internal/storage/store"
)

// Format is the version of the rows.
const Format = 10

const table = store.Local | store.Ordered | 1

// A row's key has its generation and then one of these kinds. Pages come last, so that a new page
// sorts after every key on the disk, which keeps compactions cheap.
const (
	rowCount  = 1 // term → instances, times
	rowBitmap = 2 // term, number → a bit for each of pagesPerBitmap pages; see storedBitmap
	rowEnd    = 3 // tick, number → nothing; an instance on that page ended in that tick
	rowPage   = 4 // number → entries
)

const pagesPerBitmap = 4096

// An Index is one generation of rows. A store can hold several, so that one answers
// while the next is built.
type Index struct {
	rows       *store.Store
	generation uint32

	// Scratch.
	page, batch          tally
	shapes               shapeTally
	data, row            []byte
	gainedEnds, lostEnds []int64
}

// Open returns a generation of the index in rows, which is empty if it is new.
func Open(rows *store.Store, generation uint32) *Index {
	return &Index{rows: rows, generation: generation}
}

func (x *Index) key(row byte, numbers ...uint64) []byte {
	key := append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 24), table), x.generation), row)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// A Count says of how many instances a term is true, and how many times in all.
type Count struct {
	Term             Term
	Instances, Times int64
}

func decodeCount(term Term, value []byte) Count {
	instances, n := binary.Varint(value)
	times, _ := binary.Varint(value[n:])
	return Count{term, instances, times}
}

// Counts returns the counts of the terms from one up to another that are true of any instance.
func (x *Index) Counts(from, to Term) (counts []Count) {
	x.rows.Scan(x.key(rowCount, uint64(from)), x.key(rowCount, uint64(to)), func(key, value []byte) bool {
		counts = append(counts, decodeCount(Term(lastNumber(key)), value))
		return true
	})
	return counts
}

// Count returns the count of one term.
func (x *Index) Count(term Term) Count {
	return decodeCount(term, x.rows.Get(x.key(rowCount, uint64(term))))
}

// Page returns a page, which is valid until the index changes.
func (x *Index) Page(number uint64) Page { return Page{number, x.rows.Get(x.key(rowPage, number))} }

// PagesFrom returns the first pages from a number on that are not empty.
func (x *Index) PagesFrom(number uint64, limit int) (pages []Page) {
	x.rows.Scan(x.key(rowPage, number), x.key(rowPage+1), func(key, value []byte) bool {
		pages = append(pages, Page{lastNumber(key), bytes.Clone(value)})
		return len(pages) < limit
	})
	return pages
}

// PageAt returns the first page below end on which an instance started at a time or
// later, or else end. Keys are handed out in the order of time, so it can bisect.
func (x *Index) PageAt(time int64, end uint64) uint64 {
	found := end
	sort.Search(int(end), func(number int) bool {
		pages := x.PagesFrom(uint64(number), 1)
		if len(pages) > 0 && pages[0].lastStart() < time {
			return false
		}
		if len(pages) > 0 {
			found = min(found, pages[0].Number)
		}
		return true
	})
	return found
}

// A PageRange is the pages from First up to, but not including, End.
type PageRange struct{ First, End uint64 }

// Split divides the range into a part that one call of PagesWith can cover, taken from its
// beginning or its end, and the rest.
func (s PageRange) Split(fromEnd bool) (part, rest PageRange) {
	if fromEnd {
		at := max(s.First, (s.End-1)/pagesPerBitmap*pagesPerBitmap)
		return PageRange{at, s.End}, PageRange{s.First, at}
	}
	at := min(s.End, (s.First/pagesPerBitmap+1)*pagesPerBitmap)
	return PageRange{s.First, at}, PageRange{at, s.End}
}

// widestGap is how many pages a search goes through without asking whether any of them exists.
const widestGap = 16 * pagesPerBitmap

// SkipGap takes the empty pages off the beginning or the end of a wide range. A shard leaves millions of
// them when it skips keys after a loss or a restore.
func (x *Index) SkipGap(s PageRange, fromEnd bool) PageRange {
	if s.End <= s.First+widestGap {
		return s
	}
	firstFrom := func(number uint64) uint64 {
		if pages := x.PagesFrom(number, 1); len(pages) > 0 {
			return min(pages[0].Number, s.End)
		}
		return s.End
	}
	if !fromEnd {
		return PageRange{firstFrom(s.First), s.End}
	}
	if firstFrom(s.End-widestGap) < s.End {
		return s
	}
	used := sort.Search(int(s.End-s.First), func(n int) bool { return firstFrom(s.First+uint64(n)) == s.End })
	return PageRange{s.First, s.First + uint64(used)}
}

// storedBitmap decodes a bitmap's row. That lacks the zero bytes at both ends, and begins with the number of
// those in front. So the bitmap of a value that one instance has takes two or three bytes.
func storedBitmap(row []byte) (offset int, stored []byte) {
	skipped, size := binary.Uvarint(row)
	return int(skipped), row[size:]
}

// PagesWith returns, in order, the pages of a part that have any of the terms.
func (x *Index) PagesWith(terms []Term, part PageRange) (numbers []uint64) {
	var union [pagesPerBitmap / 8]byte
	bitmap := part.First / pagesPerBitmap
	for _, term := range terms {
		offset, stored := storedBitmap(x.rows.Get(x.key(rowBitmap, uint64(term), bitmap)))
		for at, b := range stored {
			union[offset+at] |= b
		}
	}
	for at, b := range union {
		for ; b != 0; b &= b - 1 {
			if n := bitmap*pagesPerBitmap + uint64(8*at+bits.TrailingZeros8(b)); part.First <= n && n < part.End {
				numbers = append(numbers, n)
			}
		}
	}
	return numbers
}

// DropOlder deletes some rows of earlier generations, and reports whether more remain.
func (x *Index) DropOlder(limit int) (more bool) {
	return DropRows(x.rows, x.key(0)[:1], x.key(0), limit)
}

// DropRows deletes some of the rows between two keys, and reports whether more remain.
func DropRows(rows *store.Store, from, before []byte, limit int) (more bool) {
	var found [][]byte
	rows.Scan(from, before, func(key, _ []byte) bool {
		found = append(found, slices.Clone(key))
		return len(found) < limit
	})
	for _, key := range found {
		rows.Delete(key)
	}
	return len(found) == limit
}
