package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

const (
	// ownFilterBytes is the memory for filters of a store that shares no Cache.
	ownFilterBytes = 4 << 20
	// maxOpenFilters bounds the files that a store holds open for its paged filters.
	maxOpenFilters = 512
)

// A filterCache tells that the disk lacks a key, without asking Pebble. Most reads that get as far
// as the disk find nothing, such as the checks for a repeated start or for a mailbox. Pebble has
// the same Bloom filters, but to reach one it opens an iterator on the file and searches the block
// cache, for each level.
//
// The list of files stays valid until a checkpoint finishes, even if compactions replace them,
// since compactions change no row. A file's filter is loaded only after a read of that file has
// found nothing. So a restart loads none, and neither does a table whose rows are always found.
//
// Filters for which there is no memory are paged. Each look-up queries one filter of each level, and the
// deepest levels are the largest. So theirs are paged first, which frees the most memory for the fewest reads.
type filterCache struct {
	disk *disk
	// budget is how many more bytes of filters the node's stores may hold.
	budget *atomic.Int64

	listed bool
	files  []*filteredFile // by their first keys
	// tables has the sublevels of the tables that have been read.
	tables [tableCount][]sublevel
	// opened are the paged filters whose files are open.
	opened []*pagedFilter
	page   filterPage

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
	level       int
	// Once the filter has been loaded, either filter or paged is set.
	filter filter
	paged  *pagedFilter
	offset int64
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
		case f.paged != nil:
			if !s.open(f) || f.paged.mayHave(fingerprint, &s.page) {
				return true
			}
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

// open reports whether the file of a paged filter is open, or could be opened.
func (s *filterCache) open(f *filteredFile) bool {
	if f.paged.file != nil {
		return true
	}
	if last := len(s.opened) - 1; last+1 == maxOpenFilters {
		s.opened[last].close() // Keys are random, so any is as good as another.
		s.opened = s.opened[:last]
	}
	file, err := s.disk.fs.Open(s.pathOf(f), vfs.RandomReadsOption)
	if err != nil {
		s.expireIfReplaced(err)
		return false
	}
	f.paged.file = file
	s.opened = append(s.opened, f.paged)
	return true
}

func (s *filterCache) pathOf(f *filteredFile) string { return s.disk.fs.PathJoin(s.disk.dir, f.name) }

// closeFiles lets the files that a compaction has replaced give up their space.
func (s *filterCache) closeFiles() {
	for _, p := range s.opened {
		p.close()
	}
	s.opened = nil
}

// missed loads the filters that could have shown that key is absent. Errors are left for Pebble to
// find, since Pebble is asked for as long as a filter is missing.
func (s *filterCache) missed(key []byte) {
	for _, level := range s.sublevels(key[0]) {
		f := level.fileFor(key, prefixOf(key))
		if f == nil || f.filter != nil || f.paged != nil || f.tried {
			continue
		}
		f.tried = true
		var err error
		f.filter, f.offset, err = readFilter(s.disk.fs, s.pathOf(f))
		s.expireIfReplaced(err)
		s.budget.Add(-int64(len(f.filter)))
		s.keepToBudget()
	}
}

// keepToBudget pages the filters of the deepest levels, until the others fit.
func (s *filterCache) keepToBudget() {
	for s.budget.Load() < 0 {
		var deepest *filteredFile
		for _, f := range s.files {
			if len(f.filter) >= lineBytes && (deepest == nil || f.level > deepest.level) {
				deepest = f
			}
		}
		if deepest == nil {
			return
		}
		s.budget.Add(int64(len(deepest.filter)))
		deepest.paged = newPagedFilter(deepest.filter, deepest.offset)
		deepest.filter = nil
	}
}

func (s *filterCache) expire() { s.listed = false }

// expireIfReplaced takes the error of opening a file, which a compaction may have deleted.
func (s *filterCache) expireIfReplaced(err error) {
	if errors.Is(err, fs.ErrNotExist) {
		s.expire()
	}
}

// list refreshes the list of files. Those that were known keep their filters.
func (s *filterCache) list() error {
	levels, err := s.disk.db.SSTables()
	if err != nil {
		return err
	}
	known := make(map[string]filteredFile, len(s.files))
	for _, f := range s.files {
		known[f.name] = *f
	}
	s.empty()
	for level, files := range levels {
		for _, info := range files {
			name := info.BackingSSTNum.String() + ".sst"
			was := known[name]
			s.files = append(s.files, &filteredFile{
				name: name, first: info.Smallest.UserKey, last: info.Largest.UserKey, level: level,
				filter: was.filter, paged: was.paged, offset: was.offset,
			})
			s.budget.Add(-int64(len(was.filter)))
		}
	}
	slices.SortFunc(s.files, func(a, b *filteredFile) int { return bytes.Compare(a.first, b.first) })
	s.listed = true
	return nil
}

// empty forgets the files, and returns the memory of their filters to the budget.
func (s *filterCache) empty() {
	s.closeFiles()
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
