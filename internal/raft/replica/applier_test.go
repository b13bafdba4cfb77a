package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The applier has no machine and no store, so applying any of an entry would panic.
func TestEntriesOfANewerBuildAreRefused(t *testing.T) {
	later, err := (&record.ControlEntry{ClusterVersion: nextClusterVersion + 1}).MarshalVT()
	require.NoError(t, err)
	for _, data := range [][]byte{{entryFormat + 1, 0, 0}, append([]byte{controlFormat}, later...)} {
		require.ErrorContains(t, new(applier).applyEntry(committedEntry{Entry: &raftpb.Entry{Data: data}}), "run a newer build")
	}
}

func TestCommandsOfEarlierRulesAreNeverRun(t *testing.T) {
	for _, data := range [][]byte{{entryFormat - 1, 0, 0, 1, 0}, {overrideFormat - 1, 0, 0}} {
		entry := committedEntry{Entry: &raftpb.Entry{Data: data}}
		require.ErrorIs(t, new(applier).applyEntry(entry), errEarlierRules, "before the seal")
		sealed := &applier{controlState: &record.ControlEntry{ClusterVersion: record.ClusterVersion}}
		require.NoError(t, sealed.applyEntry(entry), "after the seal")
	}
}
