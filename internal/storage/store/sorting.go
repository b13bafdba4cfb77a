package store

import (
	"bytes"
	"math/bits"
	"slices"
)

const (
	// Up to fewEntries are sorted by comparison. More are first distributed into buckets.
	fewEntries = 16
	bucketBits = 8
)

// sorted returns the rows and tombstones that keep accepts, by key.
func (t *table) sorted(keep func(rowID, cell) bool, pace func()) []entry {
	entries := make([]entry, 0, t.rows)
	for _, s := range t.slots {
		if s.row != 0 {
			entries = append(entries, entry{head{uint64(s.row)}, s.row})
		}
	}
	s := sorter{table: t, spare: make([]entry, len(entries)), pace: pace}
	// keep sees the rows in the arena's order, since that of the slots depends on hashSeed.
	s.sort(entries, 0, 0)
	kept := 0
	for i, c := range t.layer.arena.cells(entries, false) {
		if keep(entries[i].row, c) {
			entries[kept] = entry{headOf(c.key()), entries[i].row}
			kept++
		}
		s.step(1)
	}
	s.sort(entries[:kept], 0, 0)
	return entries[:kept]
}

// A sorter is a radix sort of heads, most significant bits first.
type sorter struct {
	table *table
	spare []entry
	pace  func()
	steps int
}

func (s *sorter) step(steps int) {
	s.steps += steps
	if s.steps >= stepsPerPace {
		s.steps = 0
		s.pace()
	}
}

// sort sorts entries whose keys are equal before the given word of their heads. The heads begin after skipped bytes.
func (s *sorter) sort(entries []entry, word, skipped int) {
	if len(entries) <= fewEntries {
		s.insertionSort(entries)
		return
	}
	if word == len(head{}) {
		s.sortByLaterBytes(entries, skipped+headBytes)
		return
	}
	differing := uint64(0)
	for i := range entries {
		differing |= entries[i].head[word] ^ entries[0].head[word]
	}
	if differing == 0 {
		s.sort(entries, word+1, skipped)
		return
	}
	from := 0
	for _, end := range s.distribute(entries, word, max(0, bits.Len64(differing)-bucketBits)) {
		if end > from+1 {
			s.sort(entries[from:end], word, skipped)
		}
		from = end
	}
}

// sortByLaterBytes sorts entries whose heads are equal, as those of the waits for one long name are.
func (s *sorter) sortByLaterBytes(entries []entry, skipped int) {
	common := entries[0].head
	longest := 0
	for i, c := range s.table.layer.arena.cells(entries, false) {
		key := c.key()
		longest = max(longest, len(key))
		entries[i].head = headOf(key[min(skipped, len(key)-1):])
		s.step(1)
	}
	if longest <= skipped+1 { // The keys differ only in how many zeros they end with.
		slices.SortFunc(entries, func(a, b entry) int { return s.compare(&a, &b) })
	} else {
		s.sort(entries, 0, skipped)
	}
	for i := range entries {
		entries[i].head = common
	}
}

func (s *sorter) insertionSort(entries []entry) {
	for i := 1; i < len(entries); i++ {
		e := entries[i]
		at := i
		for ; at > 0 && s.compare(&e, &entries[at-1]) < 0; at-- {
			entries[at] = entries[at-1]
		}
		entries[at] = e
	}
	s.step(len(entries))
}

// distribute orders entries by some bits of one word, and returns where each bucket ends.
func (s *sorter) distribute(entries []entry, word, shift int) (ends [1 << bucketBits]int) {
	bucket := func(e *entry) uint64 { return e.head[word] >> shift % (1 << bucketBits) }
	for i := range entries {
		ends[bucket(&entries[i])]++
	}
	at := 0
	for p, count := range ends {
		ends[p] = at
		at = at + count
	}
	for i := range entries {
		p := bucket(&entries[i])
		s.spare[ends[p]] = entries[i]
		ends[p]++
	}
	copy(entries, s.spare)
	s.step(len(entries))
	return ends
}

func (s *sorter) compare(a, b *entry) int {
	if c := a.head.compare(&b.head); c != 0 {
		return c
	}
	return bytes.Compare(s.table.cell(a.row).key(), s.table.cell(b.row).key())
}
