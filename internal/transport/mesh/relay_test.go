package mesh

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// ringRig returns nodes that relay round a ring.
func ringRig(size int) *rig {
	r := rigOf(size, time.Millisecond)
	for i := range size {
		(*r.overlay)[uint64(i+1)] = []uint64{uint64((i+1)%size + 1), uint64((i+size-1)%size + 1)}
		r.nodes[i+1].DirectPeers = 0
	}
	return r
}

// relayingRig has nodes 1 and 3 reach each other by way of node 2 only.
func relayingRig() (r *rig, from, relay, to *node) {
	r = ringRig(3)
	*r.overlay = graph{1: {2}, 2: {1, 3}, 3: {2}}
	return r, r.nodes[1], r.nodes[2], r.nodes[3]
}

// count has two nodes send each other numbers, and returns those.
func (r *rig) count(a, b *node, d time.Duration) (said []string) {
	for end := r.Now() + d; r.Now() < end; r.Advance(3 * time.Millisecond) {
		said = append(said, strconv.Itoa(len(said)))
		a.call(b.Self, Batched, said[len(said)-1])
		b.call(a.Self, Batched, said[len(said)-1])
	}
	r.Advance(tick / 2)
	return said
}

func TestARelayPassesLabelsOnInOrderAndUnread(t *testing.T) {
	r, from, relay, to := relayingRig()
	said := r.count(from, to, time.Second)
	require.Equal(t, said, to.got)
	require.Equal(t, said, from.got)
	require.Empty(t, relay.got)
	require.Equal(t, map[uint64]bool{relay.Self: true}, from.wroteTo)
	require.False(t, from.LostSince(to.Self, 4*tick))
}

func TestADeadRelayIsGoneAroundBeforeThePeerIsBlamed(t *testing.T) {
	r, from, relay, to := relayingRig()
	r.count(from, to, time.Second)
	relay.mute = true
	for range 100 {
		r.count(from, to, tick/2)
		require.False(t, from.Suspect(to.Self) || to.Suspect(from.Self))
	}
	to.got = nil
	require.Equal(t, r.count(from, to, 2*directFor), to.got, "it is not tried again while it is dead")

	relay.mute = false
	before := relay.Relayed()
	r.count(from, to, 2*directFor)
	require.Greater(t, relay.Relayed(), before+100)
}

func TestABypassTakesAtMostOnePacketInEachBatchInterval(t *testing.T) {
	r, from, _, to := relayingRig()
	r.count(from, to, time.Second)
	from.bypass(from.trunkTo(to.Self), from.Now())
	from.sent = nil
	to.got = nil
	said := r.count(from, to, time.Second)
	require.ElementsMatch(t, said, to.got)
	require.True(t, from.wroteTo[to.Self])
	require.Less(t, len(from.sent), int(time.Second/from.Mesh.BatchInterval())*6/5)
}

func TestEveryNodeOfARandomGraphHasAPath(t *testing.T) {
	const size = 400
	r := ringRig(size)
	r.addRings(rand.New(rand.NewPCG(1, 2)), 2)
	from := r.nodes[1]
	for id := uint64(2); id <= size; id++ {
		way := from.currentRoutes().to(id)
		require.Equal(t, id, way.destination())
		require.Equal(t, from.isLink(id), len(way) == 1)
		require.LessOrEqual(t, len(way), 5)
		for i, node := range way {
			require.Contains(t, r.overlay.Links(append(path{from.Self}, way...)[i]), node)
		}
	}
}

func TestImmediateMessagesAreNotRelayed(t *testing.T) {
	r, from, relay, to := relayingRig()
	from.say(to.Self, Immediate, "vote")
	r.Advance(tick)
	from.call(to.Self, Batched, "call")
	r.Advance(tick)
	require.Equal(t, []string{"vote", "call"}, to.got)
	require.Zero(t, relay.Relayed())
}

func TestAHintBringsAFlushForwardButNotTwiceInHalfAnInterval(t *testing.T) {
	r := newRig(0)
	a := r.nodes[1]
	r.Advance(tick / 2)
	for range 2 {
		a.call(2, Batched, "on credit")
		r.Advance(0)
	}
	a.sent = a.sent[1:]
	a.call(2, Batched, "two")
	r.Advance(time.Millisecond)
	require.Len(t, a.sent, 1)
	a.FlushHint()
	require.Len(t, a.sent, 2)
	a.call(2, Batched, "three")
	a.FlushHint()
	r.Advance(a.BatchInterval())
	require.Len(t, a.sent, 2, "the next hint may be a little late")
	r.Advance(a.BatchInterval() / 2)
	require.Len(t, a.sent, 3)
}

// With so little to say, a ping is answered before the sender has missed its echo.
func TestARelayThatOnlyLosesFramesIsGoneAroundToo(t *testing.T) {
	r, from, relay, to := relayingRig()
	r.count(from, to, time.Second)
	relay.cutFrom = to.Self
	to.got = nil
	from.call(to.Self, Batched, "lost")
	r.Advance(6 * tick)
	from.call(to.Self, Batched, "again")
	r.Advance(tick)
	require.Equal(t, []string{"again"}, to.got)
}

