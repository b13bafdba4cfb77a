package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Lists of changes.
//
// The problem: an incremental backup needs the rows that have changed since an earlier moment, a mark. Any replica may
// be asked for them, after a restart, a snapshot or a fork, and comparing all rows would cost too much.
//
// The invariant: each row that has been written or deleted since the mark listIndex.from is in a layer, or in a list whose
// mark is no earlier than the last one before that write.
//
// The steps:
//
//  1. Mark flags the cells of the active layer as older. Writing a cell clears its flag.
//  2. A checkpoint adds a sorted list of its older cells, and one of the others. Lists are rows of the store's own
//     table, so they become durable with the checkpoint, and go wherever the rows go. A row that is retained keeps its flag instead.
//  3. A list has small values itself, since their keys are scattered and looking them up would cost more.
//  4. A checkpoint also deletes the lists that are no longer needed, and all of them if they have grown too large.

const (
	maxListedValue = 96
	listPieceBytes = 32 << 10
	// The lists may take minListedBytes, and one part in listedShare of the store. A merge holds a piece of each.
	minListedBytes, listedShare, maxLists = 16 << 20, 4, 2048
)

// A change is a row's key and a field, which is empty if the row was deleted, and otherwise begins with one of these.
const (
	changeHasValue = 1
	// changeIsOnDisk is only found in lists.
	changeIsOnDisk = 2
)

var listIndexKey = []byte{lastTable, 'l'}

func pieceKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{lastTable, 'c'}, number)
}

// marks says when the cells of a layer were written: those flagged as older after earlier, and the others after latest.
// latest is zero in a store that has never been marked.
type marks struct {
	earlier, latest uint64
	// needed is the earliest mark that may still be asked about.
	needed uint64
}

func (m marks) of(c cell) uint64 {
	if c[flagsAt]&older != 0 {
		return m.earlier
	}
	return m.latest
}

// Mark names the present moment, with a number above all earlier ones, so that Export.NarrowToChanges can refer to it.
// It leaves work for Pass, which does it together with that of a capture that has just begun.
func (s *Store) Mark(mark uint64) {
	if s.pass == nil || s.pass.begun {
		s.beginPass(nil)
	}
	s.pass.marks = true
	s.marks.earlier = s.marks.latest
	s.marks.latest = mark
}

func (c cell) mark() {
	c[flagsAt] |= older
	if c[flagsAt]&tombstone == 0 {
		c[flagsAt] &^= fresh | unwritten // A backup may have the row now, so its deletion must reach a list.
	}
}

// ForgetChangesBefore says that no earlier mark will be asked about.
func (s *Store) ForgetChangesBefore(mark uint64) { s.marks.needed = max(s.marks.needed, mark) }

// A listIndex is the row that says which lists the disk has, oldest first.
type listIndex struct {
	latest, from, nextPiece uint64
	lists                   []list
}

// A list is the changes that one checkpoint has found after one mark, in consecutive pieces.
type list struct{ mark, firstPiece, pieces, bytes uint64 }

func (x *listIndex) encode() (row []byte) {
	fields := []uint64{x.latest, x.from, x.nextPiece}
	for _, l := range x.lists {
		fields = append(fields, l.mark, l.firstPiece, l.pieces, l.bytes)
	}
	row, _ = binary.Append(nil, binary.BigEndian, fields)
	return row
}

// readListIndex returns an empty index if the disk has none.
func readListIndex(it *pebble.Iterator) (*listIndex, error) {
	row, err := seekRow(it, listIndexKey)
	if row == nil || err != nil {
		return new(listIndex), err
	}
	f := make([]uint64, len(row)/8)
	if _, err := binary.Decode(row, binary.BigEndian, f); err != nil || len(f)%4 != 3 {
		return nil, corrupt(errors.New("its index of changes is malformed"))
	}
	x := &listIndex{latest: f[0], from: f[1], nextPiece: f[2]}
	for l := range slices.Chunk(f[3:], 4) {
		x.lists = append(x.lists, list{l[0], l[1], l[2], l[3]})
	}
	return x, nil
}

