package rows

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A Key is the key of a row. It begins with a table's number and is built field by field. Numbers,
// times and slots sort as their values do.
type Key []byte

// In begins a key. It is small enough to be inlined, and its buffer to stay on
// the stack where the key does not escape.
func In(table byte) Key { return append(make(Key, 0, 64), table) }

// Kind appends a byte that tells kinds of row apart.
func (k Key) Kind(b byte) Key { return append(k, b) }

// Number appends eight bytes.
func (k Key) Number(n uint64) Key { return binary.BigEndian.AppendUint64(k, n) }

// Time appends a time in milliseconds, which must not be negative.
func (k Key) Time(t int64) Key { return k.Number(uint64(t)) }

// Key appends the key of an instance, a message or a signal, so that older ones sort first.
func (k Key) Key(key uint64) Key { return keys.AppendByAge(k, key) }

// Slot appends three bytes.
func (k Key) Slot(s uint32) Key { return append(k, byte(s>>16), byte(s>>8), byte(s)) }

// Text appends a string after its length, so that no text is a prefix of another.
func (k Key) Text(s string) Key {
	return append(binary.AppendUvarint(k, uint64(len(s))), s...)
}

// Under returns a copy of k in another table.
func (k Key) Under(table byte) Key { return append(In(table), k[1:]...) }

// End returns a key after all that begin with k. It relies on no field beginning with nine 0xFF
// bytes.
func (k Key) End() Key {
	return append(k[:len(k):len(k)], 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF)
}

// After returns the first key that sorts after key.
func After(key []byte) Key { return append(append(make(Key, 0, len(key)+1), key...), 0) }

// Number reads the number or the time at the beginning of b.
func Number(b []byte) uint64 { return binary.BigEndian.Uint64(b) }

// LeadingSlot reads the slot that follows a key's table.
func LeadingSlot(key []byte) uint32 { return uint32(key[1])<<16 | uint32(key[2])<<8 | uint32(key[3]) }

// NumberValue returns a number as the value of a row.
func NumberValue(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// SkipText returns where the text that begins at key[at] ends.
func SkipText(key []byte, at int) int {
	length, n := binary.Uvarint(key[at:])
	return at + n + int(length)
}

// TextAt returns the text that begins at key[at].
func TextAt(key []byte, at int) string {
	length, n := binary.Uvarint(key[at:])
	return string(key[at+n:][:length])
}
