package record

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func sampleCommands() []*Command {
	wait := &Envelope{Serial: 1, Wait: &SubscriptionUpdate{Subscription: &Subscription{Wait: 2}, Closed: true}}
	attempt := &Envelope{Serial: 2, DeliveryAttempt: &DeliveryAttempt{Subscription: &Subscription{Instance: 3}}, Causal: &CausalContext{Links: 4}}
	return []*Command{
		{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: []byte(`{"a":1}`)}}}, Slot: 1},
		{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{}}}},
		{Request: &api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Variables: []byte(`{"long":true}`), TimeToLive: 5}}}},
		{Request: &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: 6, Variables: []byte(`{"b":2}`)}}}},
		{Envelope: wait},
		{Envelope: attempt, Parsed: 7},
		{Bundle: []*Envelope{wait, attempt, wait}, Parsed: 7},
		{Confirmations: []*Confirmation{{Serial: 9, Plain: true}, {Serial: 10}}},
	}
}

func TestTheFrequentCommandsTakeNoNewMemory(t *testing.T) {
	var d CommandDecoder
	for _, cmd := range sampleCommands() {
		encoded, _ := cmd.MarshalVT()
		require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = d.Decode(encoded) }), "%v", cmd)
	}
}

func TestACommandHasNothingOfTheOnesBeforeIt(t *testing.T) {
	commands := append(sampleCommands(),
		&Command{Request: &api.Request{RequestId: "r", Op: &api.Request_Start{Start: &api.Start{Variables: bytes.Repeat([]byte("x"), 2*smallVariables)}}}},
		&Command{Request: &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: 1}}}},
		&Command{Envelope: &Envelope{Settle: &Settle{ReplyBarrier: 1}}, Definitions: []uint64{1}},
		&Command{Confirmations: []*Confirmation{{OutboxKey: []byte("key"), Barriers: []uint64{1, 2}, Ack: &Ack{Rest: 1}}}},
		&Command{Work: &Work{Timers: 1}})
	var d CommandDecoder
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		want := commands[random.IntN(len(commands))]
		encoded, _ := want.MarshalVT()
		got, err := d.Decode(encoded)
		require.NoError(t, err)
		require.True(t, proto.Equal(want, got), "%v became %v", want, got)

		cut := encoded[:random.IntN(len(encoded))]
		_, err = d.Decode(cut)
		require.Equal(t, new(Command).UnmarshalVT(cut) != nil, err != nil, "%x", cut)
	}
}

func TestVariablesThatAreKeptStayAsTheyWere(t *testing.T) {
	var d CommandDecoder
	var kept [][]byte
	for _, doc := range []string{`{"a":1}`, `{"b":2}`} {
		encoded, _ := (&Command{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: []byte(doc)}}}}).MarshalVT()
		cmd, err := d.Decode(encoded)
		require.NoError(t, err)
		kept = append(kept, cmd.Request.GetStart().Variables)
		d.KeepVariables()
	}
	require.Equal(t, `{"a":1}{"b":2}`, string(bytes.Join(kept, nil)))
}

func TestABufferIsDecodedIntoScratchMemory(t *testing.T) {
	var s Scratch
	for _, want := range []*CorrelationBuffer{
		{Last: 2, Newest: &BufferedMessage{Message: 1}, Consumers: []*Consumer{{First: &Subscription{Wait: 1}, AttemptTo: &Subscription{Wait: 2}}, {Cursor: 1}}, StartsDue: true},
		{Consumers: []*Consumer{{Queued: 1}}},
	} {
		encoded, _ := want.MarshalVT()
		got := new(CorrelationBuffer)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			s.Turn++
			*got = CorrelationBuffer{Consumers: got.Consumers[:0]}
			_ = s.DecodeBuffer(encoded, got)
		}))
		require.True(t, proto.Equal(want, got), "%v became %v", want, got)
	}
}

func TestEncodingsOneAfterTheOtherAreMergedAsUsual(t *testing.T) {
	var d CommandDecoder
	for _, first := range sampleCommands() {
		for _, second := range sampleCommands() {
			encoded, _ := first.MarshalVT()
			encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, second)
			want := new(Command)
			require.NoError(t, want.UnmarshalVT(encoded))
			got, err := d.Decode(encoded)
			require.NoError(t, err)
			require.True(t, proto.Equal(want, got), "%v became %v", want, got)
		}
	}
	encoded, _ := (&CorrelationBuffer{Newest: &BufferedMessage{Message: 1}}).MarshalVT()
	encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, &CorrelationBuffer{Newest: &BufferedMessage{SegmentLife: 2}})
	var got CorrelationBuffer
	require.NoError(t, new(Scratch).DecodeBuffer(encoded, &got))
	require.True(t, proto.Equal(&BufferedMessage{Message: 1, SegmentLife: 2}, got.Newest), "%v", got.Newest)
}
