// Package segment packs the rows of some instances into one compressed value.
//
// A segment is a Zstandard frame of entries, each of which is
//
//	| instance: 8 | length: uvarint | row |
//
// Two segments, one after the other, are a segment with the entries of both. That is how two shards that merge
// can join their segments of the same number.
//
// Replicas are compared by their bytes, so the same entries must give the same segment on every machine. The encoder has no
// floating point at this level, and a test pins its output. A release of the library that changes it needs a new cluster version.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	windowBytes = 64 << 10
	// maxBytes is far more than a shard puts into a segment. It keeps a damaged backup from taking all memory.
	maxBytes = 16 << 20
)

// Entries are the content of a segment.
type Entries []byte

// Append adds the row of an instance.
func (e Entries) Append(instance uint64, row []byte) Entries {
	return append(binary.AppendUvarint(binary.BigEndian.AppendUint64(e, instance), uint64(len(row))), row...)
}

// cut returns the first entry and the rest. ok is false if that entry is incomplete.
func (e Entries) cut() (instance uint64, row []byte, rest Entries, ok bool) {
	if len(e) <= 8 {
		return 0, nil, nil, false
	}
	length, n := binary.Uvarint(e[8:])
	if n <= 0 || length > uint64(len(e)-8-n) {
		return 0, nil, nil, false
	}
	end := 8 + n + int(length)
	return binary.BigEndian.Uint64(e), e[8+n : end : end], e[end:], true
}

// All yields each instance with its row.
func (e Entries) All() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for instance, row, rest, ok := e.cut(); ok && yield(instance, row); {
			instance, row, rest, ok = rest.cut()
		}
	}
}

// Row returns the row of an instance, or nil.
func (e Entries) Row(instance uint64) []byte {
	for key, row := range e.All() {
		if key == instance {
			return row
		}
	}
	return nil
}

// The store and the backup have checksums of their own, so the frames have none.
var (
	encoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false)))
	}}
	decoders = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBytes)))
	}}
)

func must[T any](coder T, err error) T {
	if err != nil {
		panic(fmt.Sprint("segment: Zstandard refuses its options: ", err))
	}
	return coder
}

// Pack returns the segment of some entries, in the memory of room.
func Pack(room []byte, entries Entries) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(entries, room[:0])
}

// Unpack returns the entries of a segment, in the memory of room.
func Unpack(room Entries, segment []byte) (Entries, error) {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	entries, err := decoder.DecodeAll(segment, room[:0])
	if err != nil {
		return nil, fmt.Errorf("unpack a segment: %w", err)
	}
	for rest, ok := Entries(entries), true; len(rest) > 0; {
		_, _, rest, ok = rest.cut()
		if !ok {
			return nil, errors.New("a segment's last entry is cut short")
		}
	}
	return entries, nil
}
