package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// meshRig returns a ring whose nodes answer calls, and a function that has each of them call all the others.
func meshRig(delay time.Duration) (r *rig, talk func(time.Duration)) {
	r = ringRig(8)
	r.delay = delay
	for _, n := range r.nodes[1:] {
		n.HandleBytes(Call, func(caller uint64, _ []byte) { n.SendTo(caller, ToLane(0), Reply, Batched, text("reply")) })
	}
	return r, func(d time.Duration) {
		for end := r.Now() + d; r.Now() < end; r.Advance(tick / 2) {
			for _, from := range r.nodes[1:] {
				for _, to := range r.nodes[1:] {
					from.call(to.Self, Batched, "call")
				}
			}
		}
	}
}

func TestARelayIsSlowOnlyBesideTheOthers(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		r, talk := meshRig(delay)
		from := r.nodes[1]
		talk(3 * time.Second)
		require.Empty(t, from.states, delay)
		require.Equal(t, path{2, 3, 4}, from.currentRoutes().to(4), delay)

		r.nodes[3].slowness = 4*delay + 15*time.Millisecond
		talk(4 * time.Second)
		require.Equal(t, path{8, 7, 6, 5, 4}, from.currentRoutes().to(4), delay)

		r.nodes[3].slowness = 0
		talk(avoidRelayFor + 4*time.Second)
		require.Equal(t, path{2, 3, 4}, from.currentRoutes().to(4), delay)
	}
}

func TestAnOverlayThatIsSlowEverywhereCausesNoPingsOrBypasses(t *testing.T) {
	r, talk := meshRig(time.Millisecond)
	for ; r.delay < 70*time.Millisecond; r.delay += 5 * time.Millisecond {
		talk(time.Second)
	}
	talk(3 * time.Second)
	r.Advance(7 * tick)
	from := r.nodes[1]
	pings := from.traffic.kinds[relayedHeader].messages.Load()
	from.call(4, Batched, "call")
	for range 10 {
		r.Advance(tick)
		require.Zero(t, from.Unanswered(4))
	}
	require.Equal(t, pings, from.traffic.kinds[relayedHeader].messages.Load())
	require.Equal(t, map[uint64]bool{2: true, 8: true}, from.wroteTo)
}

func TestPathsAvoidADistantNodeThatIsSilent(t *testing.T) {
	r := ringRig(8)
	from := r.nodes[1]
	r.nodes[3].mute = true
	from.call(3, Batched, "lost")
	require.Equal(t, path{2, 3, 4}, from.currentRoutes().to(4))
	r.Advance(silentAfter + stalePathsFor)
	require.Equal(t, path{8, 7, 6, 5, 4}, from.currentRoutes().to(4))
}
