package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// settling is how a node that has just started comes to trust its copy. That must have every
// deployment which counted the node as reached, though it may have come from an older disk.
//
// The catalog's word proves it, and so does a mark. With neither, the word of whoever answers
// is not enough, since the deployment may have reached none of them. So a node counts as reached
// only together with a witness in each of its shards, and it can later ask all the other
// replicas of any one. That shard must not have ended, or it may have done so before the
// deployment, and had no witness to it.
type settling struct {
	// done is nil once it has been called.
	done  func()
	nonce uint64
	// answers has the versions of the nodes that have echoed the nonce.
	answers map[uint64]uint64
	// checking says that a shard is being asked whether it has ended, and checks counts those times.
	checking bool
	checks   int
}

// Settle calls done once the node may trust its copy.
func (n *Gossip) Settle(done func()) {
	n.settling = settling{done: done, nonce: n.Mesh.Boot | 1, answers: map[uint64]uint64{}}
	n.askCatalog()
	// By then, a deployment that this node confirmed before it stopped takes no more witnesses.
	n.Loop.After(max(catalogPatience, AnnounceFor), n.settleWithoutCatalog)
}

func (n *Gossip) settle() {
	if done := n.settling.done; done != nil {
		n.settling = settling{}
		n.Cache.vouch()
		done()
	}
}

func (n *Gossip) askCatalog() {
	m := n.Cache.Map()
	for _, node := range append(m.Neighbours(n.Self), m.Catalog.Replicas...) {
		n.tell(node, mesh.Immediate, true)
	}
	n.Refresh(func(ok bool) {
		if ok {
			n.settle()
		} else if n.settling.done != nil {
			n.askCatalog()
		}
	})
}

func (n *Gossip) settleWithoutCatalog() {
	if n.Cache.proven() {
		n.settle()
	}
	s := &n.settling
	m := n.Cache.Map()
	if s.done == nil {
		return
	}
	n.Loop.After(askEvery, n.settleWithoutCatalog)
	shards := slices.DeleteFunc(slices.Clone(m.Shards), func(p *record.Placement) bool {
		return len(p.Replicas) == 1 || !slices.Contains(p.Replicas, n.Self)
	})
	unsure := slices.DeleteFunc(NodesOf(shards...), func(node uint64) bool {
		version, answered := s.answers[node]
		return node == n.Self || answered && version <= m.Version()
	})
	for _, node := range unsure {
		news := n.Cache.heading()
		news.Nonce = s.nonce
		n.Mesh.Send(node, mesh.Gossip, mesh.Immediate, news)
	}
	shards = slices.DeleteFunc(shards, func(p *record.Placement) bool {
		return slices.ContainsFunc(p.Replicas, func(node uint64) bool { return slices.Contains(unsure, node) })
	})
	if len(shards) > 0 && !s.checking {
		n.settleUnlessEnded(shards[s.checks%len(shards)].Id)
	}
}

// settleUnlessEnded reads nothing from a shard. One that has ended does not answer even that.
func (n *Gossip) settleUnlessEnded(shard uint64) {
	s := &n.settling
	s.checking = true
	s.checks = s.checks + 1
	n.Router.Send(&router.Request{
		To: router.Shard(shard), Kind: wire.Call_READ, Deadline: n.Runtime.Now() + catalogPatience,
		Done: func(reply *wire.Reply) {
			s.checking = false
			if reply != nil && reply.Status == wire.Reply_DONE {
				n.settle()
			}
		},
	})
}

// witness answers a node that is settling, or takes such an answer. Any other news may be
// from before the asker started.
func (n *Gossip) witness(from uint64, news *wire.Gossip) {
	if news.Nonce != 0 {
		answer := n.Cache.heading()
		answer.Echo = news.Nonce
		n.Mesh.Send(from, mesh.Gossip, mesh.Immediate, answer)
	}
	if s := &n.settling; s.done != nil && news.Echo == s.nonce {
		s.answers[from] = news.Version
	}
}

// withUnwitnessed adds to the nodes that lack a version those that could not find it
// again: the last to have it in any shard. Those are then no witnesses either.
func (m *Map) withUnwitnessed(lacking []uint64) []uint64 {
	lacks := map[uint64]bool{}
	for _, node := range lacking {
		lacks[node] = true
	}
	for known := 0; known < len(lacking); {
		known = len(lacking)
		for _, p := range m.Shards {
			have := slices.DeleteFunc(slices.Clone(p.Replicas), func(node uint64) bool { return lacks[node] })
			if len(have) == 1 && len(p.Replicas) > 1 {
				lacking = append(lacking, have[0])
				lacks[have[0]] = true
			}
		}
	}
	return lacking
}
