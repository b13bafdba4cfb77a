package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// twoShards has one for the instances and one for the correlation buffers. The test carries the commands between them.
type twoShards struct{ instances, buffers *remoteBuffer }

var theAttempt = &record.Attempt{Node: 7, Id: 1}

const waitsOnce = "paid: receiveTask; message paid vessel\nstart -> paid"

func newTwoShards(t *testing.T) twoShards {
	s := twoShards{newRemoteBuffer(t), &remoteBuffer{rig: newRig(t)}}
	s.buffers.host.Node = s.buffers
	s.buffers.host.Shard.Slots = keys.Range{First: 1, Last: keys.Slots - 1}
	return s
}

// start returns the last command that the start of a new process has sent.
func (s twoShards) start(id, sketch string) *record.Command {
	key := uint64(10 + s.instances.requests)
	s.instances.log(&record.Command{Model: &record.Model{Definition: &api.Definition{Key: key, ProcessId: id, Version: 1}, Xml: bpmntest.Sketch(id, sketch)}})
	s.instances.ask(&record.Command{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{}}}, Definitions: []uint64{key}, Attempt: theAttempt})
	return s.instances.lastSent()
}

func (s twoShards) publish(update *record.Command) {
	message := &api.Publish{Name: "paid", CorrelationKey: "vessel", TimeToLive: time.Hour.Milliseconds()}
	s.buffers.ask(&record.Command{Request: &api.Request{Op: &api.Request_Publish{Publish: message}}, Slot: update.Envelope.Slot, Attempt: theAttempt})
}

func (f *remoteBuffer) lastSent() *record.Command { return f.sent[len(f.sent)-1] }

func (f *remoteBuffer) receive(cmd *record.Command) {
	f.Propose(flow.Ticket{}, wire.Marshal(cmd), func(*wire.Reply) {})
	f.clock.Advance(2 * roundTrip)
}

func TestTheSecondShardAnswersAStartAndAPublication(t *testing.T) {
	s := newTwoShards(t)
	update := s.start("p", waitsOnce)
	s.buffers.receive(update)
	require.Len(t, s.buffers.answered, 1)
	require.Equal(t, update.Envelope.Wait.Subscription.Instance, s.buffers.answered[0].Response.Key)

	s.publish(update)
	offer := s.buffers.lastSent()
	s.instances.receive(offer)
	require.Len(t, s.instances.answered, 1)
	require.Equal(t, offer.Envelope.DeliveryAttempt.Message, s.instances.answered[0].Response.Key)
	require.Equal(t, theAttempt.Node, s.instances.answered[0].To.Node)
}

func TestARequestThatOpensTwoWaitsGetsNoDirectReply(t *testing.T) {
	s := newTwoShards(t)
	updates := s.start("p", waitsOnce+"\nsent: receiveTask; message sent vessel\nstart -> sent")
	require.Len(t, updates.Bundle, 2)
	require.Empty(t, updates.DirectReplies)
}

func TestAMessageForTwoProcessesGetsNoDirectReply(t *testing.T) {
	s := newTwoShards(t)
	update := s.start("p", waitsOnce)
	s.buffers.receive(update)
	s.buffers.receive(s.start("q", waitsOnce))
	s.publish(update)
	require.Len(t, s.buffers.sent, 2)
	for _, offer := range s.buffers.sent {
		require.Empty(t, offer.DirectReplies)
	}
}

func TestAMessageWhoseRunIsNotSettledGetsNoDirectReply(t *testing.T) {
	s := newTwoShards(t)
	update := s.start("p", waitsOnce+" -> sent\nsent: receiveTask; message sent vessel")
	s.buffers.receive(update)
	s.publish(update)
	require.Len(t, s.buffers.lastSent().DirectReplies, 1)
	s.instances.receive(s.buffers.lastSent())
	require.Empty(t, s.instances.answered)
}

func TestAWaitThatIsOwedAMessageGetsNoDirectReplyEvenByALateCopy(t *testing.T) {
	s := newTwoShards(t)
	update := s.start("p", waitsOnce+" -> sent\nsent: receiveTask; message sent vessel")
	require.Len(t, update.DirectReplies, 1)
	s.publish(update)
	s.buffers.receive(update)
	s.instances.receive(s.buffers.lastSent())
	answer := s.instances.lastSent()
	answer.Bundle = answer.Bundle[1:] // The second wait is not in place.
	answer.DirectReplies = nil
	require.True(t, answer.Bundle[0].Wait.Closed)
	s.buffers.receive(answer)
	s.buffers.receive(update)
	require.Empty(t, s.buffers.answered)
}
