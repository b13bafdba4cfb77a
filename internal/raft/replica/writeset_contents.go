package replica

import (
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/lz"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Half of a write set's bytes are variables and ids that its own entries have too, and a follower uses it only in place
// of those very entries. So the contents are compressed with the entries as their dictionary.
//
// The plain text is the length of the index delta, that delta, and the rows. The contents are that or its compression, and then a byte that says which.
const (
	plainContents = iota
	packedContents
)

// A leader packs nothing once its batch interval has reached tooBusyToPack, which is when under 30% of its time is spare.
// Packing saves two thirds of the bytes, but on a quick network it costs about 1% of the CPU time; see journal/2027-01-10-smaller-write-sets.md.
const tooBusyToPack = 6 * time.Millisecond

func dictionaryOf(entries []committedEntry) [][]byte {
	dictionary := make([][]byte, len(entries))
	for i, e := range entries {
		dictionary[i] = e.Data
	}
	return dictionary
}

// contentsOf returns the plain contents for the writes that a store has recorded.
func contentsOf(indexDelta []byte, s *store.Store) []byte {
	text := buffers.Get(binary.MaxVarintLen32 + len(indexDelta) + s.RecordedBytes() + 1)
	text = s.AppendWriteSet(append(binary.AppendUvarint(text[:0], uint64(len(indexDelta))), indexDelta...))
	return append(text, plainContents)
}

// pack compresses contents that are plain.
func (ws *writeSet) pack(dictionary [][]byte, yield func()) {
	packed := lz.Pack(dictionary, ws.contents[:len(ws.contents)-1], yield)
	ws.recycle()
	ws.contents = append(packed, packedContents)
}

// unpack passes the parts of the contents to use, which must not keep them. It fails if the entries are not the leader's.
func (ws *writeSet) unpack(entries []committedEntry, use func(indexDelta, rows []byte)) (err error) {
	if len(ws.contents) == 0 {
		return lz.ErrDamaged
	}
	text := ws.contents[:len(ws.contents)-1]
	if ws.contents[len(text)] != plainContents {
		text, err = lz.Unpack(dictionaryOf(entries), text)
		if err != nil {
			return err
		}
		defer buffers.Put(text)
	}
	length, n := binary.Uvarint(text)
	if n <= 0 || length > uint64(len(text)-n) {
		return lz.ErrDamaged
	}
	use(text[n:][:length], text[n:][length:])
	return nil
}
