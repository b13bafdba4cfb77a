package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Inquiries.
//
// The problem: a call without a reply may be lost, or may wait in a long queue. Sending it again is right in the first
// case. In the second it makes the queue longer, so that more calls are sent again, and an overload never ends.
//
// The invariant: a call that its leader is serving is not sent again, however long that takes.
//
// The steps:
//
//  1. When attempts have waited for longer than is usual on their route, or a frame has been lost, one inquiry names them all.
//  2. The leader's router answers at once, from its window.
//  3. An attempt that has not arrived is copied. That costs no certainty, since only one copy is judged.
//  4. One that has ended has lost its reply, unless that comes in a moment. It is given up, and the request is in doubt.
//  5. One that is being served is asked about at doubling intervals.
//  6. A tick has room for only so many inquiries. The routes take turns, so that a slow shard does not use them up.
const (
	// An attempt waits for between minInquiryDelay and maxInquiryDelay before it is asked about, besides the round trip.
	minInquiryDelay, maxInquiryDelay = 3 * tick, time.Second
	// overtakenFor is how long after the finding of step 4 the reply may still come, since paths change. It doubles with each
	// reply that a request has given up, or a path that is always slower than this would let none arrive.
	overtakenFor = 2 * tick
	// reorderedFor takes its place after a lost frame, so that the next attempt goes while the link still works. It is not zero,
	// because a frame that has been overtaken looks lost until it comes.
	reorderedFor = tick / 4
	// largeReply is the size above which a reply may fall behind a finding for its size alone.
	largeReply = 64 << 10
	// maxAsked keeps an inquiry small enough to be relayed. The other attempts wait for the next tick.
	maxAsked = 2048
	// inquiriesPerTick is that room. It is about what the loss of one relay calls for over a few ticks.
	inquiriesPerTick = 16
)

type inquiryState struct {
	// copiedAt is when the attempt was last transmitted, and askedAt when it has since been asked about, or zero.
	copiedAt, askedAt time.Duration
	// lostAt is when its reply counts as lost. It is zero until step 4.
	lostAt time.Duration
}

// An inquiryKey has what the attempts of one inquiry have in common.
type inquiryKey struct {
	route     *route
	term, via uint64
}

// noteReplyTime follows a rise at once, and a fall over a few dozen replies.
func (rt *route) noteReplyTime(took time.Duration) {
	rt.slowest = max(min(took, maxInquiryDelay), rt.slowest-rt.slowest/16)
}

// inquire is steps 1 and 6.
func (r *Router) inquire() {
	now := r.lately
	var order []inquiryKey
	due := map[inquiryKey][]*Request{}
	for req := range r.attemptsIn(r.waiting) {
		if !r.inquiryIsDue(req, now) {
			continue
		}
		key := inquiryKey{req.route, req.namedTerm(), req.via}
		if due[key] == nil {
			order = append(order, key)
		}
		if len(due[key]) < maxAsked {
			due[key] = append(due[key], req)
		}
	}
	slices.SortStableFunc(order, func(a, b inquiryKey) int { return cmp.Compare(a.route.askedAt, b.route.askedAt) })
	for _, key := range order[:min(len(order), inquiriesPerTick)] {
		call := &wire.Call{Id: r.pingID, Caller: r.pingID, Kind: wire.Call_INQUIRY, Group: key.route.group, Term: key.term, Forward: due[key][0].forwarded}
		for _, req := range due[key] {
			call.AskedIds = append(call.AskedIds, (req.id-r.pingID)/idStep)
			call.AskedSequences = append(call.AskedSequences, req.sequence)
			req.askedAt = now
		}
		key.route.askedAt = now
		r.counts.Inquiries++
		r.sendCall(key.via, call)
	}
}

func (r *Router) inquiryIsDue(req *Request, now time.Duration) bool {
	if req.via == r.Self || req.lostAt != 0 || req.turnedAway {
		return false
	}
	delay := 2 * req.route.slowest
	if req.route.foundAt >= req.askedAt {
		delay = max(delay, req.askedAt-req.copiedAt) // This is step 5.
	} else if req.askedAt != 0 {
		delay = 0 // A finding waits in no shard's queue, so slow replies do not explain a missing one.
	}
	delay = min(max(minInquiryDelay, delay), maxInquiryDelay)
	since := max(req.copiedAt, req.askedAt)
	if r.Transport.LostSince(req.via, since) {
		delay = tick
	}
	roundTrip, _ := r.Transport.RoundTrip(req.via)
	return now-since >= delay+roundTrip && now-req.copiedAt >= transferTime(len(req.Body))
}

// transferTime returns how long a message may be on its way for its size alone, while small ones overtake it.
func transferTime(bytes int) time.Duration { return time.Duration(bytes) * timePerLargeByte }

// answerInquiry is step 2. A node without a window has seen nothing, and the copy that it then gets shows the caller its mistake.
func (r *Router) answerInquiry(from uint64, call *wire.Call, w *window) {
	if len(call.AskedIds) != len(call.AskedSequences) {
		return
	}
	finding := new(wire.Finding)
	for i, sequence := range call.AskedSequences {
		if w == nil || w.awaits(sequence) {
			finding.Unseen = append(finding.Unseen, call.AskedIds[i])
		} else if !w.serves(sequence) {
			finding.Ended = append(finding.Ended, call.AskedIds[i])
		}
	}
	r.sendReply(from, &wire.Reply{Id: call.Id, Origin: call.Origin, Group: call.Group, Finding: finding})
}

// noteAnswer ends an attempt whose reply has just been sent. A large reply is given the time to arrive, since a finding would overtake it.
func (r *Router) noteAnswer(w *window, sequence uint64, reply *wire.Reply) {
	if size := reply.SizeVT(); size > largeReply {
		r.Loop.After(longSilence+transferTime(size), func() { w.answer(sequence) })
	} else {
		w.answer(sequence)
	}
}

// receiveFinding is steps 3 and 4.
func (r *Router) receiveFinding(reply *wire.Reply) {
	now := r.Runtime.Now()
	if route := r.routes[reply.Group]; route != nil {
		route.foundAt = now
	}
	for _, offset := range reply.Finding.Unseen {
		// A finding may come twice.
		if req := r.openAttempt(r.pingID + offset*idStep); req != nil && req.askedAt != 0 && req.lostAt == 0 {
			r.counts.Copies++
			r.transmit(req, now)
		}
	}
	var lost []uint64
	for _, offset := range reply.Finding.Ended {
		if req := r.openAttempt(r.pingID + offset*idStep); req != nil && req.lostAt == 0 {
			req.lostAt = now + overtakenFor<<req.repliesLost
			if r.Transport.LostSince(req.via, req.sentAt) { // The link has lost a frame, and works at this instant.
				req.lostAt = now + reorderedFor
				lost = append(lost, req.id)
			}
		}
	}
	if lost != nil {
		r.Loop.After(reorderedFor, func() {
			for req := range r.attemptsIn(lost) {
				r.review(req, r.Runtime.Now())
			}
		})
	}
}
