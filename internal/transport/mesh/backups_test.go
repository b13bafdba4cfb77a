package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

func (n *Node) hearOfBoth(number uint64) {
	n.HearOfBackup(number)
	n.HearOfPoints(Points{Latest: number})
}

func (n *Node) lesserNumber() uint64 { return min(n.LatestBackup(), n.Points().Latest) }

// numbersAtCalls returns a list of what a node has heard of as each call is handled.
func numbersAtCalls(n *node) *[]uint64 {
	var numbers []uint64
	for _, m := range n.lanes {
		m.HandleBytes(Call, func(uint64, []byte) { numbers = append(numbers, m.lesserNumber()) })
	}
	return &numbers
}

func TestAnEffectBringsTheNumberOfItsBackupAcrossLanesAndRelays(t *testing.T) {
	r := ringRig(8).withLanes(3, 2, 1, 3)
	from := r.nodes[1]
	to := r.nodes[4]
	numbers := numbersAtCalls(to)
	// The receiver's control loop, to which the frames are addressed, must not be the one to raise them.
	to.stall(0)
	for number := range uint64(3) {
		from.in(lane.Stripe(number)).hearOfBoth(number + 1)
		from.in(0).SendTo(to.Self, ToStripe(1), Call, Batched, text("effect"))
		r.Advance(tick / 4)
	}
	require.Equal(t, []uint64{1, 2, 3}, *numbers)
}

// Another goroutine may act on a label as soon as it has been posted, or put into a buffer.
func TestAReaderRaisesTheNumbersBeforeItPostsOrPassesOnAnything(t *testing.T) {
	for _, receiver := range []uint64{2, 3} {
		r, from, relay, _ := relayingRig()
		from.hearOfBoth(7)
		from.mute = true
		from.call(receiver, Batched, "effect")
		r.Advance(tick / 2)
		checks := 0
		check := func() {
			checks++
			require.EqualValues(t, 7, relay.lesserNumber())
		}
		relay.onPost = check
		address := relay.Address
		relay.Address = func(node uint64) string {
			if node == 3 { // The reader looks for the next trunk.
				check()
			}
			return address(node)
		}
		relay.Receive(from.sent[0], func() {})
		require.EqualValues(t, receiver-1, checks)
	}
}

// A lane passes a barrier and sends its effect while the control loop is building a frame.
func TestAFrameHasTheNumbersOfALabelThatComesAtTheLastMoment(t *testing.T) {
	r := newRig(time.Millisecond).withLanes(3, 1)
	from := r.nodes[1]
	numbers := numbersAtCalls(r.nodes[2])
	from.onUptime = func() {
		from.onUptime = nil
		from.hearOfBoth(7)
		from.in(0).SendTo(2, ToStripe(0), Call, Batched, text("effect"))
	}
	from.sendFrame(from.trunkTo(2))
	r.Advance(tick / 2)
	require.Equal(t, []uint64{7}, *numbers)
}

func TestNothingIsTakenFromANodeThatWasGivenUp(t *testing.T) {
	givenUp := func() (r *rig, from, relay, to *node) {
		r, _, _, _ = relayingRig()
		r.withLanes(1, 1, 2)
		r.givenUp = 1
		return r, r.nodes[1], r.nodes[2], r.nodes[3]
	}
	t.Run("through a relay that has not heard of the order", func(t *testing.T) {
		r, from, _, to := givenUp()
		to.order = 5
		from.call(to.Self, Batched, "of another history")
		r.Advance(tick / 2)
		require.Empty(t, to.got)
		require.False(t, to.EverHeard(from.Self))
		require.Equal(t, []uint64{from.Self}, to.challenged)

		from.order = 5
		from.call(to.Self, Batched, "from an empty disk")
		r.Advance(tick / 2)
		require.Equal(t, []string{"from an empty disk"}, to.got)
	})
	t.Run("by a relay that has", func(t *testing.T) {
		r, from, relay, to := givenUp()
		relay.order = 5
		from.hearOfBoth(7)
		from.call(to.Self, Batched, "of another history")
		r.Advance(tick / 2)
		require.Empty(t, to.got)
		require.Zero(t, relay.LatestBackup())
		require.Equal(t, []uint64{from.Self}, relay.challenged)
	})
	t.Run("if the order comes while its frame waits for the lane", func(t *testing.T) {
		r, from, relay, _ := givenUp()
		resume := relay.stall(0)
		from.say(relay.Self, Immediate, "of another history")
		r.Advance(tick / 2)
		relay.order = 5
		resume()
		r.Advance(0)
		require.Empty(t, relay.got)
	})
}

// Labels carry no time, so each relay's next frame must.
func TestANewEraArrivesNoLaterThanItsEffects(t *testing.T) {
	r, _, _, _ := relayingRig()
	r.withLanes(1, 1, 2)
	from := r.nodes[1]
	relay := r.nodes[2]
	to := r.nodes[3]
	r.count(from, to, time.Second)
	r.savedTime = clock.Interval{Era: 2, Uptime: r.Uptime(), Low: time.Hour, High: time.Hour}
	r.boot(from.Self)
	from = r.nodes[1]
	from.DirectPeers = 0
	from.mute = true
	relay.say(from.Self, Immediate, "a frame to echo")
	r.Advance(2 * r.delay)
	from.mute = false

	var eras []uint64
	to.stall(0)
	// A lane may run its batch at any moment after the reader has decoded the label.
	to.in(0).HandleDecoded(Call, func([]byte) any { return to.Clock.Interval().Era }, func(_ uint64, _ []byte, era any) { eras = append(eras, era.(uint64)) })
	from.call(to.Self, Batched, "effect")
	r.Advance(tick / 4)
	require.Equal(t, []uint64{2}, eras)
}
