package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAllowedCoresCount(t *testing.T) {
	stat := []byte("cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 1 1 1 1 1 1 1 1 1\ncpu1 10 0 20 300 4 0 5 6 70 0\nintr 1 2 3\n")
	idle, total := sumTicks(stat, func(core int) bool { return core == 1 })
	require.EqualValues(t, 304, idle)
	require.EqualValues(t, 345, total)
}
