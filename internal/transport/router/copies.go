package router

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Copies of an attempt.
//
// The problem: a new attempt starts from the beginning, and the reply to the one before no longer counts. Over a link
// that keeps failing, a call would so end only if one whole commit fitted between two losses.
//
// The invariant: all that happens here could also come from a network that repeats, loses and delays frames, which
// the router tolerates anyway.
//
// The steps:
//
//  1. When a frame has been lost, the caller sends the same attempt again, if that is a read or is in doubt already.
//  2. A node remembers for a while the writes that come over a link which has lost frames.
//  3. It ignores the copy of one that it is still serving, and repeats its reply to one that it has served.
//     The log refuses any other copy of a write that has arrived, and the caller then makes a new attempt.
//  4. Nobody knows which calls a lost frame held, so most repeats are needless, and on a full link they cause the next loss.
//     The calls that wait for a node therefore get equal shares of a fixed rate for them.
const (
	// repeatedBytesPerSecond is that rate.
	repeatedBytesPerSecond = 128 << 10
	// earlyCopiesPerTick is how many attempts are sent again at once. A leader whose link flaps needs many
	// copies, but a full queue also loses frames, and must not be sent more of them.
	earlyCopiesPerTick = 16
	// These bound the memory for step 2.
	maxRecentWrites, maxRecentReplyBytes = 4096, 1024
)

// mayCopy reports whether a copy of the latest attempt would cost the request no certainty.
func (req *Request) mayCopy() bool { return req.InDoubt || req.isRead() }

func (req *Request) isRead() bool { return req.Kind == wire.Call_READ || req.Kind == wire.Call_GATHER }

// countWaiting notes how many attempts have waited for each node for a tick or more.
func (r *Router) countWaiting() {
	clear(r.waitingFor)
	now := r.Runtime.Now()
	for _, req := range r.attempts {
		if req != nil && now-req.sentAt < tick {
			break // The rest are younger still.
		}
		if req != nil {
			r.waitingFor[req.via]++
		}
	}
}

// seemsLost reports whether an attempt is to be repeated before its time is up, because a frame has been lost.
func (r *Router) seemsLost(req *Request, now time.Duration) bool {
	return r.Transport.LostSince(req.via, req.copiedAt) && r.answerIsDue(req, now) && r.hasEarnedRepeat(req, now)
}

// hasEarnedRepeat is step 4.
func (r *Router) hasEarnedRepeat(req *Request, now time.Duration) bool {
	return (now-req.copiedAt).Seconds()*repeatedBytesPerSecond >= float64(len(req.Body)*r.waitingFor[req.via])
}

// sendCopies is step 1.
func (r *Router) sendCopies() {
	now := r.Runtime.Now()
	sent := 0
	for _, req := range r.attempts {
		if req != nil && now-req.sentAt <= tick {
			break // The rest are younger still.
		}
		if req == nil || !req.mayCopy() || !r.seemsLost(req, now) {
			continue
		}
		if waited := now - req.copiedAt; waited > 10*tick || waited > tick && sent < earlyCopiesPerTick {
			r.transmit(req, now)
			sent++
		}
	}
}

type writeID struct{ caller, attempt uint64 }

type recentWrite struct {
	id        writeID
	arrivedAt time.Duration
}

// recentWrites has the writes of step 2.
type recentWrites struct {
	// replies has nil for a write that is still being served.
	replies map[writeID]*wire.Reply
	// order has the oldest first.
	order []recentWrite
}

// find returns what is known of an earlier copy of a call.
func (w *recentWrites) find(call *wire.Call) (reply *wire.Reply, found bool) {
	reply, found = w.replies[writeID{call.Caller, call.Id}]
	return reply, found
}

// expire forgets the writes whose callers have made new attempts by now, and makes room for one more.
func (w *recentWrites) expire(now time.Duration) {
	for len(w.order) >= maxRecentWrites || len(w.order) > 0 && now-w.order[0].arrivedAt > resendAfter {
		delete(w.replies, w.order[0].id)
		w.order = w.order[1:]
	}
}

// add notes that a write has arrived.
func (w *recentWrites) add(call *wire.Call, now time.Duration) {
	w.expire(now)
	if w.replies == nil {
		w.replies = map[writeID]*wire.Reply{}
	}
	id := writeID{call.Caller, call.Id}
	w.replies[id] = nil
	w.order = append(w.order, recentWrite{id, now})
}

// noteReply keeps a reply, if its call is remembered.
func (w *recentWrites) noteReply(id writeID, reply *wire.Reply) {
	switch _, found := w.replies[id]; {
	case !found:
	case reply.SizeVT() > maxRecentReplyBytes:
		delete(w.replies, id)
	default:
		w.replies[id] = proto.CloneOf(reply)
	}
}
