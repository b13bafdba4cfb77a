package router

import (
	"iter"
	"slices"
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

// attemptsIn yields those of some attempts that are still open.
func (r *Router) attemptsIn(ids []uint64) iter.Seq[*Request] {
	const fetchAhead = 4
	return func(yield func(*Request) bool) {
		for i, id := range ids {
			if i+fetchAhead < len(ids) {
				r.Expect(ids[i+fetchAhead])
			}
			if req := r.openAttempt(id); req != nil && !yield(req) {
				return
			}
		}
	}
}

// youngAttempts yields the open ones that are not in Router.waiting.
func (r *Router) youngAttempts() iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		// An attempt that is added meanwhile may move the table.
		for at, end := int((r.youngID-r.firstID)/idStep), len(r.attempts); at < end; at++ {
			if req := r.attempts[at]; req != nil && !yield(req) {
				return
			}
		}
	}
}

// reviewAttempts runs at each tick.
func (r *Router) reviewAttempts() {
	r.waiting = slices.DeleteFunc(r.waiting, func(id uint64) bool { return r.openAttempt(id) == nil })
	young := r.firstID + idStep*uint64(len(r.attempts))
	for req := range r.youngAttempts() {
		if req.sentAt > r.lately-tick {
			young = req.id // The rest are younger still.
			break
		}
		r.waiting = append(r.waiting, req.id)
	}
	r.youngID = young
	for req := range r.attemptsIn(r.waiting) {
		r.review(req, r.lately)
	}
	ended := 0
	for ended < len(r.attempts) && r.attempts[ended] == nil {
		ended++
	}
	r.attempts = r.attempts[ended:]
	r.firstID += idStep * uint64(ended)
	r.youngID = max(r.youngID, r.firstID)
}

// reviewStranded follows the finding of a route's leader, so that no request waits for the next tick.
func (r *Router) reviewStranded(route *route) {
	if !route.hasStranded {
		return
	}
	route.hasStranded = false
	now := r.Runtime.Now()
	for _, attempts := range [...]iter.Seq[*Request]{r.attemptsIn(r.waiting), r.youngAttempts()} {
		for req := range attempts {
			if req.route == route {
				r.review(req, now)
			}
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
	if late || now-max(req.sentAt, route.heardAt) > checkRouteAfter {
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
