package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A write set is the net effect of some writes. A follower whose store has the rows that the
// leader's had before them can apply it instead of running the commands. It leaves out the Local
// tables, and is a series of
//
//	| action: 1 | kept: uvarint | checksum: 4 | key | the value after its first kept bytes |
//
// where the last two are preceded by their lengths. A journal only grows, so its row is sent whole
// once, and after that only its new end is sent. The checksum is that of the whole value, and is
// present only if bytes are kept. It shows whether the other store's row began with the same bytes.
const (
	actionPut = iota
	actionInsert
	actionDelete
	// actionNone marks, in a recorder, a write that a later one has replaced.
	actionNone
)

const (
	// minKept is the size of the smallest value that is worth comparing with its predecessor.
	minKept = 64
	// prefetchWrites is how many rows of a write set are prefetched at once.
	prefetchWrites = 32
	// maxRecorded bounds a recorder's memory.
	maxRecorded = 4 << 20
	// maxBytesPerWrite is the mean size beyond which sending the rows costs more than computing
	// them again.
	maxBytesPerWrite = 160
)

type recorder struct {
	// data is laid out as a write set.
	data []byte
	// latest finds the last write of a key by its hash, as its offset in data plus one. A collision
	// only costs a write that could have been left out.
	latest [8 << 10]uint32
	// size is that of the writes that have not been replaced, and calls counts all writes.
	size, calls int
}

type rowWrite struct {
	action    byte
	kept      int
	checksum  uint32
	key, rest []byte
}

func checksumOf(value []byte) uint32 { return uint32(xxhash.Sum64(value)) }

// produces reports whether the write leaves its row with a given value, or for nil without one.
func (row rowWrite) produces(value []byte) bool {
	switch {
	case row.action == actionDelete || value == nil:
		return row.action == actionDelete && value == nil
	case row.kept == 0:
		return bytes.Equal(value, row.rest)
	default:
		return len(value) == row.kept+len(row.rest) && checksumOf(value) == row.checksum
	}
}

// Record begins or ends the recording of writes for TakeWriteSet.
func (s *Store) Record(on bool) {
	s.recorder = nil
	if on {
		s.recorder = new(recorder)
	}
}

// RecordedBytes returns how much has been recorded since the last write set was taken.
func (s *Store) RecordedBytes() int { return len(s.recorder.data) }

// record adds a write to the write set. It must be called before the write is made.
func (s *Store) record(key, value []byte, flags byte) {
	r := s.recorder
	if r == nil || key[0] >= Local || len(r.data) > maxRecorded {
		return
	}
	row := rowWrite{key: key}
	switch {
	case value == nil:
		row.action = actionDelete
	case flags&fresh != 0:
		row.action = actionInsert
	case len(value) >= minKept:
		// A row that is only on the disk is sent whole, which saves the followers from reading it.
		old, _ := s.inMemory(key)
		row.kept = sharedPrefix(old, value)
	}
	r.add(row, value)
}

