package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/transport/mesh"
)

const (
	// suppliedPerRound is how many nodes a wait offers the changes to, every askEvery.
	suppliedPerRound = 8
	// The other nodes are asked for a confirmation in one round of roundsPerQuery.
	roundsPerQuery = 3
)

// A versionWait lasts until some nodes have a version.
//
// The problem: a deployment waits for every node, and may be megabytes long. If the waiting node sent it
// to all that lack it, then that node's traffic would grow with the cluster by as much for each.
//
// So gossip carries the changes, and the waiting node only collects a few bytes from each of the others:
//
//  1. It tells each node which version it awaits. That node confirms it as soon as it has the version.
//  2. In each round it offers the changes to a few of the nodes that still lack them, spread evenly over
//     the ring. They shorten the gossip's way, and reach a node whose neighbours are all down.
type versionWait struct {
	version  uint64
	lacking  map[uint64]bool
	deadline time.Duration
	// done is nil once it has been called.
	done func(lacking []uint64)
}

// await calls done once the nodes have a version, or with those that lack it at the deadline.
func (g *Gossip) await(version uint64, nodes []uint64, timeout time.Duration, done func(lacking []uint64)) {
	w := &versionWait{version: version, lacking: map[uint64]bool{}, deadline: g.Runtime.Now() + timeout, done: done}
	g.versions[g.Self] = g.Cache.Map().Version()
	for _, node := range nodes {
		if timeout <= 0 || g.versions[node] < version {
			w.lacking[node] = true
		}
	}
	g.waits = append(g.waits, w)
	g.askRound(w, 0)
}

// askRound ends a wait that is over, or else asks again those that it waits for.
func (g *Gossip) askRound(w *versionWait, round int) {
	g.endIfOver(w)
	if w.done == nil {
		return
	}
	g.Loop.After(askEvery, func() { g.askRound(w, round+1) })
	if m := g.Cache.Map(); m.Version() < w.version {
		for _, node := range append(m.Neighbours(g.Self), m.Catalog.Replicas...) {
			g.sendVersion(node, mesh.Immediate, true)
		}
		return
	}
	lacking := slices.Sorted(maps.Keys(w.lacking))
	stride := (len(lacking) + suppliedPerRound - 1) / suppliedPerRound
	for i, node := range lacking {
		if i%stride == round%stride {
			g.sendVersion(node, mesh.Immediate, true)
		} else if round%roundsPerQuery == 0 {
			query := g.Cache.versionMessage()
			query.Awaited = w.version
			g.send(node, mesh.Batched, query)
		}
	}
}

// confirmAwaited answers the nodes that wait for a version which this one now has.
func (g *Gossip) confirmAwaited() {
	for _, node := range slices.Sorted(maps.Keys(g.awaitedBy)) {
		if g.awaitedBy[node] <= g.Cache.Map().Version() {
			delete(g.awaitedBy, node)
			confirmation := g.Cache.versionMessage()
			confirmation.Confirms = true
			g.send(node, mesh.Batched, confirmation)
		}
	}
}

// noteVersion tells the waits that a node has a version.
func (g *Gossip) noteVersion(node, version uint64) {
	for _, w := range slices.Clone(g.waits) {
		// Gossip that arrives after the deadline does not count, even if this node was paused.
		// Settle relies on that.
		if version >= w.version && g.Runtime.Now() < w.deadline {
			delete(w.lacking, node)
		}
		g.endIfOver(w)
	}
}

func (g *Gossip) endIfOver(w *versionWait) {
	done := w.done
	if done == nil || len(w.lacking) > 0 && g.Runtime.Now() < w.deadline {
		return
	}
	w.done = nil
	g.waits = slices.DeleteFunc(g.waits, func(other *versionWait) bool { return other == w })
	done(slices.Sorted(maps.Keys(w.lacking)))
}
