package lz

import (
	"errors"
	"hash/crc32"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// ErrDamaged says that packed bytes are malformed, or were made with another dictionary.
var ErrDamaged = errors.New("the packed bytes do not unpack to what was packed")

// Unpack returns the text in a slice from buffers.Get.
func Unpack(dictionary [][]byte, packed []byte) (text []byte, err error) {
	if len(packed) < headerBytes || uint64(le.Uint32(packed)) > uint64(len(packed)/stepBytes)*2*maxLength {
		return nil, ErrDamaged
	}
	length := int(le.Uint32(packed))
	text = buffers.Get(length + block)
	s := newSpace(dictionary, text)
	defer s.recycle()
	done := 0
	for steps := packed[headerBytes:]; len(steps) >= stepBytes; {
		step := uint64(le.Uint32(steps)) | uint64(steps[4])<<32
		literals := int(step & maxLength)
		copied := int(step >> lengthBits & maxLength)
		address := int(step >> (2 * lengthBits))
		source, offset := s.find(address)
		steps = steps[stepBytes:]
		if literals > len(steps) || done+literals+copied > length || offset+copied > len(source) || address+copied > s.textStart+done+literals {
			return nil, ErrDamaged
		}
		move(text[done:], steps, literals)
		steps = steps[literals:]
		done += literals
		move(text[done:], source[offset:], copied)
		done += copied
	}
	if done != length || crc32.Checksum(text[:length], castagnoli) != le.Uint32(packed[4:]) {
		return nil, ErrDamaged
	}
	return text[:length], nil
}
