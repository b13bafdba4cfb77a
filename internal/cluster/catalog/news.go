package catalog

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	gossipEvery = 2 * time.Second
	askEvery    = 200 * time.Millisecond
	// AnnounceFor is how long a deployment waits for every node to have it.
	AnnounceFor = 2 * time.Second
	// catalogPatience is how long a node waits for the catalog before it does without.
	catalogPatience = 3 * time.Second
)

// GossipConfig is what a Newsroom is handed.
type GossipConfig struct {
	Self      uint64
	Runtime   loop.Runtime
	Loop      loop.Loop
	Mesh      *mesh.Mesh
	Router    *router.Router
	Cache     *LocalCache
	Bootstrap *Bootstrap
}

// A Gossip keeps a member's copy up to date, and its neighbours'. Nodes tell each
// other their versions, and whoever has more sends the difference.
type Gossip struct {
	GossipConfig
	// has is the latest version that each node has said it has on disk.
	has map[uint64]uint64
	// sources have sent changes, and are told when those are saved.
	sources []uint64
	waits   []*versionWait

	// refreshing says that the catalog is being asked, and next waits for the answer after.
	refreshing bool
	next       []func(ok bool)

	settling settling
}

// A versionWait lasts until some nodes have a version.
type versionWait struct {
	version  uint64
	nodes    []uint64
	deadline time.Duration
	done     func(lacking []uint64)
}

// NewGossip starts the gossip.
func NewGossip(config GossipConfig) *Gossip {
	n := &Gossip{GossipConfig: config, has: map[uint64]uint64{}}
	mesh.Handle(n.Mesh, mesh.Gossip, n.receive)
	n.Cache.Watch(n.saved)
	loop.Every(n.Loop, gossipEvery, n.gossip)
	return n
}

func (n *Gossip) tell(node uint64, haste mesh.Priority, wantReply bool) {
	if node != n.Self {
		news := n.Cache.heading()
		news.WantReply = wantReply
		n.Mesh.Send(node, mesh.Gossip, haste, news)
	}
}

// Ask has a node send the changes that it has and this one lacks.
func (n *Gossip) Ask(node uint64) { n.tell(node, mesh.Batched, false) }

func (n *Gossip) gossip() {
	m := n.Cache.Map()
	for _, node := range m.Neighbours(n.Self) {
		n.tell(node, mesh.Piggyback, false)
		if n.Mesh.Suspect(node) {
			n.Bootstrap.Invite(m.Member(node).PeerAddress)
		}
	}
	for _, member := range m.goneBefore(n.Self) {
		if !member.Draining {
			n.Bootstrap.Invite(member.PeerAddress)
		}
	}
}

func (n *Gossip) receive(from uint64, news *wire.Gossip) {
	if !n.Bootstrap.mayTake(n.Cache.Map().Member(from).GetPeerAddress(), news) {
		return
	}
	n.has[from] = news.Version
	n.witness(from, news)
	switch mine := n.Cache.Map().Version(); {
	case len(news.Changes) > 0:
		if news.After+uint64(len(news.Changes)) > mine && !slices.Contains(n.sources, from) {
			n.sources = append(n.sources, from)
		}
		n.Cache.take(news)
	case news.Version < mine:
		n.Mesh.Send(from, mesh.Gossip, mesh.Immediate, n.Cache.news(news.Version))
	case news.Version > mine || news.WantReply:
		n.tell(from, mesh.Immediate, false)
	}
	n.review()
}

func (n *Gossip) saved() {
	for _, node := range append(n.sources, n.Cache.Map().Neighbours(n.Self)...) {
		n.tell(node, mesh.Immediate, false)
	}
	n.sources = nil
	n.review()
}

