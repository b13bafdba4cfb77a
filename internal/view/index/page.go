package index

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// blocksPerPage trades the bytes that a step of an old instance rewrites against the
// rows that new instances add and a search reads.
const blocksPerPage = 64

// PageOf returns the number of the page that an instance belongs on.
func PageOf(key uint64) uint64 { return keys.Block(key) / blocksPerPage }

// A Page has the entries of instances of about one age, oldest first. Each is
// stored as its place on the page in three bytes, its length, and itself.
type Page struct {
	Number uint64
	data   []byte
}

func appendToPage(data []byte, key uint64, entry Entry) []byte {
	place := uint32(keys.Block(key)%blocksPerPage)*keys.Slots + keys.Slot(key)
	data = append(data, byte(place>>16), byte(place>>8), byte(place))
	return append(binary.AppendUvarint(data, uint64(len(entry))), entry...)
}

// Entries yields the instances' keys and entries.
func (p Page) Entries() iter.Seq2[uint64, Entry] {
	return func(yield func(uint64, Entry) bool) {
		for data := p.data; len(data) > 0; {
			place := uint32(data[0])<<16 | uint32(data[1])<<8 | uint32(data[2])
			length, n := binary.Uvarint(data[3:])
			entry := data[3+n:][:length]
			if !yield(keys.New(place%keys.Slots, p.Number*blocksPerPage+uint64(place/keys.Slots)), entry) {
				return
			}
			data = data[3+n+len(entry):]
		}
	}
}

// Entry returns that of an instance, or nil if the page lacks it.
func (p Page) Entry(key uint64) Entry {
	for other, entry := range p.Entries() {
		if other == key {
			return entry
		}
	}
	return nil
}

func (p Page) has(term Term) bool {
	var last shape
	for _, entry := range p.Entries() {
		if s := entry.shape(); !bytes.Equal(s, last) {
			if entry.HasAny([]Term{term}) {
				return true
			}
			last = s
		}
	}
	return false
}

func (p Page) lastStart() (startedAt int64) {
	for _, entry := range p.Entries() {
		startedAt, _ = entry.Times()
	}
	return startedAt
}
