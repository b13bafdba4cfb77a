package hourly

import (
	"math"
	"slices"
)

// Whom each signal has reached.
//
// The problem: an hour goes after the retention, but an instance that a signal reached in it may be kept for years.
//
// The invariant: a rowReached lasts for as long as any of its instances is kept. So it is in no hour, and has one rowReview
// that is. When that hour goes, the row is deleted, or its review moves to a later hour.

// allHours stands for the hour in the key of a rowReached.
const allHours = math.MaxUint32

func (t *Table) addReached(row signalRow, instance uint64) {
	if row != t.sums.reachedBy {
		t.flushReached()
	}
	t.sums.reachedBy = row
	t.sums.reached = append(t.sums.reached, instance)
}

func (t *Table) flushReached() {
	s := &t.sums
	if len(s.reached) == 0 {
		return
	}
	key := t.key(allHours, rowReached, s.reachedBy.signal, s.reachedBy.page)
	before := t.rows.Get(key)
	s.reached = decodeNumbers(s.reached, before)
	if before == nil {
		t.rows.Put(t.key(uint32(s.reachedBy.hour), rowReview, s.reachedBy.signal, s.reachedBy.page), []byte{})
	}
	slices.Sort(s.reached)
	s.encoded = appendNumbers(s.encoded[:0], slices.Compact(s.reached))
	t.rows.Put(key, s.encoded)
	s.reached = s.reached[:0]
}

// PagesReached returns up to limit pages of the index, from one on, that have instances which a signal has reached.
func (t *Table) PagesReached(signal, from uint64, limit int) (pages []uint64) {
	t.rows.Scan(t.key(allHours, rowReached, signal, from), t.key(allHours, rowReached, signal+1), func(key, _ []byte) bool {
		pages = append(pages, field(key, 1))
		return len(pages) < limit
	})
	return pages
}

// AppendReached appends those instances of one page.
func (t *Table) AppendReached(dst []uint64, signal, page uint64) []uint64 {
	return decodeNumbers(dst, t.rows.Get(t.key(allHours, rowReached, signal, page)))
}

// reviewReached looks up about limit instances for the reviews of an hour, and reports false if it has none.
func (t *Table) reviewReached(hour, next uint32, limit int, isKept func(instance uint64) bool) bool {
	var reviews []signalRow
	t.rows.Scan(t.key(hour, rowReview), t.key(hour, rowReview+1), func(key, _ []byte) bool {
		reviews = append(reviews, signalRow{signal: field(key, 0), page: field(key, 1)})
		return len(reviews) < limit
	})
	lookUp := func(instance uint64) bool {
		limit--
		return isKept(instance)
	}
	for _, row := range reviews {
		t.rows.Delete(t.key(hour, rowReview, row.signal, row.page))
		if slices.ContainsFunc(t.AppendReached(nil, row.signal, row.page), lookUp) {
			t.rows.Put(t.key(next, rowReview, row.signal, row.page), []byte{})
		} else {
			t.rows.Delete(t.key(allHours, rowReached, row.signal, row.page))
		}
		if limit <= 0 {
			break
		}
	}
	return len(reviews) > 0
}
