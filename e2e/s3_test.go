//go:build s3

package e2e

import (
	"crypto/rand"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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

func TestDocumentsInS3OutlastAKilledNodeAndADrill(t *testing.T) {
	useDocuments(t, "s3://backups/documents", filepath.Join(startS3(t), "documents"))
}

func TestCopiesOfDocumentsInS3AreRefusedOrTakeTheirPlace(t *testing.T) {
	useCopies(t, "s3://backups", startS3(t))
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

// Shards split and move, the node that takes the points dies, and then all are destroyed under load.
func TestAPointInS3HasEveryWriteAcknowledgedBeforeIt(t *testing.T) {
	bucket := startS3(t)
	const backups = "s3://backups/kestrel"
	var certain, all map[rest.Key][]string
	var chosen listedBackup
	t.Run("back up", func(t *testing.T) {
		c := launch(t, localcluster.Config{Nodes: 3, Spares: 2, Flags: []string{"--backup-dir", backups, "--backup-every", "500ms", "--backup-keep", "5s"}})
		c.endpoint(0).must(deployment(orderModel))
		l := c.load()
		first := c.endpoint(0).awaitPoint(backups)
		l.advance(300)
		_, err := c.Grow(2)
		require.NoError(t, err)
		await(t, "shards have split and moved", func() bool {
			picture := c.endpoint(0).cluster()
			return picture.Settled && len(picture.Nodes) == 5
		})
		catalog := c.endpoint(0).cluster().CatalogGroup
		var leader int
		await(t, "the catalog has a leader", func() bool {
			leader = slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool {
				return strings.Contains(c.endpoint(n.Index).send(get("/api/v1/shards/%d/replica", catalog)).body, `"leading":true`)
			})
			return leader >= 0
		})
		c.Nodes[leader].Kill()
		survivor := c.endpoint(leader + 1)
		l.advance(300)
		await(t, "the first point is pruned", func() bool { return survivor.backups(backups)[0].Time.After(first.Time) })
		certain = l.sofar()
		chosen = survivor.awaitPoint(backups)
		survivor.awaitPoint(backups)
		require.GreaterOrEqual(t, survivor.series()["millrace_backup_timestamp_seconds"], float64(chosen.Time.Unix()))
		c.killAll()
		all = l.sofar()
	})

	at := chosen.Time.Format(time.RFC3339Nano)
	c := launch(t, localcluster.Config{Nodes: 2, Flags: []string{"--restore", backups, "--restore-at", at}})
	d := c.endpoint(0)
	await(t, "the shards have come to rest", func() bool { return d.cluster().Settled })
	restored := d.census()
	require.Subset(t, restored, slices.Collect(maps.Keys(certain)))
	require.Less(t, len(restored), len(all), "it has the writes of a later point")
	for _, key := range restored {
		d.resume(key, certain[key])
	}
	c.digests()

	for _, point := range d.backups(backups) {
		require.Contains(t, d.run("backup", "verify", backups, "--at", point.Time.Format(time.RFC3339Nano)), "is whole")
	}
	files, err := filepath.Glob(filepath.Join(bucket, "kestrel", "*", "rows", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(files[0]))
	missing := filepath.Base(files[0]) + " is missing"
	require.Contains(t, d.refuses("backup", "verify", backups, "--at", at), missing)
	started, err := localcluster.Start(localcluster.Config{Nodes: 1, Binary: binary, Flags: []string{"--restore", backups, "--restore-at", at}})
	require.NoError(t, err)
	require.Contains(t, (&cluster{started, t}).refusesToRun(started.Nodes[0]), missing)
	require.NoError(t, started.Close())

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	require.Contains(t, d.refuses("backup", "verify", backups), backups+"/: ")
}

func TestAFullBackupInS3Restores(t *testing.T) {
	startS3(t)
	o := order{ref: "kept"}
	d := found(t, 3, "--backup-dir", "s3://backups/kestrel").endpoint(0)
	key := d.start(o)
	folder := "s3://backups/kestrel/" + decode[rest.Backup](t, d.run("backup", "--json")).Name
	require.Equal(t, folder, d.backups("s3://backups/kestrel")[0].Folder)
	require.Contains(t, d.run("backup", "verify", folder), "is whole")
	launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--restore", folder}}).endpoint(0).finish(key, o)
}

func TestTheRunbookForALostRegionInS3(t *testing.T) {
	startS3(t)
	loseRegionAndGoBack(t, "s3://backups/kestrel")
}

func TestOnlyOneOfTwoStandbysIsPromotedInS3(t *testing.T) {
	startS3(t)
	promoteTwoAtOnce(t, "s3://backups/kestrel")
}
