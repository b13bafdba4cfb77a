package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

var halves = []keys.Range{{Last: 99}, {First: 100, Last: keys.Slots - 1}}

func write(t *testing.T, nonce uint64) Folder {
	f := In(OnDisk(vfs.Default, t.TempDir()), 7, 2, nonce)
	noRows, err := store.MergeChanges(nil).Chunks(1)()
	require.NoError(t, err)
	changes := []*record.Change{{Cluster: 7}, {}}
	require.NoError(t, f.WriteCatalog(2, func(version uint64) (*record.Change, error) { return changes[version-1], nil }, 1))
	for _, slots := range halves {
		w, err := f.CreatePart(slots, 1)
		require.NoError(t, err)
		require.NoError(t, w.Add(noRows))
		require.NoError(t, w.Finish())
	}
	return f
}

func verify(f Folder) error {
	b, err := Open(f.Place)
	if err != nil {
		return err
	}
	return b.Verify()
}

func TestABackupIsWholeOnlyWithEveryPart(t *testing.T) {
	f := write(t, 1)
	other := write(t, 2)
	b, err := Open(f.Place)
	require.NoError(t, err)
	require.NoError(t, b.Verify())
	require.Equal(t, halves, b.Parts)
	require.Len(t, b.Changes, 2)

	last := partName(halves[1])
	require.NoError(t, os.Rename(filepath.Join(other.Place.String(), last), filepath.Join(f.Place.String(), last)))
	require.ErrorContains(t, verify(f), "do not mix backups")

	unfinished, err := other.CreatePart(halves[1], 1)
	require.NoError(t, err)
	defer unfinished.Abort()
	require.ErrorContains(t, verify(other), "no part that begins with slot 100")
}

func TestAnyDamageIsNoticed(t *testing.T) {
	f := write(t, 1)
	for _, name := range []string{catalogName, partName(halves[0])} {
		path := filepath.Join(f.Place.String(), name)
		sound, err := os.ReadFile(path)
		require.NoError(t, err)
		with := func(content []byte) error {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			return verify(f)
		}
		for at := range sound {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 2
			require.Error(t, with(flipped), "byte %d of %s is flipped", at, name)
			require.Error(t, with(sound[:at]), "%s ends at byte %d", name, at)
			require.Error(t, with(append(bytes.Clone(sound[:at]), make([]byte, len(sound)-at)...)), "%s is zero from byte %d", name, at)
			if at == len(magic) {
				require.ErrorContains(t, with(flipped), "is in format 3 and this build knows only 1")
			}
		}
		require.NoError(t, with(sound))
	}
}

func TestOnlyItsOwnerCanReadABackup(t *testing.T) {
	f := write(t, 1)
	for _, name := range []string{".", catalogName, partName(halves[0])} {
		info, err := os.Stat(filepath.Join(f.Place.String(), name))
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %s", name, info.Mode())
	}
}

func TestAPartOnADiskIsNeverReplaced(t *testing.T) {
	f := In(OnDisk(vfs.Default, t.TempDir()), 7, 1, 9)
	for node, content := range []string{"before a loss", "after it"} {
		w, err := f.CreatePart(keys.Range{}, uint64(node))
		require.NoError(t, err)
		require.NoError(t, w.Add([]byte(content)))
		require.NoError(t, w.Finish())
	}
	r, err := f.OpenPart(keys.Range{})
	require.NoError(t, err)
	defer r.Close()
	content, err := r.Next()
	require.NoError(t, err)
	require.Equal(t, "before a loss", string(content))
	names, err := f.Place.List("")
	require.NoError(t, err)
	require.Len(t, names, 1)
}

func TestTheArchiveOfABackupIsNotListedAsADamagedOne(t *testing.T) {
	files := vfs.NewMem()
	root := OnDisk(files, "backups")
	require.NoError(t, files.MkdirAll("backups", 0o700))
	archive, err := files.Create("backups/"+In(root, 1, 2, 3).Name+".tar.gz", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	listed, err := List(root)
	require.NoError(t, err)
	require.Empty(t, listed)
}
