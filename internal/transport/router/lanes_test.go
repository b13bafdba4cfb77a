package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// With three lanes, the shard and its two successors each have one of their own.
const shardsLane, lowerLane lane.ID = 2, 3

// A laneLoop notes in running that it has begun a task.
type laneLoop struct {
	loop.Loop
	id      lane.ID
	running *lane.ID
}

func (l laneLoop) Post(f func()) { l.After(0, f) }

func (l laneLoop) After(d time.Duration, f func()) {
	l.Loop.After(d, func() {
		*l.running = l.id
		f()
	})
}

// newLanesRig returns a rig whose router is that of lane 0.
func newLanesRig(t *testing.T) (r *rig, running *lane.ID) {
	r = newRig(t)
	running = new(lane.ID)
	lanes := NewLanes(3)
	for id := range lane.ID(4) {
		r.newRouter(lanes, id, laneLoop{r.clock, id, running})
	}
	r.router = lanes.routers[0]
	return r, running
}

func TestARequestStaysInDoubtAndKeepsItsDeadlineThroughThreeLanes(t *testing.T) {
	r, running := newLanesRig(t)
	r.beginSplit() // The catalog gets no further.
	var doneOn []lane.ID
	req := (&Request{To: Slot(0)}).Regardless(func() { doneOn = append(doneOn, *running) })
	r.router.Send(req)
	r.clock.Advance(tick)
	r.answerPing(2, shard, 2, 1)
	first := r.takeAttempt(2)
	require.Equal(t, shardsLane, laneOf(first.call.Id))
	require.Equal(t, mesh.ToStripe(shard), first.target)
	require.Equal(t, shardsLane, r.router.Lanes.For(Slot(0)).Lane)

	r.turnAway(first, wire.Reply_MOVED)
	r.clock.Advance(tick)
	r.answerPing(5, lowerHalf, 5, 1)
	second := r.takeAttempt(5)
	require.Equal(t, lowerLane, laneOf(second.call.Id))
	r.answer(second, wire.Reply_OVERLOADED)
	r.clock.Advance(0)
	require.Equal(t, []lane.ID{0}, doneOn)
	require.True(t, req.InDoubt)
	require.Equal(t, Timeout, req.Deadline)
}

func TestASuccessorThatAnotherLaneLeadsShowsThatASilentGroupHasEnded(t *testing.T) {
	r, running := newLanesRig(t)
	r.beginSplit()
	r.groups[lowerHalf].Replicas = []uint64{self}
	r.groups[upperHalf].Replicas = nil
	r.suspects = map[uint64]bool{2: true, 3: true, 4: true, neighbour: true}
	r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(directSearch)
	require.Equal(t, lowerLane, *running)
	for range 2 { // Each lane asks for itself.
		r.takePing(self, lowerHalf).serve(&wire.Reply{Leader: self, Term: 1})
		r.clock.Advance(2 * tick)
	}
	require.Equal(t, lowerLane, laneOf(r.takeAttempt(self).call.Id))
}

func TestRepliesFindTheirLanes(t *testing.T) {
	r, _ := newLanesRig(t)
	req := r.request(Slot(0), wire.Call_WRITE)
	r.clock.Advance(0)
	r.answerPing(2, shard, 2, 1)
	id := r.takeAttempt(2).call.Id
	r.router.Answer(&record.Attempt{Node: self, Id: id + lane.Most/2}, new(api.Response))
	r.router.Answer(&record.Attempt{Node: self, Id: id}, new(api.Response))
	r.clock.Advance(0)
	require.True(t, req.done)

	r.router.Answer(&record.Attempt{Node: 3, Id: id}, new(api.Response))
	require.Equal(t, mesh.ToLane(shardsLane), r.sent[0].target)
	r.router.ReceiveCall(3, &wire.Call{Id: id, Group: shard, Origin: 4})
	r.takeAttempt(self).serve(new(wire.Reply))
	r.clock.Advance(0)
	require.Equal(t, mesh.ToLane(0), r.sent[1].target, "node 3 may have no other")
}

func TestEachLaneKnowsThatAGroupIsDown(t *testing.T) {
	r, _ := newLanesRig(t)
	r.router.Send((&Request{To: Slot(0), FailFast: true}).Regardless(func() {}))
	r.clock.Advance(2 * Timeout)
	require.True(t, r.router.Down(Slot(0)))
	r.answerPing(2, shard, 2, 1)
	require.False(t, r.router.Down(Slot(0)))
}
