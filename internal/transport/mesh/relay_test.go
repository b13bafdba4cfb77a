package mesh

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// relayingRig has nodes 1 and 3 reach each other by way of node 2.
func relayingRig() (r *rig, from, relay, to *node) {
	r = newRig(time.Millisecond)
	r.nodes[1].RelayFrom = 0
	r.nodes[3].RelayFrom = 0
	return r, r.nodes[1], r.nodes[2], r.nodes[3]
}

// count has two nodes send each other numbers, and returns those.
func (r *rig) count(a, b *node, d time.Duration) (said []string) {
	for end := r.Now() + d; r.Now() < end; r.Advance(3 * time.Millisecond) {
		said = append(said, strconv.Itoa(len(said)))
		a.say(b.Self, Batched, said[len(said)-1])
		b.say(a.Self, Batched, said[len(said)-1])
	}
	r.Advance(tick / 2)
	return said
}

func TestARelayPassesFramesOnInOrderAndUnread(t *testing.T) {
	r, from, relay, to := relayingRig()
	said := r.count(from, to, time.Second)
	require.Equal(t, said, to.got)
	require.Equal(t, said, from.got)
	require.Empty(t, relay.got)
	for _, frame := range from.sent {
		h, _ := parseHeader(frame)
		require.Equal(t, relay.Self, h.to)
	}
	require.False(t, from.LostSince(to.Self, tick))
}

func TestADeadRelayIsGoneAroundBeforeThePeerIsBlamed(t *testing.T) {
	r, from, relay, to := relayingRig()
	r.count(from, to, time.Second)
	relay.mute = true
	died := from.Now()
	for range 100 {
		r.count(from, to, tick/2)
		require.False(t, from.Suspect(to.Self) || to.Suspect(from.Self))
	}
	require.True(t, from.LostSince(to.Self, died), "calls must be sent again")
	to.got = nil
	require.Equal(t, r.count(from, to, 2*directFor), to.got, "it is not tried again while it is dead")

	relay.mute = false
	before := relay.Relayed()
	r.count(from, to, 2*directFor)
	require.Greater(t, relay.Relayed(), before+100)
}

func TestImmediateMessagesAreNotRelayed(t *testing.T) {
	r, from, relay, to := relayingRig()
	from.say(to.Self, Immediate, "vote")
	r.Advance(tick)
	from.say(to.Self, Batched, "call")
	r.Advance(tick)
	require.Equal(t, []string{"vote", "call"}, to.got)
	require.Zero(t, relay.Relayed())
}

func TestAHintBringsAFlushForwardButNotTwiceInHalfAnInterval(t *testing.T) {
	r := newRig(0)
	a := r.nodes[1]
	r.Advance(tick / 2)
	a.say(2, Batched, "one")
	r.Advance(time.Millisecond)
	a.say(2, Batched, "two")
	a.FlushHint()
	require.Len(t, a.sent, 2)
	a.say(2, Batched, "three")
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
	relay.Address = func(node uint64) string { return map[uint64]string{1: "1", 3: "1"}[node] }
	to.got = nil
	from.say(to.Self, Batched, "lost")
	r.Advance(6 * tick)
	from.say(to.Self, Batched, "again")
	r.Advance(tick)
	require.Equal(t, []string{"again"}, to.got)
}
