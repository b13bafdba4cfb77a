package store

import (
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// filterPageBytes is how much of a filter one checksum covers. So the checksums take a 256th of the filter's size.
const filterPageBytes = 16 * lineBytes

type filterPage [filterPageBytes]byte

// A loadedFilter is a file's filter, in memory or paged. It never changes.
//
// A filter is loaded only after a read of its file has found nothing. So a restart loads none, and neither does a file whose
// rows are always found.
//
// One for which the filterCache has no memory is paged: it is queried in its file, a page at a time, which the operating system mostly
// has in its cache. The file has one checksum for the whole filter, so those of the pages are made from a copy that has passed it.
type loadedFilter struct {
	// whole is nil if it is paged, or if the file has none that can be used. The latter has no sums either.
	whole  filter
	offset int64
	bytes  int
	sums   []uint32
}

func (l *loadedFilter) inMemory() filter {
	if l == nil {
		return nil
	}
	return l.whole
}

// mayHave is true also if a page cannot be read or is damaged.
func (l *loadedFilter) mayHave(s *fileSet, r *pointReader, f *sortedFile, key fingerprint) bool {
	if l.whole != nil {
		return l.whole.lineOf(key).has(key)
	}
	if l.sums == nil {
		return true
	}
	at := key.lineAt(l.bytes)
	number := at / filterPageBytes
	start := number * filterPageBytes
	page := r.page[:min(filterPageBytes, l.bytes-start)]
	if s.readAt(r, f, page, l.offset+int64(start)) != nil || crc32.Checksum(page, castagnoli) != l.sums[number] {
		return true
	}
	return (*line)(page[at-start:]).has(key)
}

func (l *loadedFilter) paged() *loadedFilter {
	p := &loadedFilter{offset: l.offset, bytes: len(l.whole), sums: make([]uint32, 0, len(l.whole)/filterPageBytes+1)}
	for page := range slices.Chunk(l.whole, filterPageBytes) {
		p.sums = append(p.sums, crc32.Checksum(page, castagnoli))
	}
	return p
}

// loadFilter leaves damage for the scrub to find, since the file's rows can be read without its filter.
func (s *fileSet) loadFilter(r *pointReader, f *sortedFile, l *fileLayout) {
	loaded := &loadedFilter{offset: int64(l.filter.Offset)}
	if l.filter.Length >= lineBytes {
		stored, err := r.readBlock(s, f, l, l.filter)
		if err == nil {
			loaded.whole = slices.Clone(stored)
		} else if !pebble.IsCorruptionError(err) {
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.listed {
		s.cache.filters.admit(f, loaded)
	}
}

// countUse notes that a file's filter has spared a sampled read a search. A paged one may thereby earn its memory.
func (s *fileSet) countUse(r *pointReader, f *sortedFile, l *fileLayout, loaded *loadedFilter) {
	if f.uses.Add(1)%usesPerReview == 0 && loaded.sums != nil && s.cache.filters.wouldAdmit(f, loaded.bytes) {
		s.loadFilter(r, f, l)
	}
}
