package store

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync"
)

// ownFileBytes is the least data that deserves a file to itself. Pebble never
// merges files that overlap nothing, so smaller ones would pile up.
const ownFileBytes = 1 << 20

// manyTombstones in one table would slow its scans, were they to wait for the next compaction.
const manyTombstones = 1 << 15

// A Checkpoint is a frozen overlay on its way to the disk.
type Checkpoint struct {
	disk *disk
	rows *layer
	at   Position
	// writing lets Fork write a checkpoint that another goroutine has been given.
	writing sync.Mutex
	written bool
}

// Freeze sets aside the writes so far, which must be the state at the given
// position. Reads go on seeing them. The previous checkpoint must be finished.
func (s *Store) Freeze(at Position) *Checkpoint {
	if s.checkpoint != nil {
		panic(fmt.Sprintf("store: freezing at %v before finishing %v", at, s.checkpoint.at))
	}
	s.checkpoint = &Checkpoint{disk: s.disk, rows: s.active, at: at}
	s.frozen = s.active
	s.active = new(layer)
	s.recent = new(layer)
	for number, t := range &s.frozen.tables {
		s.lastRows[number] = 0
		if t == nil {
			continue
		}
		s.lastRows[number] = t.rows
		if t.order != nil {
			t.order.settle() // Nothing may change once another goroutine reads it.
		}
	}
	clear(s.frozenGaps)
	return s.checkpoint
}

// Finish ends a checkpoint whose Write has succeeded, unless Fork has done so.
func (s *Store) Finish(c *Checkpoint) {
	if c.rows == nil {
		return
	}
	if c != s.checkpoint || !c.written {
		panic(fmt.Sprintf("store: finishing checkpoint %v, which is unwritten or not the outstanding one", c.at))
	}
	s.closeReaders() // The readers see the disk as it was before.
	s.sieve.expire()
	clear(s.diskGaps)
	s.recent = s.frozen
	s.recentFor = recentCalls
	s.durable = c.at
	s.frozen = new(layer)
	s.checkpoint = nil
	c.rows = nil
}

// Write makes the checkpoint durable, wholly or not at all. It may run on
// another goroutine while the store is in use. After an error it may be called
// again, unless Health reports a failure.
func (c *Checkpoint) Write() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.written {
		return nil
	}
	err := c.disk.use(func() error {
		parts := newParts(c.disk.fs, c.disk.dir, c.disk.beginWork())
		defer parts.remove()
		if !slices.ContainsFunc(c.rows.tables[:], func(t *table) bool { return t != nil && t.tombstones >= manyTombstones }) {
			parts.options = unhurried(parts.options)
		}
		if err := c.fill(parts); err != nil {
			return err
		}
		return c.disk.ingest(parts, c.at)
	})
	if err != nil {
		return fmt.Errorf("checkpoint of %s at index %d: %w", c.disk.dir, c.at.Index, err)
	}
	c.written = true
	return nil
}

func (c *Checkpoint) fill(parts *parts) error {
	for number, t := range &c.rows.tables {
		if t != nil {
			if err := c.fillTable(parts, byte(number), t); err != nil {
				return err
			}
		}
	}
	return nil
}

// fillTable gives the rows beyond all that the disk has of the table a file of
// their own, if they are many. It overlaps nothing, so Pebble puts it straight
// in the bottom level and has no reason to rewrite it.
func (c *Checkpoint) fillTable(parts *parts, number byte, t *table) error {
	rows := t.sorted(func(cell) bool { return true }, parts.pace)
	if !t.deserveFile(rows) {
		parts.addRows(t, rows)
		return nil
	}
	last, err := c.disk.lastKey(number)
	if err != nil {
		return err
	}
	old := sort.Search(len(rows), func(i int) bool { return bytes.Compare(t.cell(rows[i].row).key(), last) > 0 })
	if !t.deserveFile(rows[old:]) {
		old = len(rows)
	}
	for _, piece := range [][]entry{rows[:old], rows[old:]} {
		parts.cut()
		parts.addRows(t, piece)
	}
	parts.cut()
	return nil
}

// deserveFile reports whether the rows come to ownFileBytes.
func (t *table) deserveFile(rows []entry) bool {
	size := 0
	for _, e := range rows {
		c := t.cell(e.row)
		size += len(c.key()) + len(c.value())
		if size >= ownFileBytes {
			return true
		}
	}
	return false
}
