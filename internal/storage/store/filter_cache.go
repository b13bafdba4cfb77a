package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

// ownFilterBytes is the memory for filters of a store that shares no Cache.
const ownFilterBytes = 4 << 20

// A filterCache tells that the disk lacks a key, without asking Pebble. Most reads that get as far
// as the disk find nothing, such as the checks for a repeated start or for a mailbox. Pebble has
// the same Bloom filters, but to reach one it opens an iterator on the file and searches the block
// cache, for each level.
//
// The list of files stays valid until a checkpoint finishes, even if compactions replace them,
// since compactions change no row. A file's filter is loaded only after a read of that file has
// found nothing. So a restart loads none, and neither does a table whose rows are always found.
type filterCache struct {
	disk *disk
	// budget is how many more bytes of filters the node's stores may hold.
	budget *atomic.Int64

	listed bool
	files  []*filteredFile // by their first keys
	// tables has the sublevels of the tables that have been read.
	tables [tableCount][]sublevel

	// summaries take the place of the files' filters; see summary.go. asked counts the calls of mayHave.
	summaries [tableCount]filter
	asked     [tableCount]int
}

func newFilterCache(d *disk, cache *Cache) *filterCache {
	s := &filterCache{disk: d}
	if cache != nil {
		s.budget = &cache.filterBudget
	} else {
		s.budget = new(atomic.Int64)
		s.budget.Store(ownFilterBytes)
	}
	return s
}

// A sublevel is a sorted list of files that do not overlap, so a key can be in only one of them.
type sublevel []sublevelFile

// A sublevelFile repeats the starts of the file's first and last keys, so that a search follows few pointers.
type sublevelFile struct {
	firstPrefix, lastPrefix uint64
	*filteredFile
}

type filteredFile struct {
	name        string
	first, last []byte
	filter      filter
	// tried keeps a filter that could not be loaded from being tried again until the files are next
	// listed.
	tried bool
}

// prefixOf returns the first bytes of a key, as a number that sorts as they do.
func prefixOf(key []byte) uint64 {
	var b [8]byte
	copy(b[:], key)
	return binary.BigEndian.Uint64(b[:])
}

// fileFor returns the file whose range has key, or nil.
func (s sublevel) fileFor(key []byte, prefix uint64) *filteredFile {
	at := 0
	for end := len(s); at < end; {
		middle := (at + end) / 2
		if f := s[middle]; f.lastPrefix < prefix || f.lastPrefix == prefix && bytes.Compare(f.last, key) < 0 {
			at = middle + 1
		} else {
			end = middle
		}
	}
	if at == len(s) || prefix < s[at].firstPrefix || prefix == s[at].firstPrefix && bytes.Compare(key, s[at].first) < 0 {
		return nil
	}
	return s[at].filteredFile
}

// mayHave is false only if the disk has no row for key.
func (s *filterCache) mayHave(key []byte) bool {
	s.asked[key[0]]++
	fingerprint := fingerprintOf(key)
	if summary := s.summaries[key[0]]; summary != nil {
		return summary.lineOf(fingerprint).has(fingerprint)
	}
	if !s.listed && s.list() != nil {
		return true
	}
	prefix := prefixOf(key)
	lines := make([]*line, 0, maxLines)
	for _, level := range s.sublevels(key[0]) {
		switch f := level.fileFor(key, prefix); {
		case f == nil:
		case len(f.filter) < lineBytes || len(lines) == maxLines:
			return true
		default:
			l := f.filter.lineOf(fingerprint)
			cpucache.Fetch(&l[0])
			lines = append(lines, l)
		}
	}
	return slices.ContainsFunc(lines, func(l *line) bool { return l.has(fingerprint) })
}

// missed loads the filters that could have shown that key is absent. Errors are left for Pebble to
// find, since Pebble is asked for as long as a filter is missing.
func (s *filterCache) missed(key []byte) {
	for _, level := range s.sublevels(key[0]) {
		f := level.fileFor(key, prefixOf(key))
		if f == nil || f.filter != nil || f.tried || s.budget.Load() <= 0 {
			continue
		}
		f.tried = true
		switch filter, err := readFilter(s.disk.fs, s.disk.fs.PathJoin(s.disk.dir, f.name)); {
		case err == nil:
			f.filter = filter
			s.budget.Add(-int64(len(filter)))
		case errors.Is(err, fs.ErrNotExist):
			s.expire() // A compaction has replaced it.
		}
	}
}

func (s *filterCache) expire() { s.listed = false }

// list refreshes the list of files. Those that were known keep their filters.
func (s *filterCache) list() error {
	levels, err := s.disk.db.SSTables()
	if err != nil {
		return err
	}
	known := make(map[string]filter, len(s.files))
	for _, f := range s.files {
		known[f.name] = f.filter
	}
	s.empty()
	for _, info := range slices.Concat(levels...) {
		name := info.BackingSSTNum.String() + ".sst"
		f := &filteredFile{name: name, first: info.Smallest.UserKey, last: info.Largest.UserKey, filter: known[name]}
		s.files = append(s.files, f)
		s.budget.Add(-int64(len(f.filter)))
	}
	slices.SortFunc(s.files, func(a, b *filteredFile) int { return bytes.Compare(a.first, b.first) })
	s.listed = true
	return nil
}

// empty forgets the files, and returns the memory of their filters to the budget.
func (s *filterCache) empty() {
	for _, f := range s.files {
		s.budget.Add(int64(len(f.filter)))
	}
	s.listed = false
	s.files = nil
	clear(s.tables[:])
}

// sublevels arranges the files that overlap a table in as few sublevels as possible.
func (s *filterCache) sublevels(table byte) []sublevel {
	if s.tables[table] != nil {
		return s.tables[table]
	}
	levels := []sublevel{}
	for _, f := range s.files {
		if f.first[0] > table || f.last[0] < table {
			continue
		}
		at := slices.IndexFunc(levels, func(s sublevel) bool { return bytes.Compare(s[len(s)-1].last, f.first) < 0 })
		if at < 0 {
			at = len(levels)
			levels = append(levels, nil)
		}
		levels[at] = append(levels[at], sublevelFile{prefixOf(f.first), prefixOf(f.last), f})
	}
	s.tables[table] = levels
	return levels
}
