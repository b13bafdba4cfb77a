package mesh

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
)

// The rig's groups have the ids of their stripes.
var someStripes = []lane.Stripe{0, 1, 2, 3, 4, 5, lane.Control}

// beat has each stripe's replica on one node send its stripe's number to that on another.
func beat(from, to *node) {
	for _, s := range someStripes {
		from.in(s).SendBytes(to.Self, uint64(s), Raft, Immediate, func(frame []byte) []byte { return strconv.AppendInt(frame, int64(s), 10) })
	}
}

func (r *rig) beatFor(d time.Duration, from, to *node) {
	for end := r.Now() + d; r.Now() < end; r.Advance(tick) {
		beat(from, to)
	}
}

// requireRightLanes checks that each message has reached the lane of the stripe with whose number it begins.
func requireRightLanes(t *testing.T, n *node) {
	t.Helper()
	for id, got := range n.gotIn {
		for _, message := range got {
			number, _, _ := strings.Cut(message, " ")
			stripe, _ := strconv.Atoi(number)
			require.EqualValues(t, n.Lanes.Of(lane.Stripe(stripe)), id, "stripe %d", stripe)
		}
	}
}

func eachPairOfCounts(t *testing.T, test func(t *testing.T, ours, theirs lane.Count)) {
	for ours := lane.Count(1); ours <= 3; ours++ {
		for theirs := lane.Count(1); theirs <= 3; theirs++ {
			t.Run(fmt.Sprint(ours, " to ", theirs), func(t *testing.T) { test(t, ours, theirs) })
		}
	}
}

func TestAReplicasMessagesReachOnlyTheLaneOfItsGroup(t *testing.T) {
	eachPairOfCounts(t, func(t *testing.T, ours, theirs lane.Count) {
		r := newRig(time.Millisecond).withLanes(ours, theirs)
		from := r.nodes[1]
		for _, count := range []lane.Count{theirs, 1 + theirs%3, theirs} {
			r.counts[2] = count
			r.boot(2)
			to := r.nodes[2]
			beat(from, to)
			r.Advance(5 * r.delay)
			requireRightLanes(t, to)
			to.got = nil
			r.beatFor(2*time.Second, from, to)
			requireRightLanes(t, to)
			require.Len(t, to.got, 20*len(someStripes), "one round trip has told the sender of the lanes")
			for _, m := range from.lanes {
				require.False(t, m.Suspect(to.Self))
			}
			for _, s := range someStripes {
				require.Equal(t, 2*r.delay, from.in(s).Delay(to.Self))
			}
		}
	})
}

func TestWhatIsQueuedForOtherLanesThanANodeHasIsDropped(t *testing.T) {
	r := newRig(time.Millisecond).withLanes(1, 3)
	from := r.nodes[1]
	r.nodes[2].say(from.Self, Immediate, "from three lanes")
	from.say(2, Piggyback, "0")
	r.Advance(3 * tick)
	requireRightLanes(t, r.nodes[2])
	require.True(t, from.LostSince(2, 0))
}

func TestEqualNodesHaveOneConnectionForEachLaneAndItTakesTheirCallsAlong(t *testing.T) {
	r := newRig(time.Millisecond).withLanes(3, 3)
	from := r.nodes[1]
	r.beatFor(time.Second, from, r.nodes[2])
	clear(from.channels)
	for s := range lane.Stripe(6) {
		from.in(s).SendTo(2, ToStripe(s), Call, Batched, text(fmt.Sprint(s, " call")))
	}
	r.Advance(tick / 2)
	requireRightLanes(t, r.nodes[2])
	require.Equal(t, map[lane.Channel]int{{Local: 1, Remote: 1}: 1, {Local: 2, Remote: 2}: 1, {Local: 3, Remote: 3}: 1}, from.channels)
}

func TestCallsOfAnySizeReachTheirLaneWithoutASharedGroup(t *testing.T) {
	eachPairOfCounts(t, func(t *testing.T, ours, theirs lane.Count) {
		for _, directPeers := range []int{0, 20} {
			r, _, _, _ := relayingRig()
			r.withLanes(ours, 2, theirs)
			from := r.nodes[1]
			to := r.nodes[3]
			from.DirectPeers = directPeers
			for _, size := range []int{0, largestRelayed, LargeMessage} {
				to.got = nil
				for _, s := range someStripes {
					from.in(s).SendTo(to.Self, ToStripe(s), Call, Batched, text(fmt.Sprint(s, " ", strings.Repeat("x", size))))
				}
				r.Advance(2 * tick)
				require.Len(t, to.got, len(someStripes), "%d bytes", size)
				requireRightLanes(t, to)
			}
			to.got = nil
			for id := range lane.ID(lane.Most) {
				from.in(0).SendTo(to.Self, ToLane(id), Reply, Batched, text("reply"))
			}
			r.Advance(tick)
			require.Len(t, to.got, theirs.Loops(), "replies to lanes that it no longer has are dropped")
		}
	})
}

// callFromAllLanes has each node call each other from six stripes, every few milliseconds.
func (r *rig) callFromAllLanes(d time.Duration) {
	for end := r.Now() + d; r.Now() < end; {
		for s := range lane.Stripe(6) {
			for _, from := range r.nodes[1:] {
				for _, to := range r.nodes[1:] {
					from.in(s).SendTo(to.Self, ToStripe(s), Call, Batched, text(strconv.Itoa(int(s))))
					from.in(s).SendTo(to.Self, ToStripe(s), Reply, Batched, text(strconv.Itoa(int(s))))
				}
			}
			r.Advance(700 * time.Microsecond)
		}
	}
}

