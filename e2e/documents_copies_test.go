package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestCopiesOfAFolderOfDocumentsAreRefusedOrTakeItsPlace(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	useCopies(t, root, root)
}

// useCopies takes what --documents begins with, and the folder in which that can be seen.
func useCopies(t *testing.T, prefix, root string) {
	backups := t.TempDir()
	c := found(t, 3, "--documents", prefix+"/first", "--backup-dir", backups, "--backup-every", "1s")
	var stored []string
	scan := func() request { return upload("/v2/documents", "file", file{"scan.txt", []byte("due: 12")}) }
	mustUpload := func(c *cluster, nodes ...*localcluster.Node) {
		for _, n := range nodes {
			stored = append(stored, answer[rest.DocumentReference](c.endpoint(n.Index), scan()).DocumentID)
		}
		for _, n := range nodes {
			for _, id := range stored {
				require.Equal(t, "due: 12", c.endpoint(n.Index).must(get("/v2/documents/%s", id)).body)
			}
		}
	}
	mustRefuse := func(nodes ...*localcluster.Node) {
		for _, n := range nodes {
			var refusal response
			await(t, "a shard has answered", func() bool {
				refusal = c.endpoint(n.Index).try(scan())
				return refusal.final() || strings.Contains(refusal.body, "is not the cluster's")
			})
			require.Equal(t, http.StatusServiceUnavailable, refusal.status, refusal.body)
		}
	}
	copyStore := func(from, to string) {
		require.NoError(t, os.CopyFS(filepath.Join(root, to), os.DirFS(filepath.Join(root, from))))
	}
	startOn := func(store string, nodes ...*localcluster.Node) {
		for _, n := range nodes {
			n.Kill()
			n.Flags = slices.Clone(n.Flags)
			n.Flags[slices.Index(n.Flags, "--documents")+1] = prefix + "/" + store
		}
		c.revive(nodes...)
	}
	mustUpload(c, c.Nodes...)

	t.Log("A rolling restart onto a copy is refused, also once no node has the original.")
	copyStore("first", "older")
	for _, n := range c.Nodes[1:] {
		startOn("older", n)
		mustRefuse(n)
		mustUpload(c, c.Nodes[0])
	}
	startOn("older", c.Nodes[0])
	mustRefuse(c.Nodes...)
	await(t, "the log says why", func() bool { return strings.Contains(string(c.log(c.Nodes[0])), "lacks this node's latest writes") })
	for _, n := range c.Nodes {
		require.Equal(t, http.StatusServiceUnavailable, c.endpoint(n.Index).try(get("/v2/documents/%s", stored[len(stored)-1])).status)
	}

	t.Log("The store moves while one node stays down, and that node's former store is shut out.")
	c.killAll()
	copyStore("first", "moved")
	startOn("moved", c.Nodes[1:]...)
	mustUpload(c, c.Nodes[1:]...)
	startOn("first", c.Nodes[0])
	mustRefuse(c.Nodes[0])
	startOn("moved", c.Nodes[0])
	mustUpload(c, c.Nodes...)

	t.Log("A standby with the same store is promoted.")
	standby := startProcesses(t, localcluster.Config{Nodes: 3, Flags: []string{"--documents", prefix + "/moved", "--backup-dir", backups, "--standby-of", backups}})
	standby.awaitStandby()
	c.killAll()
	standby.endpoint(0).run("promote", "--accept-data-loss", "--timeout", hangTimeout.String())
	require.NoError(t, standby.WaitReady(boundedContext(t)))
	mustUpload(standby, standby.Nodes...)
}
