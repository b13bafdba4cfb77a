package view

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/view/index"
)

// A follower that applies write sets runs no steps, so its view would have to fold every journal
// that grew. The leader's view therefore sends an index delta with the write set. A delta is the
// index's format byte and then, for each step, the instance's key, its entry and the step's note. Those two
// are length-prefixed.

// Tell turns the recording of index deltas on or off.
func (v *View) Tell(on bool) {
	v.delta = nil
	if on {
		v.delta = []byte{index.Format}
	}
}

func (v *View) recordDelta(key uint64, entry, note []byte) {
	if v.delta != nil {
		v.delta = appendPrefixed(appendPrefixed(binary.BigEndian.AppendUint64(v.delta, key), entry), note)
	}
}

func appendPrefixed(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func cutPrefixed(data []byte) (field, rest []byte) {
	size, n := binary.Uvarint(data)
	return data[n:][:size], data[n:][size:]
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
	if delta[0] != index.Format {
		v.dropQueue()
		v.statistics.dropQueue()
		return
	}
	for delta = delta[1:]; len(delta) > 0; {
		key := binary.BigEndian.Uint64(delta)
		var entry, note []byte
		entry, delta = cutPrefixed(delta[8:])
		note, delta = cutPrefixed(delta)
		v.statistics.enqueue(key, note)
		if v.hasRoom() {
			from := len(v.pending.entries)
			v.pending.entries = append(v.pending.entries, entry...)
			v.pending.enqueue(key, from)
		}
	}
}
