package replay

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

func TestABackupOfTheLastReleaseIsReplayedAndStaysAsItIs(t *testing.T) {
	archive, err := zip.OpenReader("../../../e2e/testdata/stored/a46fcb10-backup.zip")
	require.NoError(t, err)
	defer archive.Close()
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, archive))
	dir = filepath.Join(dir, "backup")
	contents := func() map[string][]byte {
		entries, err := os.ReadDir(dir)
		require.NoError(t, err)
		all := map[string][]byte{}
		for _, entry := range entries {
			all[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
			require.NoError(t, err)
		}
		return all
	}
	before := contents()
	b, err := backup.Open(backup.OnDisk(vfs.Default, dir))
	require.NoError(t, err)
	candidate, err := ParseCandidate([]*api.Resource{model("unrelated", "start -> end")})
	require.NoError(t, err)
	run := func(filter map[string]any) *Report {
		conditions, err := Conditions(t.Context(), filter)
		require.NoError(t, err)
		source, err := OpenBackup(t.Context(), b, t.TempDir(), conditions)
		require.NoError(t, err)
		defer source.Close()
		report, err := Run(t.Context(), source, Config{Candidate: candidate, Sample: 1, Parallel: 4})
		require.NoError(t, err)
		return report
	}

	all := run(nil)
	require.Equal(t, []int{89, 0, 48}, []int{all.Same, all.Different, all.Undecided})
	for _, g := range all.Groups {
		require.Regexp(t, "suspended|migrated", g.Reason)
	}
	require.Equal(t, "2 same; 2 UNDECIDED at new/: an operator migrated it, which replay cannot repeat", outline(run(map[string]any{"processDefinitionId": "new"})))
	require.Zero(t, run(map[string]any{"tenantId": "nobody"}).Replayed)
	require.Zero(t, run(map[string]any{"signalKey": "7"}).Replayed, "no signal has that key")
	require.Equal(t, before, contents())

	_, err = Conditions(t.Context(), map[string]any{"colour": "red"})
	require.ErrorContains(t, err, "colour")
}
