package router

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

func TestAWindowAdmitsEachNumberOnceAtMost(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The wider spreads have more gaps than a window keeps.
		spread := uint64(2) << (seed % 12)
		w := window{serving: map[uint64]uint64{}}
		serving := map[uint64]bool{}
		for n := range uint64(5000) {
			sequence := 1 + n/2 + random.Uint64N(spread)
			_, seen := serving[sequence]
			awaited := w.awaits(sequence)
			require.Equal(t, serving[sequence], w.serves(sequence))
			require.Equal(t, awaited, w.admit(sequence))
			require.False(t, awaited && seen)
			require.True(t, awaited || seen || spread > maxGaps)
			require.LessOrEqual(t, len(w.gaps), maxGaps)
			if awaited {
				serving[sequence] = true
			} else if seen {
				w.answer(sequence)
				serving[sequence] = false
			}
		}
		for sequence := range serving {
			w.answer(sequence)
		}
		require.Empty(t, w.serving)
	}
}

// receiveWrite has node 2 send a write.
func (r *rig) receiveWrite(term, sequence uint64) {
	r.router.ReceiveCall(2, &wire.Call{Id: sequence, Caller: 7, Group: shard, Term: term, Sequence: sequence})
}

// refuse has this node's replica refuse a call, and returns the reply that leaves.
func (r *rig) refuse(status wire.Reply_Status) *wire.Reply {
	r.takeAttempt(self).serve(&wire.Reply{Status: status})
	r.clock.Advance(0)
	return r.take("reply", func(m message) bool { return m.reply != nil }).reply
}

func TestOnlyTheFirstCopyOfAWriteIsJudged(t *testing.T) {
	r := newRig(t)
	r.localTerm = 1
	for _, sequence := range []uint64{9, 8} {
		r.receiveWrite(1, sequence)
		r.receiveWrite(1, sequence)
		r.refuse(wire.Reply_OVERLOADED)
		r.receiveWrite(1, sequence)
		r.router.ReceiveCall(3, &wire.Call{Origin: 2, Caller: 7, Group: shard, Term: 1, Sequence: sequence})
		require.Empty(t, r.sent)
	}
	r.router.ReceiveCall(3, &wire.Call{Caller: 7, Group: shard, Term: 1, Sequence: 8})
	r.takeAttempt(self)
	r.router.ReceiveCall(2, &wire.Call{Caller: 6, Group: shard, Term: 1, Sequence: 8})
	r.takeAttempt(self)
}

func TestARefusalIsFinalOnlyWhileTheWindowsOfItsTermAreKept(t *testing.T) {
	r := newRig(t)
	sequence := uint64(0)
	isFinal := func(term uint64) bool {
		sequence++
		r.receiveWrite(term, sequence)
		return r.refuse(wire.Reply_NOT_LEADER).Final
	}
	r.localTerm = 2
	require.False(t, isFinal(1), "an earlier run may have led that term")
	r.localTerm = 0
	require.True(t, isFinal(2))
	for range maxTerms {
		r.localTerm = max(r.localTerm, 2) + 1
		require.True(t, isFinal(r.localTerm))
	}
	require.False(t, isFinal(2))

	last := r.localTerm
	r.finishSplit()
	for _, leads := range []uint64{last, last, 0} {
		r.clock.Advance(keepEndedFor)
		r.localTerm = leads
		r.router.ForgetEnded()
		require.True(t, isFinal(last))
	}
	r.clock.Advance(keepEndedFor)
	r.router.ForgetEnded()
	require.Empty(t, r.router.windows.byCaller)
	require.False(t, isFinal(last))
}
