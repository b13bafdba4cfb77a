package store

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func finishScrub(scrub *Scrub) error {
	for {
		if _, more, err := scrub.Next(func() {}); !more {
			return err
		}
	}
}

// The store is open and has all its rows in the block cache, so no read would notice.
func TestAScrubFindsDamageToAnOpenStore(t *testing.T) {
	m := generation("a", 300, 100)
	flip := func(share float64) func(*vfs.MemFS, string) {
		return func(fs *vfs.MemFS, path string) {
			data, err := fs.UnsafeGetFileDataBuffer(path)
			require.NoError(t, err)
			data[int(share*float64(len(data)-1))] ^= 1
		}
	}
	remove := func(fs *vfs.MemFS, path string) { require.NoError(t, fs.Remove(path)) }
	empty := func(fs *vfs.MemFS, path string) {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	for _, c := range []struct {
		name, file string
		damage     func(*vfs.MemFS, string)
	}{
		{"first block", ".sst", flip(0)},
		{"middle block", ".sst", flip(0.5)},
		{"filter or index", ".sst", flip(0.99)},
		{"footer", ".sst", flip(1)},
		{"deleted table", ".sst", remove},
		{"emptied table", ".sst", empty},
		{"manifest", "MANIFEST", flip(0.5)},
		{"deleted manifest", "MANIFEST", remove},
		{"deleted marker", "marker.manifest", remove},
		{"format", formatFile, flip(0.5)},
		{"deleted format", formatFile, remove},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := storeWith(t, m)
				s := open(t, fs)
				require.Equal(t, m, contents(s))
				synctest.Wait()
				require.NoError(t, finishScrub(s.Scrub()))

				files := slices.DeleteFunc(names(t, fs, testDir, c.file), func(name string) bool {
					return !strings.HasPrefix(name, c.file) && !strings.HasSuffix(name, c.file)
				})
				c.damage(fs, fs.PathJoin(testDir, files[len(files)-1]))
				require.ErrorIs(t, finishScrub(s.Scrub()), ErrCorrupt)
				require.ErrorIs(t, s.Health().Err, ErrCorrupt)
			})
		})
	}
}

func TestAScrubPassesOverFilesThatACompactionHasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storeWith(t, generation("first", 20, 10))
		s := open(t, fs)
		first := names(t, fs, testDir, ".sst")[0]
		scrub := s.Scrub()
		_, more, err := scrub.Next(func() {})
		require.NoError(t, err)
		require.True(t, more)

		for range 3 * compactedSublevels {
			generation("later", 20, 10).putInto(s)
			checkpoint(t, s)
			synctest.Wait()
		}
		require.NotContains(t, names(t, fs, testDir, ".sst"), first)
		require.NoError(t, finishScrub(scrub))
	})
}

func TestAScrubAcceptsAManifestThatALossOfPowerHasTorn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := generation("a", 300, 100)
		fs := storeWith(t, m)
		description, err := pebble.Peek(testDir, fs)
		require.NoError(t, err)
		manifest, err := fs.OpenReadWrite(description.ManifestFilename, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := manifest.Stat()
		require.NoError(t, err)
		// This is the header of a record of 100 bytes, and the first of them.
		_, err = manifest.WriteAt([]byte{1, 2, 3, 4, 100, 0, 1, 9}, info.Size())
		require.NoError(t, err)
		require.NoError(t, manifest.Close())

		s := open(t, fs)
		synctest.Wait()
		require.NoError(t, finishScrub(s.Scrub()))
		require.Equal(t, m, contents(s))
	})
}
