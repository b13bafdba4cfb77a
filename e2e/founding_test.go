package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesThatWereAllWipedWaitForInit(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	former := c.endpoint(0).cluster().ID
	require.Contains(t, c.endpoint(0).run("init"), former, "it does nothing on a member")

	c.killAll()
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(n.DataDir))
		require.NoError(t, n.Start())
	}
	last := c.endpoint(2)
	await(t, "the node asks for the order", func() bool { return strings.Contains(last.try(get("/readyz")).body, "run millrace init") })
	founded := last.run("init")
	require.NotContains(t, founded, former)
	require.Contains(t, founded, last.cluster().ID)
}
