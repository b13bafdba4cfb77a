package router

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// The router under test is on node 1. One shard owns all slots, and has replicas on nodes 2, 3 and 4.
const (
	self, neighbour = 1, 9
	shard           = 10
	// A split gives the lower half of the slots to one successor and the upper half to another.
	lowerHalf, upperHalf = 11, 12
)

// A rig plays the mesh, the local replicas and the catalog. Nothing happens until a test takes a
// message that the router has sent, answers it, or moves the clock.
type rig struct {
	t      *testing.T
	clock  *looptest.Manual
	router *Router

	sent     []message
	suspects map[uint64]bool
	lossAt   map[uint64]time.Duration
	silences map[uint64]time.Duration
	// roundTrips has those that are known.
	roundTrips map[uint64]time.Duration

	nodeCount int
	// localLeader is whom the local replicas take for the leader.
	localLeader uint64
	// localTerm is the term in which they lead, or zero.
	localTerm uint64

	groups     map[uint64]*record.Placement
	successors []*record.Placement
	ended      bool
	// askedForCatalog has the nodes that were asked for a later catalog.
	askedForCatalog []uint64
}

// A message is a call or a reply. A call to this node's own replicas has serve set.
type message struct {
	to     uint64
	target mesh.Target
	call   *wire.Call
	reply  *wire.Reply
	serve  func(*wire.Reply)
}

func newRig(t *testing.T) *rig {
	r := &rig{
		t: t, nodeCount: 9, clock: new(looptest.Manual), suspects: map[uint64]bool{}, lossAt: map[uint64]time.Duration{},
		groups: map[uint64]*record.Placement{shard: {Id: shard, LastSlot: keys.Slots - 1, Replicas: []uint64{2, 3, 4}}},
	}
	r.router = r.newRouter(NewLanes(1), 0, r.clock)
	return r
}

func (r *rig) newRouter(lanes *Lanes, id lane.ID, l loop.Loop) *Router {
	return New(Config{
		Self: self, Lanes: lanes, Lane: id, Runtime: r.clock, Loop: l, Transport: r, Replicas: r, Rand: rand.New(rand.NewPCG(1, 2)),
		ShardMap:      func() ShardMap { return r },
		AskForCatalog: func(node uint64) { r.askedForCatalog = append(r.askedForCatalog, node) },
		Neighbours:    func() []uint64 { return []uint64{neighbour} },
	})
}

func (r *rig) SendTo(to uint64, target mesh.Target, _ mesh.Kind, _ mesh.Priority, msg mesh.Message) {
	call, _ := msg.(*wire.Call)
	reply, _ := msg.(*wire.Reply)
	call = proto.CloneOf(call)
	if call.GetCaller() != 0 {
		call.Id = call.Caller + call.Id*idStep
	}
	r.sent = append(r.sent, message{to: to, target: target, call: call, reply: proto.CloneOf(reply)})
}

func (r *rig) Serve(call *wire.Call, reply func(*wire.Reply)) {
	r.sent = append(r.sent, message{to: self, call: proto.CloneOf(call), serve: reply})
}

func (r *rig) Suspect(node uint64) bool                    { return r.suspects[node] }
func (r *rig) LostSince(node uint64, t time.Duration) bool { return r.lossAt[node] > t }
func (r *rig) Leader(uint64) uint64                        { return r.localLeader }
func (r *rig) LeadsIn(uint64) uint64                       { return r.localTerm }
func (r *rig) Stripe(group uint64) lane.Stripe             { return lane.Stripe(group % lane.Stripes) }
func (r *rig) Before(uint64) iter.Seq[uint64]              { return slices.Values([]uint64{}) }
func (r *rig) NodeCount() int                              { return r.nodeCount }
func (r *rig) CatalogGroup() uint64                        { return shard }
func (r *rig) Placement(group uint64) *record.Placement    { return r.groups[group] }
func (r *rig) Ended(group uint64) bool                     { return r.ended && group == shard }

func (r *rig) Silence(node uint64) time.Duration    { return r.silences[node] }
func (r *rig) Unanswered(node uint64) time.Duration { return r.silences[node] }

