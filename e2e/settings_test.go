package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestOnlyACommandChangesWhatAClusterKeeps(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--retention", "2160h", "--backup-dir", backups}})
	d := c.endpoint(0)
	d.deploySketch("p", "start -> end")
	endSome := func() (keys []rest.Key) {
		for range 30 {
			keys = append(keys, d.startAs("p", "", nil))
		}
		return keys
	}
	countKept := func(d endpoint, keys []rest.Key) (kept int) {
		for _, key := range keys {
			if d.send(get("/api/v1/instances/%d/journal", key)).status != http.StatusNotFound {
				kept++
			}
		}
		return kept
	}

	for _, n := range c.Nodes {
		require.NoError(t, n.Stop())
		n.Flags = []string{"--retention", "1s", "--backup-dir", backups}
		c.revive(n)
	}
	kept := endSome()
	time.Sleep(3 * time.Second)
	require.Equal(t, len(kept), countKept(d, kept))
	require.Contains(t, d.run("status"), "node 3 was started with --retention=1s, which has no effect")
	d.run("backup")

	require.Contains(t, d.refuses("settings", "set", "retention=-1s"), "must be from")
	require.Contains(t, d.refuses("settings", "set", "retension=1s"), "such as retention=720h")
	d.run("settings", "set", "retention=1s")
	require.Regexp(t, `retention +1s\ndedup-window +24h`, c.endpoint(1).run("settings"))
	require.NotContains(t, d.run("status"), "has no effect")
	require.Regexp(t, `CHANGE_SETTINGS +--retention=1s`, d.run("audit"))
	later := endSome()
	await(t, "every shard goes by the new retention", func() bool { return countKept(d, later) == 0 })

	restored := launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--restore", backups, "--retention", "1s"}}).endpoint(0)
	require.Regexp(t, `retention +2160h`, restored.run("settings"))
	require.Equal(t, len(kept), countKept(restored, kept))
}
