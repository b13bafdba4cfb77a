package store

import (
	"bytes"
	"errors"
	"io"
)

// NarrowToChanges makes the result of Capture, which must not have been read yet, yield only what has changed since a
// mark, for Merge and MergeChanges. If the store has forgotten some of that, it returns false and changes nothing.
//
// The changes may include rows that Confine hides. They leave out the rows of one table, and those that the capture's edit does.
func (e *Export) NarrowToChanges(since uint64, ignoredTable byte) (ok bool, err error) {
	all := e.rows.(*merger)
	it := e.snapshot.it
	err = e.snapshot.disk.use(func() error {
		x, err := readListIndex(it)
		ok = err == nil && x.from <= since
		if !ok {
			it.First()
			return e.snapshot.disk.fail(err)
		}
		var sources []sequence
		for _, l := range x.lists {
			if l.mark >= since {
				sources = append(sources, e.snapshot.readList(l))
			}
		}
		pace := e.snapshot.disk.beginWork(e.snapshot.disk.pacer)
		for i := range all.layers {
			sources = append(sources, &layerChanges{layer: all.layers[len(all.layers)-1-i], since: since, pace: pace})
		}
		e.rows = &capturedChanges{latest: latest{unread: sources}, disk: e.snapshot, edit: all.edit, ignoredTable: ignoredTable}
		return nil
	})
	return ok, err
}

func (v *diskSnapshot) readList(l list) sequence {
	return &fieldPairs{more: func() ([]byte, error) {
		if l.pieces == 0 {
			return nil, io.EOF
		}
		piece, err := seekRow(v.it, pieceKey(l.firstPiece))
		if piece == nil && err == nil {
			err = corrupt(errors.New("a list of its changes is missing"))
		}
		l.firstPiece++
		l.pieces--
		return bytes.Clone(piece), v.disk.fail(err)
	}}
}

// layerChanges yields the changes in a layer that no longer changes. It sorts one table at a time.
type layerChanges struct {
	layer *layer
	since uint64
	pace  func()

	sortedTables int
	rows         []entry
	field        []byte
}

func (l *layerChanges) row() (key, field []byte, err error) {
	for ; len(l.rows) == 0; l.sortedTables++ {
		if l.sortedTables == Local {
			return nil, nil, nil
		}
		if t := l.layer.tables[l.sortedTables]; t != nil {
			l.rows = t.sorted(func(_ rowID, c cell) bool { return c[flagsAt]&purged == 0 && l.layer.marks.of(c) >= l.since }, l.pace)
		}
	}
	if len(l.rows) > fetchAhead {
		l.layer.arena.fetch(l.rows[fetchAhead].row, maxListedValue)
	}
	c := l.layer.arena.cell(l.rows[0].row)
	l.field = appendChange(l.field[:0], c.value())
	return c.key(), l.field, nil
}

func (l *layerChanges) next() { l.rows = l.rows[1:] }

// appendChange appends the field for a value, which is nil if the row was deleted.
func appendChange(dst, value []byte) []byte {
	if value == nil {
		return dst
	}
	return append(append(dst, changeHasValue), value...)
}

// capturedChanges adds the values that the lists lack.
type capturedChanges struct {
	latest
	disk         *diskSnapshot
	edit         func(key, value []byte) []byte
	ignoredTable byte
	field        []byte
}

func (c *capturedChanges) row() (key, field []byte, err error) {
	for ; ; c.next() {
		key, field, err = c.latest.row()
		if key != nil && key[0] == c.ignoredTable {
			continue
		}
		if len(field) == 0 || err != nil {
			return key, nil, err
		}
		value := field[1:]
		if field[0] == changeIsOnDisk {
			value, err = c.read(key)
			if err != nil {
				return nil, nil, c.disk.disk.fail(err)
			}
		}
		if value != nil { // Otherwise it has been purged.
			value = c.edit(key, value)
		}
		if value != nil {
			c.field = appendChange(c.field[:0], value)
			return key, c.field, c.disk.disk.failure()
		}
	}
}

// read tries the next row first. Large rows are keyed by age, so those that have changed are mostly neighbours.
func (c *capturedChanges) read(key []byte) ([]byte, error) {
	if it := c.disk.it; it.Valid() && it.Next() && bytes.Equal(it.Key(), key) {
		return it.ValueAndErr()
	}
	return seekRow(c.disk.it, key)
}