func (r *rig) RoundTrip(node uint64) (time.Duration, bool) {
	roundTrip, known := r.roundTrips[node]
	return roundTrip, known
}

func (r *rig) Owner(slot uint32) *record.Placement {
	switch {
	case !r.ended:
		return r.groups[shard]
	case slot < keys.Slots/2:
		return r.groups[lowerHalf]
	default:
		return r.groups[upperHalf]
	}
}

func (r *rig) Successors(group uint64) []*record.Placement {
	if group != shard {
		return nil
	}
	return r.successors
}

// beginSplit puts a move into the catalog.
func (r *rig) beginSplit() {
	r.groups[lowerHalf] = &record.Placement{Id: lowerHalf, LastSlot: keys.Slots/2 - 1, Replicas: []uint64{5}}
	r.groups[upperHalf] = &record.Placement{Id: upperHalf, FirstSlot: keys.Slots / 2, LastSlot: keys.Slots - 1, Replicas: []uint64{6}}
	r.successors = []*record.Placement{r.groups[lowerHalf], r.groups[upperHalf]}
}

// finishSplit has the catalog replace the shard by its successors.
func (r *rig) finishSplit() {
	r.beginSplit()
	r.successors = nil
	r.ended = true
	delete(r.groups, shard)
	r.router.ForgetEnded()
}

// A tracked request records what its caller was told.
type tracked struct {
	Request
	done  bool
	reply *wire.Reply
}

// onLastReply gives done the reply that a request's failure stands for, or nil if none came.
func onLastReply(req *Request, done func(*wire.Reply)) {
	req.OnAnswer = done
	req.OnFailure = func(f Failure) {
		var reply *wire.Reply
		for status, cause := range causes {
			if cause == f.Cause {
				reply = &wire.Reply{Status: status, Reason: f.Refusal.Reason, Detail: f.Refusal.Words, Model: f.Model}
			}
		}
		done(reply)
	}
}

func (r *rig) request(to Address, kind wire.Call_Kind) *tracked {
	req := &tracked{Request: Request{To: to, Kind: kind, Body: []byte("body")}}
	onLastReply(&req.Request, func(reply *wire.Reply) {
		require.False(r.t, req.done, "the request was done twice")
		req.done = true
		req.reply = reply
	})
	r.router.Send(&req.Request)
	return req
}

// take removes and returns the oldest message that matches.
func (r *rig) take(what string, matches func(message) bool) message {
	r.t.Helper()
	at := slices.IndexFunc(r.sent, matches)
	require.GreaterOrEqual(r.t, at, 0, "no %s was sent", what)
	m := r.sent[at]
	r.sent = slices.Delete(r.sent, at, at+1)
	return m
}

func isAttempt(m message) bool {
	return m.call != nil && m.call.Kind != wire.Call_PING && !isInquiry(m)
}

func isInquiry(m message) bool { return m.call.GetKind() == wire.Call_INQUIRY }

func (r *rig) takeAttempt(to uint64) message {
	r.t.Helper()
	m := r.take("attempt", isAttempt)
	require.Equal(r.t, to, m.to)
	return m
}

func (r *rig) takePing(to, group uint64) message {
	r.t.Helper()
	return r.take("ping", func(m message) bool { return m.to == to && m.call.GetKind() == wire.Call_PING && m.call.Group == group })
}

func (r *rig) requireNoAttempt() {
	r.t.Helper()
	require.False(r.t, slices.ContainsFunc(r.sent, isAttempt), "an attempt was sent")
}

// receive passes a reply to the router of the lane that it is for.
func (r *rig) receive(from uint64, reply *wire.Reply) {
	r.router.Lanes.routers[laneOf(reply.Id)].ReceiveReply(from, reply)
}

// answer has the leader of an attempt's term answer it.
func (r *rig) answer(m message, status wire.Reply_Status) {
	r.receive(m.to, &wire.Reply{Id: m.call.Id, Group: m.call.Group, Status: status, Final: true})
}

// turnAway has a node refuse an attempt whose term it has not led.
func (r *rig) turnAway(m message, status wire.Reply_Status) {
	r.receive(m.to, &wire.Reply{Id: m.call.Id, Status: status})
}

