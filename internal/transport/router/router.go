// Package router takes a call to the leader of its Raft group, wherever that is, and retries it through
// lost frames, elections and moves.
//
// The hard part is to tell the caller the truth. A write that is refused must never take effect later. But
// an attempt whose reply was lost may be in the log already. So the router keeps one flag for each
// request, InDoubt, with this invariant: while it is false, no attempt other than the one that was just
// answered can take effect. The steps are:
//
//  1. Send resolves the request's address to a group, and looks up that group's route.
//  2. If the route has no leader, the request is parked, and pings ask the replicas who leads
//     (discovery.go). A ping changes nothing, so a request that has only been parked is never in doubt.
//     It may be given up early if its group is down (outage.go).
//  3. Once a leader is known, an attempt goes to it, or to a node that forwards it there (serve.go). An
//     attempt names the leader's term and has a higher id than all before it.
//  4. A reply that promises that nothing happened leads to another attempt. Silence does too, but it puts
//     the request in doubt. A mere loss of frames may lead to a copy of the same attempt instead (copies.go).
//  5. A reply of DONE clears the doubt. A leader takes a write only in the term that it names, and not
//     after a later one of the same caller, so no earlier attempt can follow it into the log. The shard
//     recognizes by the request id an attempt that came before it.
package router

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

const (
	// Timeout is how long a call is tried. It covers an election or two, and ends
	// before the stock clients' own timeouts do.
	Timeout = 7 * time.Second
	// resendAfter covers a frame that was lost between two healthy nodes.
	resendAfter = 2500 * time.Millisecond
	// writeRoundTrips is how many round trips a write takes at most: one to the leader, two while that waits out the
	// uncertainty of the clocks for the batch before and for its own, and one to commit.
	writeRoundTrips = 4
	// timePerLargeByte lets a large write reach its leader and both followers over links of 20 Mbit/s.
	timePerLargeByte = 700 * time.Nanosecond
	tick             = 50 * time.Millisecond
)

// A Request is a call on its way. It may be given to Send again once it is done, and then keeps its
// deadline and its doubt.
type Request struct {
	To   Address
	Kind wire.Call_Kind
	Body []byte
	// Done runs on the router's loop, and takes over the reply. That is nil if none came in time.
	Done func(*wire.Reply)
	// InDoubt says that an attempt other than the one answered may take effect. A caller that has no use for a certain
	// refusal sets it from the start, so that a lost frame is sent again at once; see copies.go.
	InDoubt bool
	// WasInDoubt says that the reply has settled such a doubt, so that it may be the answer to a repeat.
	WasInDoubt bool
	// Deadline is by the runtime's clock. Send sets it if it is zero.
	Deadline time.Duration
	// Impatient says that a client waits for the call, so that it ends without a reply as soon as its group is down.
	Impatient bool
	// HearsNotYet says that Done is also given a reply of NOT_YET, and decides whether to ask again.
	HearsNotYet bool
	// TakesShortcut says that the body is a client's command to a shard, which another shard may answer.
	TakesShortcut bool

	// These describe the latest attempt: its route and id, the node that it was sent to, the term that it
	// named, and whether that node was to forward it.
	route         *route
	id, via, term uint64
	forwarded     bool
	sentAt        time.Duration
	// copiedAt is when that attempt was last transmitted; see copies.go.
	copiedAt time.Duration
	// inFlight says that Router.attempts holds the request. Two attempts at once would break the invariant of InDoubt.
	inFlight bool
	// silentSince is when the first attempt since the last reply was sent. It is valid while silent is set.
	silentSince time.Duration
	silent      bool
}

// Group returns the group that the request was last on its way to.
func (req *Request) Group() uint64 { return req.route.group }

// A Transport is what a Router needs of the mesh. A message may be lost.
type Transport interface {
	// Send encodes msg before it returns.
	Send(to uint64, kind mesh.Kind, priority mesh.Priority, msg mesh.Message)
	// Suspect reports whether a node has lately failed to acknowledge what it was sent.
	Suspect(node uint64) bool
	// Silence returns how long nothing has been heard from a node, and Unanswered how long it has owed an acknowledgement.
	Silence(node uint64) time.Duration
	Unanswered(node uint64) time.Duration
	// LostSince reports whether a lost frame to or from a node, or its restart, was noticed after t.
	LostSince(node uint64, t time.Duration) bool
	// RoundTrip returns the time to a node and back, if that has lately been measured.
	RoundTrip(node uint64) (shortest time.Duration, known bool)
}