// await calls done once the nodes have a version, or with those that lack it at the deadline.
func (n *Gossip) await(version uint64, nodes []uint64, patience time.Duration, done func(lacking []uint64)) {
	w := &versionWait{version, nodes, n.Runtime.Now() + patience, done}
	n.waits = append(n.waits, w)
	var ask func()
	ask = func() {
		n.review()
		if !slices.Contains(n.waits, w) {
			return
		}
		asked := w.nodes
		if m := n.Cache.Map(); m.Version() < version {
			asked = append(m.Neighbours(n.Self), m.Catalog.Replicas...)
		}
		for _, node := range asked {
			n.tell(node, mesh.Immediate, true)
		}
		n.Loop.After(askEvery, ask)
	}
	ask()
}

func (n *Gossip) review() {
	n.has[n.Self] = n.Cache.Map().Version()
	var ended []*versionWait
	n.waits = slices.DeleteFunc(n.waits, func(w *versionWait) bool {
		// Late news does not count, even if this node was paused; see Settle.
		if n.Runtime.Now() < w.deadline {
			w.nodes = slices.DeleteFunc(w.nodes, func(node uint64) bool { return n.has[node] >= w.version })
			if len(w.nodes) > 0 {
				return false
			}
		}
		ended = append(ended, w)
		return true
	})
	for _, w := range ended {
		w.done(w.nodes)
	}
}

// Announce brings a version to every node, and names those not reached in time, or without a witness.
// It does not wait for those that are gone, nor for those of the catalog's members that this node's copy lacks.
func (n *Gossip) Announce(version uint64, members []uint64, done func(unreached []uint64)) {
	began := n.Runtime.Now()
	n.await(version, []uint64{n.Self}, AnnounceFor, func([]uint64) {
		m := n.Cache.Map()
		var everyone []uint64
		away := slices.DeleteFunc(members, func(id uint64) bool { return m.Member(id) != nil })
		for _, member := range m.Members {
			if member.Gone {
				away = append(away, member.Id)
				continue
			}
			everyone = append(everyone, member.Id)
			// A node that had it may have lost it with its disk.
			delete(n.has, member.Id)
		}
		n.await(version, everyone, began+AnnounceFor-n.Runtime.Now(), func(lacking []uint64) {
			done(m.withUnwitnessed(append(lacking, away...)))
		})
	})
}

// PollMembers is how a group's only replica checks its disk, which may be from before the group moved
// to more nodes. It asks the members that may have a later version than this node, and returns them.
// The replica must wait while there are any, and while the copy may be from before any joined.
func (n *Gossip) PollMembers() (unsure []uint64, mustWait bool) {
	m := n.Cache.Map()
	for _, member := range m.Members {
		version, heard := n.has[member.Id]
		if member.Id != n.Self && (version > m.Version() || !heard && !member.Gone) {
			unsure = append(unsure, member.Id)
			n.tell(member.Id, mesh.Batched, true)
		}
	}
	mayHaveMembers := len(m.Members) == 1 && n.Bootstrap.Listening()
	return unsure, len(unsure) > 0 || n.Bootstrap.latestCatalog > m.Catalog.Id || mayHaveMembers
}

// Refresh makes the copy as new as the catalog is now, and says whether it could.
func (n *Gossip) Refresh(done func(ok bool)) {
	n.next = append(n.next, done)
	if n.refreshing {
		return
	}
	n.refresh()
}

func (n *Gossip) refresh() {
	waiting := n.next
	n.refreshing = true
	n.next = nil
	finish := func(ok bool) {
		for _, done := range waiting {
			done(ok)
		}
		n.refreshing = false
		if len(n.next) > 0 {
			n.refresh()
		}
	}
	n.Router.Send(&router.Request{
		To: router.Catalog, Kind: wire.Call_READ, Deadline: n.Runtime.Now() + catalogPatience,
		Done: func(reply *wire.Reply) {
			if reply.GetResponse() == nil || reply.Response.Code != api.Code_OK {
				finish(false)
				return
			}
			n.await(reply.Response.Key, []uint64{n.Self}, AnnounceFor, func(lacking []uint64) { finish(len(lacking) == 0) })
		},
	})
}
