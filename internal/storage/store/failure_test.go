package store

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAStoreThatOpensWithADamagedFooterComesToRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, fs)
		s.Put(numbered(plain, 1), nil)
		checkpoint(t, s)
		require.NoError(t, s.Close())
		file, err := fs.OpenReadWrite(fs.PathJoin(testDir, names(t, fs, testDir, ".sst")[0]), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("no magic"), info.Size()-8)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		s, err = Open(testDir, Options{FS: fs})
		if err == nil {
			synctest.Wait()
			err = s.Health().Err
			require.NoError(t, s.Close())
		}
		require.ErrorIs(t, err, ErrCorrupt)
	})
}
