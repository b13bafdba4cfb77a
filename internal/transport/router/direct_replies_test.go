package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

func TestADirectReplyAnswersOnlyAYoungAttempt(t *testing.T) {
	const byDirectReply, byLeader = 1, 2
	for age, want := range map[time.Duration]uint64{DirectReplyLife: byDirectReply, DirectReplyLife + tick: byLeader} {
		r := newRig(t)
		var answers []uint64
		r.router.Send(&Request{To: Slot(0), TakesDirectReply: true, OnAnswer: func(reply *wire.Reply) { answers = append(answers, reply.Response.Key) }})
		r.answerPing(2, shard, 2, 1)
		call := r.takeAttempt(2).call
		// The router also plays the leader's, to which a neighbour forwards the call.
		r.router.ReceiveCall(neighbour, &wire.Call{Id: 1, Caller: call.Caller, Origin: self, Group: shard, Sequence: 1, TakesDirectReply: call.TakesDirectReply})
		var cmd record.Command
		require.NoError(t, cmd.UnmarshalVT(r.takeAttempt(self).call.Body))

		r.clock.Advance(age)
		r.router.Answer(cmd.Attempt, &api.Response{Key: byDirectReply})
		r.router.ReceiveReply(2, &wire.Reply{Id: call.Id, Response: &api.Response{Key: byLeader}})
		require.Equal(t, []uint64{want}, answers)
	}
}
