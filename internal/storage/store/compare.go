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

// A SpanDigest is the hash of the rows in a span, and their size.
type SpanDigest struct{ Sum, Bytes uint64 }

// rowsPerPace is how many rows are visited between two calls of a pacing function.
const rowsPerPace = 2048

// DigestSpan is Digest for a part of Replicated. It copies no rows. It hashes those of the active
// layer at once, calling yield now and then, and leaves the rest to the function that it returns.
// That function must be called once, on any goroutine.
func (s *Store) DigestSpan(span Span, yield func()) func(pace func()) (SpanDigest, error) {
	v, err := s.disk.snapshot()
	s.check(err)
	d := &spanDigester{span: span, confined: s.confined, hidden: map[string]struct{}{}}
	d.addLayer(s.active, yield)
	frozen := s.frozen
	return func(pace func()) (SpanDigest, error) {
		defer v.close()
		err := v.disk.use(func() error {
			d.hideBelow()
			d.addLayer(frozen, pace)
			d.hideBelow()
			return d.addDisk(v, pace)
		})
		return SpanDigest{d.sum.total, d.bytes}, err
	}
}

// A spanDigester takes the layers from the newest down, and then the disk.
type spanDigester struct {
	span     Span
	confined confinement
	sum      rowSum
	bytes    uint64
	// written has the keys of the layer last added, each after its length. They go into hidden
	// only in hideBelow, which keeps that work off the store's own goroutine.
	written []byte
	hidden  map[string]struct{}
}

// hideBelow makes the keys of the layer last added hide the same keys in all that follows.
func (d *spanDigester) hideBelow() {
	// The map's keys share one string, which spares an allocation for each.
	all := string(d.written)
	for rest := d.written; len(rest) > 0; {
		key, after := cutField(rest)
		end := len(all) - len(after)
		d.hidden[all[end-len(key):end]] = struct{}{}
		rest = after
	}
	d.written = nil
}

func (d *spanDigester) hides(key []byte) bool {
	_, found := d.hidden[string(key)]
	return found
}

func (d *spanDigester) addLayer(l *layer, pace func()) {
	rows := 0
	for number := int(d.span.From[0]); number <= int(d.span.To[0]) && number < Local; number++ {
		if l.tables[number] == nil {
			continue
		}
		for _, c := range l.tables[number].all() {
			rows++
			if rows%rowsPerPace == 0 {
				pace()
			}
			if !d.span.has(c.key()) || d.hides(c.key()) {
				continue
			}
			d.written = appendField(d.written, c.key())
			if c.value() != nil {
				d.add(c.key(), c.value())
			}
		}
	}
}

func (d *spanDigester) addDisk(v *diskSnapshot, pace func()) error {
	v.it.SetBounds(d.span.From, d.span.To)
	v.it.First()
	for rows := 1; ; rows++ {
		key, value, err := v.row(Local - 1)
		if key == nil || err != nil {
			return err
		}
		if !d.hides(key) && !d.confined.hides(key, value) {
			d.add(key, value)
		}
		if rows%rowsPerPace == 0 {
			pace()
		}
		v.next()
	}
}

func (d *spanDigester) add(key, value []byte) {
	d.sum.add(key, value)
	d.bytes += uint64(len(key) + len(value))
}
