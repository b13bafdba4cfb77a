// Package lz compresses a text against a long dictionary that the receiver has too.
//
// It is LZ77 without entropy coding. The libraries of that kind take dictionaries of 64 KiB at most, in one piece, and
// index them for many uses. Here a dictionary is used once, is about as long as its text, and would cost as much to join
// as its repeats cost to send. So its pieces stay where they are, only every fifth position of them is indexed, and
// every third of the text is looked up. That finds nearly every repeat of 22 bytes.
//
// The packed form is little-endian, with these sizes in bits:
//
//	packed  length:32 crc:32 step...
//	step    literals:9 copied:9 address:22 literal bytes
//
// A step adds its literal bytes, and then copies bytes from the dictionary or from the text so far.
package lz

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
)

const (
	headerBytes, stepBytes  = 8, 5
	lengthBits, addressBits = 9, 22
	maxLength, maxAddress   = 1<<lengthBits - 1, 1<<addressBits - 1

	// maxDictionary leaves half of the addresses for the text. What lies beyond either is not referred to.
	maxDictionary = 1 << (addressBits - 1)
	pageBytes     = 256

	// Short runs are moved as a whole block, which is quicker than moving just their bytes. Buffers have room for that at their end.
	block = 32
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	spaces     = sync.Pool{New: func() any { return new(space) }}
)

// A space gives addresses to the pieces of a dictionary and to the text after them. Each begins at a page.
type space struct {
	pieces []piece
	// pages says which piece each page of the dictionary belongs to. The last place stands for the text, which begins at textStart.
	pages     [maxDictionary/pageBytes + 1]uint16
	textStart int
}

type piece struct {
	data  []byte
	start int
}

func newSpace(dictionary [][]byte, text []byte) *space {
	s := spaces.Get().(*space)
	s.textStart = 0
	for _, data := range dictionary {
		data = data[:min(len(data), maxDictionary-s.textStart)]
		if len(data) == 0 {
			continue
		}
		start := s.textStart
		for ; s.textStart < start+len(data); s.textStart += pageBytes {
			s.pages[s.textStart/pageBytes] = uint16(len(s.pieces))
		}
		s.pieces = append(s.pieces, piece{data, start})
	}
	s.pages[s.textStart/pageBytes] = uint16(len(s.pieces))
	s.pieces = append(s.pieces, piece{text, s.textStart})
	return s
}

func (s *space) recycle() {
	clear(s.pieces)
	s.pieces = s.pieces[:0]
	spaces.Put(s)
}

// find returns the piece that an address is in, and the offset there. That may lie beyond its end.
func (s *space) find(address int) (data []byte, offset int) {
	p := &s.pieces[s.pages[uint(min(address, s.textStart))/pageBytes]]
	return p.data, address - p.start
}

// move copies n bytes, and perhaps some more after them.
func move(to, from []byte, n int) {
	if n <= block && len(from) >= block {
		*(*[block]byte)(to) = [block]byte(from)
	} else {
		copy(to[:n], from)
	}
}
