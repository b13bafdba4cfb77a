// Package lz compresses a text against a long dictionary that the receiver has too.
//
// It is LZ77 without entropy coding. The libraries of that kind take dictionaries of 64 KiB at most, and index them
// for many uses. Here each dictionary is used once, and is about as long as its text. So only every fifth position
// of the dictionary is indexed, and every third of the text is looked up. That finds any repeat of 22 bytes.
//
// The packed form is little-endian, with these sizes in bits:
//
//	packed  length:32 crc:32 step...
//	step    literals:9 copied:9 distance:22 literal bytes
//
// A step adds its literal bytes, and then copies bytes that lie so far back. The two ranges do not overlap.
package lz

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"sync"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

const (
	headerBytes, stepBytes   = 8, 5
	lengthBits, distanceBits = 9, 22
	maxLength, maxDistance   = 1<<lengthBits - 1, 1<<distanceBits - 1

	// MaxDictionary leaves half of the greatest distance for the text.
	MaxDictionary = 2 << 20

	// The strides have no common factor, so that the two meet in every long repeat.
	indexStride, searchStride = 5, 3
	// minCopied is the shortest repeat that is worth its time.
	minCopied = 12
	// Short runs are moved as a whole block, which is quicker than moving just their bytes. Buffers have room for that at their end.
	block = 32

	tableBits    = 17
	bytesPerSlot = 6
)

// ErrDamaged says that packed bytes are malformed, or were made with another dictionary.
var ErrDamaged = errors.New("the packed bytes do not unpack to what was packed")

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	tables     = sync.Pool{New: func() any { return new(table) }}
)

// A table has the latest position of some words of eight bytes. Above each is more of the word's hash, which spares
// most visits to positions that have another word.
type table [1 << tableBits]uint32

// note stores the position of the word that b begins with. It returns the distance to the position that the word had,
// or else probably a number beyond maxDistance.
func (t *table) note(mask uint64, b []byte, position int) (distance uint32) {
	hash := le.Uint64(b) * 0x9E3779B185EBCA87
	slot := &t[hash>>(64-tableBits)&mask]
	earlier := *slot
	*slot = uint32(hash>>12)&^maxDistance | uint32(position)&maxDistance
	return *slot - earlier
}

func (t *table) index(mask uint64, dictionary []byte) {
	const span = 3*indexStride + 8
	for at := 0; at < len(dictionary)-span; at += 4 * indexStride {
		words := (*[span]byte)(dictionary[at:])
		t.note(mask, words[:], at)
		t.note(mask, words[indexStride:], at+indexStride)
		t.note(mask, words[2*indexStride:], at+2*indexStride)
		t.note(mask, words[3*indexStride:], at+3*indexStride)
	}
}

// search returns the first position from one on that probably repeats an earlier one, or a distance of zero.
func (t *table) search(mask uint64, all []byte, from int) (at, distance int) {
	for at = from; at >= 0 && at < len(all)-8; at += searchStride {
		if d := t.note(mask, all[at:at+8], at); d-1 < min(maxDistance, uint32(at)) {
			return at, int(d)
		}
	}
	return at, 0
}

