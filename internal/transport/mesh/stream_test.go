package mesh

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func large(letter string) string { return strings.Repeat(letter, 5*LargeMessage) }

// initials returns the first letter of each message that node 2 has got, apart from heartbeats.
func initials(t *testing.T, r *rig) (letters string) {
	t.Helper()
	for _, text := range r.nodes[2].got {
		require.True(t, len(text) < LargeMessage || text == large(text[:1]), "a message was spoiled")
		if text != "beat" {
			letters += text[:1]
		}
	}
	return letters
}

func (n *node) sayInOrder(order uint64, text string) {
	n.SendOrdered(2, 0, Raft, order, Immediate, func(frame []byte) []byte { return append(frame, text...) })
}

func TestOnlyOtherSequencesPassALargeMessage(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 1300 * time.Millisecond} {
		r := newRig(delay)
		r.chat(4 * time.Second)
		r.nodes[1].sayInOrder(1, large("A"))
		r.nodes[1].sayInOrder(1, "b")
		r.nodes[1].sayInOrder(1, large("A"))
		r.nodes[1].sayInOrder(1, large("C"))
		r.nodes[1].sayInOrder(2, "x")
		r.chat(time.Second + 5*delay)
		require.Equal(t, "AbC", strings.Replace(initials(t, r), "x", "", 1))
		require.True(t, initials(t, r)[0] == 'x' || delay > time.Second, "only over a very long link does the first window hold it all")
		r.chat(2 * delay)
		require.False(t, r.nodes[1].Streaming())
	}
}

func TestAStreamRegainsItsPaceOverALinkThatHasGrownLonger(t *testing.T) {
	r := newRig(10 * time.Millisecond)
	r.chat(time.Second)
	for _, letter := range "ABCDEFGH" {
		r.nodes[1].sayInOrder(1, large(string(letter)))
	}
	r.Advance(45 * time.Millisecond)
	r.delay = 70 * time.Millisecond
	r.chat(3 * time.Second)
	require.Equal(t, "ABCDEFGH", initials(t, r))
}

func TestALargeMessageSurvivesLostPiecesAndAcknowledgements(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(5 * time.Millisecond)
		r.chat(time.Second)
		r.nodes[1].sayInOrder(1, large("A"))
		r.nodes[1].sayInOrder(1, "b")
		for range 4000 {
			r.nodes[1].mute = random.IntN(10) == 0
			r.nodes[2].mute = random.IntN(10) == 0
			r.Advance(5 * time.Millisecond)
		}
		require.Equal(t, "Ab", initials(t, r), "seed %d", seed)
	}
}

func TestCopiesOfPiecesDeliverNothingAgain(t *testing.T) {
	r := newRig(time.Millisecond)
	r.chat(time.Second)
	before := len(r.nodes[1].sent)
	r.nodes[1].sayInOrder(1, large("A"))
	r.Advance(tick)
	for _, frame := range slices.Clone(r.nodes[1].sent[before:]) {
		r.nodes[2].take(frame)
	}
	require.Equal(t, "A", initials(t, r))
}

func TestAStreamThatCannotGoOnCountsAsLostAndFreesBothEnds(t *testing.T) {
	for name, fault := range map[string]func(r *rig){
		"a cut":                  func(r *rig) { r.nodes[2].deaf = true },
		"the receiver's restart": func(r *rig) { r.boot(2) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(10 * time.Millisecond)
			r.chat(time.Second)
			sentAt := r.nodes[1].Now()
			r.nodes[1].sayInOrder(1, large("A"))
			r.Advance(25 * time.Millisecond)
			fault(r)
			r.chat(3 * forgetPiecesAfter)
			require.False(t, r.nodes[1].Streaming())
			require.True(t, r.nodes[1].LostSince(2, sentAt))
			require.Nil(t, r.nodes[2].trunkTo(1).in.pending)
			r.nodes[2].deaf = false
			r.nodes[1].sayInOrder(1, large("B"))
			r.chat(time.Second)
			require.Equal(t, "B", initials(t, r))
		})
	}
}
