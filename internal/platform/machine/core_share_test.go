package machine

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestACoreShareFallsOnlyAfterTwoTrialsAndRisesAfterOne(t *testing.T) {
	meter := shareMeter{quota: 0.8, last: 1}
	var shares []float64
	for _, found := range []float64{0.01, 1, 0.1, 0.2, 0.1, 1} {
		share, _ := meter.note(found)
		shares = append(shares, share)
	}
	require.Equal(t, []float64{0.8, 0.8, 0.8, 0.2, 0.2, 0.8}, shares)
}

func TestAQuotaOfLessThanACoreIsItsShare(t *testing.T) {
	for limit, share := range map[string]float64{"25000 100000": 0.25, "250000 100000": 1, "max 100000": 1} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/pod/node\n")}, "sys/fs/cgroup/pod/cpu.max": {Data: []byte(limit)}}
		require.Equal(t, share, quotaShare(root, 1), limit)
	}
}
