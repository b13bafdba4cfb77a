package mesh

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMessagesShareFramesAndKeepTheirOrder(t *testing.T) {
	r := newRig(0)
	a := r.nodes[1]
	b := r.nodes[2]
	a.say(2, Piggyback, "one")
	r.Advance(tick / 2)
	require.Empty(t, a.sent)
	a.say(2, Immediate, "two")
	a.say(2, Immediate, "")
	r.Advance(0)
	require.Equal(t, []string{"one", "two", ""}, b.got)

	for flush := range 2 {
		a.say(2, Batched, "quiet")
		r.Advance(0)
		require.Len(t, a.sent, 2+flush, "the first flushes wait for nothing")
	}
	a.say(2, Batched, "the rest of the credit")
	r.Advance(a.BatchInterval() / 2)
	require.Len(t, a.sent, 4)
	a.sent = a.sent[3:]
	a.say(2, Batched, "three")
	r.Advance(a.BatchInterval() - 1)
	a.say(2, Batched, "four")
	require.Len(t, a.sent, 1)
	r.Advance(1)
	require.Len(t, a.sent, 2)
	require.Len(t, b.got, 8)

	a.say(2, Piggyback, strings.Repeat("x", fullFrame/2))
	a.say(2, Piggyback, strings.Repeat("x", fullFrame/2))
	require.Len(t, a.sent, 3, "a full frame waits for nothing")
}

func TestAnIdleMeshIsSilent(t *testing.T) {
	r := newRig(time.Millisecond)
	r.nodes[1].say(2, Immediate, "hello")
	r.Advance(time.Minute)
	require.Len(t, r.nodes[1].sent, 1)
	require.Len(t, r.nodes[2].sent, 1, "an echo needs no echo")
	require.False(t, r.nodes[1].Suspect(2) || r.nodes[1].Suspect(3) || r.nodes[2].Suspect(1))
}

func TestAPeerIsSuspectWhileEitherDirectionIsCut(t *testing.T) {
	for name, cut := range map[string]func(*node) *bool{
		"it hears nothing": func(n *node) *bool { return &n.deaf },
		"it is not heard":  func(n *node) *bool { return &n.mute },
	} {
		r := newRig(time.Millisecond)
		r.chat(time.Second)
		*cut(r.nodes[2]) = true
		r.chat(suspectAfter / 2)
		require.False(t, r.nodes[1].Suspect(2), name)
		r.nodes[2].say(1, Immediate, "its own talk does not clear it")
		r.chat(suspectAfter)
		require.True(t, r.nodes[1].Suspect(2), name)
		require.False(t, r.nodes[1].Suspect(3), name)

		*cut(r.nodes[2]) = false
		r.Advance(2 * (pingEvery + tick))
		require.False(t, r.nodes[1].Suspect(2), name)
	}
}

func TestOneLostFrameBlamesNobody(t *testing.T) {
	r := newRig(time.Millisecond)
	r.nodes[2].deaf = true
	r.nodes[1].say(2, Immediate, "lost")
	r.Advance(0)
	r.nodes[2].deaf = false
	for range 200 {
		r.Advance(10 * time.Millisecond)
		require.False(t, r.nodes[1].Suspect(2))
	}
}

func TestADeadPeerIsPingedOnlyWhileItIsWanted(t *testing.T) {
	r := newRig(time.Millisecond)
	a := r.nodes[1]
	r.nodes[2].deaf = true
	a.say(2, Immediate, "hello")
	r.Advance(pingFor + tick)
	a.sent = nil
	r.boot(2)
	r.Advance(time.Minute)
	require.Empty(t, a.sent)

	require.True(t, a.Suspect(2))
	r.Advance(3 * tick)
	require.False(t, a.Suspect(2))
}

func TestEchoesOfAnEarlierRunClearNobody(t *testing.T) {
	r := newRig(time.Millisecond)
	r.chat(time.Minute)
	r.boot(1)
	r.nodes[2].deaf = true
	r.nodes[2].say(1, Immediate, "echoes a time that the new run has not reached")
	r.chat(2 * suspectAfter)
	require.True(t, r.nodes[1].Suspect(2))
}

func frameOf(cluster uint64, h header, payload string) []byte {
	h.lanes = 1
	h.assumed = 1
	h.number = max(1, h.number)
	frame := h.append((&preamble{cluster: cluster}).append(nil))
	return append(append(frame, 0, byte(Raft), byte(len(payload)), 0, 0, 0), payload...)
}

