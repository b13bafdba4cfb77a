package lz

import (
	"hash/crc32"
	"math/bits"
	"sync"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

const (
	// The strides have no common factor, so that the two meet in every long repeat.
	indexStride, searchStride = 5, 3
	// minCopied is the shortest repeat that is worth its time.
	minCopied = 12

	// bytesPerYield take a few tenths of a millisecond.
	bytesPerYield = 128 << 10

	tableBits    = 17
	bytesPerSlot = 6
)

var tables = sync.Pool{New: func() any { return new(table) }}

// A table has the latest address of some words of eight bytes. Above each is more of the word's hash, which spares
// most visits to addresses that have another word.
type table [1 << tableBits]uint32

// note stores the address of the word that b begins with. It returns the address that the word had, or else
// probably a number beyond maxAddress.
func (t *table) note(mask uint64, b []byte, address int) (earlier uint32) {
	hash := le.Uint64(b) * 0x9E3779B185EBCA87
	slot := &t[hash>>(64-tableBits)&mask]
	check := ^uint32(hash>>12) &^ maxAddress
	earlier = *slot ^ check
	*slot = check | uint32(address)&maxAddress
	return earlier
}

func (t *table) index(mask uint64, p piece) {
	const span = 3*indexStride + 8
	for at := 0; at < len(p.data)-span; at += 4 * indexStride {
		words := (*[span]byte)(p.data[at:])
		t.note(mask, words[:], p.start+at)
		t.note(mask, words[indexStride:], p.start+at+indexStride)
		t.note(mask, words[2*indexStride:], p.start+at+2*indexStride)
		t.note(mask, words[3*indexStride:], p.start+at+3*indexStride)
	}
}

// search returns the first offset from one on at which a text probably repeats an address.
func (t *table) search(mask uint64, text []byte, start, from int) (at, address int, found bool) {
	for at = from; at >= 0 && at < len(text)-8; at += searchStride {
		if earlier := t.note(mask, text[at:at+8], start+at); earlier <= maxAddress {
			return at, int(earlier), true
		}
	}
	return 0, 0, false
}

// Pack returns the packed text in a slice from buffers.Get. The result depends only on the dictionary and the text.
// It calls yield now and then.
func Pack(dictionary [][]byte, text []byte, yield func()) []byte {
	s := newSpace(dictionary, text)
	defer s.recycle()
	t := tables.Get().(*table)
	defer tables.Put(t)
	slots := min(len(t), 1<<bits.Len(uint((s.textStart+len(text))/bytesPerSlot)))
	clear(t[:slots])
	mask := uint64(slots - 1)
	for _, p := range s.pieces[:len(s.pieces)-1] {
		t.index(mask, p)
	}

	out := buffers.Get(headerBytes + len(text) + (len(text)/maxLength+1)*stepBytes + block)
	le.PutUint32(out, uint32(len(text)))
	le.PutUint32(out[4:], crc32.Checksum(text, castagnoli))
	written := headerBytes
	done := 0
	yieldAt := bytesPerYield
	for at, address, found := t.search(mask, text, s.textStart, 0); found; at, address, found = t.search(mask, text, s.textStart, at) {
		if at >= yieldAt {
			yieldAt = at + bytesPerYield
			yield()
		}
		source, offset := s.find(address)
		// The bytes that are copied must have been unpacked before. Comparing more than that would take quadratic time in a run of one byte.
		distance := s.textStart + at - address
		if offset >= len(source) || distance < minCopied {
			at += searchStride
			continue
		}
		before := equalBefore(text[:at], source[:offset], min(at-done, distance))
		start := at - before
		address -= before
		most := min(distance, maxAddress-address)
		length := min(most, before+equalFrom(text[at:min(len(text), start+most+block)], source[offset:]))
		if length < minCopied {
			at += searchStride
			continue
		}
		for ; start-done > maxLength; done += maxLength {
			written += putStep(out[written:], text[done:], maxLength, 0, 0)
		}
		for at = start + length; done < at; start = done {
			copied := min(at-start, maxLength)
			written += putStep(out[written:], text[done:], start-done, copied, address)
			done = start + copied
			address += copied
		}
	}
	for ; done < len(text); done += maxLength {
		written += putStep(out[written:], text[done:], min(len(text)-done, maxLength), 0, 0)
	}
	return out[:written]
}

// equalBefore counts the bytes at the end of a that b ends with too, up to a limit. It may miss those at the very start of either.
func equalBefore(a, b []byte, most int) (n int) {
	for n < most && len(a) >= 8 && len(b) >= 8 {
		differs := le.Uint64(a[len(a)-8:]) ^ le.Uint64(b[len(b)-8:])
		n += bits.LeadingZeros64(differs) / 8
		if differs != 0 {
			break
		}
		a = a[:len(a)-8]
		b = b[:len(b)-8]
	}
	return min(n, most)
}

// equalFrom counts the bytes at the start of a that b begins with too. It may miss those at the very end of either.
func equalFrom(a, b []byte) (n int) {
	for end := min(len(a), len(b)) - 16; n <= end; n += 16 {
		x := (*[16]byte)(a[n:])
		y := (*[16]byte)(b[n:])
		first := le.Uint64(x[:]) ^ le.Uint64(y[:])
		second := le.Uint64(x[8:]) ^ le.Uint64(y[8:])
		if first|second != 0 {
			// The second word counts only if all of the first is equal. A branch on that would be mispredicted.
			equal := bits.TrailingZeros64(first) / 8
			return n + equal + bits.TrailingZeros64(second)/8&-(equal/8)
		}
	}
	return n
}

func putStep(out, text []byte, literals, copied, address int) (size int) {
	le.PutUint64(out, uint64(literals)|uint64(copied)<<lengthBits|uint64(address)<<(2*lengthBits))
	move(out[stepBytes:], text, literals)
	return stepBytes + literals
}
