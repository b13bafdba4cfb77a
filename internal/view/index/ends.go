package index

import "slices"

// Pages are in the order of their instances' starts. To find instances by their ends, there is a row for each page
// and each tick of time in which some of its instances ended. Where instances live about equally long, many share one.

// Tick is the unit of those rows, in milliseconds. A search reads all the pages of one before it has its first item.
const Tick = 100

// endTick returns -1 for an entry that is empty or has not ended.
func (e Entry) endTick() int64 {
	if _, endedAt := e.Times(); endedAt != 0 {
		return endedAt / Tick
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

func withEndOf(e Entry, ticks []int64) []int64 {
	if tick := e.endTick(); tick >= 0 && !slices.Contains(ticks, tick) {
		return append(ticks, tick)
	}
	return ticks
}

func (x *Index) storeEnds(page Page) {
	for _, tick := range x.gainedEnds {
		x.rows.Put(x.key(rowEnd, uint64(tick), page.Number), nil)
	}
	for _, tick := range x.lostEnds {
		if !page.hasEndIn(tick) {
			x.rows.Delete(x.key(rowEnd, uint64(tick), page.Number))
		}
	}
	x.gainedEnds = x.gainedEnds[:0]
	x.lostEnds = x.lostEnds[:0]
}

func (p Page) hasEndIn(tick int64) bool {
	for _, entry := range p.Entries() {
		if entry.endTick() == tick {
			return true
		}
	}
	return false
}

// Ticks are those from First up to, but not including, End.
type Ticks struct {
	First, End int64
	// doublings is the logarithm of how many TakeEnds tries next.
	doublings int
}

// endsPerTake is about as many rows as TakeEnds reads, unless one tick has more.
const endsPerTake = 2048

// An End says that an instance on a page ended in a tick.
type End struct {
	Tick int64
	Page uint64
}

// TakeEnds takes some ticks, or none, off the beginning or the end of a range. It returns their ends in the order
// of taking, and how many rows it has read. Rows cannot be read backwards, so it tries twice as many ticks each
// time for as long as they have few.
func (x *Index) TakeEnds(s *Ticks, fromEnd bool) (ends []End, read int) {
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
	case tooMany && !fromEnd: // The last tick may have more.
		*s = Ticks{First: ends[endsPerTake].Tick, End: s.End}
		return ends[:slices.IndexFunc(ends, func(e End) bool { return e.Tick == s.First })], len(ends)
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
