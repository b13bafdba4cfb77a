package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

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
