package replica

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/storage/store"
)

func entriesOf(all ...string) (entries []committedEntry) {
	for _, data := range all {
		entries = append(entries, committedEntry{Entry: &raftpb.Entry{Data: []byte(data)}})
	}
	return entries
}

func TestAWriteSetUnpacksOnlyWithItsOwnEntries(t *testing.T) {
	const variables = `{"consignee":"somebody whose name is long enough to be worth a reference","port":"Rotterdam"}`
	s, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer s.Close()
	s.Record(true)
	s.Put([]byte{1, 1}, []byte(variables))
	s.Put([]byte{1, 2}, []byte("a row that no entry has, at the end of the write set"))
	entries := entriesOf("a first entry", "a start with "+variables)

	sent := writeSet{group: 1, after: 2, index: 4, term: 4, took: 5, contents: contentsOf([]byte("delta"), s)}
	var received writeSet
	unused := func(_, _ []byte) { t.Error("a damaged write set is used") }
	for _, isPacked := range []bool{false, true} {
		if isPacked {
			sent.pack(dictionaryOf(entries), func() {})
		}
		payload := sent.encode(nil)
		require.Equal(t, !isPacked, bytes.Contains(payload, []byte("somebody")))
		require.True(t, received.decode(payload))
		require.Equal(t, sent, received)
		var parts [][]byte
		require.NoError(t, received.unpack(entries, func(indexDelta, rows []byte) { parts = [][]byte{bytes.Clone(indexDelta), bytes.Clone(rows)} }))
		require.Equal(t, [][]byte{[]byte("delta"), s.AppendWriteSet(nil)}, parts)

		// Only the frame's checksum covers the end of rows that are not packed.
		checked := len(payload)
		if !isPacked {
			checked -= len(parts[1])
		}
		for length := range checked {
			if cut := new(writeSet); cut.decode(payload[:length]) {
				require.Error(t, cut.unpack(entries, unused), length)
			}
		}
	}

	require.Error(t, received.unpack(entriesOf("a first entry", string(bytes.ToUpper(entries[1].Data))), unused))
	received.contents = received.contents[1:]
	require.Error(t, received.unpack(entries, unused))
	received.contents = nil
	require.Error(t, received.unpack(entries, unused))
}
