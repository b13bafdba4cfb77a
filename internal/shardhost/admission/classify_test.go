package admission

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func encoded(cmd *record.Command) []byte {
	data, _ := cmd.MarshalVT()
	return data
}

func TestCommandsOfOneKindShareAFlowWithNoOthers(t *testing.T) {
	kinds := func(id string) []*record.Command {
		request := func(req *api.Request) *record.Command {
			req.RequestId = id
			return &record.Command{Request: req, Slot: uint32(len(id))}
		}
		return []*record.Command{
			request(&api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: "cleared", CorrelationKey: id}}}),
			request(&api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: "delayed", CorrelationKey: id}}}),
			request(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "cleared", Variables: []byte(id)}}}),
			request(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{Variables: []byte(id)}}}),
			request(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{}}}),
			{Envelope: &record.Envelope{Variables: []byte(id), DeliveryAttempt: &record.DeliveryAttempt{Name: id, ProcessId: "parcel"}}},
			{Envelope: &record.Envelope{Variables: []byte(id), DeliveryAttempt: &record.DeliveryAttempt{Name: id, ProcessId: "letter"}}},
			{Envelope: &record.Envelope{Wait: &record.SubscriptionUpdate{Name: id, ProcessId: "parcel"}}},
			{Envelope: &record.Envelope{Wait: &record.SubscriptionUpdate{Name: id, ProcessId: "letter"}}},
			{Envelope: &record.Envelope{Variables: []byte(id), Signal: &record.Signal{Name: id}}},
		}
	}
	seen := map[flow.ID]bool{}
	others := kinds("another")
	for i, cmd := range kinds("one") {
		id := Classify(encoded(cmd)).Flow
		require.Equal(t, flow.Live, id.Class)
		require.Equal(t, id, Classify(encoded(others[i])).Flow, cmd)
		require.False(t, seen[id], cmd)
		seen[id] = true
	}
}

func TestACommandThatNamesADefinitionIsAStart(t *testing.T) {
	call := encoded(&record.Command{Envelope: &record.Envelope{Call: &record.Call{}}})
	bound := encoded(&record.Command{Definitions: []uint64{300, 7}})
	require.Equal(t, flow.Ticket{Flow: flow.ID{Class: flow.Start, Source: 300}, AlsoStarts: []uint64{7}, Owed: true}, Classify(slices.Concat(call, bound)))
	require.Equal(t, flow.ID{Class: flow.Live}, Classify([]byte{0xFF, 0xFF}).Flow)
}

func TestTheSubjectOfARequestIsTheKeyThatItAddresses(t *testing.T) {
	const key = 1<<50 + 1
	ops := new(api.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		req := &api.Request{RequestId: "id"}
		op := req.ProtoReflect().Mutable(ops.Get(i)).Message()
		if _, noun := req.Target(); noun == "" {
			continue
		}
		op.Set(op.Descriptor().Fields().ByNumber(keyField), protoreflect.ValueOfUint64(key))
		target, _ := req.Target()
		require.EqualValues(t, key, target, req)
		require.Equal(t, target, Classify(encoded(&record.Command{Request: req})).Subject, req)
	}
}

func TestTheSourceCacheForgetsAKeyRatherThanConfuseTwo(t *testing.T) {
	var cache sourceCache
	first := keys.New(7, 1)
	rival := keys.New(7, 1+cachedSources)
	require.Zero(t, cache.lookUp(first))
	cache.note(first, 300)
	require.EqualValues(t, 300, cache.lookUp(first+1), "a job shares its instance's block")
	require.Zero(t, cache.lookUp(rival))
	cache.note(rival, 400)
	require.Zero(t, cache.lookUp(first))
}

func TestOnlyTheRequestsThatStopOrDeleteNeedNoRoom(t *testing.T) {
	ops := new(api.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		req := &api.Request{RequestId: "id"}
		req.ProtoReflect().Mutable(ops.Get(i))
		want := !slices.Contains([]protoreflect.Name{"cancel", "erase", "suspend", "delete_document", "forget_discard"}, ops.Get(i).Name())
		require.Equal(t, want, Classify(encoded(&record.Command{Request: req})).NeedsRoom, req)
		require.Equal(t, want, Classify(encoded(&record.Command{Request: req, Definitions: []uint64{1}})).NeedsRoom, req)
	}
	require.False(t, Classify(encoded(&record.Command{Envelope: &record.Envelope{Signal: &record.Signal{}}})).NeedsRoom)
}

func TestOnlyACallNamesItsCaller(t *testing.T) {
	callerOf := func(kind record.Binding_Kind) uint64 {
		envelope := encoded(&record.Command{Envelope: &record.Envelope{Binding: &record.Binding{Kind: kind, Id: "child", From: 5}}})
		return Classify(slices.Concat(envelope, encoded(&record.Command{Definitions: []uint64{7}}))).Caller
	}
	require.EqualValues(t, 5, callerOf(record.Binding_PROCESS))
	require.Zero(t, callerOf(record.Binding_SIGNAL_STARTS))
}
