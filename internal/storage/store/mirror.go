package store

import (
	"bytes"
	"errors"
	"fmt"
)

// The row at mirrorKey has a mirror's label.
var mirrorKey = []byte{lastTable, 'm'}

// ErrDiverged says that a mirror has rows which some changes would not put right.
var ErrDiverged = errors.New("the mirror has changes that are not among the new ones")

// A Mirror is a store that nobody reads. It follows the exports of another, until a replica's store is forked from it.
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
	return m.ingest(label, func(parts *ingestWriter) error {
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

func (m *Mirror) ingest(label []byte, fill func(*ingestWriter) error) error {
	d := m.store.disk
	return d.use(func() error {
		parts := newIngestWriter(d.fs, d.dir, func() {})
		defer parts.remove()
		if err := fill(parts); err != nil {
			return err
		}
		parts.add(mirrorKey, label)
		if err := d.ingest(parts, Position{}); err != nil {
			return d.fail(err) // Only opening it again shows which rows it has.
		}
		m.label = label
		return nil
	})
}

// Fork is Store.Fork for a mirror. The copy has no label, and is staged beside dir.
func (m *Mirror) Fork(at Position, dir string) (*Import, error) {
	i := newImport(dir, m.opts)
	i.stage = received
	err := m.Advance(nil, nil, nil, m.label) // For the reason given at Store.flush.
	if err == nil {
		err = m.store.disk.use(func() error { return m.store.disk.copyTo(i.staging) })
	}
	if err == nil {
		i.parts.add(mirrorKey, nil)
		err = i.Finish(at)
	}
	if err != nil {
		i.Abort()
		return nil, fmt.Errorf("fork the mirror %s: %w", m.store.disk.dir, err)
	}
	return i, nil
}

// Close releases the mirror's files.
func (m *Mirror) Close() error { return m.store.Close() }
