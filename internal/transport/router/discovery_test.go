package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

func TestANewGroupCostsOnePingUnlessThatFails(t *testing.T) {
	r := newRig(t)
	req := r.request(Slot(0), wire.Call_WRITE)
	r.takePing(2, shard)
	r.clock.Advance(firstPingTimeout - tick)
	require.Empty(t, r.sent)

	r.clock.Advance(tick)
	r.answerPing(4, shard, 4, 2)
	r.takeAttempt(4)
	require.False(t, req.InDoubt)
}

func (r *rig) refuseNaming(m message, leader, term uint64) {
	r.router.ReceiveReply(m.to, &wire.Reply{Id: m.call.Id, Status: wire.Reply_NOT_LEADER, Leader: leader, Term: term, Final: true})
}

func TestARefusalThatNamesALaterLeaderSavesThePings(t *testing.T) {
	r := newRig(t)
	req, first := r.sendToLeader(wire.Call_WRITE)
	r.refuseNaming(first, 3, 2)
	second := r.takeAttempt(3)
	require.EqualValues(t, 2, second.call.Term)
	require.Empty(t, r.sent)
	require.False(t, req.InDoubt)

	r.refuseNaming(second, 2, 1)
	r.requireNoAttempt()
	r.takePing(4, shard)
}

func TestASearchInALargeClusterPingsLessOften(t *testing.T) {
	r := newRig(t)
	r.nodeCount = 10 * pingsPerTick
	_, first := r.sendToLeader(wire.Call_WRITE)
	r.answer(first, wire.Reply_NOT_LEADER)
	r.sent = nil
	r.clock.Advance(8 * tick)
	require.Empty(t, r.sent)
	r.clock.Advance(2 * tick)
	r.takePing(3, shard)
}

// holdPing makes the router a replica in a large cluster, which gets a ping while there is no leader.
func (r *rig) holdPing() {
	r.nodeCount = 10 * pingsPerTick
	r.groups[shard].Replicas = []uint64{self, 2, 3}
	r.router.ReceiveCall(neighbour, &wire.Call{Id: 5, Group: shard, Kind: wire.Call_PING, Forward: true})
	r.takePing(self, shard).serve(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	r.clock.Advance(0)
	r.sent = nil
	r.clock.Advance(3 * tick)
	require.Empty(r.t, r.sent)
}

func TestAHeldPingGoesOnceToTheNextLeader(t *testing.T) {
	r := newRig(t)
	r.holdPing()
	r.localLeader = 3
	r.clock.Advance(3 * tick)
	require.EqualValues(t, neighbour, r.takePing(3, shard).call.Origin)
	require.Empty(t, r.sent)

	r.clock.Advance(6 * tick)
	r.localLeader = 2
	r.clock.Advance(Timeout)
	require.Empty(t, r.sent, "the ping has expired")
}

func TestAPingThatIsAnAttemptKeepsItsIDWhileItIsHeld(t *testing.T) {
	r := newRig(t)
	r.nodeCount = 10 * pingsPerTick
	r.groups[shard].Replicas = []uint64{self, 2, 3}
	r.localLeader = 2
	r.router.ReceiveCall(neighbour, &wire.Call{Id: 5, Caller: 1000, Group: shard, Kind: wire.Call_PING, Forward: true})
	r.localLeader = 3
	r.clock.Advance(tick)
	require.Equal(t, r.takePing(2, shard).call.Id, r.takePing(3, shard).call.Id)
}

func TestAHeldPingIsAnsweredOnceItsReplicaServes(t *testing.T) {
	r := newRig(t)
	r.holdPing()
	r.localLeader = self
	r.clock.Advance(tick)
	r.takePing(self, shard).serve(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	r.clock.Advance(tick)
	r.takePing(self, shard).serve(&wire.Reply{Leader: self, Term: 4})
	r.clock.Advance(Timeout)
	require.Len(t, r.sent, 1)
	require.EqualValues(t, neighbour, r.sent[0].to)
	require.EqualValues(t, 5, r.sent[0].reply.Id)
	require.EqualValues(t, 4, r.sent[0].reply.Term)
}

// Node 2 has been replaced. It acknowledges frames, but its refusals come after their attempts have been given up.
func TestACallLeavesAFormerLeaderThatIsSlowToRefuseIt(t *testing.T) {
	r := newRig(t)
	req, _ := r.sendToLeader(wire.Call_WRITE)
	r.clock.Advance(checkRouteAfter)
	r.answerPing(3, shard, 3, 2)
	r.answerPing(2, shard, 2, 1)
	r.clock.Advance(tick)
	r.answer(r.takeAttempt(3), wire.Reply_DONE)
	require.NotNil(t, req.reply)
}

// The same, but the link also loses some frame in every tick. Its round trip is not
// known, as with relayed frames, or is at times much shorter than usual.
func TestACallLeavesAFormerLeaderBehindALossyLink(t *testing.T) {
	for _, roundTrips := range []map[uint64]time.Duration{nil, {2: 4 * tick}} {
		r := newRig(t)
		r.roundTrips = roundTrips
		req, _ := r.sendToLeader(wire.Call_WRITE)
		for range checkRouteAfter / tick {
			r.lossAt[2] = r.clock.Now()
			r.clock.Advance(tick)
		}
		r.answerPing(3, shard, 3, 2)
		r.sent = nil
		r.clock.Advance(11 * tick)
		r.answer(r.takeAttempt(3), wire.Reply_DONE)
		require.NotNil(t, req.reply)
	}
}

func TestManySlowCallsCheckTheirRouteOnceAndKeepIt(t *testing.T) {
	r := newRig(t)
	r.sendToLeader(wire.Call_WRITE)
	for range longSilence/tick - 2 {
		r.request(Slot(0), wire.Call_WRITE)
		r.takeAttempt(2)
		r.clock.Advance(tick)
	}
	require.Len(t, slices.DeleteFunc(r.sent, isInquiry), len(r.groups[shard].Replicas))
}
