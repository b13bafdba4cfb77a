package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOrdinaryLabelsFollowThePathThatWinsTheRaces(t *testing.T) {
	// The neighbours of a relay that is slower still go round it.
	for _, slowness := range []time.Duration{raceMargin, lateAfter / 4} {
		r := ringRig(8)
		from := r.nodes[1]
		to := r.nodes[5]
		paths := from.currentRoutes().to(to.Self)
		talk := func(d time.Duration) {
			for end := r.Now() + d; r.Now() < end; r.Advance(tick / 2) {
				from.call(to.Self, Urgent, "leg")
				to.SendTo(from.Self, ToLane(0), Reply, Urgent, text("shortcut"))
			}
		}
		// wayOf returns the last relay of a label.
		wayOf := func(priority Priority) uint64 {
			r.Advance(3 * time.Second)
			onFirst := &r.nodes[paths.first[2]].passedOn.kinds[Gossip].messages
			before := onFirst.Load()
			from.Mesh.Send(to.Self, Gossip, priority, text("ordinary"))
			r.Advance(3 * time.Second)
			if onFirst.Load() > before {
				return paths.first[2]
			}
			return paths.second[2]
		}
		talk(time.Second)
		require.False(t, from.contact(to.Self).races.takesSecond.Load(), slowness)

		relay := r.nodes[paths.first[1]]
		relay.slowness = slowness
		talk(2 * tick)
		for range 20 {
			require.True(t, from.contact(to.Self).races.takesSecond.Load(), slowness)
			talk(tick)
		}
		require.Equal(t, paths.second[2], wayOf(Batched), slowness)

		relay.slowness = 0
		talk(time.Second)
		require.Equal(t, paths.first[2], wayOf(Batched), slowness)
		require.Equal(t, paths.second[2], wayOf(OtherPath), slowness)
	}
}

func TestTheSecondPathMustWinClearly(t *testing.T) {
	var r races
	now := time.Second
	run := func(number raceEntry, lead time.Duration) bool {
		r.finish(number<<1|onSecondPath, false, now)
		now += lead
		r.finish(number<<1, false, now)
		now += time.Second
		return r.prefersSecond(now)
	}
	require.False(t, run(1<<15-1, raceMargin))
	require.True(t, run(0, raceMargin+1), "the numbers wrap round")
	require.True(t, run(1<<15-5, 0), "an old race does not count")
	require.False(t, run(20_000, 0), "the sender has restarted")
	r.finish(20_001<<1|onSecondPath, false, now)
	require.True(t, r.prefersSecond(now+raceMargin+1), "the first copy is lost")
}

func TestPathsAvoidADistantNodeThatIsSilent(t *testing.T) {
	r := ringRig(8)
	from := r.nodes[1]
	r.nodes[3].mute = true
	from.call(3, Batched, "lost")
	require.Equal(t, path{2, 3, 4}, from.currentRoutes().to(4).first)
	r.Advance(silentAfter + stalePathsFor)
	require.Equal(t, pathPair{path{8, 7, 6, 5, 4}, path{2, 3, 4}}, from.currentRoutes().to(4))
}
