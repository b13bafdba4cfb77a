package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// The row at mirrorKey has a mirror's label.
var mirrorKey = []byte{lastTable, 'm'}

// ErrDiverged says that a mirror has rows which some changes would not put right.
var ErrDiverged = errors.New("the mirror has changes that are not among the new ones")

// A Mirror is a store that nobody reads. It follows the exports of another, until it becomes a replica's store.
// It is used from one goroutine at a time.
type Mirror struct {
	store *Store
	opts  Options
	label []byte
}

// OpenMirror opens the mirror in dir, or creates one without rows. An Import can fill it while it is closed.
func OpenMirror(dir string, opts Options) (*Mirror, error) {
	s, err := Open(dir, opts)
	if err != nil {
		return nil, err
	}
	m := &Mirror{store: s, opts: opts.withDefaults()}
	v, err := s.disk.snapshot()
	if err == nil {
		m.label, err = seekRow(v.it, mirrorKey)
		m.label = bytes.Clone(m.label)
		err = s.disk.fail(err)
		v.close()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return m, nil
}

// Label returns that of the last Advance, or nil.
func (m *Mirror) Label() []byte { return m.label }

// Err returns an error once the mirror must be closed, as for a Failure. Call it regularly, like Store.Health.
func (m *Mirror) Err() error { return m.store.Health().Err }

// Advance replaces some exports of changes, which were the last that the mirror took, by others. Both are oldest first. The
// rows are then those that Merge would give. It returns ErrDiverged unless each key of the former is in the latter.
// The rows and the label change in one durable step, or not at all.
func (m *Mirror) Advance(dropped, gained []Chunks, keeps func(key, value []byte) bool, label []byte) error {
	changes := latest{unread: append(readChunks(dropped), readChunks(gained)...)}
	return m.ingest(label, Position{}, func(parts *ingestWriter) error {
		for table := byte(0); parts.err == nil; changes.next() {
			key, field, err := changes.row()
			switch {
			case key == nil || err != nil:
				return err
			case changes.heads[0].rank < len(dropped):
				return ErrDiverged
			case key[0] != table && parts.bytes >= ownFileBytes: // As in an Import.
				parts.endFile()
			}
			table = key[0]
			if len(field) > 0 && keeps(key, field[1:]) {
				parts.add(key, field[1:])
			} else {
				parts.add(key, nil)
			}
		}
		return parts.err
	})
}

func (m *Mirror) ingest(label []byte, at Position, fill func(*ingestWriter) error) error {
	d := m.store.disk
	return d.use(func() error {
		parts := newIngestWriter(d.fs, d.dir, func() {})
		defer parts.remove()
		if err := fill(parts); err != nil {
			return err
		}
		parts.add(mirrorKey, label)
		if err := d.ingest(parts, at); err != nil {
			return d.fail(err) // Only opening it again shows which rows it has.
		}
		m.label = label
		return nil
	})
}

// Become closes the mirror, and returns a finished Import that makes it the store in dir, at the given position.
// The two folders must be on one file system.
func (m *Mirror) Become(dir string, at Position) (*Import, error) {
	own := m.store.disk.dir
	files := m.opts.FS
	i := newImport(dir, m.opts)
	i.stage = finished
	err := errors.Join(m.ingest(nil, at, func(*ingestWriter) error { return nil }), m.Close())
	if err == nil {
		err = files.RemoveAll(i.staging)
	}
	if err == nil {
		err = files.Rename(own, i.staging)
	}
	if err == nil {
		err = errors.Join(folder.Sync(files, files.PathDir(own)), folder.Sync(files, files.PathDir(dir)))
	}
	if err != nil {
		return nil, fmt.Errorf("move the mirror %s to %s: %w", own, dir, err)
	}
	return i, nil
}

// Close releases the mirror's files.
func (m *Mirror) Close() error { return m.store.Close() }
