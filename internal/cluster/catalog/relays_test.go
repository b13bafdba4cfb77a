package catalog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelaysLeaveEveryNodeFewPeersAndAnEvenLoad(t *testing.T) {
	for _, size := range []int{2, 12, 24, 47, 48, 400} {
		m := new(Map)
		for i := range uint64(size) {
			m.ring = append(m.ring, 1+3*i)
		}
		load := map[uint64]int{}
		for _, from := range m.ring {
			peers := map[uint64]bool{}
			for _, to := range m.ring {
				if to == from {
					continue
				}
				relay := m.Relay(from, to)
				require.NotEqual(t, from, relay)
				peers[relay] = true
				if relay != to {
					require.Equal(t, to, m.Relay(relay, to), "the second hop is the last")
					load[relay]++
				}
			}
			require.LessOrEqual(t, float64(len(peers)), math.Ceil(math.Sqrt(float64(size))))
		}
		for relay, pairs := range load {
			require.Less(t, float64(pairs), 1.3*float64(size), "node %d of %d", relay, size)
		}
	}
}