// answerPing has a node answer a ping with the leader's reply.
func (r *rig) answerPing(node, group, leader, term uint64) {
	r.t.Helper()
	ping := r.takePing(node, group)
	r.receive(node, &wire.Reply{Id: ping.call.Id, Group: group, Leader: leader, Term: term})
}

// sendToLeader returns a request for the last slot, and its first attempt. Node 2 leads in term 1.
func (r *rig) sendToLeader(kind wire.Call_Kind) (*tracked, message) {
	r.t.Helper()
	req := r.request(Slot(keys.Slots-1), kind)
	r.answerPing(2, shard, 2, 1)
	attempt := r.takeAttempt(2)
	r.clock.Advance(tick) // The search for a leader ends at the next tick.
	r.sent = nil
	return req, attempt
}

func TestARequestIsParkedUntilALeaderAnswersAPing(t *testing.T) {
	r := newRig(t)
	req := r.request(Slot(0), wire.Call_WRITE)
	r.answer(r.takePing(2, shard), wire.Reply_NOT_LEADER)
	r.clock.Advance(tick)
	r.answer(r.takePing(3, shard), wire.Reply_NOT_LEADER)
	r.requireNoAttempt()

	r.answerPing(2, shard, 2, 7)
	attempt := r.takeAttempt(2)
	require.EqualValues(t, 7, attempt.call.Term)
	require.False(t, attempt.call.Forward)
	r.answer(attempt, wire.Reply_DONE)
	require.NotNil(t, req.reply)
	require.False(t, req.InDoubt)

	r.sent = nil
	r.request(Slot(1), wire.Call_WRITE)
	require.Greater(t, r.takeAttempt(2).call.Id, attempt.call.Id)
	require.Empty(t, r.sent, "the leader is known, so no ping is needed")
}

func TestARequestThatWasOnlyParkedTimesOutAndIsNotInDoubt(t *testing.T) {
	r := newRig(t)
	req := r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(Timeout - tick)
	require.False(t, req.done)
	r.clock.Advance(tick)
	require.True(t, req.done)
	require.Nil(t, req.reply)
	require.False(t, req.InDoubt)
	r.requireNoAttempt()

	r.sent = nil
	r.clock.Advance(Timeout)
	require.Empty(t, r.sent, "an idle router is silent")
}

func TestARequestThatIsNeverAnsweredTimesOutInDoubt(t *testing.T) {
	r := newRig(t)
	req, _ := r.sendToLeader(wire.Call_WRITE)
	r.clock.Advance(Timeout - tick)
	require.True(t, req.done)
	require.Nil(t, req.reply)
	require.True(t, req.InDoubt)
}

func TestARequestThatIsSentAgainKeepsItsDeadline(t *testing.T) {
	r := newRig(t)
	req, attempt := r.sendToLeader(wire.Call_WRITE)
	r.answer(attempt, wire.Reply_OVERLOADED)
	r.clock.Advance(Timeout)
	req.done = false
	r.router.Send(&req.Request)
	require.True(t, req.done)
	require.Nil(t, req.reply)
	r.requireNoAttempt()
}

func TestARefusalLeavesAnEarlierAttemptInDoubt(t *testing.T) {
	r := newRig(t)
	req, first := r.sendToLeader(wire.Call_WRITE)
	r.answer(first, wire.Reply_NOT_YET)
	r.answer(r.takeAttempt(2), wire.Reply_OVERLOADED)
	require.Equal(t, wire.Reply_OVERLOADED, req.reply.Status)
	require.True(t, req.InDoubt)
}

func TestAChangeOfLeader(t *testing.T) {
	for name, c := range map[string]struct {
		status             wire.Reply_Status
		restarted, inDoubt bool
	}{
		"the old leader did not log the call":         {status: wire.Reply_NOT_LEADER},
		"the old leader logged the call":              {status: wire.Reply_IN_DOUBT, inDoubt: true},
		"the old leader has restarted and cannot say": {status: wire.Reply_NOT_LEADER, restarted: true, inDoubt: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			req, first := r.sendToLeader(wire.Call_WRITE)
			if c.restarted {
				r.turnAway(first, c.status)
			} else {
				r.answer(first, c.status)
			}
			r.requireNoAttempt()
			r.answerPing(3, shard, 3, 2)
			require.EqualValues(t, 2, r.takeAttempt(3).call.Term)
			require.Equal(t, c.inDoubt, req.InDoubt)
		})
	}
}

