package node

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStateDirOnTheFileSystemOfTheDataGetsAWarning(t *testing.T) {
	warns := func(peerListen, stateDir string) bool {
		var log strings.Builder
		c := Config{PeerListen: peerListen, Data: t.TempDir(), StateDir: stateDir, Logger: slog.New(slog.NewTextHandler(&log, nil))}
		c.WarnOfSharedSnapshots()
		return log.Len() > 0
	}
	beside := filepath.Join(t.TempDir(), "not", "yet")
	require.True(t, warns(":7400", beside))
	require.False(t, warns(":7400", "/proc/millrace"))
	require.False(t, warns("127.0.0.1:7400", beside))
}
