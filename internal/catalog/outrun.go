package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/wire"
)

// A node that founded its cluster alone may return wiped, or with a disk from those days, where
// no member can reach it. Nothing tells that from its first start or from a plain reboot, so it
// goes on alone. The first word from a member shows the mistake.

// invitedElsewhere reports whether an invitation shows that the node founded its cluster in
// place of one that it already belonged to.
func (g *Greeter) invitedElsewhere(news *wire.News) bool {
	m := g.Copy.Map()
	if !g.member() || !g.needsNoOther() || m.Restored() != nil || news.GetVersion() > 0 {
		return false
	}
	founders := m.Changes[0].Members
	return len(founders) == 1 && founders[0].PeerAddress == g.Self.PeerAddress
}

// outrun takes news from a member, and reports whether the node has gone on with a catalog
// that had ended. A catalog's only replica is the first to know of its move.
func (g *Greeter) outrun(from string, news *wire.News) bool {
	m := g.Copy.Map()
	g.latestCatalog = max(g.latestCatalog, news.GetCatalog())
	if !g.member() || news.GetCatalog() <= m.Catalog.Id || m.MoveOf(m.Catalog.Id) != nil {
		return false
	}
	if !slices.Equal(m.Catalog.Replicas, []uint64{m.MemberAt(g.Self.PeerAddress).Id}) || !g.WentOn(m.Catalog.Id) {
		return false
	}
	g.Outrun(from)
	return true
}

// take passes over the changes of a node whose catalog has ended. Any that are new here are its own.
func (c *Copy) take(news *wire.News) {
	if news.GetCatalog() >= c.Map().Catalog.GetId() {
		c.Add(news.GetAfter(), news.GetChanges())
	}
}
