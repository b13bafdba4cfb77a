package index

import "slices"

// Pages are in the order of their instances' starts. To find instances by their ends, there is a row for each page
// and each second in which some of its instances ended. Where instances live about equally long, dozens share one.

// Second is the unit of those rows, in milliseconds.
const Second = 1000

// endSecond returns -1 for an entry that is empty or has not ended.
func (e Entry) endSecond() int64 {
	if _, endedAt := e.Times(); endedAt != 0 {
		return endedAt / Second
	}
	return -1
}

// noteEnd relies on an instance's end being final.
func (x *Index) noteEnd(old, next Entry) {
	if len(next) > 0 {
		x.gainedEnds = withEndOf(next, x.gainedEnds)
	} else {
		x.lostEnds = withEndOf(old, x.lostEnds)
	}
}

func withEndOf(e Entry, seconds []int64) []int64 {
	if second := e.endSecond(); second >= 0 && !slices.Contains(seconds, second) {
		return append(seconds, second)
	}
	return seconds
}

func (x *Index) storeEnds(page Page) {
	for _, second := range x.gainedEnds {
		x.rows.Put(x.key(rowEnd, uint64(second), page.Number), nil)
	}
	for _, second := range x.lostEnds {
		if !page.hasEndIn(second) {
			x.rows.Delete(x.key(rowEnd, uint64(second), page.Number))
		}
	}
	x.gainedEnds = x.gainedEnds[:0]
	x.lostEnds = x.lostEnds[:0]
}

func (p Page) hasEndIn(second int64) bool {
	for _, entry := range p.Entries() {
		if entry.endSecond() == second {
			return true
		}
	}
	return false
}

// Seconds are those from First up to, but not including, End.
type Seconds struct {
	First, End int64
	// doublings is the logarithm of how many TakeEnds tries next.
	doublings int
}

// endsPerTake is about as many rows as TakeEnds reads, unless one second has more.
const endsPerTake = 2048

// An End says that an instance on a page ended in a second.
type End struct {
	Second int64
	Page   uint64
}

// TakeEnds takes some seconds, or none, off the beginning or the end of a range. It returns their ends in the order
// of taking, and how many rows it has read. Rows cannot be read backwards, so it tries twice as many seconds each
// time for as long as they have few.
func (x *Index) TakeEnds(s *Seconds, fromEnd bool) (ends []End, read int) {
	width := min(1<<s.doublings, s.End-s.First)
	first := s.First
	if fromEnd {
		first = s.End - width
	}
	tooMany := false
	x.rows.Scan(x.key(rowEnd, uint64(first)), x.key(rowEnd, uint64(first+width)), func(key, _ []byte) bool {
		ends = append(ends, End{int64(lastNumber(key[:len(key)-8])), lastNumber(key)})
		tooMany = width > 1 && len(ends) > endsPerTake
		return !tooMany
	})
	switch {
	case tooMany && !fromEnd: // The last second may have more.
		*s = Seconds{First: ends[endsPerTake].Second, End: s.End}
		return ends[:slices.IndexFunc(ends, func(e End) bool { return e.Second == s.First })], len(ends)
	case tooMany:
		s.doublings--
		return nil, len(ends)
	case fromEnd:
		s.End -= width
		slices.Reverse(ends)
	default:
		s.First += width
	}
	if len(ends) < endsPerTake/4 {
		s.doublings++
	}
	return ends, len(ends)
}
