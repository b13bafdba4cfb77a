package replica

import (
	"bytes"
	"testing"
	"time"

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

func commandEntry(index, term uint64) committedEntry {
	return committedEntry{Entry: &raftpb.Entry{Index: &index, Term: &term, Data: []byte{entryFormat}}}
}

func TestHowAWriteSetMatchesTheBacklog(t *testing.T) {
	b := backlog{handed: 10}
	b.add(commandEntry(11, 2), 0)
	b.add(commandEntry(12, 3), 0)
	for _, c := range []struct {
		name               string
		after, index, term uint64
		want               writeSetMatch
	}{
		{"for the waiting entries", 10, 12, 3, writeSetUsable},
		{"for the first of them", 10, 11, 2, writeSetUsable},
		{"of a deposed leader", 10, 12, 2, writeSetUseless},
		{"repeated", 8, 10, 2, writeSetUseless},
		{"after its first entry has timed out", 9, 12, 3, writeSetLate},
		{"before its last entry is committed", 10, 13, 3, writeSetEarly},
		{"after a lost one", 11, 12, 3, writeSetEarly},
	} {
		require.Equal(t, c.want, b.match(&writeSet{after: c.after, index: c.index, term: c.term}), c.name)
	}
	require.Panics(t, func() { b.add(commandEntry(14, 3), 0) }, "a gap")
}

func TestAFollowerWaitsForWriteSetsOnlyWhileTheyKeepComing(t *testing.T) {
	var b backlog
	b.add(commandEntry(1, 1), 0)
	b.addWriteSet(new(writeSet), time.Second)
	b.add(commandEntry(2, 1), 0)
	require.EqualValues(t, 1, b.due(time.Second, false))
	require.EqualValues(t, 2, b.due(time.Second, true), "a leader never waits")
	require.EqualValues(t, 2, b.due(time.Second+writeSetTimeout, false))
}

func TestAFollowerWaitsForTheWriteSetOfALeaderThatWasIdle(t *testing.T) {
	b := backlog{handed: 5}
	b.addWriteSet(&writeSet{after: 4, index: 5}, time.Second)
	b.add(commandEntry(6, 1), time.Minute)
	require.Zero(t, b.due(time.Minute, false))
	require.EqualValues(t, 6, b.due(time.Minute+writeSetTimeout, false))
}

// A checkpoint may release the log up to any applied entry, and Raft reads it from the last that it has been told of.
func TestRaftIsToldOfEachAppliedEntryOnceEvenInTheMiddleOfABatch(t *testing.T) {
	var b backlog
	for _, batch := range [][]uint64{{1, 2, 3, 4}, {5, 6, 7}} {
		response := &raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum()}
		for _, index := range batch {
			entry := &raftpb.Entry{Index: new(index)}
			response.Entries = append(response.Entries, entry)
			b.add(committedEntry{Entry: entry}, 0)
		}
		b.endBatch(response)
	}
	var told []uint64
	for _, through := range []uint64{1, 3, 5, 7} {
		_, responses := b.take(through)
		for _, response := range responses {
			require.Equal(t, raftpb.MsgStorageApplyResp, response.GetType())
			for _, entry := range response.Entries {
				told = append(told, entry.GetIndex())
			}
		}
		require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}[:through], told)
	}
}
