package keys

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputedElementKeyLeadsBackToItsInstanceAndVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		restores := random.Uint64N(8)
		count := random.Uint64N(1 << random.IntN(31))
		instance := New(random.Uint32N(Slots), restores<<34|count)
		version := 1 + random.Uint64N(1<<random.IntN(25))
		_, _, ok := SplitElement(instance + random.Uint64N(8))
		require.False(t, ok, "a key that was handed out is taken for a computed one")

		back, ok := VersionOfElement(instance, OfElement(instance, version))
		require.Equal(t, []any{version, true}, []any{back, ok})

		key := PackedElement(instance, version)
		require.Equal(t, key == 0, IsHashedElement(OfElement(instance, version)))
		if key == 0 {
			require.False(t, count < 1<<22 && version < 1<<9 || restores == 0 && count < 1<<24 && version < 1<<15)
			continue
		}
		require.True(t, Valid(key))
		gotInstance, gotVersion, ok := SplitElement(key)
		require.Equal(t, []any{instance, version, true}, []any{gotInstance, gotVersion, ok})
	}
}
