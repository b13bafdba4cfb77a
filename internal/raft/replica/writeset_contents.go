package replica

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/lz"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Half of a write set's bytes are variables and ids that its own entries have too, and a follower uses it only in place
// of those very entries. So the contents are compressed with the entries as their dictionary.
//
// Unpacked, they are the length of the index delta, that delta, and the rows.

func dictionaryOf(entries []committedEntry) [][]byte {
	dictionary := make([][]byte, len(entries))
	for i, e := range entries {
		dictionary[i] = e.Data
	}
	return dictionary
}

// packContents returns the contents for the writes that a store has recorded.
func packContents(dictionary [][]byte, indexDelta []byte, s *store.Store, yield func()) []byte {
	text := buffers.Get(binary.MaxVarintLen32 + len(indexDelta) + s.RecordedBytes())
	text = s.AppendWriteSet(append(binary.AppendUvarint(text[:0], uint64(len(indexDelta))), indexDelta...))
	defer buffers.Put(text)
	return lz.Pack(dictionary, text, yield)
}

// unpack passes the parts of the contents to use, which must not keep them. It fails if the entries are not the leader's.
func (ws *writeSet) unpack(entries []committedEntry, use func(indexDelta, rows []byte)) error {
	text, err := lz.Unpack(dictionaryOf(entries), ws.contents)
	if err != nil {
		return err
	}
	defer buffers.Put(text)
	length, n := binary.Uvarint(text)
	if n <= 0 || length > uint64(len(text)-n) {
		return lz.ErrDamaged
	}
	use(text[n:][:length], text[n:][length:])
	return nil
}
