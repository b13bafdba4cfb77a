package sender

import (
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// barrierTimeout is how long one attempt waits for a barrier. A router that still wants the answer asks again.
const barrierTimeout = 2 * time.Second

// pendingReplies keeps the replies that wait for barriers; see shard/outbox/reply_barrier.go.
//
// A barrier is in the shard's rows. Only the waiting replies are kept here, and a caller whose reply is dropped
// repeats its request and meets the same barrier.
type pendingReplies struct {
	// pending has the replies for each barrier, oldest first.
	pending map[uint64][]pendingReply
	// order has every reply that was held within barrierTimeout, oldest first, even if it has been released.
	order []pendingSince
}

type pendingSince struct {
	barrier uint64
	since   time.Duration
}

type pendingReply struct {
	reply replica.Reply
	with  *wire.Reply
	since time.Duration
	// attempt is set if the caller accepts a direct reply.
	attempt *record.Attempt
	// awaits is shard.Result.Awaits while that holds. The ack then releases the reply without a look at any row.
	awaits uint64
}

func (r *pendingReplies) add(barrier uint64, h pendingReply) {
	r.pending[barrier] = append(r.pending[barrier], h)
	r.order = append(r.order, pendingSince{barrier, h.since})
}

func (r *pendingReplies) waitFor(barrier uint64) bool { return r.pending[barrier] != nil }

// latest returns the last reply that waits for a barrier, or an empty one.
func (r *pendingReplies) latest(barrier uint64) (h pendingReply) {
	if pending := r.pending[barrier]; len(pending) > 0 {
		h = pending[len(pending)-1]
	}
	return h
}

// changed notes that the parts of a barrier have changed, and reports whether any reply waits for it.
func (r *pendingReplies) changed(barrier uint64) bool {
	pending := r.pending[barrier]
	for n := range pending {
		pending[n].awaits = 0
	}
	return pending != nil
}

// decide gives the provisional replies that wait for a barrier the outcome of their request.
func (r *pendingReplies) decide(barrier uint64, outcome func() *wire.Reply) {
	for n, h := range r.pending[barrier] {
		if h.with.Status == wire.Reply_NOT_YET {
			r.pending[barrier][n].with = outcome()
		}
	}
}

// release sends the replies that waited for a barrier.
func (r *pendingReplies) release(barrier uint64) {
	pending := r.pending[barrier]
	delete(r.pending, barrier)
	for _, h := range pending {
		h.reply(h.with)
	}
}

// dropBefore tells the callers that have waited since before some time to ask again.
func (r *pendingReplies) dropBefore(limit time.Duration) {
	for len(r.order) > 0 && r.order[0].since < limit {
		barrier := r.order[0].barrier
		r.order = r.order[1:]
		pending := r.pending[barrier]
		for len(pending) > 0 && pending[0].since < limit {
			pending[0].reply(&wire.Reply{Status: wire.Reply_NOT_YET})
			pending = pending[1:]
		}
		r.pending[barrier] = pending
		if len(pending) == 0 {
			delete(r.pending, barrier)
		}
	}
}
