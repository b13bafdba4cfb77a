package mesh

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// overtakingRig has node 1 send a large frame to node 3, by its first path alone, once that has had some trouble.
func overtakingRig(trouble func(relay *node)) (r *rig, from, to *node, large string) {
	r = ringRig(4)
	from = r.nodes[1]
	to = r.nodes[3]
	r.count(from, to, time.Second)
	to.got = nil
	trouble(r.nodes[from.pathsTo(to.Self).first[0]])
	large = strings.Repeat("x", largestCopied)
	from.say(to.Self, Batched, large)
	r.Advance(10 * time.Millisecond)
	return r, from, to, large
}

func TestAFrameThatOvertakesAnotherWaitsForIt(t *testing.T) {
	for _, priority := range []Priority{Batched, Immediate} {
		r, from, to, large := overtakingRig(func(relay *node) { relay.slowness = overtakenWithin / 3 })
		from.say(to.Self, priority, "small")
		r.Advance(overtakenWithin * 3 / 4)
		require.Equal(t, []string{large, "small"}, to.got)
		r.Advance(time.Second)
		require.Len(t, to.got, 2)
		require.False(t, from.LostSince(to.Self, tick) || to.LostSince(from.Self, tick))
		require.Zero(t, to.earlyBytes)
	}
}

func TestAFrameWaitsOnlyBrieflyForOneThatIsLost(t *testing.T) {
	r, from, to, _ := overtakingRig(func(relay *node) { relay.mute = true })
	from.say(to.Self, Batched, "small")
	r.Advance(overtakenWithin + 15*time.Millisecond)
	require.Equal(t, []string{"small"}, to.got)
	require.True(t, to.LostSince(from.Self, tick))
	require.Zero(t, to.earlyBytes)
}

func TestOnlySoManyFramesWaitForTheirTurn(t *testing.T) {
	for frames, size := range map[int]int{maxEarlyFrames + 1: 0, 8: maxEarlyBytes / 8} {
		r, from, to, _ := overtakingRig(func(relay *node) { relay.mute = true })
		var said []string
		for i := range frames {
			said = append(said, strconv.Itoa(i)+strings.Repeat("x", size))
			from.say(to.Self, Immediate, said[i])
			r.Advance(0)
		}
		r.Advance(r.delay)
		require.Equal(t, said, to.got)
	}
}
