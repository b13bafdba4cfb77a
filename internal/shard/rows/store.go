// Package rows is how a shard reaches its store: it builds keys, decodes rows, and meters what
// each log entry costs.
package rows

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/internal/storage/store"
)

// A Store is a shard's store, with a charge to the meter for each use.
type Store struct {
	// Unmetered is for the reads that fill a cache, which only some replicas make.
	Unmetered *store.Store
	Meter     *Meter
	// settled has rows of the settled tables, and nil for those that are absent.
	settled map[string][]byte
}

// maxSettled bounds the rows in Store.settled.
const maxSettled = 4096

// isSettled reports whether a table's rows are small, read by many commands and seldom written. The store would find them only on the disk.
func isSettled(table byte) bool {
	return table == TableModel || table == TableBinding || table == TableMessageStart || table == TableSignalStart
}

// Forget must be called after rows were written from outside.
func (r *Store) Forget() { r.settled = nil }

func (r *Store) getSettled(key []byte) []byte {
	value, known := r.settled[string(key)]
	if !known {
		if r.settled == nil || len(r.settled) == maxSettled {
			r.settled = map[string][]byte{}
		}
		value = bytes.Clone(r.Unmetered.Get(key))
		r.settled[string(key)] = value
	}
	return value
}

func (r *Store) beforeWrite(key, value []byte) {
	r.Meter.chargeWrite(len(key) + len(value))
	if isSettled(key[0]) {
		delete(r.settled, string(key))
	}
}

// Get returns the value at a key, or nil.
func (r *Store) Get(key []byte) (value []byte) {
	if isSettled(key[0]) {
		value = r.getSettled(key)
	} else {
		value = r.Unmetered.Get(key)
	}
	r.Meter.ChargeLoad(len(value))
	return value
}

// Scan visits the rows in [from, to) in order, until visit returns false.
func (r *Store) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.Meter.ChargeWork(rowWork)
	r.Unmetered.Scan(from, to, func(key, value []byte) bool {
		r.Meter.ChargeLoad(len(key) + len(value))
		return visit(key, value)
	})
}

// Put writes a row.
func (r *Store) Put(key, value []byte) {
	r.beforeWrite(key, value)
	r.Unmetered.Put(key, value)
}

// Insert writes a row that must not exist yet.
func (r *Store) Insert(key, value []byte) {
	r.beforeWrite(key, value)
	r.Unmetered.Insert(key, value)
}

// Delete deletes a row.
func (r *Store) Delete(key []byte) {
	r.beforeWrite(key, nil)
	r.Unmetered.Delete(key)
}

// A Message is a Protocol Buffers message with generated coding methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Load returns the row at key, or nil.
func Load[T any, P interface {
	*T
	Message
}](r *Store, key []byte) P {
	return Parse[T, P](r.Get(key))
}

// Parse returns the message in a row, or nil if there is no row.
func Parse[T any, P interface {
	*T
	Message
}](value []byte) P {
	if value == nil {
		return nil
	}
	m := P(new(T))
	Decode(value, m)
	return m
}

// Decode decodes a row into m.
func Decode(value []byte, m Message) {
	Check(m.UnmarshalVT(value))
}

// Check stops the node if its own rows make no sense. They have passed the store's
// checksums, so the fault is in the code and every replica has it: treating it as
// damage would have them all throw their state away.
func Check(err error) {
	if err != nil {
		panic(fmt.Sprint("shard: unreadable row: ", err))
	}
}

// FirstKeys returns copies of the first keys in [from, to), so that the caller
// can go on to change their rows.
func (r *Store) FirstKeys(from, to Key, limit int) []Key {
	var found []Key
	r.Scan(from, to, func(key, _ []byte) bool {
		found = append(found, append(Key(nil), key...))
		return len(found) < limit
	})
	return found
}

// Any reports whether the key of some row begins with prefix.
func (r *Store) Any(prefix Key) bool { return len(r.FirstKeys(prefix, prefix.End(), 1)) > 0 }
