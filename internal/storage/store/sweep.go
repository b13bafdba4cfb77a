package store

import "bytes"

// A sweep visits all replicated rows again and again, a span at a time. A table can grow at its
// end faster than it is swept, so one cursor for the whole store might never reach the tables
// after it. Instead each large table has its own cursor, and the tables take turns.
//
// The row at sweepKey has the table whose turn it is, and the row at sweepKey and a table's number has
// that table's cursor. Without them a sweep begins at the first table, or at the table's start.
// They are Local rows, which outlast a restart and are not compared themselves.
var sweepKey = []byte{Local | 0x3D}

func cursorKey(table byte) []byte { return []byte{sweepKey[0], table} }

// NextSpan returns the span that the sweep is to visit next, of roughly so many bytes on the disk.
func (s *Store) NextSpan(size uint64) Span {
	span := s.spanFrom(s.sweepPosition(), size)
	for table := span.From[0] + 1; table < Local && span.has([]byte{table}); table++ {
		if s.Get(cursorKey(table)) != nil {
			return Span{span.From, []byte{table}}
		}
	}
	return span
}

func (s *Store) sweepPosition() []byte {
	table := Replicated.From
	if turn := s.Get(sweepKey); turn != nil {
		table = turn
	}
	if cursor := s.Get(cursorKey(table[0])); cursor != nil {
		return bytes.Clone(cursor)
	}
	return bytes.Clone(table)
}

// Swept moves the sweep past a span, if that is the next. The span may be another replica's
// choice, so that any of them can carry the sweep on.
func (s *Store) Swept(span Span) {
	if !bytes.Equal(span.From, s.sweepPosition()) {
		return
	}
	s.deleteIfPresent(cursorKey(span.From[0]))
	next := span.To[0]
	if len(span.To) > 1 {
		s.Put(cursorKey(next), span.To)
		next++
	}
	if next < Local {
		s.Put(sweepKey, []byte{next})
	} else {
		s.deleteIfPresent(sweepKey)
	}
}

func (s *Store) deleteIfPresent(key []byte) {
	if s.Get(key) != nil {
		s.Delete(key)
	}
}
