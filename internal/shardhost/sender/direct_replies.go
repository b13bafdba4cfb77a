package sender

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// Direct replies.
//
// The problem: the reply to a publication waits until a delivery attempt succeeds, and that to a request which opens a wait
// until the correlation buffer has answered. So the request, the envelope, its ack and the reply each cross the mesh, which
// takes longer the larger the cluster is.
//
// The invariant: a direct reply answers a request only once its consequences are in place. The first shard learns of that later than
// the client does, as it also would if its leader died between sending the reply and logging the ack.
//
// The steps:
//
//  1. The router names the caller's attempt in the command.
//  2. If the plain ack of one envelope would end the barrier, the first leader sends the response along with that envelope.
//  3. If that is the ack which the second leader gives, it also sends the response to the caller's node.
//  4. The first leader replies as usual, and the caller takes whichever comes first. So a direct reply may be left out at any step.
//
// A delivery attempt that has succeeded and is settled stays so. But a late copy of an update can find nothing owed because
// its wait has meanwhile taken the message, whose run has joined the barrier. So step 3 is left out if the wait may have
// answered a delivery attempt.

// isPlain reports whether an ack says only that a delivery attempt has succeeded, or that a wait is owed nothing.
func isPlain(m *record.Envelope, ack *record.Ack) bool {
	plain := record.Ack{TookThrough: m.DeliveryAttempt.GetPosition()}
	return ack.GetTookThrough() == plain.TookThrough && ack.SizeVT() == plain.SizeVT()
}

// directRepliesFor is step 2.
func (s *Sender) directRepliesFor(all []inFlightEnvelope) (directReplies []*record.DirectReply) {
	for n := range all {
		sent := &all[n]
		for _, barrier := range sent.Barriers {
			if h := s.replies.latest(barrier); h.attempt != nil && sent.Other == nil && h.awaits == sent.Serial && isSuccess(h.with) {
				directReplies = append(directReplies, &record.DirectReply{To: h.attempt, Response: h.with.Response, Envelope: uint32(n)})
			}
		}
	}
	return directReplies
}

func isSuccess(reply *wire.Reply) bool {
	return reply.Status == wire.Reply_DONE && reply.Response.Code == api.Code_OK && reply.Ack == nil
}

// A directReplier keeps what the commands of an entry say about direct replies until that is committed.
type directReplier struct {
	*term.Term
	// attempts has one for each command, which may be nil.
	attempts []*record.Attempt
	taken    []*record.DirectReply
}

// applied decides step 3 for a command.
func (t *directReplier) applied(cmd *record.Command, result *shard.Result) {
	t.attempts = append(t.attempts, cmd.Attempt)
	if len(cmd.DirectReplies) == 0 || result.Provisional {
		return
	}
	envelopes := cmd.Bundle
	if len(envelopes) == 0 {
		envelopes = []*record.Envelope{cmd.Envelope}
	}
	for _, s := range cmd.DirectReplies {
		m := envelopes[s.Envelope]
		if isPlain(m, ackOf(int(s.Envelope), result.Ack)) && (m.Wait == nil || !t.Shard.MayHaveAnswered(m.Wait.Subscription)) {
			t.taken = append(t.taken, s)
		}
	}
}

func (t *directReplier) committed() {
	if len(t.taken) > 0 {
		t.Node.Answer(t.taken)
	}
	t.taken = nil
	t.attempts = t.attempts[:0]
}
