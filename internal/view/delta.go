package view

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/view/index"
)

// A follower that applies write sets runs no steps, so its view would have to fold every journal
// that grew. The leader's view therefore sends an index delta with the write set. A delta is the
// index's format byte and then, for each step, the instance's key and its length-prefixed entry.

// Tell turns the recording of index deltas on or off.
func (v *View) Tell(on bool) {
	v.delta = nil
	if on {
		v.delta = []byte{index.Format}
	}
}

func (v *View) recordDelta(key uint64, entry []byte) {
	if v.delta != nil {
		v.delta = binary.AppendUvarint(binary.BigEndian.AppendUint64(v.delta, key), uint64(len(entry)))
		v.delta = append(v.delta, entry...)
	}
}

// TakeIndexDelta returns the delta of the steps since it or Tell was last called.
func (v *View) TakeIndexDelta() []byte {
	delta := v.delta
	v.delta = append(make([]byte, 0, len(delta)), index.Format)
	return delta
}

// ApplyIndexDelta queues the leader's delta for the steps whose write set the shard has just
// applied.
func (v *View) ApplyIndexDelta(delta []byte) {
	readable := delta[0] == index.Format
	for delta = delta[1:]; len(delta) > 0 && v.hasRoom(); {
		size, n := binary.Uvarint(delta[8:])
		key := binary.BigEndian.Uint64(delta)
		entry := delta[8+n:][:size]
		from := len(v.pending.entries)
		if readable {
			v.pending.entries = append(v.pending.entries, entry...)
		}
		v.pending.enqueue(key, from)
		delta = delta[8+n+len(entry):]
	}
}
