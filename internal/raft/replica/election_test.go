package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatNoticesMostSyncsLateIsNotTakenForSlow(t *testing.T) {
	h := new(Host)
	var proven []time.Duration
	for i := range 100 {
		took := 90 * time.Millisecond
		if i%8 == 0 {
			took = time.Millisecond
		}
		h.disk.recent.add(took)
		proven = append(proven, h.provenSyncTime())
		h.disk.recent.endTick()
	}
	require.Contains(t, proven[90:], time.Millisecond)
}

func TestAFewSlowSyncsDoNotMoveTheSyncTime(t *testing.T) {
	var m recentSyncs
	for _, millis := range []time.Duration{1, 1, 1, 1, 1, 1, 900, 900, 900} {
		m.add(millis * time.Millisecond)
		require.Equal(t, time.Millisecond, m.median)
	}
	m.add(60 * time.Millisecond)
	require.Equal(t, 60*time.Millisecond, m.median)
}
