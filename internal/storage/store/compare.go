package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A Span is the keys from From up to, but not including, To.
type Span struct{ From, To []byte }

// Replicated is the span of all tables that are the same on every replica.
var Replicated = Span{[]byte{firstTable}, []byte{Local}}

// SpanOf returns the span that has only the given key.
func SpanOf(key []byte) Span { return Span{bytes.Clone(key), append(bytes.Clone(key), 0)} }

// Covers reports whether every key of other is in s.
func (s Span) Covers(other Span) bool {
	return bytes.Compare(s.From, other.From) <= 0 && bytes.Compare(other.To, s.To) <= 0
}

func (s Span) has(key []byte) bool {
	return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0
}

// spanFrom returns a part of Replicated that begins at a key and has roughly so many bytes on the
// disk, or else reaches the end. It judges by the sizes of the files, and reads none.
func (s *Store) spanFrom(from []byte, size uint64) Span {
	tables, err := s.disk.liveTables()
	s.check(err)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	rest := Span{from, Replicated.To}
	var gathered uint64
	for _, table := range tables {
		if !rest.has(table.Largest.UserKey) {
			continue
		}
		gathered += table.Size
		if gathered >= size {
			return Span{from, SpanOf(table.Largest.UserKey).To}
		}
	}
	return rest
}