// Replicas is what a Router needs of this node's replicas.
type Replicas interface {
	// Serve answers a call if this node leads its group, and refuses it otherwise. It keeps nothing of the call
	// but its body. reply may run on any loop, and takes over the Reply.
	Serve(call *wire.Call, reply func(*wire.Reply))
	// Leader returns the node that this one takes for a group's leader, or zero.
	Leader(group uint64) uint64
}

// Config is what a Router is handed.
type Config struct {
	Self      uint64
	Runtime   loop.Runtime
	Loop      loop.Loop
	Transport Transport
	Replicas  Replicas
	Rand      *rand.Rand
	// ShardMap returns the latest catalog that this node has, and AskForCatalog asks another node for a later one.
	ShardMap      func() ShardMap
	AskForCatalog func(node uint64)
	// Neighbours returns a few other nodes that may forward a call.
	Neighbours func() []uint64
}

// A Router belongs to its loop.
type Router struct {
	Config
	routes map[uint64]*route
	// searching has the routes that have calls parked or are watched, or were at the last tick.
	searching []*route
	// startedAt is when the router was made, and nextWatch the earliest time at which watchShardsLike looks again.
	startedAt, nextWatch time.Duration
	// cellsQuietUntil spaces the pings for groups that are down on the same nodes.
	cellsQuietUntil map[uint64]time.Duration
	// held has other nodes' pings, for the few groups that they are looking for here.
	held    []*heldPings
	recent  recentWrites
	answers answers

	// attempts holds the attempts in flight, from firstID on, and nil for those that have ended. Ids begin at
	// a random number, so that a reply to an earlier run of this node matches none.
	attempts []*Request
	firstID  uint64
	// waitingFor counts them by node, as of the last tick; see copies.go.
	waitingFor map[uint64]int
	// pingID is the id of all pings, and of no attempt. It also identifies this run of the node to leaders.
	pingID  uint64
	ticking bool
	// givingUp says that no call outlasts the next tick.
	givingUp bool

	timings       Timings
	pingsReceived uint64
	shortcuts     uint64
}

// A route is what the router knows of where a group's leader is.
type route struct {
	group        uint64
	leader, term uint64
	// reach is the round trip from the leader to its nearest follower, as the leader last said. It is zero if that is short.
	reach time.Duration
	// via is the node that calls are sent to: the leader, or a node that can reach it when this node cannot.
	// It is zero while the leader is unknown.
	via    uint64
	parked []*Request
	search search
	// pingsHeldUntil is how long the replicas hold the last pings that all of them were sent.
	pingsHeldUntil time.Duration
	// checkedAt is when checkRoute last pinged.
	checkedAt time.Duration
	// servedAt is when a leader last answered. Until watchedUntil, a search goes on without any call.
	servedAt, watchedUntil time.Duration
	// moved says that the group is known to have ended.
	moved bool
}

// New returns a router. Its owner must pass it the mesh's calls and replies: see ReceiveCall and
// ReceiveReply.
func New(config Config) *Router {
	r := &Router{Config: config, routes: map[uint64]*route{}, cellsQuietUntil: map[uint64]time.Duration{}, pingID: config.Rand.Uint64() >> 24}
	r.firstID = r.pingID + 1
	r.waitingFor = map[uint64]int{}
	r.startedAt = r.Runtime.Now()
	return r
}

