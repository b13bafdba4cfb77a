// Package router takes a call to the leader of its group, wherever that is, and
// rides out changes of leader. It keeps count of one thing above all: whether any
// attempt at a call may still take effect.
package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

const (
	// Timeout is how long a call is tried. It covers an election or two, and ends
	// before the stock clients' own timeouts do.
	Timeout = 7 * time.Second
	// resendAfter covers a frame that was lost between two healthy nodes.
	resendAfter = 2500 * time.Millisecond
	tick        = 50 * time.Millisecond
	// directPings is how many ticks a search keeps to the group's replicas.
	directPings = 4
	// hurriedPerTick is how many attempts are repeated early over links that lose frames. A leader
	// that flaps needs many tries, but a full queue also loses frames, and must not get more of them.
	hurriedPerTick = 16
)

// A Request is a call on its way. It may be given to Send again once it is done,
// and then keeps its deadline and its doubt.
type Request struct {
	To   Address
	Kind wire.Call_Kind
	Body []byte
	// Done runs on the router's loop. The reply is nil if none came in time.
	Done func(*wire.Reply)
	// InDoubt says that an attempt other than the one answered may take effect.
	InDoubt bool
	// Deadline is by the runtime's clock. Send sets it if it is zero.
	Deadline time.Duration

	// The latest attempt, if any.
	route         *route
	id, via, term uint64
	relayed       bool
	sentAt        time.Duration
}

// Group returns the group that the request was last on its way to.
func (req *Request) Group() uint64 { return req.route.group }

// Config is what a Router is handed.
type Config struct {
	Self    uint64
	Runtime loop.Runtime
	Loop    loop.Loop
	Mesh    *mesh.Mesh
	Host    *replica.Host
	Rand    *rand.Rand
	// ShardMap returns the latest catalog that this node has, and AskForCatalog asks another node for a later one.
	ShardMap      func() ShardMap
	AskForCatalog func(node uint64)
	// Neighbours returns a few other nodes that may relay.
	Neighbours func() []uint64
}

// A Router belongs to its loop.
type Router struct {
	Config
	routes map[uint64]*route
	// lost has the routes that have calls parked, or had at the last tick.
	lost []*route

	// attempts holds the attempts under way from firstID on, and nil for those that
	// have ended. Ids begin at random, so that a reply to an earlier run of this
	// node finds nobody.
	attempts []*Request
	firstID  uint64
	// pingID is the id of this run's pings, which is that of no attempt.
	pingID  uint64
	ticking bool
}

// A route is where a group's calls go. While its leader is unknown they are
// parked, and only pings go out: those can never put a call in doubt.
type route struct {
	group        uint64
	leader, term uint64
	// via is the leader, or a node that can reach it when this node cannot.
	via    uint64
	parked []*Request
	// searching says that the route is in Router.lost.
	searching bool
	pings     int
	// moved says that the group is known to have ended.
	moved bool
}

// New returns a router that also serves the calls of other nodes.
func New(config Config) *Router {
	r := &Router{Config: config, routes: map[uint64]*route{}, pingID: config.Rand.Uint64() >> 24}
	r.firstID = r.pingID + 1
	mesh.Handle(r.Mesh, mesh.Call, r.receiveCall)
	mesh.Handle(r.Mesh, mesh.Reply, r.receiveReply)
	return r
}

// Send makes an attempt at req, and more as needed.
func (r *Router) Send(req *Request) {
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
	if route.via != route.leader && !r.Mesh.Suspect(route.leader) {
		route.via = route.leader
	}
	if route.via == 0 || r.Mesh.Suspect(route.via) {
		r.park(route, req)
		return
	}
	req.id = r.firstID + uint64(len(r.attempts))
	req.via = route.via
	req.sentAt = now
	req.term = route.term
	req.relayed = route.via != route.leader
	r.attempts = append(r.attempts, req)
	kind := req.Kind
	if kind == wire.Call_START && req.InDoubt {
		kind = wire.Call_WRITE // It may be stored already, so shedding it would refuse nothing.
	}
	r.call(route.via, &wire.Call{Id: req.id, Group: route.group, Kind: kind, Body: req.Body, Forward: req.relayed, Term: req.term, Caller: r.pingID})
}

