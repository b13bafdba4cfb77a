package e2e

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/node"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// rewriteFirstPart changes the rows of one table in a backup, and leaves all checksums right.
func rewriteFirstPart(t *testing.T, dir string, table byte, change func(value []byte) []byte) {
	place, err := node.BackupPlace(dir)
	require.NoError(t, err)
	b, err := backup.Open(place)
	require.NoError(t, err)
	part, err := b.OpenPart(b.Parts[0])
	require.NoError(t, err)
	rows, err := store.Open("rows", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer rows.Close()
	defer part.Close()
	for chunk, err := part.Next(); err != io.EOF; chunk, err = part.Next() {
		require.NoError(t, err)
		require.NoError(t, store.VisitChunk(chunk, func(key, value []byte) error {
			if key[0] == table {
				value = change(bytes.Clone(value))
			}
			rows.Put(key, value)
			return nil
		}))
	}

	files, _ := filepath.Glob(filepath.Join(dir, "slots-000000-*"))
	require.NoError(t, os.Remove(files[0]))
	export, err := rows.Capture(store.Position{Index: 1, Term: 1}, func(_, value []byte) []byte { return value })
	require.NoError(t, err)
	defer export.Close()
	file, err := b.CreatePart(b.Parts[0], 1)
	require.NoError(t, err)
	for last := false; !last; {
		var chunk []byte
		chunk, last, err = export.Next(1 << 20)
		require.NoError(t, err)
		require.NoError(t, file.Add(chunk))
	}
	require.NoError(t, file.Finish())
}

func TestABackupThatThisBuildCannotReadIsRefused(t *testing.T) {
	t.Parallel()
	const meta, models, instances, auxiliary = 1, 2, 12, store.Ordered | 3
	laterFormat, _ := (&record.Meta{Format: 1000}).MarshalVT()
	for _, fault := range []struct {
		table  byte
		change func([]byte) []byte
		says   string
	}{
		{meta, func(row []byte) []byte { return append(row, laterFormat...) }, "run a newer build"},
		{models, func(row []byte) []byte { return bytes.ReplaceAll(row, []byte("serviceTask"), []byte("unknownTask")) }, "unknownTask"},
		{instances, func(row []byte) []byte { return append(row[:4], 2, 99, 0, 0) }, "journal of instance"},
		{auxiliary, func(row []byte) []byte { return append(row, 2, 99, 0) }, "journal of instance"},
	} {
		dir, _ := unpack(t, "55b86ba7-backup")
		folder := filepath.Join(dir, "backup")
		rewriteFirstPart(t, folder, fault.table, fault.change)
		refusal := "(?s)this build cannot read the slots from 0 to .*" + fault.says

		output, err := exec.Command(binary, "backup", "verify", folder).CombinedOutput()
		require.Error(t, err, fault.table)
		require.Regexp(t, refusal, string(output))

		started, err := localcluster.Start(localcluster.Config{Nodes: 1, Binary: binary, Flags: []string{"--restore", folder}})
		require.NoError(t, err)
		require.Regexp(t, refusal, (&cluster{started, t}).refusesToRun(started.Nodes[0]))
		require.NoError(t, started.Close())
	}
}
