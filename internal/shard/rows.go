package shard

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The tables, and what their keys are made of. parting.go says how a split parts each.
//
// The large rows (instances, messages) are keyed by age and the small ones that
// find them by hash, because only the latter then pay for being written at random.
const (
	tableMeta      = 1  //
	tableModel     = 2  // definition
	tableStart     = 3  // slot, kind, process, ids
	tableMailbox   = 4  // slot, name, correlation key
	tableMessageID = 5  // mailbox, message id
	tablePast      = 6  // name
	tableInterest  = 7  // name
	tableHeard     = 8  // name, request id
	tableAlias     = 9  // block of keys
	tableBroadcast = 10 // signal
	tableMessage   = 11 // message
	tableInstance  = 12 // instance
	tableCall      = 30 // slot, parent, wait
	tableSchedule  = 31 // slot, process

	tableChange       = store.Ordered | 1  // number
	tableSweep        = store.Ordered | 2  // due time, serial
	tableAnnex        = store.Ordered | 3  // instance, kind, ...
	tableLetter       = store.Ordered | 4  // mailbox, position
	tableTaker        = store.Ordered | 5  // mailbox, process, opening time, instance, wait
	tableDirectory    = store.Ordered | 6  // name, last slot
	tablePass         = store.Ordered | 7  // serial
	tableSubscription = store.Ordered | 8  // name, instance, wait
	tableTimer        = store.Ordered | 9  // due time, instance, wait
	tableJob          = store.Ordered | 10 // type, time, job
	tableOutbox       = store.Ordered | 11 // slot, kind, ...
	tableSignalID     = store.Ordered | 12 // name, request id
	tableOpening      = store.Ordered | 13 // pass, instance
	tableMessageStart = store.Ordered | 20 // name
	tableSignalStart  = store.Ordered | 21 // name
)

// A rowKey is built part by part, each sorting as its value does.
type rowKey []byte

// in begins a key. It is small enough to be inlined, and its buffer to stay on
// the stack where the key does not escape.
func in(table byte) rowKey { return append(make(rowKey, 0, 64), table) }

func (k rowKey) kind(b byte) rowKey     { return append(k, b) }
func (k rowKey) number(n uint64) rowKey { return binary.BigEndian.AppendUint64(k, n) }
func (k rowKey) time(t int64) rowKey    { return k.number(uint64(t)) }
func (k rowKey) key(key uint64) rowKey  { return keys.AppendByAge(k, key) }
func (k rowKey) slot(s uint32) rowKey   { return append(k, byte(s>>16), byte(s>>8), byte(s)) }

func (k rowKey) text(s string) rowKey {
	return append(binary.AppendUvarint(k, uint64(len(s))), s...)
}

// under returns a copy of k in another table.
func (k rowKey) under(table byte) rowKey { return append(in(table), k[1:]...) }

// end returns a key after all that begin with k. No part begins with nine 0xFF bytes.
func (k rowKey) end() rowKey {
	return append(k[:len(k):len(k)], 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF)
}

// after returns the first key that sorts after key.
func after(key []byte) rowKey { return append(append(make(rowKey, 0, len(key)+1), key...), 0) }

func number(b []byte) uint64 { return binary.BigEndian.Uint64(b) }

func numberValue(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// instanceAndWait reads the last two parts of a timer's or a subscription's key.
func instanceAndWait(key []byte) (instance, wait uint64) {
	return keys.FromAge(key[len(key)-16:]), number(key[len(key)-8:])
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// load returns the row at key, or nil.
func load[T any, P interface {
	*T
	message
}](rows *meteredRows, key []byte) P {
	return parse[T, P](rows.Get(key))
}

// parse returns the message in a row, or nil if there is no row.
func parse[T any, P interface {
	*T
	message
}](value []byte) P {
	if value == nil {
		return nil
	}
	m := P(new(T))
	decode(value, m)
	return m
}

func decode(value []byte, m message) {
	check(m.UnmarshalVT(value))
}

// encode returns bytes that are valid until its next call.
func (s *Shard) encode(m message) []byte {
	size := m.SizeVT()
	s.encoded = slices.Grow(s.encoded[:0], size)[:size]
	_, err := m.MarshalToSizedBufferVT(s.encoded)
	check(err)
	return s.encoded
}

// check stops the node if its own rows make no sense. They have passed the store's
// checksums, so the fault is in the code and every replica has it: treating it as
// damage would have them all throw their state away.
func check(err error) {
	if err != nil {
		panic(fmt.Sprint("shard: unreadable row: ", err))
	}
}

// firstKeys returns copies of the first keys in [from, to), so that the caller
// can go on to change their rows.
func (s *Shard) firstKeys(from, to rowKey, limit int) []rowKey {
	var found []rowKey
	s.rows.Scan(from, to, func(key, _ []byte) bool {
		found = append(found, append(rowKey(nil), key...))
		return len(found) < limit
	})
	return found
}

// any reports whether the key of some row begins with prefix.
func (s *Shard) any(prefix rowKey) bool { return len(s.firstKeys(prefix, prefix.end(), 1)) > 0 }

// skipText returns where the text that begins at key[at] ends.
func skipText(key []byte, at int) int {
	length, n := binary.Uvarint(key[at:])
	return at + n + int(length)
}

func textAt(key []byte, at int) string {
	length, n := binary.Uvarint(key[at:])
	return string(key[at+n:][:length])
}
