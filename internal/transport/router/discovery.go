package router

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

func (rt *route) forgetLeader() {
	rt.leader = 0
	rt.via = 0
}

// park holds a request until a ping finds the leader. The first pings go out at once. Later ones go out
// only once a tick, however often a leader is found and lost again.
func (r *Router) park(route *route, req *Request) {
	route.forgetLeader()
	route.parked = append(route.parked, req)
	if !route.searching {
		r.searching = append(r.searching, route)
		route.searching = true
		route.pings = 0
		r.ping(route)
	}
}

// ping asks a group's replicas who leads. A node can be cut off from all of them and still reach others,
// so a search that goes on also asks one neighbour at a time to forward the ping.
func (r *Router) ping(route *route) {
	r.pingAll(route, r.ShardMap().Placement(route.group).GetReplicas())
	route.pings++
	if route.pings > directPings {
		r.pingSuccessors(route)
		if others := r.Neighbours(); len(others) > 0 {
			r.pingAll(route, others[route.pings%len(others):][:1])
		}
	}
}

func (r *Router) pingAll(route *route, nodes []uint64) {
	for _, node := range nodes {
		if !r.Transport.Suspect(node) {
			r.call(node, &wire.Call{Id: r.pingID, Group: route.group, Kind: wire.Call_PING, Forward: true})
		}
	}
}

// receivePingReply sends the parked requests once a leader has answered. A direct answer replaces a route
// through another node, but not the reverse.
func (r *Router) receivePingReply(from uint64, reply *wire.Reply) {
	route := r.routes[reply.Group]
	if route != nil && reply.Status == wire.Reply_MOVED {
		r.markMoved(from, route)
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

// reviewRoutes redirects or times out the parked requests, and pings again for those that remain.
func (r *Router) reviewRoutes() {
	now := r.Runtime.Now()
	for _, route := range slices.Clone(r.searching) {
		r.redirect(route)
	}
	var expired []*Request
	r.searching = slices.DeleteFunc(r.searching, func(route *route) bool {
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