func (r *Router) route(group uint64) *route {
	rt := r.routes[group]
	if rt == nil {
		rt = &route{group: group}
		r.routes[group] = rt
	}
	return rt
}

func (r *Router) call(to uint64, call *wire.Call) {
	if to != r.Self {
		r.Mesh.Send(to, mesh.Call, mesh.Batched, call)
		return
	}
	id := call.Id
	group := call.Group
	r.Host.Serve(call, func(reply *wire.Reply) {
		reply.Id = id
		reply.Group = group
		r.Loop.Post(func() { r.receiveReply(r.Self, reply) })
	})
}

func (r *Router) receiveCall(from uint64, call *wire.Call) {
	if call.Forward && r.relay(from, call) {
		return
	}
	r.Host.Serve(call, func(reply *wire.Reply) {
		reply.Id = call.Id
		reply.Origin = call.Origin
		if call.Kind == wire.Call_PING {
			reply.Group = call.Group
		}
		r.Loop.Post(func() {
			r.explain(call.Group, reply)
			r.Mesh.Send(from, mesh.Reply, mesh.Batched, reply)
		})
	})
}

// relay passes a call on to its group's leader, if that is a third node.
func (r *Router) relay(from uint64, call *wire.Call) bool {
	leader := r.Host.Leader(call.Group)
	if replicas := r.ShardMap().Placement(call.Group).GetReplicas(); len(replicas) > 0 && !slices.Contains(replicas, r.Self) {
		route := r.route(call.Group)
		leader = route.leader
		if call.Kind == wire.Call_PING {
			r.pingAll(route, replicas) // So as to know by the caller's next ping.
		}
	}
	if leader == 0 || leader == r.Self || leader == from {
		return false
	}
	call.Forward = false
	call.Origin = from
	r.Mesh.Send(leader, mesh.Call, mesh.Batched, call)
	return true
}

func (r *Router) receiveReply(from uint64, reply *wire.Reply) {
	if origin := reply.Origin; origin != 0 {
		reply.Origin = 0
		r.Mesh.Send(origin, mesh.Reply, mesh.Batched, reply)
		return
	}
	if reply.Id == r.pingID {
		r.pinged(from, reply)
		return
	}
	at := reply.Id - r.firstID
	if at >= uint64(len(r.attempts)) || r.attempts[at] == nil {
		return
	}
	req := r.attempts[at]
	r.attempts[at] = nil
	switch reply.Status {
	case wire.Reply_NOT_YET:
		req.InDoubt = true
		r.Send(req)
	case wire.Reply_IN_DOUBT:
		req.InDoubt = true
		fallthrough
	case wire.Reply_NOT_LEADER, wire.Reply_MOVED:
		// Only the leader's own process would know of another copy of the frame.
		req.InDoubt = req.InDoubt || req.relayed || r.Mesh.LostSince(req.via, req.sentAt)
		if route := req.route; reply.Status == wire.Reply_MOVED {
			r.noteMoved(from, route)
		} else if route.via == req.via && route.term == req.term {
			route.lose()
		}
		r.Send(req)
	case wire.Reply_DONE:
		req.InDoubt = false // See replica.Host.Serve.
		req.Done(reply)
	default:
		req.Done(reply)
	}
}

func (rt *route) lose() {
	rt.leader = 0
	rt.via = 0
}

// park holds a call until a ping finds the leader. The pings go out at once, but
// then only once a tick, however often a leader is found and lost again.
func (r *Router) park(route *route, req *Request) {
	route.lose()
	route.parked = append(route.parked, req)
	if !route.searching {
		r.lost = append(r.lost, route)
		route.searching = true
		route.pings = 0
		r.ping(route)
	}
}

