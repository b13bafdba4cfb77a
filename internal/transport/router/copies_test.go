package router

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

func (r *rig) loseFrame(node uint64) {
	r.clock.Advance(1)
	r.lossAt[node] = r.clock.Now()
}

func TestAnAttemptOutlivesTheLossOfFrames(t *testing.T) {
	for _, kind := range []wire.Call_Kind{wire.Call_START, wire.Call_READ} {
		r := newRig(t)
		req, attempt := r.sendToLeader(kind)
		if kind == wire.Call_START {
			r.loseFrame(2)
			r.clock.Advance(8 * tick)
			r.requireNoAttempt()
			require.False(t, req.InDoubt, "the reply may still be a refusal")
			r.clock.Advance(3 * tick)
			attempt = r.takeAttempt(2)
		}
		for range 8 {
			r.loseFrame(2)
			r.clock.Advance(3 * tick)
			require.True(t, proto.Equal(attempt.call, r.takeAttempt(2).call))
			r.requireNoAttempt()
		}
		r.answer(attempt, wire.Reply_DONE)
		require.NotNil(t, req.reply)
	}
}

// Large calls wait for a second in the queue of a nearly full link, which loses two frames meanwhile. Copies of them all would
// only make that queue longer.
func TestAFewLostFramesDoNotMultiplyTheBytesOnALink(t *testing.T) {
	const calls, bodyBytes = 16, 60_000
	r := newRig(t)
	_, first := r.sendToLeader(wire.Call_WRITE)
	r.answer(first, wire.Reply_DONE)
	for range calls {
		// Envelopes between shards are in doubt from the start.
		r.router.Send(&Request{To: Slot(0), Kind: wire.Call_WRITE, Body: make([]byte, bodyBytes), InDoubt: true, Done: func(*wire.Reply) {}})
	}
	require.Len(t, r.sent, calls)
	for range 2 {
		r.loseFrame(2)
		r.clock.Advance(10 * tick)
	}
	sentBytes := 0
	for _, m := range r.sent {
		sentBytes += len(m.call.Body)
	}
	require.Less(t, sentBytes, 2*calls*bodyBytes, "two lost frames have doubled the traffic, or worse")
}

// receiveWrite has node 2 send a write.
func (r *rig) receiveWrite(id uint64) {
	r.router.ReceiveCall(2, &wire.Call{Id: id, Caller: 7, Group: shard, Kind: wire.Call_WRITE})
}

func TestACopyOfAWriteGetsTheReplyToTheOriginal(t *testing.T) {
	r := newRig(t)
	r.loseFrame(2)
	r.receiveWrite(8)
	original := r.takeAttempt(self)
	r.receiveWrite(8)
	require.Empty(t, r.sent)

	original.serve(&wire.Reply{Status: wire.Reply_OVERLOADED})
	r.clock.Advance(tick)
	r.receiveWrite(8)
	require.Len(t, r.sent, 2)
	for _, m := range r.sent {
		require.Equal(t, wire.Reply_OVERLOADED, m.reply.Status)
		require.EqualValues(t, 8, m.reply.Id)
	}
}

func TestTheMemoryOfWritesIsBounded(t *testing.T) {
	r := newRig(t)
	recent := &r.router.recent
	r.receiveWrite(1)
	require.Empty(t, recent.replies, "the link is sound")

	r.loseFrame(2)
	r.sent = nil
	r.receiveWrite(2)
	r.takeAttempt(self).serve(&wire.Reply{Reason: strings.Repeat("x", maxRecentReplyBytes)})
	r.clock.Advance(tick)
	require.Empty(t, recent.replies)

	for id := range uint64(2 * maxRecentWrites) {
		r.receiveWrite(3 + id)
	}
	require.Len(t, recent.replies, maxRecentWrites)
	r.clock.Advance(resendAfter + tick)
	r.loseFrame(2)
	r.receiveWrite(3 * maxRecentWrites)
	require.Len(t, recent.replies, 1)
}
