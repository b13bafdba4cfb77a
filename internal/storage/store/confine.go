package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The row at purgeKey holds the owner that was last passed to Confine. If the purge is not over,
// the key at which it continues follows.
var purgeKey = []byte{lastTable}

// A confinement hides the rows that a store has inherited from a fork, but which belong to another
// successor of a split. They are all on the disk, since a fork begins with nothing in memory.
type confinement struct {
	keeps func(key, value []byte) bool
	owner uint64
	// purgeFrom is nil once no such row is left. Reads then no longer call keeps.
	purgeFrom []byte
}

func (c *confinement) hides(key, value []byte) bool {
	return c.purgeFrom != nil && key[0] < Local && !c.keeps(key, value)
}

// Confine makes the store act as if it had only the rows that keeps accepts, and the Local ones.
// Exports still carry the other rows, until Purge has deleted them.
//
// Call Confine right after Open. keeps must be safe on any goroutine. owner must differ whenever
// keeps does, and is zero if the store never had other rows.
func (s *Store) Confine(owner uint64, keeps func(key, value []byte) bool) {
	row := s.Get(purgeKey)
	s.confined = confinement{keeps: keeps, owner: owner}
	switch {
	case owner == 0:
	case row == nil || binary.BigEndian.Uint64(row) != owner:
		s.confined.purgeFrom = []byte{firstTable}
	case len(row) > 8:
		s.confined.purgeFrom = bytes.Clone(row[8:])
	}
}

// Purge looks at the next rows on the disk, deletes those that are hidden, and reports
// whether more remain.
func (s *Store) Purge(rows int) (more bool) {
	c := &s.confined
	if c.purgeFrom == nil {
		return false
	}
	s.recorder.settle(&s.active.arena)
	it := s.iterate(nil)
	defer it.Close()
	var next []byte
	for it.SeekGE(c.purgeFrom); it.Valid() && it.Key()[0] < Local; it.Next() {
		rows--
		if rows < 0 {
			next = bytes.Clone(it.Key())
			break
		}
		value, err := it.ValueAndErr()
		s.check(err)
		if c.hides(it.Key(), value) {
			var p place
			s.beginWrite(&p, it.Key(), hashKey(it.Key()))
			p.delete(it.Key()) // It is left out of the write set, since each replica purges by itself.
			if p.cell != nil {
				p.cell[flagsAt] |= purged
			}
		}
	}
	s.check(it.Error())
	c.purgeFrom = next
	s.Put(purgeKey, append(binary.BigEndian.AppendUint64(nil, c.owner), next...))
	return next != nil
}

// mustKeep panics on a write of a row that would be lost at the next split.
func (c *confinement) mustKeep(key, value []byte) {
	if c.keeps != nil && value != nil && key[0] < Local && !c.keeps(key, value) {
		panic(fmt.Sprintf("store: writing %q, which belongs to another", string(key)))
	}
}
