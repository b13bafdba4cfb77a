package api

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestARecycledRequestLeavesNothingInTheNext(t *testing.T) {
	variables := []byte(`{"secret":1}`)
	parts := [][]byte{{0xf8, 0x7f, 1}} // This is an unknown field.
	for _, part := range []*Request{
		{},
		{RequestId: "r", ProbablyNew: true, Actor: "a", Scope: &Scope{User: "u"}},
		{Op: &Request_Start{&Start{}}},
		{Op: &Request_Start{&Start{ProcessId: "p", BusinessId: "b", Tags: []string{"t"}, Await: &Await{}, Variables: variables}}},
		{Op: &Request_Publish{&Publish{}}},
		{Op: &Request_Publish{&Publish{Name: "n", TimeToLive: 1, Variables: variables}}},
		{Op: &Request_CompleteJob{&CompleteJob{}}},
		{Op: &Request_CompleteJob{&CompleteJob{JobKey: 1, Variables: variables}}},
		{Op: &Request_GetView{&GetView{}}},
		{Op: &Request_GetView{&GetView{InstanceKey: 1, MinVersion: 2}}},
		{Op: &Request_ActivateJobs{&ActivateJobs{Type: "t"}}},
		{Op: &Request_Cancel{&Cancel{InstanceKey: 1}}},
	} {
		encoded, err := part.MarshalVT()
		require.NoError(t, err)
		parts = append(parts, encoded)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		encoded := []byte{0x08, 1}
		for range random.IntN(4) {
			encoded = append(encoded, parts[random.IntN(len(parts))]...)
		}
		want := new(Request)
		require.NoError(t, want.UnmarshalVT(bytes.Clone(encoded)))
		got, err := DecodeRequest(encoded)
		require.NoError(t, err)
		clear(encoded)
		require.True(t, proto.Equal(want, got), "want %v, got %v", want, got)
		got.Recycle()
	}
}

func TestOnlyARequestWithATagThatIsNotKeptIsRecycled(t *testing.T) {
	untagged := &Request{Op: &Request_GetView{&GetView{InstanceKey: 1}}}
	kept := &Request{Tag: 1, Op: &Request_GetView{&GetView{InstanceKey: 1}}}
	kept.Keep()
	for _, req := range []*Request{untagged, kept} {
		req.RecycleIfTagged()
		require.EqualValues(t, 1, req.GetGetView().InstanceKey)
	}
}
