package shardhost

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/admission"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// A splitReceiver logs commands in the rig's own shard, and has the envelopes of bundles for its slot 1 seem to be another shard's.
type splitReceiver struct {
	term.Node
	rig     *rig
	bundles int
	alone   []uint32
}

func (to *splitReceiver) Deliver(_ uint32, _ *record.Binding, command []byte, done func(*record.Ack, term.Outcome)) {
	var cmd record.Command
	require.NoError(to.rig.t, cmd.UnmarshalVT(command))
	if cmd.Envelope != nil {
		to.alone = append(to.alone, cmd.Envelope.Slot)
	} else {
		to.bundles++
	}
	for _, m := range cmd.Bundle {
		require.Equal(to.rig.t, admission.Classify(command), admission.Classify(wire.Marshal(&record.Command{Bundle: []*record.Envelope{m}})), "a bundle mixes flows")
		if m.Slot == 1 {
			m.Slot = to.rig.host.Shard.Slots.Last + 1
		}
	}
	to.rig.Propose(flow.Ticket{}, wire.Marshal(&cmd), func(reply *wire.Reply) { done(reply.Ack, term.Logged) })
}

func TestEnvelopesTravelInBundlesAndThoseThatWereNotReceivedFollowAlone(t *testing.T) {
	r := newRig(t)
	to := &splitReceiver{Node: r.host.Node, rig: r}
	r.host.Node = to
	var envelopes []shard.Outgoing
	for n := range uint64(4 * maxBundle) {
		update := &record.SubscriptionUpdate{CorrelationKey: fmt.Sprint(n), ProcessId: fmt.Sprint(n % 2), Subscription: &record.Subscription{Instance: n + 1}}
		m := &record.Envelope{Serial: n + 1, Wait: update}
		if n == 0 || n == 7 {
			m.Slot = 1
		}
		envelopes = append(envelopes, shard.OutgoingOf(m))
	}
	r.host.leader.sender.Send(envelopes...)
	r.clock.Advance(time.Second)

	require.Equal(t, 4, to.bundles)
	require.Equal(t, []uint32{1, 1}, to.alone)
	require.Zero(t, peek(r.host.leader.sender, "inFlight").Len())
}