func TestALateRefusalDoesNotUnseatTheNewLeader(t *testing.T) {
	r := newRig(t)
	_, first := r.sendToLeader(wire.Call_WRITE)
	r.request(Slot(0), wire.Call_WRITE)
	second := r.takeAttempt(2)
	r.answer(first, wire.Reply_NOT_LEADER)
	r.answerPing(2, shard, 2, 3) // The same node is elected again.
	r.takeAttempt(2)

	r.answer(second, wire.Reply_NOT_LEADER)
	require.EqualValues(t, 3, r.takeAttempt(2).call.Term)
}

func TestASuspectLeaderIsLeftAsSoonAsTheNextIsFound(t *testing.T) {
	r := newRig(t)
	req, _ := r.sendToLeader(wire.Call_WRITE)
	r.suspects[2] = true
	r.clock.Advance(tick)
	r.answerPing(4, shard, 4, 2)
	r.takeAttempt(4)
	require.True(t, req.InDoubt)
}

func TestAnAttemptOutlastsAWrongSuspicion(t *testing.T) {
	r := newRig(t)
	req, attempt := r.sendToLeader(wire.Call_START)
	r.suspects[2] = true
	r.clock.Advance(Timeout / 2)
	r.suspects[2] = false
	r.clock.Advance(tick)
	r.answerPing(2, shard, 2, 1)
	r.requireNoAttempt()
	r.answer(attempt, wire.Reply_OVERLOADED)
	require.True(t, req.done && !req.InDoubt)
}

func TestAnAttemptFindsAnotherWayToItsLeader(t *testing.T) {
	r := newRig(t)
	req, first := r.sendToLeader(wire.Call_WRITE)
	r.suspects[2] = true
	r.clock.Advance(tick)
	r.answerPing(3, shard, 2, 1)
	r.clock.Advance(tick)
	r.find(3, unseen)
	second := r.takeAttempt(3)
	first.call.Forward = true
	require.True(t, proto.Equal(first.call, second.call))
	r.answer(second, wire.Reply_OVERLOADED)
	require.True(t, req.done && !req.InDoubt)
}

// Node 3 has been deposed without knowing it. A copy of the attempt may still reach node 2.
func TestAnOpenAttemptIsNotReplacedForAnEarlierTerm(t *testing.T) {
	r := newRig(t)
	r.request(Slot(0), wire.Call_WRITE)
	r.answerPing(2, shard, 2, 5)
	r.turnAway(r.takeAttempt(2), wire.Reply_NOT_LEADER)
	r.clock.Advance(tick)
	r.answerPing(3, shard, 3, 4)
	r.clock.Advance(2 * checkRouteAfter)
	r.answerPing(2, shard, 2, 5)
	r.requireNoAttempt()
}

func TestAWriteDoesNotGoToALeaderThatMayHaveRestarted(t *testing.T) {
	r := newRig(t)
	_, first := r.sendToLeader(wire.Call_WRITE)
	r.answer(first, wire.Reply_DONE)
	r.clock.Advance(2 * idleAfter)
	r.lossAt[2] = r.clock.Now()
	r.router.Send(&Request{To: Slot(0), FailFast: true})
	r.requireNoAttempt()
	r.answerPing(2, shard, 2, 3)
	require.EqualValues(t, 3, r.takeAttempt(2).call.Term)
}

