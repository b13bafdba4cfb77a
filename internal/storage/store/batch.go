package store

import (
	"os"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

var noWarm, noDefer = os.Getenv("NW") != "", os.Getenv("ND") != ""

const (
	// A row of more than maxDelayedBytes would cost more to copy than delaying it saves.
	maxDelayedBytes = 96
	// maxDelayed writes find what was fetched for them still in the cache.
	maxDelayed = 64
	// Fetching slotsPerUse slots in a row takes a fraction of the time of missing one.
	slotsPerUse = 128
)

// A batch hides the processor's waits for memory from a run of reads and writes.
//
// The problem: whatever else a node does between two log entries pushes the rows out of the processor's cache. Nearly every
// use of a row then waits for its slot, and again for its cell.
//
// The invariant: a table's delayed writes are made, in order, before anything else uses that table.
//
//  1. A batch begins by fetching all slots of the tables that are small for how often the last one used them.
//  2. Small writes to Ordered tables are delayed, since a queue is seldom read. Their slots are fetched meanwhile.
//  3. They are made together, so that their cells can be fetched first.
type batch struct {
	open bool
	uses [tableCount]uint32
	// delayed is by the table's number, without the Ordered bit.
	delayed [Ordered][]delayedWrite
}

type delayedWrite struct {
	hash           uint32
	keyEnd, rowEnd byte
	flags          byte
	row            [maxDelayedBytes]byte
}

// Batch calls f, and makes the many reads and writes of a log entry quicker. f may use rows and their
// scans, but nothing that concerns the whole store, such as checkpoints, digests and write sets.
func (s *Store) Batch(f func()) {
	for number, uses := range &s.batch.uses {
		if uses == 0 || noWarm {
			continue
		}
		if t := s.active.tables[number]; t != nil && len(t.slots) <= slotsPerUse*int(uses) {
			cpucache.FetchAll(t.slots)
		}
	}
	clear(s.batch.uses[:])
	s.batch.open = !noDefer
	f()
	s.batch.open = false
	for table := range byte(Ordered) {
		s.catchUp(Ordered | table)
	}
}

func isDelayable(table byte) bool { return table&(Ordered|Local) == Ordered }

// delay reports whether it has taken a write for later.
func (s *Store) delay(key, value []byte, flags byte, hash uint32) bool {
	if !s.batch.open || !isDelayable(key[0]) || len(key)+len(value) > maxDelayedBytes || s.scans > 0 {
		return false
	}
	delayed := &s.batch.delayed[key[0]%Ordered]
	if len(*delayed) == maxDelayed {
		s.catchUp(key[0])
	}
	s.active.fetchSlot(key[0], hash)
	if value == nil {
		flags = tombstone
	}
	*delayed = append(*delayed, delayedWrite{hash: hash, keyEnd: byte(len(key)), rowEnd: byte(len(key) + len(value)), flags: flags})
	row := (*delayed)[len(*delayed)-1].row[:]
	copy(row[copy(row, key):], value)
	return true
}

// catchUp makes a table's delayed writes.
func (s *Store) catchUp(table byte) {
	if isDelayable(table) && len(s.batch.delayed[table%Ordered]) > 0 {
		s.makeDelayed(table)
	}
}

func (s *Store) makeDelayed(table byte) {
	delayed := s.batch.delayed[table%Ordered]
	s.batch.delayed[table%Ordered] = delayed[:0]
	for i := range delayed {
		s.active.fetchCell(table, delayed[i].hash, int(delayed[i].rowEnd))
	}
	// Any scan that is under way is of another table, or it would have made these writes.
	scans := s.scans
	s.scans = 0
	for i := range delayed {
		w := &delayed[i]
		if w.flags == tombstone {
			s.writeNow(w.row[:w.keyEnd], nil, 0, w.hash)
		} else {
			s.writeNow(w.row[:w.keyEnd], w.row[w.keyEnd:w.rowEnd], w.flags, w.hash)
		}
	}
	s.scans = scans
}
