package shardhost

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Each request makes one instance call a child, and each call is confirmed only after the next request.
func TestRepliesPassABarrierThatLaterRequestsKeepUp(t *testing.T) {
	r := newRig(t)
	var unconfirmed []func(*record.Receipt, Outcome)
	r.host.Node = &receiver{Node: r.host.Node, calls: map[string]int{}, answer: func(done func(*record.Receipt, Outcome)) {
		unconfirmed = append(unconfirmed, done)
	}}
	r.log(&record.Command{Model: &record.Model{
		Definition: &api.Definition{Key: 2, ProcessId: "caller", Version: 1},
		Xml:        bpmntest.Sketch("caller", "work: serviceTask; job work\ncall: callActivity; call flooded\nstart -> work -> call"),
	}})
	var replies []*wire.Reply
	ask := func(cmd *record.Command) {
		r.requests++
		cmd.Request.RequestId = fmt.Sprint(r.requests)
		cmd.Fingerprint = 1
		cmd.BarrierPaths = record.ByCall
		command, _ := cmd.MarshalVT()
		r.Propose(flow.Ticket{}, command, func(reply *wire.Reply) { replies = append(replies, reply) })
		r.clock.Advance(2 * roundTrip)
	}
	ask(&record.Command{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: []byte("{}")}}}, Definitions: []uint64{2}})
	instance := keys.New(0, 1)
	call := func() {
		modify := &api.Modify{InstanceKey: instance, Activate: []*api.Activation{{ElementId: "call"}}}
		ask(&record.Command{Request: &api.Request{Op: &api.Request_Modify{Modify: modify}}})
	}
	require.Len(t, replies, 1)
	replies = nil

	call()
	const calls = 8
	for confirmed := range calls {
		call()
		require.LessOrEqual(t, len(replies), confirmed)
		unconfirmed[confirmed](nil, Logged)
		r.clock.Advance(2 * roundTrip)
	}
	require.GreaterOrEqual(t, len(replies), calls-1)
	for _, reply := range replies {
		require.NotEqual(t, wire.Reply_NOT_YET, reply.Status)
		require.Equal(t, api.Code_OK, reply.Response.Code)
	}
}

func TestRepliesPassABarrierAtTheDepthsAtWhichItHasEnded(t *testing.T) {
	const key = 8
	barriers := ackBarriers{held: map[uint64][]heldReply{}}
	var released []uint32
	for _, depth := range []uint32{0, 9, 3, 20, 8} {
		barriers.hold(key, heldReply{reply: func(*wire.Reply) { released = append(released, depth) }, depth: depth})
	}
	barriers.releaseDeeper(key, func(_ uint64, depth uint32) bool { return depth <= 8 })
	require.Equal(t, []uint32{9, 20}, released)
	barriers.release(key)
	require.Equal(t, []uint32{9, 20, 0, 3, 8}, released)
}