func TestALastingCutBehindARelayNeverMakesThePeerSuspect(t *testing.T) {
	r, from, relay, to := relayingRig()
	r.count(from, to, time.Second)
	relay.cutFrom = to.Self
	to.cutFrom = relay.Self
	for end := r.Now() + 5*directFor; r.Now() < end; {
		r.count(from, to, tick/2)
		require.False(t, from.Suspect(to.Self) || to.Suspect(from.Self), "at %v", r.Now())
	}
}

// The ends may bypass the overlay once, before the relay has noticed.
func TestTheLastRelayGoesRoundItsBrokenLinkToTheReceiver(t *testing.T) {
	r := ringRig(5)
	*r.overlay = graph{1: {2, 4}, 2: {1, 3, 5}, 3: {2, 4, 5}, 4: {1, 3}, 5: {2, 3}}
	from := r.nodes[1]
	to := r.nodes[3]
	r.count(from, to, time.Second)
	r.nodes[2].cutFrom = to.Self
	r.count(from, to, 2*directFor)
	clear(from.wroteTo)
	to.got = nil
	said := r.count(from, to, 3*silentAfter)
	require.ElementsMatch(t, said, to.got)
	require.NotZero(t, r.nodes[5].Relayed())
	require.False(t, from.wroteTo[to.Self])
}

func TestLabelsDoNotCircleRoundADeadReceiver(t *testing.T) {
	r := ringRig(5)
	*r.overlay = graph{1: {2}, 2: {1, 3, 4, 5}, 3: {2, 4, 5}, 4: {2, 3, 5}, 5: {2, 3, 4}}
	r.nodes[3].deaf = true
	r.nodes[3].mute = true
	for _, n := range r.nodes[1:] {
		for i := range n.bypasses {
			n.bypasses[i].until = time.Hour
		}
		n.call(3, Batched, "lost")
	}
	r.Advance(time.Second)
	r.nodes[1].call(3, Batched, "lost")
	r.Advance(tick)
	var hops uint64
	for _, n := range r.nodes[1:] {
		hops += n.passedOn.kinds[Call].messages.Load()
	}
	require.EqualValues(t, 1+2, hops)
}

func TestADeadProcessIsReportedByItsLastRelay(t *testing.T) {
	r, from, relay, to := relayingRig()
	r.count(from, to, time.Second)
	to.deaf = true
	to.mute = true
	r.Advance(tick)
	relay.Refused("3")
	from.call(to.Self, Batched, "lost")
	r.Advance(tick / 2)
	require.True(t, from.wroteTo[to.Self], "it tries for itself")
	from.Refused("3")
	r.Advance(0)
	require.True(t, from.Suspect(to.Self))
}

func TestRepliesSpareThePings(t *testing.T) {
	r, from, _, to := relayingRig()
	to.HandleBytes(Call, func(caller uint64, _ []byte) { to.SendTo(caller, ToLane(0), Reply, Batched, text("reply")) })
	for range 20 {
		from.call(to.Self, Batched, "call")
		r.Advance(3 * tick)
	}
	require.Len(t, from.got, 20)
	require.Zero(t, from.traffic.kinds[relayedHeader].messages.Load()+to.traffic.kinds[relayedHeader].messages.Load())
}

func TestABrokenDirectConnectionIsLeftAgainAfterOneBypass(t *testing.T) {
	r, from, relay, to := relayingRig()
	from.cutFrom = to.Self
	to.cutFrom = from.Self
	r.count(from, to, time.Second)
	relay.mute = true
	r.count(from, to, 2*bypassAfter)
	relay.mute = false
	r.count(from, to, 2*directFor)
	to.got = nil
	require.Equal(t, r.count(from, to, 3*directFor), to.got)
}

func TestAFrameCrossesSeveralRelaysAndSoDoItsEchoes(t *testing.T) {
	r := ringRig(9)
	from := r.nodes[1]
	to := r.nodes[5]
	for range 10 {
		from.call(to.Self, Batched, "one way")
		r.Advance(4 * tick)
	}
	require.Len(t, to.got, 10)
	require.Equal(t, map[uint64]bool{2: true}, from.wroteTo)
	require.Equal(t, map[uint64]bool{4: true}, to.wroteTo)
}

func TestARelayFindsAWayRoundADeadOneThatTheEndsDoNotKnowOf(t *testing.T) {
	r := ringRig(12)
	*r.overlay = graph{1: {2}, 2: {1, 3, 6}, 3: {2, 4}, 4: {3, 5, 7}, 5: {4}, 6: {2, 7}, 7: {6, 4}}
	from := r.nodes[1]
	to := r.nodes[5]
	r.count(from, to, time.Second)
	require.Zero(t, r.nodes[6].Relayed())

	r.nodes[3].mute = true
	r.count(from, to, 3*directFor)
	clear(from.wroteTo)
	to.got = nil
	require.Equal(t, r.count(from, to, 2*directFor), to.got)
	require.Equal(t, map[uint64]bool{2: true}, from.wroteTo)

	r.nodes[3].mute = false
	r.count(from, to, time.Second)
	before := r.nodes[6].Relayed()
	r.count(from, to, time.Second)
	require.Equal(t, before, r.nodes[6].Relayed(), "the short way is used again")
}

