package shardhost

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClocksAreTrustedUnlessARoundTripShowsThatTheyDiffer(t *testing.T) {
	for name, c := range map[string]struct {
		readings               [][2]int64
		outward, inward, doubt int64
	}{
		"a slow link":        {[][2]int64{{-400, 300}}, 0, 0, 300},
		"the best of two":    {[][2]int64{{-400, 3}, {-2, 300}}, 0, 0, 3},
		"ahead":              {[][2]int64{{990, 1020}}, 990, 1020, 0},
		"behind":             {[][2]int64{{-1020, -990}}, -1020, -990, 0},
		"ahead, then mended": {[][2]int64{{990, 1020}, {-5, 5}}, 0, 0, 5},
	} {
		t.Run(name, func(t *testing.T) {
			var clock clockOffset
			for _, r := range c.readings {
				clock.measure(r[0], r[1])
			}
			inward, doubt := clock.inward()
			require.Equal(t, []int64{c.outward, c.inward, c.doubt}, []int64{*clock.outward(), inward, doubt})
		})
	}
}
