package store

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// keptRowBytes is what a kept row takes beside its key and its value.
	keptRowBytes = 100
	// A row that nobody has written is dropped after one to two times keptCalls calls of Idle.
	keptCalls = 360
)

// keptRows has the rows that were read ahead, until they are next written. Pebble's cache would not do, because
// it holds a whole block for each row, and so has lost the first rows of a storm by the time it has the last.
//
// The invariant: a kept value is the row's current one. A read reserves a place for each row before it
// begins, a write removes that place, and the read fills only the places that are still its own.
type keptRows struct {
	// budget is how many more bytes the node's stores may keep.
	budget *atomic.Int64
	// tables, reads and calls belong to the store's goroutine. A table that is not marked has no places.
	tables [tableCount]bool
	reads  uint64
	calls  int
	// expired is the last read whose rows the next sweep drops.
	expired uint64

	mu     sync.Mutex
	places map[string]keptRow
}

// A keptRow is the place of a row. Once its read has filled it, a nil value says that there is no such row.
type keptRow struct {
	// key is that of its place, so that filling it needs no copy.
	key    string
	value  []byte
	read   uint64
	filled bool
}

func (k *keptRows) find(key []byte) (row keptRow, found bool) {
	if !k.tables[key[0]] {
		return keptRow{}, false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	row, found = k.places[string(key)]
	return row, found
}

// reserve makes places for some rows as far as the budget goes, and returns the number of their read.
func (k *keptRows) reserve(keys [][]byte) (read uint64) {
	k.reads++
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range keys {
		if _, found := k.places[string(key)]; !found && k.take(keptRowBytes+len(key)) {
			k.tables[key[0]] = true
			place := string(key)
			k.places[place] = keptRow{key: place, read: k.reads}
		}
	}
	return k.reads
}

// take overdraws the budget by one row at most, so that a budget which is used up shows as such.
func (k *keptRows) take(bytes int) bool {
	if k.budget.Load() <= 0 {
		return false
	}
	k.budget.Add(-int64(bytes))
	return true
}

// fill is safe on any goroutine.
func (k *keptRows) fill(key, value []byte, read uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if row := k.places[string(key)]; row.read == read && !row.filled && k.take(len(value)) {
		k.places[row.key] = keptRow{row.key, slices.Clip(slices.Clone(value)), read, true}
	}
}

// forget must be called for each row that comes into the active layer.
func (k *keptRows) forget(key []byte) {
	if !k.tables[key[0]] {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if row, found := k.places[string(key)]; found {
		k.remove(row)
	}
}

func (k *keptRows) remove(row keptRow) {
	delete(k.places, row.key)
	k.budget.Add(int64(keptRowBytes + len(row.key) + len(row.value)))
}

// dropUpTo removes the places of a read and of all before it.
func (k *keptRows) dropUpTo(read uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, row := range k.places {
		if row.read <= read {
			k.remove(row)
		}
	}
}

func (k *keptRows) idle() {
	k.calls++
	if k.calls%keptCalls == 0 {
		k.dropUpTo(k.expired)
		k.expired = k.reads
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.places) == 0 {
		k.places = map[string]keptRow{} // A map never shrinks.
		clear(k.tables[:])
	}
}

// IsCold reports whether only the disk has a row, and nobody has read it ahead.
func (s *Store) IsCold(key []byte) bool {
	if _, ok := s.inMemory(key); ok {
		return false
	}
	_, found := s.kept.find(key)
	return !found
}

// CanKeep reports whether there is memory for more rows that are read ahead. Without it, they only pass through the caches.
func (s *Store) CanKeep() bool { return s.kept.budget.Load() > 0 }

// HasRoomToSpare reports whether most of that memory is free.
func (s *Store) HasRoomToSpare() bool { return s.kept.budget.Load() > s.files.cache.keptBytes*3/4 }

// Kept returns the value of a row that has been read ahead, or nil.
func (s *Store) Kept(key []byte) []byte {
	value, _ := s.readKept(key)
	return value
}

func (s *Store) readKept(key []byte) (value []byte, isKept bool) {
	row, _ := s.kept.find(key)
	if row.value != nil && s.confined.purgeFrom != nil && s.confined.hides([]byte(row.key), row.value) {
		return nil, true
	}
	return row.value, row.filled
}

// Release frees the memory of rows that have been read ahead, and are no longer needed.
func (s *Store) Release(keys [][]byte) {
	for _, key := range keys {
		s.kept.forget(key)
	}
}

// ReadAhead returns a function that brings some rows from the disk into memory, so that Get need
// not wait for them. It is safe on any goroutine, and changes no result. It is nil if there is nothing to read.
func (s *Store) ReadAhead(keys [][]byte) func() {
	var cold [][]byte
	for _, key := range keys {
		if s.IsCold(key) {
			cold = append(cold, key)
		}
	}
	if len(cold) == 0 {
		return nil
	}
	files := s.files
	levels := make([][]sublevel, len(cold))
	for i, key := range cold {
		levels[i] = files.sublevels(key[0])
	}
	kept := s.kept
	read := kept.reserve(cold)
	return func() {
		_ = files.disk.use(func() error {
			// A damaged block is left for Get or the scrub to report.
			isRead := func(i int, mode readMode) bool {
				isFound := false
				took, err := files.read(levels[i], cold[i], mode, func(value []byte) {
					isFound = true
					kept.fill(cold[i], value, read)
				})
				if !isFound && err == nil && took != leftToDisk {
					kept.fill(cold[i], nil, read)
				}
				return took != leftToDisk
			}
			// The disk is asked for all the rows first, so that it mostly has the others once the first has come.
			var left []int
			for i := range cold {
				if len(cold) == 1 || !isRead(i, notWaiting) {
					left = append(left, i)
				}
			}
			for _, i := range left {
				isRead(i, waiting)
			}
			return nil
		})
	}
}
