package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// verification is the state of a node that has just started and does not trust its cache yet.
//
// A deployment's answer says which nodes it has reached. Such a node must never again serve without
// that deployment, even if it restarts from an older disk. So a node serves only after one of these
// has shown that its cache has lost nothing:
//
//  1. It has caught up with the catalog's group.
//  2. If that group does not answer, a high-water mark shows that the cache is complete, and the node
//     has caught up with another replica of one of its shards, which recognizes it.
//  3. With no mark either, all the other replicas of one of its shards have stated their versions,
//     and it has caught up with them.
//
// For the second, a mark alone would not be enough, since the node may have run on another machine meanwhile.
// So Announce counts a node as reached only if all the other replicas of its shards have either the deployment, or
// the incarnation under which the node got it. Those then recognize no earlier one; see package recovery.
//
// For the third, the word of whichever nodes answer would not be enough, since the deployment may
// have reached none of them. So Announce counts a node as reached only if, in each of its shards,
// another replica has the deployment too. That replica is its witness. The shard that is asked must
// not have ended, or it might have ended before the deployment and had no witness to it.
type verification struct {
	// done is nil once it has been called.
	done  func()
	nonce uint64
	// answers has the versions of the nodes that have echoed the nonce.
	answers map[uint64]uint64
	// checking says that a shard is being asked whether it has ended, and checks counts such
	// queries.
	checking bool
	checks   int
}

// Settle calls done once the node may trust its local cache.
func (g *Gossip) Settle(done func()) {
	g.verification = verification{done: done, nonce: g.Mesh.Boot | 1, answers: map[uint64]uint64{}}
	g.askCatalog()
	// After this delay, a deployment that the node confirmed before it stopped accepts no more
	// witnesses.
	g.Loop.After(max(catalogTimeout, AnnounceFor), g.settleWithoutCatalog)
}

// IsBehind reports whether a node that seems alive has stated a later version than this one has.
func (g *Gossip) IsBehind() bool {
	m := g.Cache.Map()
	return slices.ContainsFunc(m.Members, func(node *record.Member) bool { return g.versions[node.Id] > m.Version() && !g.Mesh.Suspect(node.Id) })
}

func (g *Gossip) settle() {
	if done := g.verification.done; done != nil {
		g.verification = verification{}
		g.Cache.markVerified()
		done()
	}
}

func (g *Gossip) askCatalog() {
	m := g.Cache.Map()
	for _, node := range append(m.Neighbours(g.Self), m.Catalog.Replicas...) {
		g.sendVersion(node, mesh.Immediate, true)
	}
	g.Refresh(func(ok bool) {
		if ok {
			g.settle()
		} else if g.verification.done != nil {
			g.askCatalog()
		}
	})
}

func (g *Gossip) settleWithoutCatalog() {
	s := &g.verification
	m := g.Cache.Map()
	shards := m.sharedShards(g.Self)
	if s.done == nil {
		return
	}
	g.Loop.After(askEvery, g.settleWithoutCatalog)
	unsure := slices.DeleteFunc(NodesOf(shards...), func(node uint64) bool {
		version, answered := s.answers[node]
		return node == g.Self || answered && version <= m.Version()
	})
	for _, node := range unsure {
		gossip := g.Cache.versionMessage()
		gossip.Nonce = s.nonce
		g.send(node, mesh.Immediate, gossip)
	}
	shards = slices.DeleteFunc(shards, func(p *record.Placement) bool {
		attested := g.Cache.verifiedByMark() && slices.ContainsFunc(g.RecognizedBy(p.Id), func(node uint64) bool { return !slices.Contains(unsure, node) })
		return !attested && slices.ContainsFunc(p.Replicas, func(node uint64) bool { return slices.Contains(unsure, node) })
	})
	if len(shards) > 0 && !s.checking {
		g.settleUnlessEnded(shards[s.checks%len(shards)].Id)
	}
}

// sharedShards returns the shards that a node holds together with others.
func (m *Map) sharedShards(node uint64) (shards []*record.Placement) {
	for _, p := range m.Shards {
		if len(p.Replicas) > 1 && slices.Contains(p.Replicas, node) {
			shards = append(shards, p)
		}
	}
	return shards
}

// recognized reports whether the peers in all the node's shards have stored its present incarnation.
func (g *Gossip) recognized() bool {
	if m := g.Cache.Map(); g.shared.of != m {
		g.shared.of = m
		g.shared.shards = m.sharedShards(g.Self)
	}
	return !slices.ContainsFunc(g.shared.shards, func(p *record.Placement) bool { return len(g.RecognizedBy(p.Id)) == 0 })
}

func (g *Gossip) noteRecognition(node, version uint64, recognized bool) {
	if !recognized {
		g.unrecognized[node] = max(g.unrecognized[node], version)
	} else if version >= g.unrecognized[node] {
		delete(g.unrecognized, node)
	}
}

// settleUnlessEnded sends an empty read to a shard, and trusts the cache if it is answered. A shard
// that has ended answers no read.
func (g *Gossip) settleUnlessEnded(shard uint64) {
	s := &g.verification
	s.checking = true
	s.checks = s.checks + 1
	g.Router.Send(&router.Request{
		To: router.Shard(shard), Kind: wire.Call_READ, Deadline: g.Runtime.Now() + catalogTimeout,
		OnAnswer: func(*wire.Reply) {
			s.checking = false
			g.settle()
		},
		OnFailure: func(router.Failure) { s.checking = false },
	})
}

// handleNonce echoes the nonce of a node that is verifying its cache or polling versions, or records such an echo.
// Gossip without the echo does not count, since it may date from before the asker started.
func (g *Gossip) handleNonce(from uint64, gossip *wire.Gossip) {
	if gossip.Nonce != 0 {
		answer := g.Cache.versionMessage()
		answer.Echo = gossip.Nonce
		answer.SavedLostAfter = g.Cache.loss.saved
		g.send(from, mesh.Immediate, answer)
	}
	if s := &g.verification; s.done != nil && gossip.Echo == s.nonce {
		s.answers[from] = gossip.Version
	}
	for _, c := range g.versionPolls {
		if gossip.Echo == c.nonce {
			c.answers[from] = versionPollAnswer{version: gossip.Version, savedLoss: gossip.SavedLostAfter}
		}
	}
}

// withUnwitnessed extends the list of the nodes that lack a version. It adds those that could not recover the
// version after a rollback, because in one of their shards they alone have it, or a replica that lacks it may not
// know their incarnation. These then no longer count as witnesses for others.
func (m *Map) withUnwitnessed(lacking []uint64, unrecognized func(node uint64) bool) []uint64 {
	lacks := map[uint64]bool{}
	for _, node := range lacking {
		lacks[node] = true
	}
	for known := 0; known < len(lacking); {
		known = len(lacking)
		for _, p := range m.Shards {
			have := slices.DeleteFunc(slices.Clone(p.Replicas), func(node uint64) bool { return lacks[node] })
			for _, node := range have {
				if len(have) < len(p.Replicas) && (len(have) == 1 || unrecognized(node)) {
					lacking = append(lacking, node)
					lacks[node] = true
				}
			}
		}
	}
	return lacking
}