// Pack takes a dictionary followed by a text, and the length of the former. It returns the packed text in a slice
// from buffers.Get. The result depends on nothing else.
func Pack(all []byte, dictionary int) []byte {
	t := tables.Get().(*table)
	defer tables.Put(t)
	slots := min(len(t), 1<<bits.Len(uint(len(all)/bytesPerSlot)))
	clear(t[:slots])
	mask := uint64(slots - 1)
	t.index(mask, all[:dictionary])

	text := all[dictionary:]
	out := buffers.Get(headerBytes + len(text) + (len(text)/maxLength+1)*stepBytes + block)
	le.PutUint32(out, uint32(len(text)))
	le.PutUint32(out[4:], crc32.Checksum(text, castagnoli))
	written := headerBytes
	done := dictionary
	searched := all[:max(0, len(all)-block)]
	for at, distance := t.search(mask, searched, done); distance > 0; at, distance = t.search(mask, searched, at) {
		start := max(done, repeatStart(all, at, distance, done))
		end := min(repeatEnd(searched, at, distance), start+distance)
		if end-start < minCopied {
			at += searchStride
			continue
		}
		for ; start-done > maxLength; done += maxLength {
			written += putStep(out[written:], all[done:], maxLength, 0, 0)
		}
		for ; done < end; start = done {
			copied := min(end-start, maxLength)
			written += putStep(out[written:], all[done:], start-done, copied, distance)
			done = start + copied
		}
		at = end
	}
	for ; done < len(all); done += maxLength {
		written += putStep(out[written:], all[done:], min(len(all)-done, maxLength), 0, 0)
	}
	return out[:written]
}

// repeatStart goes back from a position while the bytes are as they were at a distance. It may go a little beyond least.
func repeatStart(all []byte, at, distance, least int) int {
	for at > least && at-distance >= 8 {
		differs := le.Uint64(all[at-8:at]) ^ le.Uint64(all[at-distance-8:at-distance])
		at -= bits.LeadingZeros64(differs) / 8
		if differs != 0 {
			break
		}
	}
	return at
}

func repeatEnd(all []byte, at, distance int) int {
	for ; at < len(all)-16; at += 16 {
		here := (*[16]byte)(all[at:])
		there := (*[16]byte)(all[at-distance:])
		first := le.Uint64(here[:]) ^ le.Uint64(there[:])
		second := le.Uint64(here[8:]) ^ le.Uint64(there[8:])
		if first|second != 0 {
			// The second word counts only if all of the first is equal. A branch on that would be mispredicted.
			equal := bits.TrailingZeros64(first) / 8
			return at + equal + bits.TrailingZeros64(second)/8&-(equal/8)
		}
	}
	return at
}

func putStep(out, text []byte, literals, copied, distance int) (size int) {
	le.PutUint64(out, uint64(literals)|uint64(copied)<<lengthBits|uint64(distance)<<(2*lengthBits))
	move(out[stepBytes:], text, literals)
	return stepBytes + literals
}

// move copies n bytes, and perhaps some more after them.
func move(to, from []byte, n int) {
	if n <= block && len(from) >= block {
		*(*[block]byte)(to) = [block]byte(from)
	} else {
		copy(to[:n], from)
	}
}

// Room returns the capacity that Unpack needs beyond the dictionary. It is zero if the bytes cannot be packed ones.
func Room(packed []byte) int {
	if len(packed) < headerBytes || uint64(le.Uint32(packed)) > uint64(len(packed)/stepBytes)*2*maxLength {
		return 0
	}
	return int(le.Uint32(packed)) + block
}

// Unpack returns the text, which it puts after the dictionary. That must have Room.
func Unpack(dictionary, packed []byte) (text []byte, err error) {
	room := Room(packed)
	if room == 0 {
		return nil, ErrDamaged
	}
	done := len(dictionary)
	all := dictionary[:done+room]
	end := len(all) - block
	for steps := packed[headerBytes:]; len(steps) >= stepBytes; {
		step := uint64(le.Uint32(steps)) | uint64(steps[4])<<32
		literals := int(step & maxLength)
		copied := int(step >> lengthBits & maxLength)
		distance := int(step >> (2 * lengthBits))
		steps = steps[stepBytes:]
		if literals > len(steps) || done+literals+copied > end || distance < copied || distance > done+literals {
			return nil, ErrDamaged
		}
		move(all[done:], steps, literals)
		steps = steps[literals:]
		done += literals
		move(all[done:], all[done-distance:], copied)
		done += copied
	}
	text = all[len(dictionary):done]
	if done != end || crc32.Checksum(text, castagnoli) != le.Uint32(packed[4:]) {
		return nil, ErrDamaged
	}
	return text, nil
}
