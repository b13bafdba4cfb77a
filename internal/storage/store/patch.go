package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A patch is the net writes of a stretch of time, for another store that has the rows
// which this one had at its beginning. It leaves out the Local tables, and is a series of
//
//	| action: 1 | kept: uvarint | checksum: 4 | key | the value after its first kept bytes |
//
// where the last two are preceded by their lengths. A journal only grows, so its row is
// sent whole once and then step by step. The checksum is that of the whole value, and is there
// only if bytes are kept: it shows whether the other store's row began with the same ones.
const (
	actionPut = iota
	actionInsert
	actionDelete
	// actionNone marks, in a recorder, a write that a later one has replaced.
	actionNone
)

const (
	// minKept is the least value that is worth comparing with the one before.
	minKept = 64
	// fetchedTogether is how many of a patch's rows are brought into the processor's cache at once.
	fetchedTogether = 32
	// maxRecorded bounds a recorder's memory.
	maxRecorded = 4 << 20
	// maxBytesPerWrite is the mean beyond which sending the rows costs more than working them out again.
	maxBytesPerWrite = 160
)

type recorder struct {
	// data is laid out as a patch.
	data []byte
	// latest finds the last write of a key by its hash: one more than its place in data.
	// A collision only costs a write that could have been left out.
	latest [8 << 10]uint32
	// size is that of the writes that still count, and calls how many there were in all.
	size, calls int
}

type patchRow struct {
	action    byte
	kept      int
	checksum  uint32
	key, rest []byte
}

func checksumOf(value []byte) uint32 { return uint32(xxhash.Sum64(value)) }

// produces reports whether the write leaves its row with a given value, or for nil without one.
func (row patchRow) produces(value []byte) bool {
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

// RecordedBytes returns how much has been recorded since the last patch was taken.
func (s *Store) RecordedBytes() int { return len(s.recorder.data) }

// record is called before the write is made.
func (s *Store) record(key, value []byte, flags byte) {
	r := s.recorder
	if r == nil || key[0] >= Local || len(r.data) > maxRecorded {
		return
	}
	row := patchRow{key: key}
	switch {
	case value == nil:
		row.action = actionDelete
	case flags&fresh != 0:
		row.action = actionInsert
	case len(value) >= minKept:
		// A row that is only on the disk is sent whole, which spares the others reading it.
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

func (r *recorder) add(row patchRow, value []byte) {
	r.calls++
	latest := &r.latest[xxhash.Sum64(row.key)%uint64(len(r.latest))]
	if at := int(*latest) - 1; at >= 0 {
		if before, size := readRow(r.data[at:]); bytes.Equal(before.key, row.key) {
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

// after returns the one write that stands for an earlier one and this.
func (row patchRow) after(before patchRow) patchRow {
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

// TakeWriteSet returns the writes since it or Record was last called, unless they are too large to be worth sending.
func (s *Store) TakeWriteSet() (patch []byte, ok bool) {
	r := s.recorder
	ok = len(r.data) <= maxRecorded && r.size <= r.calls*maxBytesPerWrite
	if ok {
		patch = make([]byte, 0, r.size)
		for data := r.data; len(data) > 0; {
			row, size := readRow(data)
			if row.action != actionNone {
				patch = append(patch, data[:size]...)
			}
			data = data[size:]
		}
	}
	clear(r.latest[:])
	r.data = r.data[:0]
	r.size = 0
	r.calls = 0
	return patch, ok
}

// ApplyWriteSet makes the writes of another store's patch. If a row does not come out as it did there,
// the two stores differed before. Patch then stops and returns the row's key. The writes made until
// then are not the state at any position, so the store must be closed without a checkpoint.
func (s *Store) ApplyWriteSet(patch []byte) (differs []byte) {
	var value []byte
	for rows := make([]patchRow, 0, fetchedTogether); len(patch) > 0; rows = rows[:0] {
		for len(patch) > 0 && len(rows) < fetchedTogether {
			row, size := readRow(patch)
			rows = append(rows, row)
			patch = patch[size:]
		}
		s.fetched += s.active.fetch(rows)
		for _, row := range rows {
			if !s.patchRow(row, &value) {
				return row.key
			}
		}
	}
	return nil
}

// CheckWriteSet is for a store that has worked out by itself the writes which a patch describes. It
// returns the first key whose row is not as the patch would have left it, or nil.
func (s *Store) CheckWriteSet(patch []byte) (differs []byte) {
	var rows []patchRow
	for len(patch) > 0 {
		row, size := readRow(patch)
		rows = append(rows, row)
		patch = patch[size:]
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

// fetch has the processor load the slots and cells of some rows all at once, instead of
// waiting for each in its turn. The result only keeps the compiler from dropping the loads.
func (l *layer) fetch(rows []patchRow) (sum byte) {
	var places [fetchedTogether]*slot
	var found [fetchedTogether]slot
	var hashes [fetchedTogether]uint32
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

// patchRow makes one write, unless its result would be wrong.
func (s *Store) patchRow(row patchRow, scratch *[]byte) (ok bool) {
	switch {
	case row.action == actionDelete:
		s.Delete(row.key)
	case row.action == actionInsert:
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

// readRow returns the first write in b, and how many bytes it has there.
func readRow(b []byte) (row patchRow, size int) {
	kept, n := binary.Uvarint(b[1:])
	row = patchRow{action: b[0], kept: int(kept)}
	more := b[1+n:]
	if kept > 0 {
		row.checksum = binary.LittleEndian.Uint32(more)
		more = more[4:]
	}
	row.key, more = cutField(more)
	row.rest, more = cutField(more)
	return row, len(b) - len(more)
}
