package store

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// scannersPerTable allows for a queue's consumer, and for those who look ahead of it.
	scannersPerTable = 4
	// A scanner remembers up to maxPassedBytes of rows, and none of more than maxPassedRow.
	maxPassedBytes, maxPassedRow = 16 << 10, 2 << 10
)

// A scanner is an iterator over one table of the disk that remembers the rows which it has lately passed.
//
// The problem: a queue is scanned again and again, each time from a little before where the last scan stopped. A seek
// backwards would search a block of every sublevel.
//
// The invariant: the passed rows, and then the iterator's own, are all that the disk has from the key from up to there. So a scan
// that begins in between needs no seek. A scanner reads nothing that no scan has asked for.
type scanner struct {
	store *Store
	table byte
	it    *pebble.Iterator
	// from is empty until the first seek.
	from   []byte
	passed []passedRow
	data   []byte
	// at is the current row among those passed, or their number if it is the iterator's.
	at int
	// moved says that the iterator has done so since the last call of tombstones.
	moved bool
	// resumed says that the last seek was answered from memory.
	resumed bool
}

// A passedRow says where its key begins in scanner.data, where its value does, and where that ends.
type passedRow struct{ key, value, end int32 }

func (c *scanner) covers(key []byte) bool {
	return len(c.from) > 0 && bytes.Compare(c.from, key) <= 0 && (!c.it.Valid() || bytes.Compare(key, c.it.Key()) <= 0)
}

func (c *scanner) seek(key []byte) []byte {
	c.resumed = c.covers(key)
	if !c.resumed {
		c.forgetBefore(key)
		c.it.SeekGE(key)
		return c.arrive()
	}
	c.at = sort.Search(len(c.passed), func(n int) bool { return bytes.Compare(c.passedKey(n), key) >= 0 })
	return c.key()
}

func (c *scanner) next() []byte {
	if c.at < len(c.passed) {
		c.at++
		return c.key()
	}
	key := c.it.Key()
	value := c.value()
	if size := len(key) + len(value); size > maxPassedRow || len(c.data)+size > maxPassedBytes {
		c.forgetBefore(key)
		c.from = append(c.from, 0)
	} else {
		start := len(c.data)
		c.data = append(append(c.data, key...), value...)
		c.passed = append(c.passed, passedRow{int32(start), int32(start + len(key)), int32(len(c.data))})
	}
	c.it.Next()
	return c.arrive()
}

func (c *scanner) forgetBefore(key []byte) {
	c.from = append(c.from[:0], key...)
	c.passed = c.passed[:0]
	c.data = c.data[:0]
}

// arrive follows each move of the iterator.
func (c *scanner) arrive() []byte {
	c.at = len(c.passed)
	c.moved = true
	if !c.it.Valid() {
		c.store.check(c.it.Error())
	}
	return c.key()
}

func (c *scanner) passedKey(n int) []byte {
	return slices.Clip(c.data[c.passed[n].key:c.passed[n].value])
}

// key returns nil at the end of the table.
func (c *scanner) key() []byte {
	switch {
	case c.at < len(c.passed):
		return c.passedKey(c.at)
	case c.it.Valid():
		return c.it.Key()
	}
	return nil
}

func (c *scanner) value() []byte {
	if c.at < len(c.passed) {
		return slices.Clip(c.data[c.passed[c.at].value:c.passed[c.at].end])
	}
	value, err := c.it.ValueAndErr()
	c.store.check(err)
	return present(value)
}

func (c *scanner) tombstones() int {
	if !c.moved {
		return 0
	}
	c.moved = false
	steps := c.it.Stats().ForwardStepCount
	c.it.ResetStats()
	return steps[pebble.InternalIterCall] - steps[pebble.InterfaceCall]
}

// takeScanner returns the scanner that covers a key, or else a new one. If there are enough, it returns one that is unlikely to
// be resumed, so that scans at random places leave the others where they are.
func (s *Store) takeScanner(key []byte) *scanner {
	idle := s.scanners[key[0]]
	at := slices.IndexFunc(idle, func(c *scanner) bool { return c.covers(key) })
	if at < 0 && len(idle) < scannersPerTable {
		return &scanner{store: s, table: key[0], it: s.iterate(tableBounds(key[0]))}
	}
	if at < 0 {
		at = 0 // That has been idle for longest.
		if last := len(idle) - 1; !idle[last].resumed {
			at = last
		}
	}
	c := idle[at]
	s.scanners[c.table] = slices.Delete(idle, at, at+1)
	return c
}

func (s *Store) returnScanner(c *scanner) {
	if c.it.Error() == nil && len(s.scanners[c.table]) < scannersPerTable {
		s.scanners[c.table] = append(s.scanners[c.table], c)
	} else {
		c.close()
	}
}

func (c *scanner) close() {
	_ = c.it.Close() // It only repeats an error that a move has raised.
}
