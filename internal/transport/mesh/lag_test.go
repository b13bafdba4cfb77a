package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQueueIsNoDistanceUntilItHasLastedTheWholeWindow(t *testing.T) {
	const near, far = time.Millisecond, 70 * time.Millisecond
	var w windowedMin
	w.add(near, time.Second)
	for now := time.Second + tick; now < (1+distanceSeconds)*time.Second; now += tick {
		w.add(far, now)
		require.Equal(t, near, w.below(far, now))
	}
	require.Equal(t, far, w.below(2*far, (1+distanceSeconds)*time.Second))
	require.Equal(t, 2*far, w.below(2*far, time.Minute))
}
