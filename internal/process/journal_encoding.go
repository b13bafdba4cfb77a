package process

import (
	"encoding/binary"
	"errors"
	"strings"
)

// formatVersion is stored in every step and snapshot.
const formatVersion = 1

var errCorrupt = errors.New("the bytes are cut short, corrupt, or of another model or a newer release")

func appendBytes[T string | []byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A reader yields zeros after its first failure, so that a decoder can read on
// and check once.
type reader struct {
	data   []byte
	at     int
	failed bool
	// texts, if set, has room that short texts share.
	texts *strings.Builder
}

func (r *reader) fail() {
	r.at = len(r.data)
	r.failed = true
}

func (r *reader) more() bool { return r.at < len(r.data) }

func (r *reader) uint() uint64 {
	if r.more() && r.data[r.at] < 0x80 {
		r.at++
		return uint64(r.data[r.at-1])
	}
	v, n := binary.Uvarint(r.data[r.at:])
	if n <= 0 {
		r.fail()
		return 0
	}
	r.at += n
	return v
}

// int undoes binary.AppendVarint.
func (r *reader) int() int64 {
	v := r.uint()
	return int64(v>>1) ^ -int64(v&1)
}

// below reads a number that must be less than length, such as an index.
func (r *reader) below(length int) int {
	if v := r.uint(); v < uint64(length) {
		return int(v)
	}
	r.fail()
	return 0
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.data)-r.at) {
		r.fail()
	}
	if n == 0 || r.failed {
		return nil
	}
	from := r.at
	r.at += int(n)
	return r.data[from:r.at:r.at]
}

func (r *reader) bytes() []byte { return r.take(r.uint()) }

func (r *reader) string() string {
	const room = 512
	text := r.bytes()
	if r.texts == nil || len(text) > room/4 {
		return string(text)
	}
	if r.texts.Len()+len(text) > r.texts.Cap() {
		r.texts.Reset()
		r.texts.Grow(room)
	}
	r.texts.Write(text)
	return r.texts.String()[r.texts.Len()-len(text):]
}
