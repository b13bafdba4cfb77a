package shardhost

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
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
			{Envelope: &record.Envelope{Variables: []byte(id), Offer: &record.Offer{Name: id}}},
			{Envelope: &record.Envelope{Variables: []byte(id), Signal: &record.Signal{Name: id}}},
		}
	}
	seen := map[flow.ID]bool{}
	others := kinds("another")
	for i, cmd := range kinds("one") {
		id := Classify(encoded(cmd))
		require.Equal(t, flow.Live, id.Class)
		require.Equal(t, id, Classify(encoded(others[i])), cmd)
		require.False(t, seen[id], cmd)
		seen[id] = true
	}
}

func TestACommandThatNamesADefinitionIsAStart(t *testing.T) {
	call := encoded(&record.Command{Envelope: &record.Envelope{Call: &record.Call{}}})
	bound := encoded(&record.Command{Definitions: []uint64{300, 7}})
	require.Equal(t, flow.ID{Class: flow.Start, Source: 300}, Classify(slices.Concat(call, bound)))
	require.Equal(t, flow.ID{Class: flow.Live}, Classify([]byte{0xFF, 0xFF}))
}
