package hourly

import (
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/process"
)

// Hour is in milliseconds.
const Hour = int64(time.Hour / time.Millisecond)

// A Note is all that a Table needs to know of one step, in about a dozen bytes. It is the step's hour, and then
// items, each of which begins with a varint of a number and a tag. The values come first.
type Note []byte

// The other tags are the kinds of milestone, where the number is the element, and a varint of Milestone.Number
// follows. After CompletedSince there is also the step's time.
const (
	tagDefinition = 6 // of the milestones that follow
	tagValue      = 7 // its length; the variable's id and the value follow
	tagBits       = 3
)

// Begin returns an empty note in the memory of n.
func (n Note) Begin(time int64) Note { return binary.AppendUvarint(n[:0], uint64(time/Hour)) }

// WithValue adds the value of an indexed variable, as canonical JSON.
func (n Note) WithValue(variable string, value []byte) Note {
	n = binary.AppendUvarint(n, uint64(len(value))<<tagBits|tagValue)
	return append(binary.BigEndian.AppendUint64(n, variableID(variable)), value...)
}

// WithMilestones completes a note.
func (n Note) WithMilestones(time int64, milestones []process.Milestone) Note {
	definition := uint64(0)
	for _, m := range milestones {
		if m.Definition != definition {
			definition = m.Definition
			n = binary.AppendUvarint(n, definition<<tagBits|tagDefinition)
		}
		n = binary.AppendUvarint(binary.AppendUvarint(n, uint64(m.Element)<<tagBits|uint64(m.Kind)), m.Number)
		if m.Kind == process.CompletedSince {
			n = binary.AppendUvarint(n, uint64(time))
		}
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
