// Package hourly keeps what has happened on a shard in each hour: how many runs of each element ended and how long
// they took, also for each value of an indexed variable, and which instances each signal reached.
//
// Its rows are sums, so the caller must add every step exactly once.
package hourly

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/view/index"
)

// Format is the version of the rows.
const Format = 3

const table = store.Local | store.Ordered | 2

// A row's key has its generation, its hour, and then one of these kinds. So all writes go to the end of the table,
// and old hours leave at its beginning.
const (
	rowRuns        = 1 // definition, element → api.Runs
	rowValues      = 2 // definition, variable → valueList
	rowRunsOfValue = 3 // definition, variable, element, value → api.Runs
	rowReached     = 4 // signal, page of the index → keys of instances; see reached.go
	rowReview      = 5 // signal, page of the index → nothing

	// hourAt and fieldsAt are where a key has its hour, and what follows its kind.
	hourAt, fieldsAt = 5, 10
)

// A Table is one generation of rows. A store can hold several, so that one answers while the next is made.
type Table struct {
	rows       *store.Store
	generation uint32
	sums       sums
}

// Open returns a generation, which is empty if it is new.
func Open(rows *store.Store, generation uint32) *Table {
	return &Table{rows: rows, generation: generation}
}

func (t *Table) key(hour uint32, row byte, numbers ...uint64) []byte {
	return keyIn(t.generation, hour, row, numbers...)
}

func keyIn(generation, hour uint32, row byte, numbers ...uint64) []byte {
	key := binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), table), generation)
	return appendNumbers(append(binary.BigEndian.AppendUint32(key, hour), row), numbers)
}

func appendNumbers(dst []byte, numbers []uint64) []byte {
	for _, n := range numbers {
		dst = binary.BigEndian.AppendUint64(dst, n)
	}
	return dst
}

func decodeNumbers(dst []uint64, data []byte) []uint64 {
	for ; len(data) > 0; data = data[8:] {
		dst = append(dst, binary.BigEndian.Uint64(data))
	}
	return dst
}

func field(key []byte, n int) uint64 { return binary.BigEndian.Uint64(key[fieldsAt+8*n:]) }

// variableID is never zero.
func variableID(name string) uint64 { return xxhash.Sum64String(name) | 1 }

// NextHour returns the first hour from one on that has rows. Hours count from the Unix epoch.
func (t *Table) NextHour(from uint32) (hour uint32, ok bool) {
	t.rows.Scan(t.key(from, 0), t.key(allHours, 0), func(key, _ []byte) bool {
		hour = binary.BigEndian.Uint32(key[hourAt:])
		ok = true
		return false
	})
	return hour, ok
}

// A Cell is the runs of one element in one hour. Element zero stands for whole instances.
type Cell struct {
	Hour                uint32
	Definition, Element uint64
}

// VisitCells visits an hour's cells in order, each with its encoded api.Runs, which is valid during the call.
// A definition of zero stands for all.
func (t *Table) VisitCells(hour uint32, definition uint64, visit func(c Cell, runs []byte)) {
	end := t.key(hour, rowRuns+1)
	if definition != 0 {
		end = t.key(hour, rowRuns, definition+1)
	}
	t.rows.Scan(t.key(hour, rowRuns, definition), end, func(key, runs []byte) bool {
		visit(Cell{hour, field(key, 0), field(key, 1)}, runs)
		return true
	})
}

// VisitValues divides a cell by the values of a variable that are counted apart.
func (t *Table) VisitValues(c Cell, variable string, visit func(value, runs []byte)) {
	from := t.key(c.Hour, rowRunsOfValue, c.Definition, variableID(variable), c.Element)
	t.rows.Scan(from, t.key(c.Hour, rowRunsOfValue, c.Definition, variableID(variable), c.Element+1), func(key, runs []byte) bool {
		visit(key[len(from):], runs)
		return true
	})
}

// OfValue returns the part of a cell in which a variable had a value. known is false if that may not have been counted apart.
func (t *Table) OfValue(c Cell, variable, value string) (runs []byte, known bool) {
	runs = t.rows.Get(append(t.key(c.Hour, rowRunsOfValue, c.Definition, variableID(variable), c.Element), value...))
	if runs != nil {
		return runs, true
	}
	list := valueList(t.rows.Get(valueListKey(c.Hour, c.Definition, variableID(variable))))
	_, isListed := list.find(xxhash.Sum64String(value))
	return nil, isListed || list.len() < MaxValues
}

// DropBefore deletes some rows of earlier hours and of earlier generations, and reports whether more remain. Whom a signal has
// reached is looked at again when the hour next goes, for as long as any of those instances is kept.
func (t *Table) DropBefore(hour, next uint32, limit int, isKept func(instance uint64) bool) (more bool) {
	if oldest, ok := t.NextHour(0); ok && oldest < hour {
		if !t.reviewReached(oldest, max(hour, next), limit, isKept) {
			index.DropRows(t.rows, []byte{table}, t.key(oldest+1, 0), limit)
		}
		return true
	}
	return index.DropRows(t.rows, []byte{table}, t.key(hour, 0), limit) ||
		index.DropRows(t.rows, keyIn(allGenerations, 0, 0), keyIn(allGenerations, hour, 0), limit)
}
