//go:build s3

package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/storage/s3"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// startS3 runs the Versity gateway with the bucket "backups", and points this process and its children at it.
// It returns the folder in which the server keeps that bucket.
func startS3(t *testing.T) (bucket string) {
	root := t.TempDir()
	bucket = filepath.Join(root, "backups")
	require.NoError(t, os.Mkdir(bucket, 0o700))
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := probe.Addr().String()
	require.NoError(t, probe.Close())

	server := exec.Command("../.clients/versitygw", "--access", "ada", "--secret", "open sesame", "--port", address, "--quiet", "posix", root)
	require.NoError(t, server.Start(), "`make test-s3` builds the server")
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	await(t, "the S3 server listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	t.Setenv("AWS_ENDPOINT_URL", "http://"+address)
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_ACCESS_KEY_ID", "ada")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "open sesame")
	return bucket
}

func TestAFileOfManyPartsAppearsInS3OnlyOnceItIsWhole(t *testing.T) {
	startS3(t)
	place, err := s3.At("s3://backups/some/prefix/")
	require.NoError(t, err)
	content := make([]byte, 20<<20+1)
	_, _ = rand.Read(content)
	for _, name := range []string{"abandoned", "whole"} {
		upload, err := place.Create(name, 1)
		require.NoError(t, err)
		for piece := range slices.Chunk(content, 1<<20) {
			_, err := upload.Write(piece)
			require.NoError(t, err)
		}
		_, err = place.Open(name)
		require.Error(t, err)
		if name == "whole" {
			require.NoError(t, upload.Commit())
		} else {
			upload.Abort()
		}
	}
	names, err := place.List("")
	require.NoError(t, err)
	require.Equal(t, []string{"whole"}, names)
	file, err := place.Open("whole")
	require.NoError(t, err)
	stored, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, slices.Equal(content, stored))
}

func TestScheduledBackupsToS3OutliveTheirLeaderAndRestore(t *testing.T) {
	bucket := startS3(t)
	const age = "millrace_backup_timestamp_seconds"
	var key rest.Key
	var name string
	o := order{ref: "kept"}
	t.Run("back up", func(t *testing.T) {
		c := found(t, 3, "--backup-dir", "s3://backups/kestrel", "--backup-every", "3s")
		key = c.endpoint(0).start(o)
		awaitNewBackup := func(d endpoint) {
			before := d.series()[age]
			await(t, "another backup is whole", func() bool { return d.series()[age] > before })
		}
		awaitNewBackup(c.endpoint(0))

		catalog := c.endpoint(0).cluster().CatalogGroup
		leader := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool {
			return read[rest.Replica](c.endpoint(n.Index), "/api/v1/shards/%d/replica", catalog).Leading
		})
		c.Nodes[leader].Kill()
		survivor := c.endpoint((leader + 1) % len(c.Nodes))
		// The first of these may have begun under the old leader.
		awaitNewBackup(survivor)
		awaitNewBackup(survivor)
		began := survivor.series()[age]
		entries := read[rest.AuditLog](survivor, "/api/v1/audit-log").Entries
		whole := slices.IndexFunc(entries, func(e rest.AuditEntry) bool {
			at, err := time.Parse(time.RFC3339, string(e.Time))
			return err == nil && float64(at.UnixMilli())/1000 == began
		})
		folders, err := filepath.Glob(filepath.Join(bucket, "kestrel", fmt.Sprintf("*-%06d-*", entries[whole].Version)))
		require.NoError(t, err)
		name = filepath.Base(folders[0])
		require.Contains(t, survivor.run("backup", "verify", "s3://backups/kestrel/"+name), "is whole")
	})

	d := launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--restore", "s3://backups/kestrel/" + name}}).endpoint(0)
	d.finish(key, o)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	require.Contains(t, d.refuses("backup", "verify", "s3://backups/kestrel/"+name), "s3://backups/kestrel/"+name+"/catalog: ")
}