// seekRow returns a row's value, which is valid until the iterator moves, or nil.
func seekRow(it *pebble.Iterator, key []byte) ([]byte, error) {
	if !it.SeekGE(key) || string(it.Key()) != string(key) {
		return nil, it.Error()
	}
	value, err := it.ValueAndErr()
	return present(value), err
}

func (d *disk) listIndex() (*listIndex, error) {
	it, err := d.db.NewIter(tableBounds(lastTable))
	if err != nil {
		return nil, err
	}
	x, err := readListIndex(it)
	return x, d.fail(errors.Join(err, it.Close()))
}

func (s *Store) loadMarks() error {
	x, err := s.disk.listIndex()
	if err == nil {
		s.marks = marks{latest: x.latest, needed: x.from}
	}
	return err
}

// A lister makes the lists of one checkpoint. A nil one does nothing.
type lister struct {
	marks marks
	index *listIndex
	// ofOlder and ofOthers are the pieces of the two lists.
	ofOlder, ofOthers [][]byte
}

func (d *disk) newLister(m marks) (*lister, error) {
	if m.latest == 0 {
		return nil, nil
	}
	x, err := d.listIndex()
	if err != nil {
		return nil, err
	}
	x.latest = m.latest
	x.from = max(x.from, m.needed)
	var count, size uint64
	for _, l := range x.lists {
		if l.mark >= x.from {
			count++
			size += l.bytes
		}
	}
	if count >= maxLists || size > minListedBytes && size > d.db.Metrics().DiskSpaceUsage()/listedShare {
		x.from = m.latest + 1
	}
	return &lister{marks: m, index: x}, nil
}

// add takes the sorted rows of each table in turn.
func (l *lister) add(number byte, t *table, rows []entry, pace func()) {
	if l == nil || number >= Local || l.marks.latest < l.index.from {
		return
	}
	for i, c := range t.layer.arena.cells(rows, false) {
		if i%rowsPerPace == 0 {
			pace()
		}
		if next := i + fetchAhead; next < len(rows) {
			t.layer.arena.fetch(rows[next].row, len(c.key())+maxListedValue)
		}
		switch {
		case c[flagsAt]&purged != 0 || l.marks.of(c) < l.index.from:
		case c[flagsAt]&older != 0:
			l.ofOlder = appendToList(l.ofOlder, c)
		default:
			l.ofOthers = appendToList(l.ofOthers, c)
		}
	}
}

func appendToList(pieces [][]byte, c cell) [][]byte {
	if len(pieces) == 0 || len(pieces[len(pieces)-1]) >= listPieceBytes {
		pieces = append(pieces, make([]byte, 0, listPieceBytes+4*maxListedValue))
	}
	piece := appendField(pieces[len(pieces)-1], c.key())
	switch value := c.value(); {
	case value == nil:
		piece = append(piece, 0)
	case len(value) > maxListedValue:
		piece = append(piece, 1, changeIsOnDisk)
	default:
		piece = append(append(piece, byte(1+len(value)), changeHasValue), value...)
	}
	pieces[len(pieces)-1] = piece
	return pieces
}

// write adds the rows of the lists, which follow those of all tables.
func (l *lister) write(parts *ingestWriter) {
	if l == nil {
		return
	}
	x := l.index
	for ; len(x.lists) > 0 && x.lists[0].mark < x.from; x.lists = x.lists[1:] {
		for i := range x.lists[0].pieces {
			parts.add(pieceKey(x.lists[0].firstPiece+i), nil)
		}
	}
	l.writeList(parts, l.marks.earlier, l.ofOlder)
	l.writeList(parts, l.marks.latest, l.ofOthers)
	parts.add(listIndexKey, x.encode())
}

func (l *lister) writeList(parts *ingestWriter, mark uint64, pieces [][]byte) {
	x := l.index
	added := list{mark: mark, firstPiece: x.nextPiece, pieces: uint64(len(pieces))}
	for _, piece := range pieces {
		parts.add(pieceKey(x.nextPiece), piece)
		x.nextPiece++
		added.bytes += uint64(len(piece))
	}
	if added.pieces > 0 {
		x.lists = append(x.lists, added)
	}
}