// ping asks a group's replicas who leads. A node can be cut off from all of those and
// still reach others, so a search that goes on also asks its neighbours, in turn.
func (r *Router) ping(route *route) {
	r.pingAll(route, r.ShardMap().Placement(route.group).GetReplicas())
	route.pings++
	if route.pings > directPings {
		r.askHeirs(route)
		if others := r.Neighbours(); len(others) > 0 {
			r.pingAll(route, others[route.pings%len(others):][:1])
		}
	}
}

func (r *Router) pingAll(route *route, nodes []uint64) {
	for _, node := range nodes {
		if !r.Mesh.Suspect(node) {
			r.call(node, &wire.Call{Id: r.pingID, Group: route.group, Kind: wire.Call_PING, Forward: true})
		}
	}
}

func (r *Router) pinged(from uint64, reply *wire.Reply) {
	route := r.routes[reply.Group]
	if route != nil && reply.Status == wire.Reply_MOVED {
		r.noteMoved(from, route)
	}
	if route == nil || route.moved || reply.Status != wire.Reply_DONE {
		return
	}
	if from == reply.Leader || route.via == 0 {
		route.leader = reply.Leader
		route.term = reply.Term
		route.via = from
	}
	parked := route.parked
	route.parked = nil
	for _, req := range parked {
		r.Send(req)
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
	r.reviewAttempts()
	r.reviewRoutes()
	if len(r.attempts) > 0 || len(r.lost) > 0 {
		r.keepTicking()
	}
}

// reviewAttempts gives up on the attempts that have had no answer in time.
func (r *Router) reviewAttempts() {
	now := r.Runtime.Now()
	var overdue []*Request
	hurried := 0
	for i, req := range r.attempts {
		if req == nil || now-req.sentAt < tick {
			continue
		}
		route := req.route
		lost := now-req.sentAt > resendAfter
		if lost && route.via == req.via && route.via != route.leader {
			route.lose()
		}
		// A leader that is merely slow answers in the end. One that is replaced, or has
		// missed a frame, never may.
		replaced := route.via != 0 && route.via != req.via || route.moved
		missed := r.Mesh.LostSince(req.via, req.sentAt)
		unlikely := now-req.sentAt > 10*tick && (replaced || missed)
		if !unlikely && missed && req.InDoubt && now-req.sentAt > 2*tick && hurried < hurriedPerTick {
			unlikely = true // It is in doubt already, so another try takes no answer away.
			hurried++
		}
		if lost || unlikely || now >= req.Deadline || r.Mesh.Suspect(req.via) {
			r.attempts[i] = nil
			overdue = append(overdue, req)
		}
	}
	ended := 0
	for ended < len(r.attempts) && r.attempts[ended] == nil {
		ended++
	}
	r.attempts = r.attempts[ended:]
	r.firstID = r.firstID + uint64(ended)

	for _, req := range overdue {
		req.InDoubt = true
		// A lease cannot be repeated: each attempt takes other jobs.
		if req.Kind == wire.Call_LEASE {
			req.Done(nil)
		} else {
			r.Send(req)
		}
	}
}

func (r *Router) reviewRoutes() {
	now := r.Runtime.Now()
	for _, route := range slices.Clone(r.lost) {
		r.redirect(route)
	}
	var expired []*Request
	r.lost = slices.DeleteFunc(r.lost, func(route *route) bool {
		route.parked = slices.DeleteFunc(route.parked, func(req *Request) bool {
			if now >= req.Deadline {
				expired = append(expired, req)
			}
			return now >= req.Deadline
		})
		route.searching = len(route.parked) > 0
		if route.searching {
			r.ping(route)
		}
		return !route.searching
	})
	for _, req := range expired {
		req.Done(nil)
	}
}
