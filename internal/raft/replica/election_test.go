package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func ticksUntilCampaign(e *election) int {
	for ticks := 1; ; ticks++ {
		if _, campaign := e.tickFollower(); campaign {
			return ticks
		}
	}
}

func TestWhenAFollowerCampaigns(t *testing.T) {
	for _, c := range []struct {
		name  string
		place int
		event func(*election)
		want  int
	}{
		{"the preferred member", 0, func(*election) {}, campaignTicks},
		{"the third member", 2, func(*election) {}, campaignTicks + 2},
		{"a leader that lost its quorum", 0, func(e *election) { e.onDeposed(false) }, 1},
		{"a leader that voted for another", 0, func(e *election) { e.onDeposed(true) }, ballotTicks},
		{"asked for its vote at the last moment", 0, func(e *election) {
			e.silence = campaignTicks - 1
			e.onBallot()
		}, ballotTicks},
	} {
		e := election{place: c.place}
		e.onLeaderHeard()
		c.event(&e)
		require.Equal(t, c.want, ticksUntilCampaign(&e), c.name)
	}
}

func TestADiskOnTheEdgeKeepsItsVerdict(t *testing.T) {
	const other, edge = 10 * time.Millisecond, 40 * time.Millisecond
	var c diskComparison
	slowAfter := func(ticks int, own time.Duration) bool {
		for range ticks {
			c.tick(own, own, other)
		}
		return c.slow
	}
	require.False(t, slowAfter(100, edge))
	require.False(t, slowAfter(slowerTicks-1, time.Second))
	require.False(t, slowAfter(1, other))
	require.True(t, slowAfter(slowerTicks, 60*time.Millisecond))
	require.True(t, slowAfter(100, edge))
	require.False(t, slowAfter(1, other))
}

func TestANodeThatNoticesMostSyncsLateIsNotTakenForSlow(t *testing.T) {
	h := new(Host)
	var c diskComparison
	for i := range 100 {
		took := 90 * time.Millisecond
		if i%8 == 0 {
			took = time.Millisecond
		}
		h.disk.recent.add(took)
		c.tick(h.provenSyncTime(), h.reportedSyncTime(), time.Millisecond)
		h.disk.recent.endTick()
		require.False(t, c.slow)
	}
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

func TestThePreferredReplicaReclaimsTheLeadOnlyAfterUnbrokenHealth(t *testing.T) {
	e := election{fit: true}
	for range 2 {
		require.False(t, e.tickReclaim(false))
		for range reclaimTicks - 1 {
			require.False(t, e.tickReclaim(true))
		}
	}
	require.True(t, e.tickReclaim(true))
}
