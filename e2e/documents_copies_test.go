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
	mustUpload := func(c *cluster, nodes ...*localcluster.Node) {
		for _, n := range nodes {
			stored = append(stored, answer[rest.DocumentReference](c.endpoint(n.Index), uploadOfScan()).DocumentID)
		}
		for _, n := range nodes {
			for _, id := range stored {
				require.Equal(t, "due: 12", c.endpoint(n.Index).must(get("/v2/documents/%s", id)).body)
			}
		}
	}
	copyStore := func(from, to string) {
		require.NoError(t, os.CopyFS(filepath.Join(root, to), os.DirFS(filepath.Join(root, from))))
	}
	startOn := func(store string, nodes ...*localcluster.Node) { c.startOnStore(prefix+"/"+store, nodes...) }
	mustUpload(c, c.Nodes...)

	t.Log("A rolling restart onto a copy is refused, also once no node has the original.")
	copyStore("first", "older")
	for _, n := range c.Nodes[1:] {
		startOn("older", n)
		c.mustRefuseUploads(n)
		mustUpload(c, c.Nodes[0])
	}
	startOn("older", c.Nodes[0])
	c.mustRefuseUploads(c.Nodes...)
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
	c.mustRefuseUploads(c.Nodes[0])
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

func TestAnOlderCopyOfTheDocumentsIsRefusedWhileItsWriterIsDownOrWiped(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	store := filepath.Join(root, "store")
	older := filepath.Join(root, "older")
	c := found(t, 3, "--documents", store)
	answer[rest.DocumentReference](c.endpoint(1), uploadOfScan())
	require.NoError(t, os.CopyFS(older, os.DirFS(store)))
	id := answer[rest.DocumentReference](c.endpoint(0), uploadOfScan()).DocumentID
	c.killAll()
	require.NoError(t, os.RemoveAll(c.Nodes[0].DataDir))
	for _, nodes := range [][]*localcluster.Node{c.Nodes[1:], c.Nodes[:1]} {
		c.startOnStore(older, nodes...)
		c.mustRefuseUploads(nodes...)
	}
	require.Equal(t, http.StatusServiceUnavailable, c.endpoint(1).try(get("/v2/documents/%s", id)).status)

	c.killAll()
	c.startOnStore(store, c.Nodes...)
	answer[rest.DocumentReference](c.endpoint(0), uploadOfScan())
	require.Equal(t, "due: 12", c.endpoint(1).must(get("/v2/documents/%s", id)).body)
}

func uploadOfScan() request {
	return upload("/v2/documents", "file", file{"scan.txt", []byte("due: 12")})
}

func (c *cluster) mustRefuseUploads(nodes ...*localcluster.Node) {
	for _, n := range nodes {
		var refusal response
		await(c.t, "a shard has answered", func() bool {
			refusal = c.endpoint(n.Index).try(uploadOfScan())
			return refusal.final() || strings.Contains(refusal.body, "is not the cluster's")
		})
		require.Equal(c.t, http.StatusServiceUnavailable, refusal.status, refusal.body)
	}
}

func (c *cluster) startOnStore(store string, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		n.Kill()
		n.Flags = slices.Clone(n.Flags)
		n.Flags[slices.Index(n.Flags, "--documents")+1] = store
	}
	c.revive(nodes...)
}
