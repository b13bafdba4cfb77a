package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// retainedRows are the rows that a checkpoint keeps in memory, in the next layer, instead of writing them to their tables.
//
// The problem: most rows change or go within seconds of their arrival, and then stay as they are. A checkpoint that
// wrote them all would write each journal twice, and each timer with its tombstone, and compactions would have to
// merge the copies. Rows that reach their table only once, in order, never need to be merged.
//
// The invariant: the files still have the whole state at the checkpoint's position. The retained rows are there as
// one write set, which Open applies. They are in memory for as long as that is so, so no read looks for them on the disk.
//
//  1. Checkpoint.Write sets aside the rows that are young for their table; see lifespans.go.
//  2. It writes them unsorted into files of their own, which replace those of the checkpoint before.
//  3. Store.Retain copies those that have not been written since into the active layer.
type retainedRows struct {
	rows []entry
	// bytes is their size in memory, which may not exceed room.
	bytes, room int
}

// RetainedBytes returns the size of the rows that a checkpoint has kept in memory, once it has been written.
func (c *Checkpoint) RetainedBytes() int { return c.retainedRows.bytes }

// retainedSpan has the pieces of the write set, and the position. Each checkpoint replaces all of it.
var retainedSpan = pebble.KeyRange{Start: []byte{lastTable, 0xFF}, End: []byte{lastTable + 1, 0}}

const (
	pieceBytes = 64 << 10
	// rowsPerRetain take about a tenth of a millisecond.
	rowsPerRetain = 512
)

// sort returns those of a table's rows and tombstones that are to be written to it, by key. It takes the rest that matter.
func (k *retainedRows) sort(t *table, pace func()) []entry {
	youth := t.youth()
	return t.sorted(func(id rowID, c cell) bool {
		if c.value() == nil {
			return c[flagsAt]&unwritten == 0
		}
		if t.layer.now-c.born() >= youth || k.bytes+c.size() > k.room {
			return true
		}
		k.bytes += c.size()
		k.rows = append(k.rows, entry{row: id})
		return false
	}, pace)
}

func (k *retainedRows) write(parts *ingestWriter, from *layer) {
	var piece []byte
	number := uint32(0)
	for i, c := range from.arena.cells(k.rows, true) {
		action := byte(actionPut)
		if c[flagsAt]&(fresh|unwritten) != 0 {
			action = actionInsert
		}
		piece = appendWrite(piece, action, c.key(), 0, c.value())
		if len(piece) >= pieceBytes || i == len(k.rows)-1 {
			parts.add(binary.BigEndian.AppendUint32(retainedSpan.Start[:2:2], number), piece)
			piece = piece[:0]
			number++
		}
	}
}

// loadRetainedRows puts the rows that the last checkpoint retained into the active layer.
func (s *Store) loadRetainedRows() error {
	it, err := s.disk.db.NewIter(&pebble.IterOptions{LowerBound: retainedSpan.Start, UpperBound: positionKey})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var piece []byte
		for piece, err = it.ValueAndErr(); len(piece) > 0; {
			var row rowWrite
			piece = row.decode(piece)
			flags := byte(0)
			if row.action == actionInsert {
				flags = unwritten
			}
			s.write(row.key, row.rest, flags)
		}
	}
	s.active.began = s.active.now
	return s.disk.fail(errors.Join(err, it.Close()))
}

// Retain does a small part of what Finish has to do for a checkpoint that has been written, and reports whether more is left.
func (s *Store) Retain(c *Checkpoint) (more bool) {
	if c.rows == nil {
		return false
	}
	rows := c.retainedRows.rows[:min(rowsPerRetain, len(c.retainedRows.rows))]
	c.retainedRows.rows = c.retainedRows.rows[len(rows):]
	var hashes [rowsPerRetain]uint32
	for i, old := range c.rows.arena.cells(rows, false) {
		hashes[i] = hashKey(old.key())
		s.active.fetchSlot(old.key()[0], hashes[i])
	}
	for i := range rows {
		if next := i + fetchAhead; next < len(rows) {
			if old := c.rows.arena.cell(rows[next].row); !s.active.fetchCell(old.key()[0], hashes[next], len(old.key())) {
				c.rows.arena.fetch(rows[next].row, len(old.key())+len(old.value()))
			}
		}
		s.retain(c.rows.arena.cell(rows[i].row), hashes[i])
	}
	return len(c.retainedRows.rows) > 0
}

// retain copies a row of the frozen layer. If the active one has a later state of it, that only inherits its history.
func (s *Store) retain(old cell, hash uint32) {
	var p place
	s.beginWrite(&p, old.key(), hash)
	t := p.table
	if p.cell == nil {
		p.fill(old.key(), old.size(), 0)
		p.cell.setValue(0, nil, old.value())
		if s.frozen.marks.of(old) != s.marks.latest {
			p.cell[flagsAt] |= older
		}
		if t.order != nil {
			t.order.add(p.row(), p.cell)
		}
		t.setLifespan(p.cell, uint32(shortestOf(int(old[lifespanAt]))))
	} else {
		t.setLifespan(p.cell, p.cell.born()+uint32(shortestOf(int(p.cell[lifespanAt])))-old.born())
	}
	p.cell.setBorn(old.born())
	if old[flagsAt]&(fresh|unwritten) != 0 && s.frozen.marks.latest == s.marks.latest { // See Mark.
		if p.cell.deletesFromDisk() {
			t.tombstones--
		}
		p.cell[flagsAt] |= unwritten
	}
}