// Node 2 has been replaced. Its link is slow, and loses some frame in every tick.
func TestAnAttemptOverASlowAndLossyLinkWaitsForItsAnswer(t *testing.T) {
	const roundTrip = 16 * tick
	r := newRig(t)
	r.roundTrips = map[uint64]time.Duration{2: roundTrip}
	req, attempt := r.sendToLeader(wire.Call_WRITE)
	for r.clock.Now() < roundTrip {
		r.lossAt[2] = r.clock.Now()
		r.clock.Advance(tick)
	}
	r.requireNoAttempt()
	r.router.ReceiveReply(2, &wire.Reply{Id: attempt.call.Id, Group: shard, Status: wire.Reply_NOT_LEADER, Leader: 3, Term: 2, Final: true})
	r.clock.Advance(tick)
	r.answer(r.takeAttempt(3), wire.Reply_DONE)
	require.NotNil(t, req.reply)
}

func TestALeaseIsNeverRepeatedAfterSilence(t *testing.T) {
	r := newRig(t)
	req, _ := r.sendToLeader(wire.Call_LEASE)
	r.suspects[2] = true
	r.clock.Advance(tick)
	require.True(t, req.done && req.InDoubt)
	require.Nil(t, req.reply)
	r.requireNoAttempt()
}

func TestALeaseIsNeverRepeatedAfterAReplyThatLeavesItInDoubt(t *testing.T) {
	r := newRig(t)
	req, attempt := r.sendToLeader(wire.Call_LEASE)
	r.router.ReceiveReply(2, &wire.Reply{Id: attempt.call.Id, Status: wire.Reply_NOT_YET})
	require.True(t, req.done && req.InDoubt)
	r.requireNoAttempt()
}

func TestAReplyToAnEarlierRunIsIgnored(t *testing.T) {
	r := newRig(t)
	req, attempt := r.sendToLeader(wire.Call_WRITE)
	for _, id := range []uint64{0, attempt.call.Id - 2*idStep, attempt.call.Id + 1, attempt.call.Id + idStep} {
		r.router.ReceiveReply(2, &wire.Reply{Id: id})
	}
	require.False(t, req.done)
}

func TestSendingARequestThatIsInFlightPanics(t *testing.T) {
	r := newRig(t)
	req, _ := r.sendToLeader(wire.Call_WRITE)
	require.Panics(t, func() { r.router.Send(&req.Request) })
}

func TestALocalLeaderIsServedWithoutTheMesh(t *testing.T) {
	r := newRig(t)
	r.groups[shard].Replicas = []uint64{self}
	req := r.request(Slot(0), wire.Call_WRITE)
	r.takePing(self, shard).serve(&wire.Reply{Leader: self, Term: 1})
	r.clock.Advance(0)
	r.takeAttempt(self).serve(new(wire.Reply))
	require.False(t, req.done, "a reply must first come to the router's loop")
	r.clock.Advance(0)
	require.NotNil(t, req.reply)
}

func TestANodeThatIsCutOffCallsThroughANeighbour(t *testing.T) {
	r := newRig(t)
	r.suspects = map[uint64]bool{2: true, 3: true, 4: true}
	req := r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(directSearch - tick)
	require.Empty(t, r.sent)
	r.clock.Advance(tick)
	r.answerPing(neighbour, shard, 2, 1)
	attempt := r.takeAttempt(neighbour)
	require.True(t, attempt.call.Forward)

	r.turnAway(attempt, wire.Reply_NOT_LEADER)
	r.clock.Advance(tick)
	r.answerPing(neighbour, shard, 2, 2)
	r.takeAttempt(neighbour)
	require.True(t, req.InDoubt, "the neighbour may have forwarded another copy")
	r.suspects[2] = false
	r.request(Slot(0), wire.Call_WRITE)
	require.False(t, r.takeAttempt(2).call.Forward, "the leader can be reached again")
}

func TestANeighbourThatBringsNoWordFromTheLeaderIsGivenUp(t *testing.T) {
	r := newRig(t)
	r.suspects = map[uint64]bool{2: true, 3: true, 4: true}
	r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(directSearch)
	r.answerPing(neighbour, shard, 2, 1)
	r.takeAttempt(neighbour)
	r.clock.Advance(longSilence + tick)

	r.request(Slot(0), wire.Call_WRITE)
	r.requireNoAttempt()
}

