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

// dictionaryOf returns the entries' data in a slice from buffers.Get, with room for more.
func dictionaryOf(entries []committedEntry, room int) []byte {
	size := 0
	for _, e := range entries {
		size = min(size+len(e.Data), lz.MaxDictionary)
	}
	dictionary := buffers.Get(size + room)[:size]
	rest := dictionary
	for _, e := range entries {
		rest = rest[copy(rest, e.Data):]
	}
	return dictionary
}

// packContents returns the contents for the writes that a store has recorded.
func packContents(entries []committedEntry, indexDelta []byte, s *store.Store) []byte {
	dictionary := dictionaryOf(entries, binary.MaxVarintLen32+len(indexDelta)+s.RecordedBytes())
	all := s.AppendWriteSet(append(binary.AppendUvarint(dictionary, uint64(len(indexDelta))), indexDelta...))
	defer buffers.Put(all)
	return lz.Pack(all, len(dictionary))
}

// unpack passes the parts of the contents to use, which must not keep them. It fails if the entries are not the leader's.
func (ws *writeSet) unpack(entries []committedEntry, use func(indexDelta, rows []byte)) error {
	dictionary := dictionaryOf(entries, lz.Room(ws.contents))
	defer buffers.Put(dictionary)
	contents, err := lz.Unpack(dictionary, ws.contents)
	if err != nil {
		return err
	}
	length, n := binary.Uvarint(contents)
	if n <= 0 || length > uint64(len(contents)-n) {
		return lz.ErrDamaged
	}
	use(contents[n:][:length], contents[n:][length:])
	return nil
}
