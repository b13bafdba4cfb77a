package store

import (
	"encoding/binary"
	"fmt"
)

const (
	// minKept is the fewest bytes that cost more to send again than to check.
	minKept = 64
	// maxRecorded bounds a recorder's memory.
	maxRecorded = 4 << 20
	// maxBytesPerWrite is the mean size beyond which sending the rows costs more than computing
	// them again.
	maxBytesPerWrite = 512
)

// A recorder makes write sets. It only notes which rows of the active layer have been written, and copies them once,
// when the write set is taken. So a row costs the same however often it is written meanwhile, and one that is inserted
// and deleted again leaves nothing.
//
// The invariant is that data, followed by the noted rows as they are now, is the write set.
type recorder struct {
	// data has the deletions, whose cells may be gone, and the rows of a layer that has been frozen since.
	data  []byte
	notes []note
	// size is that of the write set, and calls counts all writes.
	size, calls int
	// overflowed says that the write set has been given up.
	overflowed bool
}

// A note says that a row has been written. Its cell has the note's number, which counts only while the note names that cell.
type note struct {
	row  rowID // zero once the row has been deleted
	kept uint32
	// size is the row's share of the write set.
	size   uint32
	action byte
}

// Record begins a new write set, or ends the recording of writes.
func (s *Store) Record(on bool) {
	switch r := s.recorder; {
	case !on:
		s.recorder = nil
	case r == nil:
		s.recorder = new(recorder)
	default:
		*r = recorder{data: r.data[:0], notes: r.notes[:0]}
	}
}

// RecordedBytes returns the size of the write set so far.
func (s *Store) RecordedBytes() int { return s.recorder.size }

func (r *recorder) records(key []byte) bool { return r != nil && key[0] < Local && !r.overflowed }

// noteOf returns the note of the row at a place, or nil.
func (r *recorder) noteOf(p *place) *note {
	if p.cell == nil {
		return nil
	}
	if number := int(p.cell.note()); number < len(r.notes) && r.notes[number].row == p.row() {
		return &r.notes[number]
	}
	return nil
}

// setRecorded makes a write, and adds it to the write set.
func (s *Store) setRecorded(p *place, key, value []byte, flags byte) {
	r := s.recorder
	r.calls++
	if value == nil {
		r.addDeletion(p, key)
		p.set(key, 0, nil, flags)
		return
	}
	kept := 0
	if flags&fresh == 0 && len(value) >= minKept {
		// A row that is only on the disk is sent whole, which saves the followers from reading it.
		old, _ := s.valueAt(p, key)
		if shared := sharedPrefix(old, value); shared >= minKept {
			kept = shared
		}
	}
	n := r.noteOf(p)
	if n == nil {
		r.notes = append(r.notes, note{kept: uint32(kept), action: actionPut})
		n = &r.notes[len(r.notes)-1]
		if flags&fresh != 0 {
			n.action = actionInsert
		}
		p.set(key, kept, value, flags)
		p.cell.setNote(uint32(len(r.notes) - 1))
	} else {
		n.kept = min(n.kept, uint32(kept))
		p.set(key, kept, value, flags)
	}
	n.row = p.row()
	r.resize(n, encodedSize(len(key), int(n.kept), len(value)))
}

func (r *recorder) addDeletion(p *place, key []byte) {
	if n := r.noteOf(p); n != nil {
		n.row = 0
		r.resize(n, 0)
		if n.action == actionInsert {
			return
		}
	}
	r.data = appendWrite(r.data, actionDelete, key, 0, nil)
	r.grow(encodedSize(len(key), 0, 0))
}

func (r *recorder) resize(n *note, size int) {
	r.grow(size - int(n.size))
	n.size = uint32(size)
}

func (r *recorder) grow(bytes int) {
	r.size += bytes
	r.overflowed = r.overflowed || r.size > maxRecorded
}

func sharedPrefix(a, b []byte) int {
	const stride = 64
	n := 0
	end := min(len(a), len(b))
	for n+stride <= end && [stride]byte(a[n:]) == [stride]byte(b[n:]) {
		n += stride
	}
	for n+8 <= end && binary.LittleEndian.Uint64(a[n:]) == binary.LittleEndian.Uint64(b[n:]) {
		n += 8
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

// appendNoted appends the writes of the noted rows.
func (r *recorder) appendNoted(dst []byte, a *arena) []byte {
	for i, n := range r.notes {
		if i+fetchAhead < len(r.notes) {
			if next := r.notes[i+fetchAhead]; next.row != 0 {
				a.fetch(next.row, int(next.kept+next.size))
			}
		}
		if n.row != 0 {
			c := a.cell(n.row)
			dst = appendWrite(dst, n.action, c.key(), int(n.kept), c.value())
		}
	}
	return dst
}

// settle copies the noted rows. It must be called before they leave the active layer, or change without being recorded.
func (r *recorder) settle(a *arena) {
	if r == nil {
		return
	}
	if !r.overflowed {
		r.data = r.appendNoted(r.data, a)
	}
	r.notes = r.notes[:0]
}

// IsWriteSetWorthSending reports whether the writes since Record was last called are small enough. Writes that were
// costly to compute are worth extraBytes more.
func (s *Store) IsWriteSetWorthSending(extraBytes int) bool {
	r := s.recorder
	return !r.overflowed && r.size <= r.calls*maxBytesPerWrite+extraBytes
}

// AppendWriteSet appends the writes since Record was last called, which must be worth sending.
func (s *Store) AppendWriteSet(dst []byte) []byte {
	r := s.recorder
	if r.overflowed {
		panic(fmt.Sprintf("store: taking a write set that was given up at %d bytes", r.size))
	}
	return r.appendNoted(append(dst, r.data...), &s.active.arena)
}
