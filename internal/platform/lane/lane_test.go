package lane

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountFollowsCores(t *testing.T) {
	for cores, want := range map[int]Count{0: 1, 1: 1, 7: 1, 8: 3, 16: 5, 24: 8, 64: 16, 1024: 16} {
		require.Equal(t, want, CountFor(cores), "%d cores", cores)
	}
}

func TestStripesAreSpreadEvenly(t *testing.T) {
	for count := Count(2); count <= Most; count++ {
		require.Zero(t, count.Of(Control))
		stripes := make([]int, count.Loops())
		for s := range Stripe(Stripes) {
			stripes[count.Of(s)]++
		}
		require.Zero(t, stripes[0], "the control loop holds no shard")
		for _, n := range stripes[1:] {
			require.InDelta(t, Stripes/int(count), n, 1)
		}
	}
}

func TestOneLaneIsTheControlLoop(t *testing.T) {
	for _, count := range []Count{0, 1} {
		require.Equal(t, 1, count.Loops())
		for s := range Control + 1 {
			require.Zero(t, count.Of(s))
		}
	}
}
