package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A group's arbiter is chosen with its replicas, and like them changes only by a move, or by an operator's order. See raft/recovery/arbiter.go.

// arbiters returns the members that may be the arbiter of some replicas.
//
// A group needs three of its four nodes. So one that would outlast the loss of any machine or zone gets no arbiter that shares
// one with a replica.
func (p *placer) arbiters(members []*record.Member, replicas replicaSet) []*record.Member {
	if len(replicas) != replicasPerGroup {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(members), func(node *record.Member) bool {
		return node.Arbiter == record.Member_NEVER || !isStaying(node) || slices.Contains(replicas, node) || p.crowds(replicas, node)
	})
}

// crowds reports whether a node shares a machine or a zone with a replica, where there are enough of those for each replica to have its own.
func (p *placer) crowds(replicas replicaSet, node *record.Member) bool {
	return slices.ContainsFunc(replicas, func(replica *record.Member) bool {
		return p.perMachine == 1 && replica.Machine == node.Machine || p.perZone == 1 && replica.Zone == node.Zone
	})
}

// chooseArbiter spreads the groups over some nodes by their ids. It returns zero if there are none.
func chooseArbiter(group uint64, among []*record.Member) uint64 {
	if len(among) == 0 {
		return 0
	}
	return among[group%uint64(len(among))].Id
}

// firstHolders returns the founders that get replicas. Somebody must, even if all are only arbiters.
func firstHolders(founders []*record.Member) []*record.Member {
	if holders := slices.DeleteFunc(slices.Clone(founders), func(node *record.Member) bool { return !isActive(node) }); len(holders) > 0 {
		return holders
	}
	return founders
}

// appointFirstArbiters gives one to each group of a cluster's first change.
func appointFirstArbiters(first *record.Change) {
	p := newPlacer(firstHolders(first.Members))
	for _, group := range append([]*record.Placement{first.Catalog}, first.Shards...) {
		var replicas replicaSet
		for _, id := range group.Replicas {
			replicas = append(replicas, first.Members[id-1])
		}
		group.Arbiter = chooseArbiter(group.Id, p.arbiters(first.Members, replicas))
	}
}

// arbiterFor returns the arbiter for a new group, or zero.
func (p *planner) arbiterFor(group *record.Placement) uint64 {
	among := p.placer.arbiters(p.Members, p.activeOf(group.Replicas))
	return chooseArbiter(group.Id, slices.DeleteFunc(among, func(node *record.Member) bool { return p.silent(node.Id) }))
}

// renewArbiter moves a group to the same replicas if its arbiter is to be one no longer, or if it has none and can have one.
func (p *planner) renewArbiter(group *record.Placement) {
	if !p.hasArbiters && group.Arbiter == 0 {
		return
	}
	replicas := p.activeOf(group.Replicas)
	isOutdated := group.Arbiter != 0 && !slices.Contains(p.placer.arbiters(p.Members, replicas), p.Member(group.Arbiter))
	isLacking := group.Arbiter == 0 && p.arbiterFor(group) != 0
	if len(replicas) == replicasPerGroup && (isOutdated || isLacking) {
		p.try(group, &record.Placement{FirstSlot: group.FirstSlot, LastSlot: group.LastSlot, Replicas: group.Replicas, InSecondCell: group.InSecondCell})
	}
}

// Needs reports whether a node holds a replica of any group, or is its arbiter.
func (m *Map) Needs(node uint64) bool {
	return slices.ContainsFunc(m.Groups(), func(p *record.Placement) bool { return p.Arbiter == node || slices.Contains(p.Replicas, node) })
}

// recordLostArbiters is for groups that cannot move, because they have lost a replica together with their arbiter. It records
// no loss, since every commit is on one of the two replicas that are left. It is idempotent.
func (m *StateMachine) recordLostArbiters(cmd *record.CatalogCommand) *api.Response {
	if slices.ContainsFunc(m.current.Groups(), func(p *record.Placement) bool { return slices.Contains(cmd.GivenUp, p.Arbiter) }) {
		m.commit(&record.Change{LostArbiters: cmd.GivenUp, LoggedAt: m.now, Actor: cmd.Actor})
		m.giveUp(cmd.GivenUp)
	}
	return &api.Response{Key: m.current.Version()}
}

func (m *Map) dropArbiters(nodes []uint64) {
	if len(nodes) == 0 {
		return
	}
	for _, old := range m.Groups() {
		if slices.Contains(nodes, old.Arbiter) {
			changed := proto.CloneOf(old)
			changed.Arbiter = 0
			m.replacePlacement(old, changed)
		}
	}
}
