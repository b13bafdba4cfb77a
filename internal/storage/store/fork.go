package store

import (
	"errors"
	"fmt"
)

// Fork returns a finished Import that makes dir a copy of this store, whose rows must be the state
// at the given position. The two share their files, so the cost is that of writing what is still in
// memory. The copy is staged beside this store, with a suffix.
//
// A move is waiting for it, so from here on the store's checkpoints are not paced.
func (s *Store) Fork(at Position, suffix, dir string, opts Options) (*Import, error) {
	s.disk.urgent.Store(true)
	i := &Import{dir: dir, staging: s.disk.dir + suffix, opts: opts.withDefaults(), stage: finished}
	i.parts = newIngestWriter(s.disk.fs, i.staging, func() {})
	err := s.flush(at)
	if err == nil {
		err = s.disk.use(func() error { return s.disk.copyTo(i.staging) })
	}
	if err != nil {
		return nil, fmt.Errorf("fork %s: %w", s.disk.dir, err)
	}
	return i, nil
}

// flush writes the outstanding checkpoint, which may be queued behind those of other stores, and
// then another. The second is written even if it is empty, because Pebble copies none of the
// manifest of a database that has not changed since it was opened.
func (s *Store) flush(at Position) error {
	for !s.flushed || s.checkpoint != nil || s.durable != at {
		c := s.checkpoint
		if c == nil {
			c = s.Freeze(at)
			s.flushed = true
		}
		if err := c.Write(); err != nil {
			return err
		}
		s.Finish(c)
	}
	return nil
}

func (d *disk) copyTo(dir string) error {
	if err := d.fs.RemoveAll(dir); err != nil {
		return err
	}
	if err := errors.Join(d.db.Checkpoint(dir), d.failure()); err != nil {
		return err
	}
	return writeFormat(d.fs, dir)
}
