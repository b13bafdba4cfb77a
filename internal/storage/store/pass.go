package store

import (
	"math"
	"slices"
)

// A pass copies the active layer for a capture, or flags its cells for a mark, or both.
//
// The problem: all replicas of all shards do that at the same moment, and it takes each of them tens of milliseconds.
//
// The invariant: each cell that the layer had when the pass began is visited once, before it next changes. Its
// flag passed differs from the layer's until then.
//
//  1. Store.Pass visits some cells in the order of their addresses.
//  2. A write first visits its own cell. A new cell counts as visited.
//  3. Freeze and the next pass first visit all that are left.
type pass struct {
	unvisited cellWalk
	// copy is nil unless there is a capture.
	copy  *layer
	marks bool
	// begun says that the layer may no longer be as it was at first.
	begun bool
}

func (s *Store) beginPass(copied *layer) {
	s.endPass()
	s.active.passed ^= passed
	s.pass = &pass{unvisited: slices.Clone(s.active.arena.chunks), copy: copied}
}

// beginCopy returns a layer that a new pass fills with the active one's rows, without their order and without the Local tables.
func (s *Store) beginCopy() *layer {
	copied := &layer{marks: s.marks}
	for number, t := range s.active.tables[:Local] {
		if t != nil {
			copied.newTable(byte(number), t.rows).order = nil
		}
	}
	s.beginPass(copied)
	return copied
}

// Pass goes on with the work of BeginCapture and Mark for so many rows, and reports whether more are left.
func (s *Store) Pass(rows int) (more bool) {
	p := s.pass
	if p == nil {
		return false
	}
	for ; rows > 0 && len(p.unvisited) > 0; rows-- {
		p.visit(p.unvisited.next(), s.active)
	}
	if len(p.unvisited) == 0 {
		s.pass = nil
	}
	return s.IsPassing()
}

// IsPassing reports whether Pass has work left.
func (s *Store) IsPassing() bool { return s.pass != nil }

func (s *Store) endPass() { s.Pass(math.MaxInt) }

// visit accepts a nil cell.
func (p *pass) visit(c cell, active *layer) {
	p.begun = true
	if c == nil || c[flagsAt]&vacant != 0 || c[flagsAt]&passed == active.passed {
		return
	}
	c[flagsAt] ^= passed
	if c.key()[0] >= Local {
		return
	}
	if p.copy != nil {
		p.copy.addCopy(c)
	}
	if p.marks {
		c.mark()
	}
}

// addCopy adds a row or a tombstone with its flags. The layer must have the table, and must not have the key.
func (l *layer) addCopy(c cell) {
	key := c.key()
	var p place
	p.find(l.tables[key[0]], key, hashKey(key))
	p.fill(key, headerBytes+len(key)+len(c.value()), 0)
	p.cell.setValue(0, nil, c.value())
	p.cell[flagsAt] = c[flagsAt]
}
