package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A chunk of a snapshot is laid out as
//
//	| CRC-32C of the rest: 4 | format: 1 | last: 1 | number: 4 | position: 16 | rows |
//
// where a row is a key and a value, each preceded by its length as a uvarint.
// Number and position keep lost, repeated and stray chunks from going unseen.
type chunkHeader struct {
	last   bool
	number uint32
	at     Position
}

const chunkFormat, chunkHeaderBytes = 1, 10 + positionBytes

// put writes the header into the space left for it before the rows.
func (h chunkHeader) put(chunk []byte) {
	chunk[4] = chunkFormat
	chunk[5] = 0
	if h.last {
		chunk[5] = 1
	}
	binary.BigEndian.PutUint32(chunk[6:], h.number)
	appendPosition(chunk[:10], h.at)
	binary.BigEndian.PutUint32(chunk, crc32.Checksum(chunk[4:], castagnoli))
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func openChunk(chunk []byte) (h chunkHeader, rows []byte, err error) {
	if len(chunk) < chunkHeaderBytes || binary.BigEndian.Uint32(chunk) != crc32.Checksum(chunk[4:], castagnoli) {
		return h, nil, errors.New("the chunk fails its checksum")
	}
	if chunk[4] > chunkFormat {
		return h, nil, fmt.Errorf("the chunk has format %d: %w", chunk[4], ErrFormat)
	}
	h = chunkHeader{last: chunk[5] != 0, number: binary.BigEndian.Uint32(chunk[6:]), at: decodePosition(chunk[10:])}
	return h, chunk[chunkHeaderBytes:], nil
}

// eachRow visits the rows of a chunk. It fails unless their keys are in valid tables and ascend
// from previous.
func eachRow(rows, previous []byte, visit func(key, value []byte)) (lastKey []byte, err error) {
	for len(rows) > 0 {
		var key, value []byte
		key, rows = cutField(rows)
		if key != nil {
			value, rows = cutField(rows)
		}
		switch {
		case value == nil:
			return nil, errors.New("the chunk ends within a row")
		case len(key) == 0 || key[0] < firstTable || key[0] > lastTable:
			return nil, fmt.Errorf("key %.32x is in no table", key)
		case bytes.Compare(key, previous) <= 0:
			return nil, fmt.Errorf("key %.32x follows %.32x", key, previous)
		}
		visit(key, value)
		previous = key
	}
	return previous, nil
}

// cutField splits a field and its length off b. The field is nil if b does not begin with a whole
// one.
func cutField(b []byte) (field, rest []byte) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil
	}
	return b[n : n+int(size)], b[n+int(size):]
}

// VisitChunk passes the rows of an export's chunk to visit, until that returns an error.
func VisitChunk(chunk []byte, visit func(key, value []byte) error) error {
	_, rows, err := openChunk(chunk)
	_, malformed := eachRow(rows, nil, func(key, value []byte) {
		if err == nil {
			err = visit(key, value)
		}
	})
	return errors.Join(err, malformed)
}
