package shardhost

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// A remoteBuffer is a rig whose shard has only the first slot. The test answers what it sends to the others.
type remoteBuffer struct {
	*rig
	sent    []*record.Command
	answer  []func(*record.Ack, term.Outcome)
	replies []*wire.Reply
}

func newRemoteBuffer(t *testing.T) *remoteBuffer {
	f := &remoteBuffer{rig: newRig(t)}
	f.host.Node = f
	f.host.Shard.Slots = keys.Range{}
	f.log(&record.Command{Model: &record.Model{
		Definition: &api.Definition{Key: 2, ProcessId: "order", Version: 1},
		Xml:        bpmntest.Sketch("order", "paid: receiveTask; message paid k\nstart -> paid"),
	}})
	f.ask(&record.Command{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{}}}, Definitions: []uint64{2}})
	return f
}

func (f *remoteBuffer) Deliver(_ uint32, _ *record.Binding, command []byte, done func(*record.Ack, term.Outcome)) {
	cmd := new(record.Command)
	require.NoError(f.t, cmd.UnmarshalVT(command))
	f.sent = append(f.sent, cmd)
	f.answer = append(f.answer, done)
}

func (f *remoteBuffer) ask(cmd *record.Command) {
	f.requests++
	cmd.Request.RequestId = fmt.Sprint(f.requests)
	cmd.Fingerprint = 1
	command, _ := cmd.MarshalVT()
	f.Propose(flow.Ticket{}, command, func(reply *wire.Reply) { f.replies = append(f.replies, reply) })
	f.clock.Advance(2 * roundTrip)
}

func TestAReplyLeavesBeforeTheLastAckIsLogged(t *testing.T) {
	f := newRemoteBuffer(t)
	require.Empty(t, f.replies)
	f.answer[0](nil, term.Logged)
	f.clock.Advance(time.Millisecond)
	require.Len(t, f.replies, 1)
	require.Equal(t, api.Code_OK, f.replies[0].Response.Code)
	f.clock.Advance(2 * roundTrip)
	require.Zero(t, peek(f.host.leader.sender, "unlogged").Len())
}

func TestAWaitThatIsOwedAMessageHoldsTheReplyAndAsksAgain(t *testing.T) {
	f := newRemoteBuffer(t)
	f.answer[0](&record.Ack{Owed: &record.Owed{StoredAt: 1, Message: 1}}, term.Logged)
	f.clock.Advance(askAgainAfter)
	require.Empty(t, f.replies)
	require.Len(t, f.sent, 2)
	f.answer[1](nil, term.Logged)
	f.clock.Advance(time.Millisecond)
	require.Len(t, f.replies, 1)
}

func TestAQueuedRequestGetsItsOutcomeWithoutBeingRepeated(t *testing.T) {
	f := newRemoteBuffer(t)
	modify := &api.Modify{InstanceKey: keys.New(0, 1), Activate: []*api.Activation{{ElementId: "nowhere"}}}
	f.ask(&record.Command{Request: &api.Request{Op: &api.Request_Modify{Modify: modify}}})
	require.Empty(t, f.replies)
	f.answer[0](nil, term.Logged)
	f.clock.Advance(2 * roundTrip)
	require.Len(t, f.replies, 2)
	require.Contains(t, f.replies[1].Response.Detail, "nowhere")
}
