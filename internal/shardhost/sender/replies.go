package sender

import (
	"math"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// Applied is told of each command of an entry, before Reply.
func (s *Sender) Applied(cmd *record.Command, result *shard.Result) {
	s.directReplies.applied(cmd, result)
}

// Reply answers the callers of one committed entry, or has their replies wait at their barriers. It also sends the
// earlier replies whose barriers the entry has lifted.
func (s *Sender) Reply(results []shard.Result, replies []replica.Reply, effects *shard.Effects) {
	var answered, held int
	now := s.Runtime.Now()
	for i, reply := range replies {
		r := results[i]
		answered += max(1, r.Bundled)
		switch {
		case r.PutOff && s.Env.BackedUp():
			// The command ran out of its budget of writes. Its repeat may write as much again, so the reply is delayed
			// to let checkpoints catch up.
			late := ReplyTo(r)
			s.Loop.After(term.Tick, func() { reply(late) })
		case r.Barrier == 0 || r.Awaits == 0 && !s.Shard.BarrierIsPending(r.Barrier):
			reply(ReplyTo(effects.OutcomeOf(r)))
		case r.CannotWait:
			reply(ReplyTo(shard.Result{Ack: &record.Ack{AskAgain: true}}))
		default:
			s.replies.add(r.Barrier, pendingReply{reply, ReplyTo(r), now, s.directReplies.attempts[i], r.Awaits})
			held++
		}
	}
	s.Env.CountReplies(answered, held)
	s.directReplies.committed()
	for _, outcome := range effects.Outcomes {
		s.replies.decide(outcome.Barrier, func() *wire.Reply { return ReplyTo(outcome) })
	}
	for _, barrier := range effects.Changed {
		s.replies.changed(barrier)
	}
	for _, barrier := range effects.Released {
		if s.replies.changed(barrier) && !s.Shard.BarrierIsPending(barrier, s.unlogged[barrier]...) {
			s.replies.release(barrier)
		}
	}
}

// ExpireReplies tells the callers that have waited for too long to ask again.
func (s *Sender) ExpireReplies(now time.Duration) { s.replies.dropBefore(now - barrierTimeout) }

// DropReplies tells all callers that wait to ask again.
func (s *Sender) DropReplies() { s.replies.dropBefore(math.MaxInt64) }

// HasUnloggedAcks reports whether some envelopes of a barrier are acknowledged, although the log does not say so yet.
func (s *Sender) HasUnloggedAcks(barrier uint64) bool { return len(s.unlogged[barrier]) > 0 }

// ReplyTo turns the result of a command into the reply for the router.
func ReplyTo(r shard.Result) *wire.Reply {
	if r.NeedsModel != 0 {
		return &wire.Reply{Status: wire.Reply_NEEDS_MODEL, Model: r.NeedsModel}
	}
	if r.Provisional {
		return &wire.Reply{Status: wire.Reply_NOT_YET}
	}
	response := &api.Response{Code: r.Code, Reason: r.Reason, Detail: r.Detail, Key: r.Key, ExpiredPosition: r.ExpiredPosition}
	if r.Definition != nil {
		response.Result = &api.Response_Definition{Definition: r.Definition}
	} else if r.Started != nil {
		response.Result = &api.Response_StartedInstances{StartedInstances: r.Started}
	} else if r.Ended != nil {
		response.Result = &api.Response_Instance{Instance: r.Ended}
	}
	return wire.Done(response, r.Ack)
}
