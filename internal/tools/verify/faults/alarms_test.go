package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestAnAlarmInALogIsRecordedAsAnExit(t *testing.T) {
	for line, isAlarm := range map[string]bool{
		`level=ERROR msg="cannot write the log; trying again"`: false,
		`level=ERROR msg="` + bookkeeping.Message + `"`:        true,
		`level=ERROR msg="` + replica.PanicMessage + `"`:       true,
		`level=ERROR msg="` + replica.DifferenceMessage + `"`:  true,
		"panic: close of closed channel":                       true,
		"fatal error: concurrent map writes":                   true,
	} {
		node := &localcluster.Node{LogFile: filepath.Join(t.TempDir(), "log")}
		require.NoError(t, os.WriteFile(node.LogFile, []byte("level=INFO msg=started\n"+line+"\n"), 0o644))
		var written bytes.Buffer
		in := &Injector{Cluster: &localcluster.Cluster{Nodes: []*localcluster.Node{node}}, log: record.NewWriter(&written)}
		in.recordAlarms()
		require.NoError(t, in.log.Flush())
		require.Equal(t, isAlarm, bytes.Contains(written.Bytes(), []byte(strconv.Quote(string(record.Exit)))), line)
	}
}

// The other checker imports none of the engine's code, so a reworded message would go unnoticed there.
func TestBothCheckersKnowTheSameAlarms(t *testing.T) {
	source, err := os.ReadFile("../../../../e2e/promisecheck/alarms.go")
	require.NoError(t, err)
	for _, alarm := range alarms {
		require.Contains(t, string(source), strconv.Quote(alarm))
	}
}
