package store

import (
	"fmt"
	"slices"
)

// A SpanDigest is the hash of the rows in a span, and their size.
type SpanDigest struct{ Sum, Bytes uint64 }

// rowsPerStep is how many rows a Digester visits without a pause.
const rowsPerStep = 1024

// A Digester hashes the rows that a span had at one moment, while the store goes on being written. It
// copies no values, and never holds the store's goroutine for long.
//
// The frozen layer and a snapshot of the disk do not change, so Finish reads them on any goroutine. The
// active layer does change. The invariant is that each key which it had at that moment is added exactly
// once, with the value that it had then:
//
//  1. Step walks through the layer's cells in the order of their addresses. A row that nobody writes
//     stays in its cell, so the walk meets it.
//  2. The store calls beforeWrite ahead of each write. If the walk has not met the row yet, it is added
//     then. If the layer does not have the row, the key is noted, so that the walk leaves it out.
type Digester struct {
	store    *Store
	span     Span
	confined confinement

	active, frozen *layer
	disk           *diskSnapshot
	unvisited      cellWalk
	// added has the keys of the active layer that have been added, which hide the same keys below it.
	// later has the keys that the layer did not have at first.
	added, later keySet

	sum   rowSum
	bytes uint64
}

// BeginDigest is Digest for a part of Replicated. Call Step until it returns false, and then Finish.
// The store can have only one Digester that has steps left.
func (s *Store) BeginDigest(span Span) *Digester {
	if s.digester != nil {
		panic(fmt.Sprintf("store: a digest from %x begins while that from %x has steps left", span.From, s.digester.span.From))
	}
	v, err := s.disk.snapshot()
	s.check(err)
	s.digester = &Digester{
		store: s, span: span, confined: s.confined,
		active: s.active, frozen: s.frozen, disk: v, unvisited: slices.Clone(s.active.arena.chunks),
	}
	return s.digester
}

// Step does a fraction of a millisecond of work on the store's goroutine, and reports whether more is left.
func (d *Digester) Step() (more bool) {
	for rows := 0; rows < rowsPerStep && len(d.unvisited) > 0; rows++ {
		c := d.unvisited.next()
		if c[flagsAt]&vacant == 0 && d.awaits(c.key()) {
			d.addActive(c)
		}
	}
	if len(d.unvisited) == 0 && d.store.digester == d {
		d.store.digester = nil
	}
	return len(d.unvisited) > 0
}

func (d *Digester) beforeWrite(key []byte) {
	if !d.awaits(key) {
		return
	}
	if c := d.active.find(key, hashKey(key)); c != nil {
		d.addActive(c)
	} else {
		d.later.add(key)
	}
}

// awaits reports whether a key is in the span, and has been neither added nor written.
func (d *Digester) awaits(key []byte) bool {
	return d.span.has(key) && !d.added.has(key) && !d.later.has(key)
}

func (d *Digester) addActive(c cell) {
	d.added.add(c.key())
	if c.value() != nil {
		d.add(c.key(), c.value())
	}
}

// Finish adds the rows below the active layer, and calls pace now and then. It must be called once,
// on any goroutine.
func (d *Digester) Finish(pace func()) (SpanDigest, error) {
	if len(d.unvisited) > 0 {
		panic(fmt.Sprintf("store: a digest is finished with %d chunks unvisited", len(d.unvisited)))
	}
	defer d.disk.close()
	err := d.disk.disk.use(func() error {
		d.addFrozen(pace)
		return d.addDisk(pace)
	})
	return SpanDigest{d.sum.total, d.bytes}, err
}

func (d *Digester) addFrozen(pace func()) {
	rows := 0
	for number := int(d.span.From[0]); number <= int(d.span.To[0]) && number < Local; number++ {
		if d.frozen.tables[number] == nil {
			continue
		}
		for _, c := range d.frozen.tables[number].all() {
			rows++
			if rows%rowsPerStep == 0 {
				pace()
			}
			if c.value() != nil && d.span.has(c.key()) && !d.added.has(c.key()) {
				d.add(c.key(), c.value())
			}
		}
	}
}

func (d *Digester) addDisk(pace func()) error {
	above := []*layer{&d.added.keys, d.frozen}
	d.disk.it.SetBounds(d.span.From, d.span.To)
	d.disk.it.First()
	for rows := 1; ; rows++ {
		key, value, err := d.disk.row(Local - 1)
		if key == nil || err != nil {
			return err
		}
		if !hides(above, key) && !d.confined.hides(key, value) {
			d.add(key, value)
		}
		if rows%rowsPerStep == 0 {
			pace()
		}
		d.disk.next()
	}
}

func (d *Digester) add(key, value []byte) {
	d.sum.add(key, value)
	d.bytes += uint64(len(key) + len(value))
}

// A keySet is a layer of tombstones. Unlike a map, it has no pointers for the garbage collector to follow.
type keySet struct{ keys layer }

func (s *keySet) has(key []byte) bool { return s.keys.find(key, hashKey(key)) != nil }

func (s *keySet) add(key []byte) {
	var p place
	p.find(s.keys.unorderedTable(key[0]), key, hashKey(key))
	p.delete(key)
}
