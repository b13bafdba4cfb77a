package reuse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATableKeepsItsValuesApartUntilItIsCleared(t *testing.T) {
	var table Table[uint64]
	for _, size := range []uint64{3 * kept, 2, 3 * kept} {
		for key := uint64(1); key <= size; key++ {
			require.Nil(t, table.Get(key))
			value := table.Add(key)
			require.Zero(t, *value)
			*value = key
		}
		for key := uint64(1); key <= size; key++ {
			require.Equal(t, key, *table.Get(key))
			require.Same(t, table.All[key-1], table.Get(key))
			table.Forget(key)
			require.Nil(t, table.Get(key))
			again := table.Add(key)
			require.Same(t, again, table.Get(key))
		}
		table.Clear()
	}
}
