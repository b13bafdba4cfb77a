package store

import "bytes"

// The comparison of replicas visits all replicated rows again and again, a span at a time. A table
// can grow at its end faster than it is compared, so one cursor for the whole store might never
// reach the tables after it. Instead each large table has its own cursor, and the tables are
// visited round-robin.
//
// The row at nextTableKey has the table to visit next. The row at that key followed by a table's
// number has that table's cursor. Without them the comparison begins at the first table, or at the
// table's start. They are Local rows, which survive a restart and are not compared themselves.
var nextTableKey = []byte{Local | 0x3D}

func cursorKey(table byte) []byte { return []byte{nextTableKey[0], table} }

// NextSpan returns the span to compare next, of roughly so many bytes on the disk.
func (s *Store) NextSpan(size uint64) Span {
	span := s.spanFrom(s.comparePosition(), size)
	for table := span.From[0] + 1; table < Local && span.has([]byte{table}); table++ {
		if s.Get(cursorKey(table)) != nil {
			return Span{span.From, []byte{table}}
		}
	}
	return span
}

func (s *Store) comparePosition() []byte {
	table := Replicated.From
	if next := s.Get(nextTableKey); next != nil {
		table = next
	}
	if cursor := s.Get(cursorKey(table[0])); cursor != nil {
		return bytes.Clone(cursor)
	}
	return bytes.Clone(table)
}

// MarkCompared advances the cursor past a span, if that is the next one. The span may have been chosen by
// another replica, so that any of them can continue the comparison.
func (s *Store) MarkCompared(span Span) {
	if !bytes.Equal(span.From, s.comparePosition()) {
		return
	}
	s.deleteIfPresent(cursorKey(span.From[0]))
	next := span.To[0]
	if len(span.To) > 1 {
		s.Put(cursorKey(next), span.To)
		next++
	}
	if next < Local {
		s.Put(nextTableKey, []byte{next})
	} else {
		s.deleteIfPresent(nextTableKey)
	}
}

func (s *Store) deleteIfPresent(key []byte) {
	if s.Get(key) != nil {
		s.Delete(key)
	}
}
