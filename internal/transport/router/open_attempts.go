package router

import (
	"iter"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Open attempts.
//
// The problem: a write whose node is suspect may still be on its way, or in the queue of a leader that is only slow.
// A new attempt in the same term could be answered before that one is logged, or be logged a second time.
//
// The invariant: a write has at most one open attempt in the present term of its group.
//
// So such an attempt is stranded: it stays open while its route is searched. If a later term or a successor is found, it
// is given up. If the same leader is, by whatever way, it is asked about there. A read or a call for jobs is just given up.

// replacedWithin is how long a former leader that is in touch has to answer. Its refusal would spare the request the doubt.
const replacedWithin = 10 * tick

// attemptsSentBy yields the open attempts that were made no later than t.
func (r *Router) attemptsSentBy(t time.Duration) iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		// An attempt that is added meanwhile may move the table.
		for at := range len(r.attempts) {
			if req := r.attempts[at]; req != nil && (req.sentAt > t || !yield(req)) {
				return // The rest are younger still.
			}
		}
	}
}

// reviewAttempts runs at each tick.
func (r *Router) reviewAttempts() {
	for req := range r.attemptsSentBy(r.lately - tick) {
		r.review(req, r.lately)
	}
	ended := 0
	for ended < len(r.attempts) && r.attempts[ended] == nil {
		ended++
	}
	r.attempts = r.attempts[ended:]
	r.firstID += idStep * uint64(ended)
}

// reviewStranded follows the finding of a route's leader, so that no request waits for the next tick.
func (r *Router) reviewStranded(route *route) {
	if !route.hasStranded {
		return
	}
	route.hasStranded = false
	now := r.Runtime.Now()
	for req := range r.attemptsSentBy(now) {
		if req.route == route {
			r.review(req, now)
		}
	}
}

// turnAway takes a refusal that is not final.
func (r *Router) turnAway(from uint64, req *Request, reply *wire.Reply) {
	id := req.id
	req.turnedAway = true
	r.leaderRefused(from, req, reply)
	if r.openAttempt(id) != nil {
		r.review(req, r.Runtime.Now())
	}
}

// review gives an open attempt up, or keeps it on a way to its leader.
func (r *Router) review(req *Request, now time.Duration) {
	route := req.route
	late := r.isLate(req.via)
	if late || now-req.sentAt > checkRouteAfter {
		r.checkRoute(route)
	}
	if req.forwarded && !req.turnedAway && now-max(req.copiedAt, route.foundAt) > longSilence {
		req.turnedAway = true // The node that forwards it is in touch with this one, but not with the leader.
		if route.via == req.via {
			route.forgetLeader()
		}
	}
	stranded := req.turnedAway || r.Transport.Suspect(req.via)
	replaced := route.term > req.term || route.moved
	lostReply := req.lostAt != 0 && now >= req.lostAt
	mayLeave := replaced || !req.Kind.HasEffect() || req.Kind == wire.Call_LEASE
	switch {
	case now >= req.Deadline, lostReply, stranded && mayLeave, replaced && (late || now-req.sentAt > replacedWithin):
		r.counts.GivenUp++
		if lostReply {
			req.repliesLost++
		}
		r.closeAttempt(req)
		req.InDoubt = true
		r.retry(req)
	case stranded && !r.hasWay(route):
		route.hasStranded = true
		route.watchedUntil = max(route.watchedUntil, now+2*tick)
		r.watchFor(req)
		r.beginSearch(route)
	case stranded && route.term == req.term:
		req.goBy(route)
		req.turnedAway = false
		req.inquiryState = inquiryState{copiedAt: now - minInquiryDelay}
	}
}
