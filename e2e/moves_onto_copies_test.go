package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestTwoNodesThatMoveOntoCopiesAtOnceWaitUntilOneIsBack(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	orders := c.endpoint(0).startOrders()
	move := func(n *localcluster.Node) (moveBack func()) {
		n.Kill()
		data := n.DataDir
		marks := n.MarkDir
		flags := n.Flags
		spare := t.TempDir()
		n.DataDir = filepath.Join(spare, "data")
		n.MarkDir = filepath.Join(spare, "marks")
		n.Flags = []string{"--state-dir", filepath.Join(spare, "state")}
		require.NoError(t, os.CopyFS(n.DataDir, os.DirFS(data)))
		t.Cleanup(n.Kill)
		return func() {
			n.Kill()
			n.DataDir = data
			n.MarkDir = marks
			n.Flags = flags
		}
	}
	move(c.Nodes[1])
	moveBack := move(c.Nodes[2])
	for _, n := range c.Nodes[1:] {
		require.NoError(t, n.Start())
	}
	await(t, "the copies wait", func() bool {
		return strings.Contains(c.endpoint(1).try(get("/api/v1/cluster")).body, "has come without its --state-dir")
	})

	moveBack()
	c.revive(c.Nodes[2])
	require.NoError(t, c.Nodes[1].WaitReady(boundedContext(t)))
	for key := range orders {
		c.endpoint(1).must(get("/api/v1/instances/%v", key))
	}
}
