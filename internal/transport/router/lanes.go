package router

import (
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// The routers of a node's lanes.
//
// A group is called only by the router of its lane. A request changes routers if it was sent on another lane, or if its
// slot passes to a group of another lane.
//
// The invariant: one router owns a request at a time, and it changes owners only between attempts. The same Request is
// posted, with its doubt and its deadline, so a successor's DONE settles the doubt and its refusal does not.
// The next owner is told which group has ended. It would otherwise hand the request back for as long as the catalog is down.
const (
	// The remainder of an id by idStep is its router's lane.
	idStep = 32
	// idBits is the size of a router's first id, which leaves it six bytes on the wire.
	idBits = 42
)

func laneOf(id uint64) lane.ID { return lane.ID(id % idStep) }

// Lanes has the routers of one node. It is safe on any goroutine once New has made them all.
type Lanes struct {
	count   lane.Count
	routers []*Router
}

// NewLanes returns room for a router on each lane.
func NewLanes(count lane.Count) *Lanes {
	return &Lanes{count: count, routers: make([]*Router, count.Loops())}
}

// For returns the router to which any other would hand a request.
func (l *Lanes) For(to Address) *Router {
	first := l.routers[0]
	if l.count <= 1 {
		return first
	}
	return first.owner(to.group(first.ShardMap()))
}

// owner returns the router of a group's lane.
func (r *Router) owner(group uint64) *Router {
	if r.Lanes.count <= 1 {
		return r
	}
	return r.Lanes.routers[r.Lanes.count.Of(r.ShardMap().Stripe(group))]
}

// runOn runs f on a router's loop, which may be this one.
func (r *Router) runOn(other *Router, f func()) {
	if other == r {
		f()
	} else {
		other.Loop.Post(f)
	}
}

// adopt takes over a request from another lane. ended is the group that it has passed over, or zero.
func (r *Router) adopt(req *Request, ended uint64) {
	r.Loop.Post(func() {
		if ended != 0 {
			r.route(ended).moved = true
		}
		r.send(req)
	})
}

// finish ends a request.
func (r *Router) finish(req *Request, reply *wire.Reply) {
	if req.home == r {
		req.end(reply)
	} else {
		req.home.Loop.Post(func() { req.end(reply) })
	}
}

// pingOwnReplica pings this node. The group may be in another lane, as a successor is.
func (r *Router) pingOwnReplica(ping *wire.Call) {
	owner := r.owner(ping.Group)
	r.runOn(owner, func() { owner.serve(r.Self, ping, nil, 0) })
}

// replyToSelf takes a reply to whichever of this node's routers it is for.
func (r *Router) replyToSelf(reply *wire.Reply) {
	// A direct reply's id comes from a log, and so may be that of a run with more lanes.
	if id := laneOf(reply.Id); id == r.Lane {
		r.ReceiveReply(r.Self, reply)
	} else if int(id) < len(r.Lanes.routers) {
		caller := r.Lanes.routers[id]
		caller.Loop.Post(func() { caller.ReceiveReply(r.Self, reply) })
	}
}

// sendCall sends the call's id in its shorter form, from which ReceiveCall restores it.
func (r *Router) sendCall(to uint64, call *wire.Call) {
	id := call.Id
	if call.Caller != 0 {
		call.Id = (id - call.Caller) / idStep
	}
	r.Transport.SendTo(to, mesh.ToStripe(r.ShardMap().Stripe(call.Group)), mesh.Call, mesh.Batched, call)
	call.Id = id
}

func (r *Router) sendReply(to uint64, reply *wire.Reply) {
	id := laneOf(reply.Id)
	if reply.Origin != 0 {
		id = 0 // The node that passes it on may have fewer lanes than the caller.
	}
	r.Transport.SendTo(to, mesh.ToLane(id), mesh.Reply, mesh.Batched, reply)
}
