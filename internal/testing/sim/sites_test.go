package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A site is a cell of three nodes. Its shards share no replica with another's, so they can be far away, or agree on a wrong time.
type site struct {
	*world
	members []*node
}

// withSites runs a script on a cluster that is ready. The checker does not judge the run, because it allows only one wrong clock.
func withSites(t *testing.T, seed uint64, count int, script func(w *world, sites []site)) {
	w := simulate(t, reliablePlan(seed, 3*count), logs(), func(w *world) {
		w.makeClocksExact()
		w.awaitReady()
		var sites []site
		for _, g := range w.groups()[1:] {
			if !slices.ContainsFunc(sites, func(s site) bool { return s.has(g) }) {
				sites = append(sites, site{w, g.nodes})
			}
		}
		w.must(len(sites) == count, "the nodes form %d cells", len(sites))
		script(w, sites)
	})
	require.Empty(t, w.failures)
}

func (s site) has(g group) bool { return slices.Contains(s.members, g.nodes[0]) }

func (s site) anyShard() group { return s.shardOfBox(s.boxWhere(s.has)) }

func (w *world) boxOn(shard group) string {
	return w.boxWhere(func(g group) bool { return g.id == shard.id })
}

// tell has a request acknowledged through one of its nodes.
func (s site) tell(req *api.Request) *api.Response {
	req.RequestId = s.fresh("id")
	return s.sendUntilAnswered(req, s.members...)
}

// setLag delays the frames between two sites in both directions, or those within one.
func (s site) setLag(other site, lag time.Duration) {
	s.eachLink(s.members, other.members, func(l *link) { l.lag = lag })
	s.eachLink(other.members, s.members, func(l *link) { l.lag = lag })
}