func TestAForwardedPingDoesNotReplaceADirectRoute(t *testing.T) {
	r := newRig(t)
	r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(firstPingTimeout)
	r.answerPing(2, shard, 2, 1)
	r.takeAttempt(2)
	r.answerPing(3, shard, 2, 1) // Node 3 has forwarded its ping to the leader.

	// Once the leader is suspect, a stale route through node 3 would be used without a new search.
	r.suspects[2] = true
	r.request(Slot(0), wire.Call_WRITE)
	r.requireNoAttempt()
}

func TestACallIsForwardedOnceAndItsReplyReturnsTheSameWay(t *testing.T) {
	r := newRig(t)
	r.groups[shard].Replicas = []uint64{self, 2, 3}
	r.localLeader = 2
	r.router.ReceiveCall(neighbour, &wire.Call{Id: 5, Group: shard, Forward: true})
	forwarded := r.takeAttempt(2).call
	require.False(t, forwarded.Forward)
	require.EqualValues(t, neighbour, forwarded.Origin)

	r.router.ReceiveReply(2, &wire.Reply{Id: 5, Origin: neighbour})
	require.Len(t, r.sent, 1)
	require.EqualValues(t, neighbour, r.sent[0].to)
	require.Zero(t, r.sent[0].reply.Origin)

	// Neither a call that was forwarded already, nor one from the supposed leader, is passed on.
	r.router.ReceiveCall(3, forwarded)
	r.takeAttempt(self)
	r.router.ReceiveCall(2, &wire.Call{Id: 6, Group: shard, Forward: true})
	r.takeAttempt(self)
}

func TestANodeWithoutAReplicaFindsTheLeaderForACallersNextPing(t *testing.T) {
	r := newRig(t)
	ping := func() {
		r.router.ReceiveCall(neighbour, &wire.Call{Id: 5, Group: shard, Kind: wire.Call_PING, Forward: true})
	}
	ping()
	r.takePing(self, shard)
	r.answerPing(3, shard, 3, 1)
	ping()
	require.EqualValues(t, 3, r.take("forwarded ping", func(m message) bool { return m.call.Origin == neighbour }).to)
}

func TestACallerIsToldThatAGroupHasEnded(t *testing.T) {
	r := newRig(t)
	r.finishSplit()
	r.router.ReceiveCall(neighbour, &wire.Call{Id: 5, Group: shard})
	r.takeAttempt(self).serve(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	r.clock.Advance(0)
	require.Equal(t, wire.Reply_MOVED, r.sent[0].reply.Status)
	require.EqualValues(t, 5, r.sent[0].reply.Id)
}

func TestACallForASlotFollowsASplit(t *testing.T) {
	r := newRig(t)
	r.beginSplit()
	req, first := r.sendToLeader(wire.Call_WRITE)
	r.answer(first, wire.Reply_MOVED)
	r.answerPing(6, upperHalf, 6, 1)
	require.EqualValues(t, upperHalf, r.takeAttempt(6).call.Group)
	require.False(t, req.InDoubt)
}

func TestACallWaitsForTheCatalogToNameTheSuccessors(t *testing.T) {
	r := newRig(t)
	_, first := r.sendToLeader(wire.Call_WRITE)
	r.answer(first, wire.Reply_MOVED)
	require.Equal(t, []uint64{2}, r.askedForCatalog)
	r.answerPing(3, shard, 3, 1) // This answer left before the seal.
	r.requireNoAttempt()

	r.finishSplit()
	r.clock.Advance(tick)
	r.answerPing(6, upperHalf, 6, 1)
	r.takeAttempt(6)
}

func TestASuccessorsLeaderShowsThatASilentGroupHasEnded(t *testing.T) {
	r := newRig(t)
	r.beginSplit()
	r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(directSearch)
	r.answerPing(5, lowerHalf, 5, 1)
	r.clock.Advance(2 * tick)
	require.EqualValues(t, lowerHalf, r.takeAttempt(5).call.Group)
}

func TestACallForOneShardEndsWithIt(t *testing.T) {
	r := newRig(t)
	r.beginSplit()
	req := r.request(Shard(shard), wire.Call_READ)
	r.answer(r.takePing(2, shard), wire.Reply_MOVED)
	require.Equal(t, wire.Reply_MOVED, req.reply.GetStatus())
	r.requireNoAttempt()
}
