package store

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDeletedRowsGiveTheirSpaceBackWithoutFurtherWrites(t *testing.T) {
	const rowBytes, rowCount = 100 << 10, 600
	for name, test := range map[string]struct {
		deleted    func(n int) bool
		mostBytes  int64
		compaction bool
	}{
		"one range":            {func(n int) bool { return n >= 100 }, 110 * rowBytes, true},
		"two ranges far apart": {func(n int) bool { return n < 110 || n >= 490 }, 390 * rowBytes, true},
		"too few to be worth":  {func(n int) bool { return n < 50 }, 610 * rowBytes, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := open(t, vfs.NewMem())
				for n := range rowCount {
					s.Insert(numbered(plain, n), noise(rowBytes))
				}
				checkpoint(t, s)
				for n := range rowCount {
					if test.deleted(n) {
						s.Delete(numbered(plain, n))
					}
				}
				checkpoint(t, s)
				synctest.Wait()

				metrics := s.disk.db.Metrics()
				require.Less(t, metrics.Total().TablesSize, test.mostBytes)
				require.Equal(t, test.compaction, metrics.Compact.Count > 0)
				for n := range rowCount {
					require.Equal(t, test.deleted(n), s.Get(numbered(plain, n)) == nil, n)
				}
			})
		})
	}
}
