package shardhost

import (
	"math"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// holdTimeout is how long one attempt waits for a hold. A router that still wants the answer asks again.
const holdTimeout = 2 * time.Second

// heldReplies keeps the replies that wait for holds; see shard/outbox/hold.go.
//
// A hold is in the shard's rows. Only the waiting replies are kept here, and a caller whose reply is dropped
// repeats its request and meets the same hold.
type heldReplies struct {
	// held has the replies for each hold, oldest first.
	held map[uint64][]heldReply
	// order has every reply that was held within holdTimeout, oldest first, even if it has been released.
	order []heldSince
}

type heldSince struct {
	hold  uint64
	since time.Duration
}

type heldReply struct {
	reply replica.Reply
	with  *wire.Reply
	since time.Duration
	// attempt is set if the caller takes a shortcut.
	attempt *record.Attempt
	// awaits is shard.Result.Awaits while that holds. The receipt then releases the reply without a look at any row.
	awaits uint64
}

func (r *heldReplies) add(hold uint64, h heldReply) {
	r.held[hold] = append(r.held[hold], h)
	r.order = append(r.order, heldSince{hold, h.since})
}

func (r *heldReplies) waitFor(hold uint64) bool { return r.held[hold] != nil }

// latest returns the last reply that waits for a hold, or an empty one.
func (r *heldReplies) latest(hold uint64) (h heldReply) {
	if held := r.held[hold]; len(held) > 0 {
		h = held[len(held)-1]
	}
	return h
}

// changed notes that the parts of a hold have changed, and reports whether any reply waits for it.
func (r *heldReplies) changed(hold uint64) bool {
	held := r.held[hold]
	for n := range held {
		held[n].awaits = 0
	}
	return held != nil
}

// decide gives the provisional replies that wait for a hold the outcome of their request.
func (r *heldReplies) decide(hold uint64, outcome func() *wire.Reply) {
	for n, h := range r.held[hold] {
		if h.with.Status == wire.Reply_NOT_YET {
			r.held[hold][n].with = outcome()
		}
	}
}

// release sends the replies that waited for a hold.
func (r *heldReplies) release(hold uint64) {
	held := r.held[hold]
	delete(r.held, hold)
	for _, h := range held {
		h.reply(h.with)
	}
}

func (r *heldReplies) expire(now time.Duration) { r.dropBefore(now - holdTimeout) }

func (r *heldReplies) dropAll() { r.dropBefore(math.MaxInt64) }

// dropBefore tells the callers that have waited since before some time to ask again.
func (r *heldReplies) dropBefore(limit time.Duration) {
	for len(r.order) > 0 && r.order[0].since < limit {
		hold := r.order[0].hold
		r.order = r.order[1:]
		held := r.held[hold]
		for len(held) > 0 && held[0].since < limit {
			held[0].reply(&wire.Reply{Status: wire.Reply_NOT_YET})
			held = held[1:]
		}
		r.held[hold] = held
		if len(held) == 0 {
			delete(r.held, hold)
		}
	}
}
