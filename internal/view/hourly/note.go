package hourly

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
)

// Hour is in milliseconds.
const Hour = int64(time.Hour / time.Millisecond)

// A Note is all that a Table needs to know of one step, in about 15 bytes. It is the step's time, and then
// items, each of which begins with a varint of a number and a tag. A value holds for the milestones after it.
type Note []byte

// The other tags are the kinds of milestone, where the number is the element, and a varint of Milestone.Number
// follows.
const (
	tagDefinition = 6 // of the milestones that follow
	tagValue      = 7 // its length; the variable's id and the value follow
	tagBits       = 3
)

// A Value is that of an indexed variable, from one of a step's milestones on.
type Value struct {
	Variable string
	// JSON is canonical, or empty if the value cannot be counted apart.
	JSON []byte
	From int
}

// AppendNote encodes the note of a step. It sorts values.
func AppendNote(n Note, time int64, milestones []process.Milestone, values []Value) Note {
	slices.SortFunc(values, func(a, b Value) int { return cmp.Compare(a.From, b.From) })
	n = binary.AppendUvarint(n, uint64(time))
	definition := uint64(0)
	for i, m := range milestones {
		for ; len(values) > 0 && values[0].From == i; values = values[1:] {
			n = binary.AppendUvarint(n, uint64(len(values[0].JSON))<<tagBits|tagValue)
			n = append(binary.BigEndian.AppendUint64(n, variableID(values[0].Variable)), values[0].JSON...)
		}
		if m.Definition != definition {
			definition = m.Definition
			n = binary.AppendUvarint(n, definition<<tagBits|tagDefinition)
		}
		n = binary.AppendUvarint(binary.AppendUvarint(n, uint64(m.Element)<<tagBits|uint64(m.Kind)), m.Number)
	}
	return n
}

type noteReader struct {
	note Note
	at   int
}

func (r *noteReader) number() uint64 {
	number, size := binary.Uvarint(r.note[r.at:])
	r.at += size
	return number
}

func (r *noteReader) bytes(size int) []byte {
	r.at += size
	return r.note[r.at-size : r.at]
}
