package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

func unseen(ids []uint64) *wire.Finding { return &wire.Finding{Unseen: ids} }
func ended(ids []uint64) *wire.Finding  { return &wire.Finding{Ended: ids} }
func served([]uint64) *wire.Finding     { return new(wire.Finding) }

// find answers the oldest inquiry, twice, as a network may.
func (r *rig) find(node uint64, finding func(ids []uint64) *wire.Finding) {
	r.t.Helper()
	m := r.take("inquiry", func(m message) bool { return isInquiry(m) && m.to == node })
	for range 2 {
		r.receive(node, &wire.Reply{Id: m.call.Id, Group: m.call.Group, Finding: finding(m.call.AskedIds)})
	}
}

func TestALostCallIsCopiedAndNotInDoubt(t *testing.T) {
	for _, kind := range []wire.Call_Kind{wire.Call_START, wire.Call_READ, wire.Call_LEASE} {
		r := newRig(t)
		req, attempt := r.sendToLeader(kind)
		for range 8 {
			r.clock.Advance(minInquiryDelay)
			r.find(2, unseen)
			again := r.takeAttempt(2)
			require.True(t, proto.Equal(attempt.call, again.call))
			r.requireNoAttempt()
		}
		r.answer(attempt, wire.Reply_OVERLOADED)
		require.True(t, req.done && !req.InDoubt)
	}
}

func TestALostReplyPutsARequestInDoubtUntilTheLogAnswers(t *testing.T) {
	r := newRig(t)
	req, first := r.sendToLeader(wire.Call_START)
	r.clock.Advance(minInquiryDelay)
	r.find(2, ended)
	r.clock.Advance(overtakenFor - tick)
	r.requireNoAttempt()
	r.clock.Advance(tick)
	second := r.takeAttempt(2)
	require.True(t, req.InDoubt)
	require.Equal(t, wire.Call_WRITE, second.call.Kind, "a start that may be stored must not be shed")

	r.answer(first, wire.Reply_OVERLOADED)
	require.False(t, req.done, "a late reply says nothing of the second attempt")
	r.answer(second, wire.Reply_DONE)
	require.True(t, req.done && req.WasInDoubt && !req.InDoubt)
	r.answer(second, wire.Reply_DONE) // A duplicate must not finish the request again.
}

func TestRepliesThatAlwaysTakeASlowPathArriveInTheEnd(t *testing.T) {
	const slowPath = 14 * tick
	r := newRig(t)
	req := r.request(Slot(0), wire.Call_READ)
	r.answerPing(2, shard, 2, 1)
	for !req.done {
		if slices.ContainsFunc(r.sent, isAttempt) {
			attempt := r.takeAttempt(2)
			r.clock.After(slowPath, func() { r.answer(attempt, wire.Reply_DONE) })
		} else if slices.ContainsFunc(r.sent, isInquiry) {
			r.find(2, ended)
		}
		r.clock.Advance(tick)
	}
	require.NotNil(t, req.reply)
}

func TestQueuedCallsAreNeverSentAgainAndSeldomAskedAbout(t *testing.T) {
	r := newRig(t)
	r.sendToLeader(wire.Call_START)
	for range 100 {
		r.request(Slot(0), wire.Call_START)
		r.takeAttempt(2)
	}
	for range Timeout / tick {
		r.clock.Advance(tick)
		r.requireNoAttempt()
		if slices.ContainsFunc(r.sent, isInquiry) {
			r.find(2, served)
		}
	}
	require.Less(t, r.router.Counts().Inquiries, uint64(20))
}

func TestInquiriesAreBoundedAndRoutesTakeTurns(t *testing.T) {
	const routes, ticks = 10 * inquiriesPerTick, 20
	r := newRig(t)
	for group := range uint64(routes) {
		rt := r.router.route(1000 + group)
		*rt = route{group: rt.group, leader: 2, via: 2, term: 1}
		r.router.Send((&Request{To: Shard(rt.group), Kind: wire.Call_READ}).Regardless(func() {}))
	}
	r.clock.Advance(ticks * tick)
	asked := map[uint64]bool{}
	for _, m := range r.sent {
		if isInquiry(m) {
			asked[m.call.Group] = true
		}
	}
	require.Len(t, asked, routes)
	require.LessOrEqual(t, r.router.Counts().Inquiries, uint64(ticks*inquiriesPerTick))
}

func TestACallInTheQueueOfThisNodeIsLeftAlone(t *testing.T) {
	r := newRig(t)
	r.groups[shard].Replicas = []uint64{self}
	r.request(Slot(0), wire.Call_START)
	r.takePing(self, shard).serve(&wire.Reply{Leader: self, Term: 1})
	r.clock.Advance(Timeout)
	require.Equal(t, Counts{Attempts: 1, GivenUp: 1}, r.router.Counts())
}

func TestWhenTheFirstInquiryLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*rig)
		bytes   int
		after   time.Duration
	}{
		"usually":          {func(*rig) {}, 0, minInquiryDelay},
		"after a loss":     {func(r *rig) { r.lossAt[2] = time.Hour }, 0, tick},
		"over a long link": {func(r *rig) { r.roundTrips = map[uint64]time.Duration{2: time.Second} }, 0, time.Second + minInquiryDelay},
		"for a large call": {func(*rig) {}, 2_000_000, 1400 * time.Millisecond},
		"on a slow route":  {func(r *rig) { r.router.routes[shard].noteReplyTime(8 * tick) }, 0, 16 * tick},
	} {
		r := newRig(t)
		_, first := r.sendToLeader(wire.Call_WRITE)
		r.answer(first, wire.Reply_DONE)
		c.prepare(r)
		r.router.Send(&Request{To: Slot(0), Body: make([]byte, c.bytes)})
		r.clock.Advance(c.after - tick)
		require.Zero(t, r.router.Counts().Inquiries, name)
		r.clock.Advance(tick)
		require.EqualValues(t, 1, r.router.Counts().Inquiries, name)
	}
}

// askAbout has node 2 ask about some of its writes, whose ids are their sequence numbers.
func (r *rig) askAbout(term uint64, sequences ...uint64) *wire.Finding {
	r.router.ReceiveCall(2, &wire.Call{Caller: 7, Group: shard, Term: term, Kind: wire.Call_INQUIRY, AskedIds: sequences, AskedSequences: sequences})
	return r.take("finding", func(m message) bool { return m.reply.GetFinding() != nil }).reply.Finding
}

func TestALeaderSaysWhatHasBecomeOfEachAttempt(t *testing.T) {
	const many = 100_000
	r := newRig(t)
	r.localTerm = 1
	r.receiveWrite(1, 1)
	r.takeAttempt(self)
	for sequence := uint64(3); sequence < many; sequence++ {
		r.receiveWrite(1, sequence)
		r.refuse(wire.Reply_OVERLOADED)
	}
	finding := r.askAbout(1, 1, 2, 3, many)
	require.Equal(t, []uint64{2, many}, finding.Unseen)
	require.Equal(t, []uint64{3}, finding.Ended)
	require.Equal(t, []uint64{3}, r.askAbout(2, 3).Unseen)
}

func TestAFindingDoesNotOvertakeALargeReply(t *testing.T) {
	r := newRig(t)
	r.localTerm = 1
	r.receiveWrite(1, 1)
	r.takeAttempt(self).serve(&wire.Reply{Response: &api.Response{Detail: string(make([]byte, largeReply))}})
	r.clock.Advance(longSilence)
	require.Empty(t, r.askAbout(1, 1).Ended)
	r.clock.Advance(longSilence)
	require.NotEmpty(t, r.askAbout(1, 1).Ended)
}
