package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
)

// ownFilterBytes is the room of a store that shares no Cache.
const ownFilterBytes = 4 << 20

// A sieve tells that the disk lacks a key, without asking Pebble. Most reads that come
// as far as the disk find nothing: is this start a repeat, has this key a mailbox. Pebble
// has the same filters, but to reach one it opens an iterator on the file and searches the
// block cache, for each level.
//
// A list of the files holds until a checkpoint finishes, even once compactions have
// replaced them, since those change no row. Filters are read only where a key has been
// missed in vain, so a restart reads none, and neither does a table whose rows are found.
type sieve struct {
	disk *disk
	// room is how many more bytes of filters the node's stores may hold.
	room *atomic.Int64

	listed bool
	files  []*sievedFile // by their first keys
	// tables has the shelves of those that have been asked for.
	tables [tableCount][]shelf
}

func newSieve(d *disk, cache *Cache) *sieve {
	s := &sieve{disk: d}
	if cache != nil {
		s.room = &cache.filterRoom
	} else {
		s.room = new(atomic.Int64)
		s.room.Store(ownFilterBytes)
	}
	return s
}

// A shelf is files in order that do not overlap, so that a key can be in only one.
type shelf []shelved

// shelved repeats the start of a file's last key, so that a search stays on its shelf.
type shelved struct {
	lastPrefix uint64
	*sievedFile
}

type sievedFile struct {
	name        string
	first, last []byte
	filter      filter
	// tried keeps a filter that cannot be had from being read again before the next list.
	tried bool
}

// prefixOf returns the first bytes of a key, as a number that sorts as they do.
func prefixOf(key []byte) uint64 {
	var b [8]byte
	copy(b[:], key)
	return binary.BigEndian.Uint64(b[:])
}

// fileFor returns the file whose range has key, or nil.
func (s shelf) fileFor(key []byte, prefix uint64) *sievedFile {
	at := 0
	for end := len(s); at < end; {
		middle := (at + end) / 2
		if f := s[middle]; f.lastPrefix < prefix || f.lastPrefix == prefix && bytes.Compare(f.last, key) < 0 {
			at = middle + 1
		} else {
			end = middle
		}
	}
	if at == len(s) || bytes.Compare(key, s[at].first) < 0 {
		return nil
	}
	return s[at].sievedFile
}

// mayHave is false only if no file has a row or a tombstone for key.
func (s *sieve) mayHave(key []byte) bool {
	if !s.listed && s.list() != nil {
		return true
	}
	prefix := prefixOf(key)
	fingerprint := fingerprintOf(key)
	lines := make([]*line, 0, maxLines)
	for _, shelf := range s.shelves(key[0]) {
		switch f := shelf.fileFor(key, prefix); {
		case f == nil:
		case len(f.filter) < lineBytes || len(lines) == maxLines:
			return true
		default:
			lines = append(lines, f.filter.lineOf(fingerprint))
		}
	}
	return anyHas(lines, fingerprint)
}

// missed reads the filters that could have told that key is not there. Whatever is wrong
// with a file is left for Pebble to find, which is asked as long as a filter is lacking.
func (s *sieve) missed(key []byte) {
	for _, shelf := range s.shelves(key[0]) {
		f := shelf.fileFor(key, prefixOf(key))
		if f == nil || f.filter != nil || f.tried || s.room.Load() <= 0 {
			continue
		}
		f.tried = true
		switch filter, err := readFilter(s.disk.fs, s.disk.fs.PathJoin(s.disk.dir, f.name)); {
		case err == nil:
			f.filter = filter
			s.room.Add(-int64(len(filter)))
		case errors.Is(err, fs.ErrNotExist):
			s.expire() // A compaction has replaced it.
		}
	}
}

func (s *sieve) expire() { s.listed = false }

// list finds out which files there are now. Those that were known keep their filters.
func (s *sieve) list() error {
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
		f := &sievedFile{name: name, first: info.Smallest.UserKey, last: info.Largest.UserKey, filter: known[name]}
		s.files = append(s.files, f)
		s.room.Add(-int64(len(f.filter)))
	}
	slices.SortFunc(s.files, func(a, b *sievedFile) int { return bytes.Compare(a.first, b.first) })
	s.listed = true
	return nil
}

// empty forgets the files, and gives back the room of their filters.
func (s *sieve) empty() {
	for _, f := range s.files {
		s.room.Add(int64(len(f.filter)))
	}
	s.listed = false
	s.files = nil
	clear(s.tables[:])
}

// shelves returns the files that reach into a table, on as few shelves as can be.
func (s *sieve) shelves(table byte) []shelf {
	if s.tables[table] != nil {
		return s.tables[table]
	}
	shelves := []shelf{}
	for _, f := range s.files {
		if f.first[0] > table || f.last[0] < table {
			continue
		}
		at := slices.IndexFunc(shelves, func(s shelf) bool { return bytes.Compare(s[len(s)-1].last, f.first) < 0 })
		if at < 0 {
			at = len(shelves)
			shelves = append(shelves, nil)
		}
		shelves[at] = append(shelves[at], shelved{prefixOf(f.last), f})
	}
	s.tables[table] = shelves
	return shelves
}
