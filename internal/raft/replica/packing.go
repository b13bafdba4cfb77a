package replica

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

var packKnob = os.Getenv("PACK")

// The commands of an entry are compressed once, by the leader. All replicas then have less to send and to write,
// and followers that take write sets never expand them. The first byte says which stages were worth it.
//
// Zstandard has the same two stages, and saves a few percent more for twice the time.
const (
	packedPlain = iota
	// packedMatches is followed by a block of S2.
	packedMatches
	// packedHuffman is followed by the length of such a block, and then by its Huffman code.
	packedHuffman
)

const (
	// Fewer bytes than minPacked take one block of the disk either way.
	minPacked = 4 << 10
	// maxPacked bytes hold the control loop up for half a millisecond.
	maxPacked = huff0.BlockSizeMax
	// Raft's bounds on bytes stand for bounds on work, so an entry that would shrink to less than one part in maxShrink stays plain.
	maxShrink = 8
)

var huffmanScratch = sync.Pool{New: func() any { return new(huff0.Scratch) }}

func appendPacked(dst, plain []byte) []byte {
	if len(plain) < minPacked || len(plain) > maxPacked || packKnob == "" {
		return append(append(dst, packedPlain), plain...)
	}
	matched := s2.Encode(buffers.Get(s2.MaxEncodedLen(len(plain))), plain)
	defer buffers.Put(matched)
	if len(matched) >= len(plain) || len(matched) < len(plain)/maxShrink {
		return append(append(dst, packedPlain), plain...)
	}
	if packKnob == "1" {
		return append(append(dst, packedMatches), matched...)
	}
	scratch := huffmanScratch.Get().(*huff0.Scratch)
	defer huffmanScratch.Put(scratch)
	scratch.Reuse = huff0.ReusePolicyNone
	coded, _, err := huff0.Compress4X(matched, scratch)
	if err != nil { // It would save nothing.
		return append(append(dst, packedMatches), matched...)
	}
	return append(binary.AppendUvarint(append(dst, packedHuffman), uint64(len(matched))), coded...)
}

// unpack undoes appendPacked, for an entry that has passed its checksum.
func unpack(packed []byte) (plain []byte) {
	var err error
	switch packed[0] {
	case packedPlain:
		return packed[1:]
	case packedMatches:
		plain, err = s2.Decode(nil, packed[1:])
	default:
		plain, err = decodeHuffman(packed[1:])
	}
	if err != nil {
		panic(fmt.Sprintf("replica: unreadable commands, packed as %d: %v", packed[0], err))
	}
	return plain
}

func decodeHuffman(coded []byte) ([]byte, error) {
	length, n := binary.Uvarint(coded)
	scratch := huffmanScratch.Get().(*huff0.Scratch)
	defer huffmanScratch.Put(scratch)
	_, coded, err := huff0.ReadTable(coded[n:], scratch)
	if err != nil {
		return nil, err
	}
	room := buffers.Get(int(length))
	defer buffers.Put(room)
	matched, err := scratch.Decoder().Decompress4X(room[:0:length], coded)
	if err != nil {
		return nil, err
	}
	return s2.Decode(nil, matched)
}
