//go:build mount

package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// smallDisk mounts a file system that can be filled. `make test-disk` sets the build
// tag wherever that is allowed.
func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

// fill adds to a file until its disk has no byte left.
func fill(t *testing.T, path string) {
	ballast, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	require.NoError(t, err)
	defer ballast.Close()
	for block := make([]byte, 64<<10); err == nil; {
		_, err = ballast.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestAFullDiskRefusesStartsAndRecovers(t *testing.T) {
	var ballast []string
	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--test-log-spare", "4000000"}, Prepare: func(n *localcluster.Node) error {
		disk := smallDisk(t)
		n.DataDir = filepath.Join(disk, "data")
		ballast = append(ballast, filepath.Join(disk, "ballast"))
		return nil
	}})
	fillAll := func() {
		for _, path := range ballast {
			fill(t, path)
		}
	}
	d := c.endpoint(0)
	live := order{ref: "live"}
	d.must(deployment(orderModel))
	liveKey := d.start(live)
	hoarder := d.start(order{ref: "hoarder"})
	started := []rest.Key{liveKey, hoarder}

	fillAll()
	await(t, "a start is refused", func() bool {
		resp := d.try(order{ref: "late"}.start())
		if resp.status == 200 {
			started = append(started, decode[rest.Started](t, resp.body).ProcessInstanceKey)
			return false
		}
		require.Equal(t, 503, resp.status, resp.body)
		require.Contains(t, resp.body, "disk is nearly full")
		require.NotEmpty(t, resp.header.Get("Retry-After"))
		return true
	})
	// What is under way goes on, in the room that the log has reserved.
	d.finish(liveKey, live)

	var writes []request
	await(t, "even that room is used up", func() bool {
		fillAll()
		writes = append(writes, bulky(hoarder))
		return !d.try(writes[len(writes)-1]).final()
	})

	for _, path := range ballast {
		require.NoError(t, os.Remove(path))
	}
	d.must(writes[len(writes)-1])
	started = append(started, d.start(order{ref: "after"}))
	require.NoError(t, c.WaitReady(boundedContext(t)))
	require.ElementsMatch(t, started, d.census())
	journal := d.journal(hoarder)
	for _, w := range writes {
		require.Equal(t, 1, causedBy(journal, w.id))
	}
	c.digests()
}