func TestLateEchoesFromEveryoneOpenOnlyAFewConnections(t *testing.T) {
	const size = 4 * maxBypasses
	r := ringRig(size)
	*r.overlay = graph{1: {2}}
	for id := uint64(1); id <= size; id++ {
		(*r.overlay)[2] = append((*r.overlay)[2], id)
		if id > 2 {
			(*r.overlay)[id] = []uint64{2}
			r.nodes[id].slowness = bypassAfter
		}
	}
	from := r.nodes[1]
	for end := r.Now() + 5*directFor; r.Now() < end; r.Advance(tick / 2) {
		for id := uint64(2); id <= size; id++ {
			from.call(id, Batched, "call")
		}
	}
	require.Len(t, from.wroteTo, 1+maxBypasses)
}

func TestANodeWhoseLinksAreAllSilentWritesDirectly(t *testing.T) {
	const size = 4 * maxBypasses
	r := ringRig(size)
	r.nodes[2].deaf = true
	r.nodes[size].deaf = true
	from := r.nodes[1]
	for range 3 * silentAfter / tick {
		for id := uint64(2); id <= size; id++ {
			from.call(id, Batched, "call")
		}
		r.Advance(tick)
	}
	for id := uint64(3); id < size; id++ {
		require.NotEmpty(t, r.nodes[id].got, "node %d", id)
	}
}

func TestOnlyANodeWithManyActivePeersRelays(t *testing.T) {
	r := ringRig(9)
	from := r.nodes[1]
	from.DirectPeers = 4
	sayTo := func(peers ...uint64) map[uint64]bool {
		r.Advance(2 * activeFor)
		for range 2 { // The first calls go directly in any case.
			clear(from.wroteTo)
			for _, id := range peers {
				from.call(id, Batched, "call")
			}
			r.Advance(tick / 4)
		}
		return from.wroteTo
	}
	require.Equal(t, map[uint64]bool{4: true, 5: true}, sayTo(4, 5))
	require.Equal(t, map[uint64]bool{2: true, 9: true}, sayTo(3, 4, 5, 6, 7))
	require.Equal(t, map[uint64]bool{4: true, 5: true}, sayTo(4, 5))
}

func TestASlowNodeKnowsItsLagAndRelaysNothing(t *testing.T) {
	r := ringRig(7)
	*r.overlay = graph{1: {2, 3, 5, 6, 7}, 2: {1, 4}, 3: {1, 4}, 4: {2, 3}, 5: {1}, 6: {1}, 7: {1}}
	from := r.nodes[1]
	slow := r.nodes[2]
	slow.slowness = 10 * time.Millisecond
	talk := func() {
		for range 300 {
			for id := uint64(2); id <= 7; id++ {
				from.call(id, Batched, "call")
				r.nodes[id].call(1, Batched, "call")
			}
			r.Advance(10 * time.Millisecond)
		}
	}
	talk()
	require.Equal(t, 2*time.Millisecond, from.Delay(3))
	require.Equal(t, 22*time.Millisecond, slow.Delay(1))
	require.Equal(t, path{3, 4}, from.currentRoutes().to(4))
}

func TestAFrameIsNotPassedBackAndForthInFrontOfSlowRelays(t *testing.T) {
	r := ringRig(6)
	*r.overlay = graph{1: {2}, 2: {1, 3, 4}, 3: {2, 5}, 4: {2, 6}, 5: {3, 6}, 6: {4, 5}}
	r.nodes[1].call(6, Batched, "first")
	r.nodes[2].call(3, Batched, "hello")
	r.nodes[3].call(5, Batched, "hello")
	r.Advance(4 * tick)
	r.nodes[2].trunkTo(4).slowUntil = time.Hour
	r.nodes[3].trunkTo(5).slowUntil = time.Hour
	r.Advance(tick)
	r.nodes[1].call(6, Batched, "second")
	r.Advance(tick)
	require.Equal(t, []string{"first", "second"}, r.nodes[6].got)
}

func TestADistantProcessThatHasLongBeenDeadIsPingedLessOften(t *testing.T) {
	const rounds = 5
	r, from, _, to := relayingRig()
	r.count(from, to, time.Second)
	to.deaf = true
	to.mute = true
	from.call(to.Self, Batched, "hello")
	r.Advance(tick)
	from.Refused("3")
	r.Advance(longDead)
	pings := 0
	for range rounds * pingDeadEvery / tick {
		before := from.trunkTo(to.Self).lastSent
		r.Advance(tick)
		if from.trunkTo(to.Self).lastSent != before {
			pings++
		}
	}
	require.Equal(t, rounds, pings)

	require.True(t, from.Suspect(to.Self))
	r.boot(to.Self)
	r.Advance(pingDeadEvery + 3*tick)
	require.False(t, from.Suspect(to.Self))
}
