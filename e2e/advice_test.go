package e2e

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestANodeSaysWhatIsWrongWithItsFlags(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 2})
	awaitLine := func(n *localcluster.Node, pattern string) {
		await(t, "the log says "+pattern, func() bool {
			log, err := os.ReadFile(n.LogFile)
			return err == nil && regexp.MustCompile(pattern).Match(log)
		})
	}
	first := c.Nodes[0]
	n := c.Nodes[1]
	restartWith := func(flags ...string) {
		require.NoError(t, n.Stop())
		n.Flags = flags
		require.NoError(t, n.Start())
	}

	restartWith("--retention", "1h")
	awaitLine(n, `differ from the cluster's settings.*--retention=1h0m0s.*--retention=168h0m0s`)
	restartWith("--backup-dir", t.TempDir(), "--backup-every", "1h")
	awaitLine(n, `disagree on a flag.*--backup-every=1h0m0s.*--backup-every=0s`)

	require.NoError(t, n.Stop())
	stray := exec.Command(binary, "node", "--data", n.DataDir, "--mark-dir", t.TempDir(), "--state-dir", t.TempDir(), "--join", first.HTTP+","+first.GRPC,
		"--listen", "127.0.0.1:0", "--grpc-listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0")
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer log.Close()
	stray.Stderr = log
	require.NoError(t, stray.Start())
	defer func() { _ = errors.Join(stray.Process.Kill(), stray.Wait()) }()
	awaitLine(n, `belongs to a node with another peer address.*`+regexp.QuoteMeta(n.Advertise))
	awaitLine(n, `serves HTTP to clients.*`+regexp.QuoteMeta(first.HTTP))
	awaitLine(n, `serves gRPC to clients.*`+regexp.QuoteMeta(first.GRPC))
}