func sharedPrefix(a, b []byte) int {
	n := 0
	end := min(len(a), len(b))
	for n+8 <= end && binary.LittleEndian.Uint64(a[n:]) == binary.LittleEndian.Uint64(b[n:]) {
		n += 8
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

func (r *recorder) add(row rowWrite, value []byte) {
	r.calls++
	latest := &r.latest[xxhash.Sum64(row.key)%uint64(len(r.latest))]
	if at := int(*latest) - 1; at >= 0 {
		if before, size := decodeWrite(r.data[at:]); bytes.Equal(before.key, row.key) {
			r.data[at] = actionNone
			r.size = r.size - size
			row = row.after(before)
			if row.action == actionNone {
				*latest = 0
				return
			}
		}
	}
	from := len(r.data)
	r.data = binary.AppendUvarint(append(r.data, row.action), uint64(row.kept))
	if row.kept > 0 {
		r.data = binary.LittleEndian.AppendUint32(r.data, checksumOf(value))
	}
	r.data = appendField(appendField(r.data, row.key), value[row.kept:])
	*latest = uint32(from + 1)
	r.size = r.size + len(r.data) - from
}

// after merges this write with an earlier write of the same key.
func (row rowWrite) after(before rowWrite) rowWrite {
	row.kept = min(row.kept, before.kept)
	switch {
	case before.action == actionInsert && row.action == actionDelete:
		row.action = actionNone
	case before.action == actionInsert:
		row.action = actionInsert
	case row.action == actionInsert:
		row.action = actionPut
	}
	return row
}

// TakeWriteSet appends to dst the writes since it or Record was last called. It returns false if they are
// too large to be worth sending. Writes that were costly to compute are worth extraBytes more.
func (s *Store) TakeWriteSet(dst []byte, extraBytes int) (writeSet []byte, ok bool) {
	r := s.recorder
	ok = len(r.data) <= maxRecorded && r.size <= r.calls*maxBytesPerWrite+extraBytes
	writeSet = dst
	if ok {
		writeSet = slices.Grow(writeSet, r.size)
		for data := r.data; len(data) > 0; {
			row, size := decodeWrite(data)
			if row.action != actionNone {
				writeSet = append(writeSet, data[:size]...)
			}
			data = data[size:]
		}
	}
	clear(r.latest[:])
	r.data = r.data[:0]
	r.size = 0
	r.calls = 0
	return writeSet, ok
}

// ApplyWriteSet makes the writes in another store's write set. If a row does not come out as it did
// there, the two stores differed before. It then stops, and returns that row's key. The writes made
// until then are not the state at any position, so the store must be closed without a checkpoint.
func (s *Store) ApplyWriteSet(writeSet []byte) (differs []byte) {
	var value []byte
	for rows := make([]rowWrite, 0, prefetchWrites); len(writeSet) > 0; rows = rows[:0] {
		for len(writeSet) > 0 && len(rows) < prefetchWrites {
			row, size := decodeWrite(writeSet)
			rows = append(rows, row)
			writeSet = writeSet[size:]
		}
		s.prefetched += s.active.prefetch(rows)
		for _, row := range rows {
			if !s.applyWrite(row, &value) {
				return row.key
			}
		}
	}
	return nil
}

// CheckWriteSet is for a store that has computed the same writes by itself. It returns the first
// key whose row is not as the write set would have left it, or nil.
func (s *Store) CheckWriteSet(writeSet []byte) (differs []byte) {
	var rows []rowWrite
	for len(writeSet) > 0 {
		row, size := decodeWrite(writeSet)
		rows = append(rows, row)
		writeSet = writeSet[size:]
	}
	// A key may be written more than once, and only its last write counts.
	checked := make(map[string]bool, len(rows))
	for _, row := range slices.Backward(rows) {
		if !checked[string(row.key)] && !row.produces(s.Get(row.key)) {
			differs = row.key
		}
		checked[string(row.key)] = true
	}
	return differs
}

// prefetch makes the processor load the slots and cells of some rows all at once, instead of
// waiting for one cache miss after another. The result only keeps the compiler from dropping the
// loads.
func (l *layer) prefetch(rows []rowWrite) (sum byte) {
	var places [prefetchWrites]*slot
	var found [prefetchWrites]slot
	var hashes [prefetchWrites]uint32
	for i, row := range rows {
		places[i] = &found[i]
		hashes[i] = hashKey(row.key)
		if l.tables[row.key[0]] != nil {
			slots := l.tables[row.key[0]].slots
			places[i] = &slots[hashes[i]&uint32(len(slots)-1)]
		}
	}
	for i := range rows {
		found[i] = *places[i]
	}
	for i := range rows {
		if s := found[i]; s.row != 0 && s.hash == hashes[i] {
			c := l.arena.cell(s.row)
			for at := 0; at <= rows[i].kept && at < len(c); at += 64 {
				sum += c[at]
			}
		}
	}
	return sum
}

// applyWrite makes one write, unless its result would be wrong.
func (s *Store) applyWrite(row rowWrite, scratch *[]byte) (ok bool) {
	switch {
	case row.action == actionDelete:
		s.Delete(row.key)
	case row.action == actionInsert:
		if s.knownToExist(row.key) {
			return false
		}
		s.Insert(row.key, row.rest)
	case row.kept == 0:
		s.Put(row.key, row.rest)
	default:
		old := s.Get(row.key)
		if len(old) < row.kept {
			return false
		}
		*scratch = append(append((*scratch)[:0], old[:row.kept]...), row.rest...)
		if !row.produces(*scratch) {
			return false
		}
		s.Put(row.key, *scratch)
	}
	return true
}

// knownToExist reports whether a row exists, as far as can be told without reading the disk. A strict
// store reads that too.
func (s *Store) knownToExist(key []byte) bool {
	value, ok := s.inMemory(key)
	if !ok && s.strict {
		value = s.read(key)
	}
	return value != nil
}

// decodeWrite decodes the first write in b, and returns its encoded size.
func decodeWrite(b []byte) (row rowWrite, size int) {
	kept, n := binary.Uvarint(b[1:])
	row = rowWrite{action: b[0], kept: int(kept)}
	more := b[1+n:]
	if kept > 0 {
		row.checksum = binary.LittleEndian.Uint32(more)
		more = more[4:]
	}
	row.key, more = cutField(more)
	row.rest, more = cutField(more)
	return row, len(b) - len(more)
}