// Send makes an attempt at req, and more as needed, until it calls req.Done once.
func (r *Router) Send(req *Request) {
	if req.inFlight {
		panic(fmt.Sprintf("router: a request for group %d was sent again while its attempt %d to node %d is in flight", req.route.group, req.id, req.via))
	}
	now := r.Runtime.Now()
	route := r.resolve(req.To)
	req.route = route
	if req.Deadline == 0 {
		req.Deadline = now + Timeout
	} else if now >= req.Deadline {
		req.Done(nil)
		return
	}
	if route.moved && req.To.shard != 0 {
		req.Done(&wire.Reply{Status: wire.Reply_MOVED})
		return
	}
	r.keepTicking()
	if route.via != route.leader && !r.Transport.Suspect(route.leader) {
		route.via = route.leader // The leader can be reached directly again.
	}
	if route.via == 0 || r.Transport.Suspect(route.via) || r.needsFreshRoute(req) {
		r.park(route, req)
		return
	}
	req.id = r.firstID + uint64(len(r.attempts))
	req.via = route.via
	req.sentAt = now
	if !req.silent {
		req.silent = true
		req.silentSince = now
	}
	req.term = route.term
	req.forwarded = route.via != route.leader
	req.inFlight = true
	r.attempts = append(r.attempts, req)
	r.transmit(req, now)
}

// transmit sends a request's latest attempt.
func (r *Router) transmit(req *Request, now time.Duration) {
	req.copiedAt = now
	kind := req.Kind
	if kind == wire.Call_START && req.InDoubt {
		// It may be stored already, so admission control could no longer refuse it truthfully.
		kind = wire.Call_WRITE
	}
	call := wire.NewCall()
	*call = wire.Call{Id: req.id, Group: req.route.group, Kind: kind, Body: r.bodyOf(req), Forward: req.forwarded, Term: req.term, Caller: r.pingID}
	r.call(req.via, call)
	call.Recycle()
}

func (r *Router) route(group uint64) *route {
	rt := r.routes[group]
	if rt == nil {
		rt = &route{group: group}
		r.routes[group] = rt
	}
	return rt
}

// call sends a call to a node, which may be this one.
func (r *Router) call(to uint64, call *wire.Call) {
	if to == r.Self {
		r.serve(to, call, 0)
	} else {
		r.Transport.Send(to, mesh.Call, mesh.Batched, call)
	}
}

// attempt returns the request whose attempt is in flight under an id, or nil.
func (r *Router) attempt(id uint64) *Request {
	if at := id - r.firstID; at < uint64(len(r.attempts)) {
		return r.attempts[at]
	}
	return nil
}

// ReceiveReply takes the reply to an attempt, to a ping, or to a call that this node has forwarded.
func (r *Router) ReceiveReply(from uint64, reply *wire.Reply) {
	if origin := reply.Origin; origin != 0 {
		reply.Origin = 0
		r.Transport.Send(origin, mesh.Reply, mesh.Batched, reply)
		return
	}
	if reply.Id == r.pingID {
		r.receivePingReply(from, reply)
		return
	}
	req := r.attempt(reply.Id)
	if req == nil {
		return // The attempt was given up, and its request has been in doubt since.
	}
	if reply.Shortcut {
		if r.Runtime.Now()-req.sentAt > ShortcutLife {
			return
		}
		r.shortcuts++
	}
	r.attempts[reply.Id-r.firstID] = nil
	req.inFlight = false
	req.silent = false
	switch reply.Status {
	case wire.Reply_NOT_YET:
		req.InDoubt = true
		if req.HearsNotYet {
			req.Done(reply)
		} else {
			r.retry(req)
		}
	case wire.Reply_IN_DOUBT:
		req.InDoubt = true
		fallthrough
	case wire.Reply_NOT_LEADER, wire.Reply_MOVED:
		// The refusal speaks for one copy of the frame. If the frame was forwarded, or the node has restarted,
		// another copy may have been logged.
		req.InDoubt = req.InDoubt || req.forwarded || r.Transport.LostSince(req.via, req.sentAt)
		if reply.Status == wire.Reply_MOVED {
			r.markMoved(from, req.route)
		} else {
			r.leaderRefused(req, reply)
		}
		r.retry(req)
	case wire.Reply_DONE:
		req.WasInDoubt = req.InDoubt
		req.InDoubt = false // See step 5 in the package's comment.
		req.route.servedAt = req.sentAt
		r.recordTiming(req, reply.Timing)
		req.Done(reply)
	default:
		req.Done(reply)
	}
}

