package router

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// ReceiveCall serves or forwards another node's call.
func (r *Router) ReceiveCall(from uint64, call *wire.Call) {
	if call.Forward && r.forward(from, call) {
		return
	}
	arrivedAt := r.Runtime.Now()
	r.Replicas.Serve(call, func(reply *wire.Reply) {
		reply.Id = call.Id
		reply.Origin = call.Origin
		if call.Kind == wire.Call_PING {
			reply.Group = call.Group
		}
		r.Loop.Post(func() {
			r.reportMoved(call.Group, reply)
			if reply.Timing != nil {
				reply.Timing.Total = wire.Microseconds(r.Runtime.Now() - arrivedAt)
			}
			r.Transport.Send(from, mesh.Reply, mesh.Batched, reply)
		})
	})
}

// forward passes a call on to its group's leader, and reports whether it did. A call is forwarded at most
// once, and its reply returns by the same way.
func (r *Router) forward(from uint64, call *wire.Call) bool {
	leader := r.Replicas.Leader(call.Group)
	if replicas := r.ShardMap().Placement(call.Group).GetReplicas(); len(replicas) > 0 && !slices.Contains(replicas, r.Self) {
		route := r.route(call.Group)
		leader = route.leader
		if call.Kind == wire.Call_PING {
			r.pingAll(route, replicas) // This node will then know the leader by the caller's next ping.
		}
	}
	if leader == 0 || leader == r.Self || leader == from {
		return false
	}
	call.Forward = false
	call.Origin = from
	r.Transport.Send(leader, mesh.Call, mesh.Batched, call)
	return true
}
