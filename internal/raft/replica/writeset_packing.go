package replica

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// maxUnpackedBytes is far more than a leader ever records. It keeps a few bytes from claiming gigabytes.
const maxUnpackedBytes = 64 << 20

var errMalformedWriteSet = errors.New("the leader's write set is malformed")

// A packer compresses and expands the contents of write sets, which are the length of the index delta,
// that delta, and the rows.
//
// Write sets are half of all bytes between nodes, and half of their own bytes are repeated names, keys
// and ids. S2 removes those for less CPU time than the network spends on them.
type packer struct{ plain, packed []byte }

// packers lets all replicas share a few buffers.
var packers = sync.Pool{New: func() any { return new(packer) }}

func borrowPacker() *packer { return packers.Get().(*packer) }

func (p *packer) release() { packers.Put(p) }

// fill takes a store's write set, and reports whether it is worth sending in place of entries that took so long to run.
func (p *packer) fill(indexDelta []byte, s *store.Store, took time.Duration) (ok bool) {
	p.plain = binary.AppendUvarint(p.plain[:0], uint64(len(indexDelta)))
	p.plain = append(p.plain, indexDelta...)
	p.plain, ok = s.TakeWriteSet(p.plain, int(took/costlyTimePerByte))
	return ok && len(p.plain) <= maxUnpackedBytes
}

// pack returns what fill took, in memory of its own.
func (p *packer) pack() []byte {
	p.packed = slices.Grow(p.packed[:0], s2.MaxEncodedLen(len(p.plain)))
	//lint:ignore SA1019 Backups need S2 anyway, and it is the format that was measured for write sets.
	return buffers.Clone(s2.Encode(p.packed, p.plain))
}

// unpack undoes pack. Its results are valid until the packer is released.
func (p *packer) unpack(packed []byte) (indexDelta, rows []byte, err error) {
	size, err := s2.DecodedLen(packed)
	if err != nil || size > maxUnpackedBytes {
		return nil, nil, errMalformedWriteSet
	}
	p.plain = slices.Grow(p.plain[:0], size)
	plain, err := s2.Decode(p.plain, packed)
	length, n := binary.Uvarint(plain)
	if err != nil || n <= 0 || length > uint64(len(plain)-n) {
		return nil, nil, errMalformedWriteSet
	}
	return plain[n:][:length], plain[n:][length:], nil
}