// keepTicking runs the tick only while there are calls, so an idle node sleeps.
func (r *Router) keepTicking() {
	if !r.ticking {
		r.ticking = true
		r.Loop.After(tick, r.tick)
	}
}

func (r *Router) tick() {
	r.ticking = false
	if r.givingUp {
		r.expireAll()
	}
	r.countWaiting()
	r.reviewAttempts()
	r.sendCopies()
	r.recent.expire(r.Runtime.Now())
	r.reviewRoutes()
	r.reviewHeldPings()
	if len(r.attempts) > 0 || len(r.searching) > 0 || len(r.held) > 0 {
		r.keepTicking()
	}
}

// GiveUp has all calls end as if their time were up, from now on. It is for a node that is about to stop, and whose groups answer no more.
func (r *Router) GiveUp() { r.givingUp = true }

func (r *Router) expireAll() {
	now := r.Runtime.Now()
	for _, req := range r.attempts {
		if req != nil {
			req.Deadline = now
		}
	}
	for _, route := range r.searching {
		for _, req := range route.parked {
			req.Deadline = now
		}
	}
}

// reviewAttempts gives up on the attempts that have had no answer in time.
func (r *Router) reviewAttempts() {
	now := r.Runtime.Now()
	var overdue []*Request
	for i, req := range r.attempts {
		if req == nil {
			continue
		} else if now-req.sentAt < tick {
			break // The rest are younger still.
		}
		route := req.route
		timedOut := now-req.sentAt > resendAfter && (now >= req.Deadline || now-req.sentAt > resendAfter+r.linkDelay(req))
		if timedOut && route.via == req.via && route.via != route.leader {
			route.forgetLeader()
		}
		late := r.isLate(req.via)
		if late || now-req.silentSince > checkRouteAfter {
			r.checkRoute(route)
		}
		// A leader that is merely slow answers in the end. One that has been replaced, or has missed a frame, may
		// never answer.
		replaced := route.via != 0 && route.via != req.via || route.moved
		missed := !req.mayCopy() && r.seemsLost(req, now)
		retryEarly := now-req.sentAt > 10*tick && (replaced || missed) || replaced && late
		if timedOut || retryEarly || now >= req.Deadline || r.Transport.Suspect(req.via) {
			r.attempts[i] = nil
			req.inFlight = false
			overdue = append(overdue, req)
		}
	}
	ended := 0
	for ended < len(r.attempts) && r.attempts[ended] == nil {
		ended++
	}
	r.attempts = r.attempts[ended:]
	r.firstID += uint64(ended)

	for _, req := range overdue {
		req.InDoubt = true
		r.retry(req)
	}
}

// answerIsDue reports whether the node that an attempt went to has had the time to answer it. Over a slow link that often loses
// frames, attempts that are given up any sooner would never be answered, not even with the name of a new leader.
func (r *Router) answerIsDue(req *Request, now time.Duration) bool {
	roundTrip, known := r.Transport.RoundTrip(req.via)
	return !known || now-req.copiedAt > roundTrip+tick
}

// linkDelay returns how long an attempt may take for the distance and its size alone. One that is given up sooner would only be
// followed by another that takes as long. This node may be near a leader that is far from its followers, and the check of a
// slow route then brings word of that.
func (r *Router) linkDelay(req *Request) time.Duration {
	var nearest time.Duration
	for _, node := range r.ShardMap().Placement(req.route.group).GetReplicas() {
		if roundTrip, known := r.Transport.RoundTrip(node); known && (nearest == 0 || roundTrip < nearest) {
			nearest = roundTrip
		}
	}
	delay := writeRoundTrips * max(nearest, req.route.reach)
	if len(req.Body) > mesh.LargeMessage {
		delay += time.Duration(len(req.Body)) * timePerLargeByte
	}
	return delay
}

// retry makes another attempt, unless the request is a call for jobs that may have been served. Each attempt of that takes other jobs.
func (r *Router) retry(req *Request) {
	if req.Kind == wire.Call_LEASE && req.InDoubt {
		req.Done(nil)
	} else {
		r.Send(req)
	}
}
