package router

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// An Address says whom a call is for. Groups end when they split or move, so most calls
// name a slot, and follow it.
type Address struct {
	catalog bool
	slot    uint32
	shard   uint64
}

// Catalog is the address of whichever group holds the catalog.
var Catalog = Address{catalog: true}

// Slot returns the address of whichever shard owns a slot.
func Slot(slot uint32) Address { return Address{slot: slot} }

// Shard returns the address of one shard. If that has ended, the reply is MOVED.
func Shard(id uint64) Address { return Address{shard: id} }

// An ShardMap is one version of the catalog, as far as a router needs it.
type ShardMap interface {
	Owner(slot uint32) *record.Placement
	CatalogGroup() uint64
	// Placement is nil for a group that has ended or is not known yet, and Ended says which.
	Placement(group uint64) *record.Placement
	Ended(group uint64) bool
	// Successors returns the groups that a move under way is to put in a group's place.
	Successors(group uint64) []*record.Placement
}

// resolve returns the route that a call takes now. If that has moved, there is nowhere to go yet.
func (r *Router) resolve(to Address) *route {
	atlas := r.ShardMap()
	var rt *route
	switch {
	case to.shard != 0:
		rt = r.route(to.shard)
		rt.moved = rt.moved || atlas.Ended(to.shard)
		return rt
	case to.catalog:
		rt = r.route(atlas.CatalogGroup())
	default:
		rt = r.route(atlas.Owner(to.slot).Id)
	}
	if rt.moved {
		for _, heir := range atlas.Successors(rt.group) {
			if to.slot <= heir.LastSlot {
				return r.route(heir.Id)
			}
		}
	}
	return rt
}

// noteMoved takes in a node's word that a group has ended. It may know a later catalog.
func (r *Router) noteMoved(from uint64, rt *route) {
	if !rt.moved || len(r.ShardMap().Successors(rt.group)) == 0 {
		r.AskForCatalog(from)
	}
	rt.moved = true
	rt.lose()
	r.redirect(rt)
}

// redirect sends on the parked calls that have found somewhere else to go.
func (r *Router) redirect(rt *route) {
	var leaving []*Request
	rt.parked = slices.DeleteFunc(rt.parked, func(req *Request) bool {
		leaves := r.resolve(req.To) != rt || rt.moved && req.To.shard != 0
		if leaves {
			leaving = append(leaving, req)
		}
		return leaves
	})
	for _, req := range leaving {
		r.Send(req)
	}
}

// askHeirs finds out from a group's heirs that it has ended, should its own replicas be
// silent and the catalog down. An heir has no leader before that.
func (r *Router) askHeirs(rt *route) {
	for _, heir := range r.ShardMap().Successors(rt.group) {
		next := r.route(heir.Id)
		rt.moved = rt.moved || next.leader != 0
		if !rt.moved {
			r.pingAll(next, heir.Replicas)
		}
	}
}

// explain tells a caller that it need not look for the leader of a group that has ended.
func (r *Router) explain(group uint64, reply *wire.Reply) {
	if reply.Status != wire.Reply_NOT_LEADER {
		return
	}
	if rt := r.routes[group]; rt != nil && rt.moved || r.ShardMap().Ended(group) {
		reply.Status = wire.Reply_MOVED
	}
}

// ForgetEnded drops what the router knows of groups that have ended. Call it for each new Atlas.
func (r *Router) ForgetEnded() {
	atlas := r.ShardMap()
	maps.DeleteFunc(r.routes, func(group uint64, _ *route) bool { return atlas.Ended(group) })
}
