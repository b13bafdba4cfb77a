package store

import (
	"errors"
	"slices"
)

// manyWaits between two calls of Idle make it worth telling the disk what is coming.
const manyWaits = 32

// WaitsForDisk reports whether Get has lately had to wait for the disk itself, and not only for the page cache.
func (s *Store) WaitsForDisk() bool { return s.waits >= manyWaits || s.formerWaits >= manyWaits }

// Expect has the disk begin to fetch what a Get of a row would wait for, and does not wait for that itself. Reads of
// rows that were all expected first take about as long as one does. It reports whether there is anything to wait for.
func (s *Store) Expect(key []byte) (isOnItsWay bool) {
	if !s.IsCold(key) || !s.files.mayHave(key) || s.fetched.find(key, hashKey(key)) != nil {
		return false
	}
	s.seek = append(s.seek[:0], key...)
	return s.files.expect(s.files.sublevels(key[0]), s.seek)
}

// expect follows search as far as memory allows. It stops at the first file that is likely to have the row, or at any error.
func (s *fileSet) expect(levels []sublevel, key []byte) (isOnItsWay bool) {
	p := fingerprintOf(key)
	candidates := appendCandidates(make([]candidate, 0, usualSublevels), levels, key, p)
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !c.mayHave(p) })
	if len(candidates) == 0 {
		return false
	}
	slices.SortFunc(candidates, byAge)
	r := pointReaders.Get().(*pointReader)
	defer r.release()
	r.expects = true
	for _, c := range candidates {
		l, err := s.layoutOf(c.sortedFile)
		if err != nil {
			return false
		}
		if loaded := c.filter.Load(); loaded == nil || loaded.mayHave(s, r, c.sortedFile, p) {
			if result, err := r.seek(s, c.sortedFile, l, key); err != nil || result != notMentioned {
				return errors.Is(err, errExpected)
			}
		}
	}
	return false
}