func TestForeignFramesLeaveNoTrace(t *testing.T) {
	sound := frameOf(testCluster, header{from: 2, to: 1}, "hello")
	for name, frame := range map[string][]byte{
		"another cluster":  frameOf(testCluster+1, header{from: 2, to: 1}, "hello"),
		"for another node": frameOf(testCluster, header{from: 2, to: 3}, "hello"),
		"from itself":      frameOf(testCluster, header{from: 1, to: 1}, "hello"),
		"from no member":   frameOf(testCluster, header{from: 9, to: 1}, "hello"),
		"another version":  append([]byte{Version + 1}, sound[1:]...),
		"another revision": append([]byte{Version, sound[1] + 1}, sound[2:]...),
		"half a header":    sound[:len(sound)/2],
	} {
		n := newRig(0).nodes[1]
		n.take(frame)
		require.Empty(t, n.got, name)
		require.Empty(t, n.remotes, name)
		n.take(sound[:len(sound)-1])
		n.take(sound)
		require.Equal(t, []string{"hello"}, n.got, name)
	}
}

func TestFramesOfAnEarlierRunAreDropped(t *testing.T) {
	r := newRig(time.Millisecond)
	r.chat(time.Second)
	r.nodes[2].mute = true
	r.nodes[2].say(1, Immediate, "from before the restart")
	r.Advance(0)
	late := r.nodes[2].sent[len(r.nodes[2].sent)-1]

	r.boot(2)
	r.chat(time.Second)
	a := r.nodes[1]
	a.got = nil
	a.take(late)
	r.nodes[2].say(1, Immediate, "from after")
	r.Advance(time.Millisecond)
	require.Equal(t, []string{"from after"}, a.got)
}

func TestANodeThatRefusesConnectionsIsSuspectUntilItIsHeard(t *testing.T) {
	r := newRig(time.Millisecond)
	leader := r.nodes[1]
	var gone []uint64
	leader.HandleGone(func(node uint64) { gone = append(gone, node) })
	r.chat(time.Second)
	leader.say(2, Immediate, "beat")
	r.Advance(0)
	leader.Refused("2")
	leader.Refused("2")
	r.Advance(0)
	require.Equal(t, []uint64{2}, gone)
	require.True(t, leader.Suspect(2))
	require.False(t, leader.Suspect(3))
	r.chat(time.Second)
	require.False(t, leader.Suspect(2))
}

func TestTheDelayGrowsWhateverKeepsAnswersAway(t *testing.T) {
	for name, trouble := range map[string]func(*node){
		"mute": func(n *node) { n.mute = true },
		"deaf": func(n *node) { n.deaf = true },
		"far":  func(n *node) { n.slowness = time.Second },
	} {
		r := newRig(time.Millisecond)
		talk := func() {
			for range 10 {
				r.nodes[2].say(1, Immediate, "beat")
				r.chat(tick)
			}
		}
		talk()
		require.Less(t, r.nodes[1].Delay(2), 5*time.Millisecond, name)
		trouble(r.nodes[2])
		talk()
		require.InDelta(t, 850*time.Millisecond, r.nodes[1].Delay(2), float64(2*tick), name)
		require.Less(t, r.nodes[1].Delay(3), tick, name)
	}
}

func TestMessagesArriveInOrderWhereverTheyAreDecoded(t *testing.T) {
	const frames, each = 40, 500
	r := newRig(0)
	sender := r.nodes[2]
	sender.mute = true
	var got, want []string
	decodings := 0
	n := r.nodes[1]
	n.HandleDecoded(Call, func(payload []byte) any {
		decodings++
		if len(payload) == 0 {
			return nil
		}
		return string(payload)
	}, func(_ uint64, _ []byte, msg any) { got = append(got, msg.(string)) })
	for range frames {
		for i := range each {
			text := strconv.Itoa(len(want))
			want = append(want, text)
			sender.SendBytes(1, 0, Call, Batched, func(frame []byte) []byte { return append(frame, text...) })
			if i%100 == 0 {
				sender.say(1, Batched, "undecoded")
				sender.SendBytes(1, 0, Call, Batched, func(frame []byte) []byte { return frame })
			}
		}
		sender.sendFrame(sender.trunkTo(1))
	}
	finished := 0
	for _, frame := range sender.sent {
		n.Receive(frame, func() { finished++ })
	}
	require.InEpsilon(t, maxDecodedBytes/decodedOverhead, decodings, 0.05, "the loop is left with what exceeds the bound")
	require.Zero(t, finished)
	r.Advance(0)
	require.Equal(t, frames, finished)
	require.Equal(t, want, got)
	require.Len(t, n.got, frames*each/100)
	require.Zero(t, n.decodedBytes.Load())
}
