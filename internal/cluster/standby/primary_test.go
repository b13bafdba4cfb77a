package standby

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

func TestTwoCopiesOfAFoundersFolderAreRivals(t *testing.T) {
	storage := vfs.NewMem()
	disk := vfs.NewMem()
	copied := vfs.NewMem()
	require.NoError(t, storage.MkdirAll("backups", 0o700))
	_, err := backup.Claim(backup.OnDisk(disk, "/standby"), primaryFile, 7)
	require.NoError(t, err)
	start := func(own vfs.FS, random uint64) *primary {
		p := &primary{place: backup.OnDisk(storage, "backups"), own: backup.OnDisk(own, "/standby"), claimant: random}
		require.NoError(t, p.bind())
		return p
	}
	founder := start(disk, 1)
	_, err = vfs.Clone(disk, copied, "/standby", "/standby")
	require.NoError(t, err)

	require.NoError(t, founder.claim())
	require.ErrorIs(t, start(copied, 2).claim(), backup.ErrSuperseded)
	require.NoError(t, start(disk, 3).claim(), "the founder repeats its claim after a restart")
}
