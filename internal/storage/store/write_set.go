package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

// A write set is the net effect of some writes. A follower whose store has the rows that the
// leader's had before them can apply it instead of running the commands. It leaves out the Local
// tables, and is a series of
//
//	| action: 1 | kept: uvarint | checksum: 4 | key | the value after its first kept bytes |
//
// where the last two are preceded by their lengths. A journal only grows, so its row is sent whole
// once, and after that only its new end is sent. The checksum is that of the kept bytes, and is
// present only if there are any. It shows whether the other store's row began with the same bytes.
const (
	actionPut = iota
	actionInsert
	actionDelete
)

const checksumBytes = 4

type rowWrite struct {
	action    byte
	kept      int
	checksum  uint32
	key, rest []byte
}

func appendWrite(dst []byte, action byte, key []byte, kept int, value []byte) []byte {
	dst = binary.AppendUvarint(append(dst, action), uint64(kept))
	if kept > 0 {
		dst = binary.LittleEndian.AppendUint32(dst, crc32.Checksum(value[:kept], castagnoli))
	}
	return appendField(appendField(dst, key), value[kept:])
}

// encodedSize returns how much appendWrite appends for a key and a value of these lengths.
func encodedSize(key, kept, value int) int {
	size := 1 + uvarintSize(kept) + uvarintSize(key) + key + uvarintSize(value-kept) + value - kept
	if kept > 0 {
		size += checksumBytes
	}
	return size
}

func uvarintSize(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }

// decode reads the first write in b, and returns what follows it.
func (row *rowWrite) decode(b []byte) (more []byte) {
	kept, n := binary.Uvarint(b[1:])
	row.action = b[0]
	row.kept = int(kept)
	more = b[1+n:]
	if kept > 0 {
		row.checksum = binary.LittleEndian.Uint32(more)
		more = more[checksumBytes:]
	}
	row.key, more = cutField(more)
	row.rest, more = cutField(more)
	return more
}

// produces reports whether the write leaves its row with a given value, or for nil without one.
func (row *rowWrite) produces(value []byte) bool {
	if row.action == actionDelete || value == nil {
		return row.action == actionDelete && value == nil
	}
	return (row.kept == 0 || row.follows(value)) && bytes.Equal(value[row.kept:], row.rest)
}

// follows reports whether a write that keeps bytes was made to a row that began as old does.
func (row *rowWrite) follows(old []byte) bool {
	return len(old) >= row.kept && crc32.Checksum(old[:row.kept], castagnoli) == row.checksum
}

// ApplyWriteSet makes the writes in another store's write set. If a row does not come out as it did
// there, the two stores differed before. It then stops, and returns that row's key. The writes made
// until then are not the state at any position, so the store must be closed without a checkpoint.
//
// Nearly every slot and cell that it needs is in no cache. So the writes pass through a pipeline, whose
// first stage fetches a write's slots, the second its cell, and the third makes it.
func (s *Store) ApplyWriteSet(writeSet []byte) (differs []byte) {
	s.check(nil)
	const length = 2 * fetchAhead
	var pipeline [length]struct {
		rowWrite
		hash uint32
	}
	for step, decoded := 0, 0; step < decoded+length; step++ {
		w := &pipeline[step%length]
		if step >= length && !s.applyWrite(&w.rowWrite, w.hash) {
			return w.key
		}
		if len(writeSet) > 0 {
			rest := w.decode(writeSet)
			if len(rest) > maxFetched {
				cpucache.FetchBytes(writeSet[maxFetched:][:len(writeSet)-len(rest)])
			}
			writeSet = rest
			decoded++
			w.hash = hashKey(w.key)
			s.active.fetchSlot(w.key[0], w.hash)
			if w.action == actionInsert {
				s.frozen.fetchSlot(w.key[0], w.hash)
			}
		}
		if middle := step - fetchAhead; 0 <= middle && middle < decoded {
			w := &pipeline[middle%length]
			if bytes := len(w.key) + w.kept + len(w.rest); !s.active.fetchCell(w.key[0], w.hash, bytes) && w.kept > 0 {
				s.frozen.fetchCell(w.key[0], w.hash, bytes)
			}
		}
	}
	return nil
}

// applyWrite makes one write, unless its result would be wrong.
func (s *Store) applyWrite(row *rowWrite, hash uint32) (ok bool) {
	var p place
	s.beginWrite(&p, row.key, hash)
	switch {
	case row.action == actionDelete:
		p.set(row.key, 0, nil, 0)
	case row.action == actionInsert:
		if s.knownToExist(&p, row.key) {
			return false
		}
		p.set(row.key, 0, row.rest, fresh)
	case row.kept == 0:
		p.set(row.key, 0, row.rest, 0)
	default:
		old, ok := s.valueAt(&p, row.key)
		if !ok {
			old = s.read(row.key)
		}
		if !row.follows(old) {
			return false
		}
		p.splice(row.key, old[:row.kept], row.rest, 0)
	}
	if s.strict && row.action != actionDelete {
		s.confined.mustKeep(row.key, p.cell.value())
	}
	return true
}

// knownToExist reports whether a row exists, as far as can be told without reading the disk. A strict
// store reads that too.
func (s *Store) knownToExist(p *place, key []byte) bool {
	value, ok := s.valueAt(p, key)
	if !ok && s.strict {
		value = s.read(key)
	}
	return value != nil
}

// CheckWriteSet is for a store that has computed the same writes by itself. It returns the first
// key whose row is not as the write set would have left it, or nil.
func (s *Store) CheckWriteSet(writeSet []byte) (differs []byte) {
	var rows []rowWrite
	for len(writeSet) > 0 {
		var row rowWrite
		writeSet = row.decode(writeSet)
		rows = append(rows, row)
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