func TestLanesAddNoFramesBetweenNodesThatShareNoGroup(t *testing.T) {
	for _, directPeers := range []int{0, 20} {
		framesWith := func(count lane.Count) int {
			r := ringRig(7).withLanes(slices.Repeat([]lane.Count{count}, 7)...)
			for _, n := range r.nodes[1:] {
				n.DirectPeers = directPeers
			}
			r.callFromAllLanes(time.Second)
			require.Len(t, r.nodes[1].channels, 1)
			requireRightLanes(t, r.nodes[1])
			return r.nodes[1].channels[lane.Trunk]
		}
		require.InEpsilon(t, framesWith(1), framesWith(3), 0.05)
	}
}

func TestANodeWithManyCoresFlushesItsTrunksTwiceAsOften(t *testing.T) {
	framesWith := func(cores int) int {
		r := ringRig(7).withLanes(slices.Repeat([]lane.Count{3}, 7)...)
		for _, n := range r.nodes[1:] {
			n.DirectPeers = 20
			n.cores = cores
		}
		r.callFromAllLanes(time.Second)
		return r.nodes[1].channels[lane.Trunk]
	}
	require.InEpsilon(t, 2*framesWith(manyCores-1), framesWith(manyCores), 0.1)
	require.Equal(t, framesWith(manyCores), framesWith(64))
}

func TestTheControlLoopRunsNoTaskForALabel(t *testing.T) {
	tasksWith := func(labels int) (ofSender, ofRelay int) {
		r, _, _, _ := relayingRig()
		r.withLanes(3, 3, 3)
		for range 100 {
			for range labels {
				r.nodes[1].in(0).SendTo(3, ToStripe(0), Call, Batched, text("0"))
			}
			r.Advance(10 * time.Millisecond)
		}
		r.Advance(tick)
		require.Len(t, r.nodes[3].got, 100*labels)
		return r.nodes[1].tasks[0], r.nodes[2].tasks[0]
	}
	sender, relay := tasksWith(1)
	busySender, busyRelay := tasksWith(100)
	require.Equal(t, []int{sender, relay}, []int{busySender, busyRelay})
}

func TestEveryLaneSuspectsADistantNodeThatOneOfThemHasCalled(t *testing.T) {
	r, _, _, _ := relayingRig()
	r.withLanes(3, 1, 2)
	from := r.nodes[1]
	to := r.nodes[3]
	suspects := func() (count int) {
		for _, m := range from.lanes {
			if m.Suspect(to.Self) {
				count++
			}
		}
		return count
	}
	from.in(1).SendTo(to.Self, ToStripe(1), Call, Batched, text("its reply is held"))
	for range 30 {
		r.Advance(tick)
		require.Zero(t, suspects())
	}
	to.deaf = true
	from.in(1).SendTo(to.Self, ToStripe(1), Call, Batched, text("lost"))
	r.Advance(suspectAfter - tick/2)
	require.Zero(t, suspects())
	r.Advance(tick)
	require.Equal(t, len(from.lanes), suspects())

	lostAt := from.Now()
	r.boot(to.Self)
	r.Advance(2 * pingEvery)
	require.Zero(t, suspects())
	require.True(t, from.in(2).LostSince(to.Self, lostAt), "it has restarted")
}

func TestAStalledLaneIsSuspectOnlyToThoseThatShareItsGroups(t *testing.T) {
	for _, stalled := range []lane.Stripe{1, lane.Control} {
		r := newRig(time.Millisecond).withLanes(3, 3)
		from := r.nodes[1]
		to := r.nodes[2]
		r.beatFor(time.Second, from, to)
		resume := to.stall(to.Lanes.Of(stalled))
		r.beatFor(time.Second, from, to)
		for _, s := range []lane.Stripe{0, 1, 2, lane.Control} {
			require.Equal(t, s == stalled, from.in(s).Suspect(to.Self))
		}
		resume()
		r.beatFor(3*tick, from, to)
		require.False(t, from.in(stalled).Suspect(to.Self))
	}
}

func TestEveryLaneIsToldOfARefusedConnectionAndOfAStuckLog(t *testing.T) {
	r := newRig(time.Millisecond).withLanes(2, 3)
	from := r.nodes[1]
	to := r.nodes[2]
	told := 0
	for _, m := range from.lanes {
		m.HandleGone(func(uint64) { told++ })
	}
	to.lanes[2].SetStuck(true)
	to.lanes[3].SetStuck(false)
	r.beatFor(time.Second, from, to)
	to.mute = true
	from.Refused("2")
	r.Advance(0)
	require.Equal(t, len(from.lanes), told)
	for _, m := range from.lanes {
		require.True(t, m.Stuck(to.Self))
	}
}

func TestARelayThatCannotFlushKeepsOnlySoMuch(t *testing.T) {
	const size = 8 << 10
	r, from, relay, to := relayingRig()
	relay.stall(0)
	for range 2 * roomForTransit / size {
		from.call(to.Self, Batched, strings.Repeat("x", size))
		r.Advance(20 * time.Microsecond)
	}
	r.Advance(tick / 2)
	require.InDelta(t, roomForTransit, len(relay.contact(to.Self).trunk.labels), 2*size)
}
