package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A node that founded its cluster alone holds the only replica of every group until others join. It
// may later come back wiped, or with a disk from that time, in a place where no member can reach
// it.
//
// If that disk names other members, the node waits until they have answered; see
// Gossip.PollMembers. So it does if its flags do; see roll_call.go. Otherwise it cannot tell this from its first start or from a
// plain reboot, so it serves. That is a split brain: what it acknowledges is not in its cluster.
// The invariant is that such a node never rejoins. It stops, and tells the operator.
//
//  1. Before a rebooted node serves as the catalog's only replica, it writes a new random id to its
//     disk: its lone run. The id is part of its entry in the catalog, so its catalog records every
//     run.
//  2. A member reaches it, and names a later catalog group. The catalog's only replica takes part
//     in its own move, so a cache that knows of no such move is from an older disk.
//  3. The node sends HELLO, and the member answers whether the cluster has ever listed the run.
//  4. If it has, nothing was served from the disk since it was copied, and the node catches up. If
//     not, the node has served alone, however often it has been rebooted since, and it stops.
//
// Wiped founders that need no order, or that are given one by mistake, found a cluster with another
// id, which any member's invitation exposes.

// invitedElsewhere reports whether an invitation shows that the node founded its cluster in
// place of one that it already belonged to.
//
// The false cluster invites its missing members too, and those may be back in the true one. So an
// invitation counts only if it comes from an older cluster, and from a node that this one lacks.
func (b *Bootstrap) invitedElsewhere(from string, gossip *wire.Gossip) bool {
	m := b.Cache.Map()
	if !b.isMember() || m.Restored() != nil || gossip.GetVersion() > 0 {
		return false
	}
	first := m.Changes[0]
	if m.MemberAt(b.Self.PeerAddress).Id > uint64(len(first.Members)) {
		return false
	}
	older := gossip.GetFoundedAt() != 0 && gossip.GetFoundedAt() < first.FoundedAt
	return b.needsNoOther() && len(first.Members) == 1 || older && m.MemberAt(from) == nil
}

// mayAccept reports whether the node may act on gossip from a member. It stops a node that has kept
// serving from a catalog group which the cluster has replaced.
func (b *Bootstrap) mayAccept(from string, gossip *wire.Gossip) bool {
	m := b.Cache.Map()
	if gossip.GetOrder() < m.latestOrder() {
		return true // Any later group that it names is of a history that an operator has given up.
	}
	b.latestCatalog = max(b.latestCatalog, gossip.GetCatalog())
	if !b.HoldsCatalogAlone() || gossip.GetCatalog() <= m.Catalog.Id {
		return true
	}
	run := b.Self.LoneRun
	switch {
	case b.Verified(m.Catalog.Id):
		b.SplitBrain(from)
	case run == 0:
		return true
	case gossip.LoneRun != run:
		b.greet(from)
	case gossip.LoneRunListed:
		return true
	default:
		b.SplitBrain(from)
	}
	return false
}

// HoldsCatalogAlone reports whether the local cache lists this node as the catalog's only replica,
// with no move planned.
func (b *Bootstrap) HoldsCatalogAlone() bool {
	m := b.Cache.Map()
	if !b.isMember() || m.MoveOf(m.Catalog.Id) != nil {
		return false
	}
	return slices.Equal(m.Catalog.Replicas, []uint64{m.MemberAt(b.Self.PeerAddress).Id})
}

// everListed reports whether any version of the catalog has listed a node with a lone run.
func (m *Map) everListed(loneRun uint64) bool {
	for _, change := range m.Changes {
		for _, member := range change.Members {
			if member.LoneRun == loneRun {
				return true
			}
		}
	}
	return false
}

// addGossip adds the changes in some gossip, unless the sender's catalog group is older than ours.
// Any changes of such a sender that are new here come from a split brain.
func (c *LocalCache) addGossip(gossip *wire.Gossip) {
	if gossip.GetCatalog() >= c.Map().Catalog.GetId() {
		c.expectLoss(gossip.GetLostAfter())
		c.Add(gossip.GetAfter(), gossip.GetChanges())
	}
}
