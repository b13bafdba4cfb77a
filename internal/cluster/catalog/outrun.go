package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A node that founded its cluster alone holds the only replica of every group until others join.
// It may later come back wiped, or with a disk from those days, where no member can reach it.
//
// If that disk names other members, the node waits until they have answered; see Newsroom.Canvass.
// If it names none, nothing tells the return from the node's first start or from a plain reboot,
// so it serves. What it acknowledges then is not in its cluster. The invariant is that such a node
// never rejoins: it stops, and tells the operator.
//
//  1. Before a rebooted node serves as the catalog's only replica, it writes a new random id to
//     its disk: its lone run. The id is part of its listing, so its catalog records every run.
//  2. A member reaches it, and names a later catalog group. The catalog's only replica takes part
//     in its move, so a copy that knows of no such move is from an older disk.
//  3. The node says hello, and the member answers whether the cluster has ever listed the run.
//  4. If so, the disk has not been served from since it was copied, and the node catches up. If
//     not, the node has gone on alone, however often it has been rebooted since, and it stops.
//
// A wiped node founds a cluster with another id, which any member's invitation exposes.

// invitedElsewhere reports whether an invitation shows that the node founded its cluster in
// place of one that it already belonged to.
func (g *Bootstrap) invitedElsewhere(news *wire.Gossip) bool {
	m := g.Cache.Map()
	if !g.member() || !g.needsNoOther() || m.Restored() != nil || news.GetVersion() > 0 {
		return false
	}
	founders := m.Changes[0].Members
	return len(founders) == 1 && founders[0].PeerAddress == g.Self.PeerAddress
}

// mayTake looks at news from a member, and reports whether the node may act on it. It stops a
// node that has gone on with a catalog that had ended.
func (g *Bootstrap) mayTake(from string, news *wire.Gossip) bool {
	m := g.Cache.Map()
	g.latestCatalog = max(g.latestCatalog, news.GetCatalog())
	if !g.HoldsCatalogAlone() || news.GetCatalog() <= m.Catalog.Id {
		return true
	}
	run := g.Self.LoneRun
	switch {
	case g.WentOn(m.Catalog.Id):
		g.SplitBrain(from)
	case run == 0:
		return true
	case news.LoneRun != run:
		g.send(from, wire.Greeting_HELLO, from, &wire.Gossip{Version: m.Version(), Cluster: m.Cluster})
	case news.LoneRunListed:
		return true
	default:
		g.SplitBrain(from)
	}
	return false
}

// HoldsCatalogAlone reports whether the node's copy has it as the catalog's only replica, with no move planned.
func (g *Bootstrap) HoldsCatalogAlone() bool {
	m := g.Cache.Map()
	if !g.member() || m.MoveOf(m.Catalog.Id) != nil {
		return false
	}
	return slices.Equal(m.Catalog.Replicas, []uint64{m.MemberAt(g.Self.PeerAddress).Id})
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

// take passes over the changes of a node whose catalog has ended. Any that are new here are its own.
func (c *LocalCache) take(news *wire.Gossip) {
	if news.GetCatalog() >= c.Map().Catalog.GetId() {
		c.Add(news.GetAfter(), news.GetChanges())
	}
}
