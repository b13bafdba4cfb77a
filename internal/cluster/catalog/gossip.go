package catalog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	gossipEvery = 2 * time.Second
	askEvery    = 200 * time.Millisecond
	// AnnounceFor is how long a deployment waits for every node to have it.
	AnnounceFor = 2 * time.Second
	// catalogTimeout is how long a node waits for the catalog's group before it does without.
	catalogTimeout = 3 * time.Second
)

// GossipConfig holds the dependencies of a Gossip.
type GossipConfig struct {
	Self      uint64
	Runtime   loop.Runtime
	Loop      loop.Loop
	Mesh      *mesh.Mesh
	Router    *router.Router
	Cache     *LocalCache
	Bootstrap *Bootstrap
	// Forked stops a node whose cache has changes that the catalog has lost and replaced.
	Forked func()
	// TermStartChanged is called when TermStart changes without a new version.
	TermStartChanged func()
	// RecognizedBy returns the peers that have confirmed, since the node started, that its replica of a shard is the
	// latest that they know. It returns none until all the peers have stored that replica's incarnation.
	RecognizedBy func(shard uint64) []uint64
	// LacksRoom reports whether the node's disk has no room for another replica.
	LacksRoom func() bool
}

// Gossip keeps a member's local cache up to date, and those of its neighbours.
//
// Every node needs every change, but the catalog's group is small and must not have to talk to all
// nodes. Changes are numbered and never altered, so the invariant is simple: each cache holds a
// prefix of the same list, and a node states only a version that is durable on its disk.
//
//  1. A node tells its neighbours its version every gossipEvery, and at once when that rises.
//  2. A node that hears of a lower version replies with a page of the missing changes. One that
//     hears of a higher version replies with its own, and is then sent the changes. Several neighbours
//     offer each version, but it asks only the first, unless that one fails.
//  3. A node that has saved changes tells their sender, which then sends the next page, if any.
//
// Any message may be lost, since the next exchange repairs that. Announce adds a wait until all
// nodes have a version, and Refresh a wait until this node has the latest; see version_wait.go.
type Gossip struct {
	GossipConfig
	// versions has the latest version that each node has said it has on disk.
	versions map[uint64]uint64
	// unrecognized has the highest version that each of some nodes has stated only while it was not recognized.
	unrecognized map[uint64]uint64
	// full has what each node last said of LacksRoom.
	full map[uint64]bool
	// sources are the nodes that have sent changes. They are told when those are saved.
	sources []uint64
	pull    pull
	// awaitedBy has the version that each of some nodes waits for this one to have.
	awaitedBy    map[uint64]uint64
	waits        []*versionWait
	versionPolls []*versionPoll

	// refreshing says that a query to the catalog is in flight. next has the callers of Refresh
	// that came after it was sent, and so need another.
	refreshing bool
	next       []func(ok bool)
	// missedCatalog says that the latest refresh has failed, and searching that CatalogIsDown has a ping under way.
	missedCatalog, searching bool

	verification verification
	// shared has the node's sharedShards of one map, which each message needs.
	shared struct {
		of     *Map
		shards []*record.Placement
	}
}

// A pull is this node's asking another for changes.
type pull struct {
	// version is what the other node has. It is zero between pulls.
	version uint64
	// alternative is the last other node that has offered changes meanwhile, or zero.
	alternative uint64
}

// NewGossip starts the gossip.
func NewGossip(config GossipConfig) *Gossip {
	g := &Gossip{GossipConfig: config, versions: map[uint64]uint64{}, unrecognized: map[uint64]uint64{}, full: map[uint64]bool{}, awaitedBy: map[uint64]uint64{}}
	mesh.Handle(g.Mesh, mesh.Gossip, g.receive)
	g.Cache.Watch(g.saved)
	g.Cache.loss.changed = g.TermStartChanged
	loop.Every(g.Loop, gossipEvery, g.tick)
	return g
}

func (g *Gossip) send(node uint64, priority mesh.Priority, gossip *wire.Gossip) {
	gossip.Unrecognized = !g.recognized()
	gossip.Order = g.Cache.Order()
	gossip.LacksRoom = g.LacksRoom()
	g.Mesh.Send(node, mesh.Gossip, priority, gossip)
}

func (g *Gossip) sendVersion(node uint64, priority mesh.Priority, wantReply bool) {
	if node != g.Self {
		gossip := g.Cache.versionMessage()
		gossip.WantReply = wantReply
		g.send(node, priority, gossip)
	}
}

// Ask makes a node send the changes that it has and this one lacks.
func (g *Gossip) Ask(node uint64) { g.sendVersion(node, mesh.Batched, false) }

// tick tells the neighbours this node's version, and invites members that may have been wiped.
func (g *Gossip) tick() {
	m := g.Cache.Map()
	for _, node := range m.Neighbours(g.Self) {
		g.sendVersion(node, mesh.Piggyback, false)
		if intact := g.Cache.Intact(); intact < m.Version() {
			// Stating the version before a damaged change makes the neighbour send that change.
			request := g.Cache.versionMessage()
			request.Version = intact
			request.ChangeId = m.changeID(intact)
			g.send(node, mesh.Batched, request)
		}
		if g.Mesh.Suspect(node) {
			g.Bootstrap.Invite(m.Member(node).PeerAddress)
		}
	}
	for _, member := range m.goneBefore(g.Self) {
		// A drained node has left for good, but one on the --join list has only others like it to ask if they are all wiped.
		if !member.Draining || slices.Contains(g.Bootstrap.Join, member.PeerAddress) {
			g.Bootstrap.Invite(member.PeerAddress)
		}
	}
}

func (g *Gossip) receive(from uint64, gossip *wire.Gossip) {
	if !g.Bootstrap.mayAccept(g.Cache.Map().Member(from).GetPeerAddress(), gossip) || !g.agrees(from, gossip) {
		return
	}
	g.versions[from] = gossip.Version
	g.full[from] = gossip.LacksRoom
	g.noteRecognition(from, gossip.Version, !gossip.Unrecognized)
	g.Cache.expectLoss(gossip.LostAfter)
	g.handleNonce(from, gossip)
	switch mine := g.Cache.Map().Version(); {
	case gossip.Confirms:
	case gossip.Awaited != 0:
		g.awaitedBy[from] = gossip.Awaited
		g.confirmAwaited()
	case len(gossip.Changes) > 0:
		if gossip.After+uint64(len(gossip.Changes)) > mine && !slices.Contains(g.sources, from) {
			g.sources = append(g.sources, from)
		}
		g.Cache.addGossip(gossip)
	case gossip.Version < mine:
		g.Cache.pageAfter(gossip.Version, func(page *wire.Gossip) {
			// An empty page would only make the other node ask again at once.
			if len(page.Changes) > 0 {
				g.send(from, mesh.Immediate, page)
			}
		})
	case gossip.WantReply:
		g.sendVersion(from, mesh.Immediate, false)
	case gossip.Version > mine:
		g.pullFrom(from, gossip.Version)
	}
	g.noteVersion(from, gossip.Version)
}

// pullFrom asks a node for the changes up to its version, unless they are on their way already.
func (g *Gossip) pullFrom(node, version uint64) {
	if version <= g.Cache.accepted.version {
		return
	}
	if version <= g.pull.version {
		g.pull.alternative = node
		return
	}
	g.pull = pull{version: version}
	g.sendVersion(node, mesh.Immediate, false)
	g.Loop.After(askEvery, func() {
		if last := g.pull; last.version == version {
			g.pull = pull{}
			if last.alternative != 0 {
				g.pullFrom(last.alternative, version)
			}
		}
	})
}

func (g *Gossip) saved() {
	for _, node := range append(g.sources, g.Cache.Map().Neighbours(g.Self)...) {
		g.sendVersion(node, mesh.Immediate, false)
	}
	g.sources = nil
	g.confirmAwaited()
	g.noteVersion(g.Self, g.Cache.Map().Version())
}

// Announce spreads a version to every node. It calls done with the nodes that were not reached in
// time, or that have no witness (see verification.go). It does not wait for members that are gone,
// nor for those in members that this node's cache does not list.
func (g *Gossip) Announce(version uint64, members []uint64, done func(unreached []uint64)) {
	began := g.Runtime.Now()
	g.await(version, []uint64{g.Self}, AnnounceFor, func([]uint64) {
		m := g.Cache.Map()
		var everyone []uint64
		away := slices.DeleteFunc(members, func(id uint64) bool { return m.Member(id) != nil })
		for _, member := range m.Members {
			if member.Gone {
				away = append(away, member.Id)
				continue
			}
			everyone = append(everyone, member.Id)
			// A node that had the version may since have lost its disk, so it is asked again.
			delete(g.versions, member.Id)
		}
		g.await(version, everyone, began+AnnounceFor-g.Runtime.Now(), func(lacking []uint64) {
			g.noteRecognition(g.Self, m.Version(), g.recognized())
			done(m.withUnwitnessed(append(lacking, away...), func(node uint64) bool { return g.unrecognized[node] >= version }))
		})
	})
}

// PollMembers lets a group's only replica check its disk, which may date from before the group
// moved to more nodes. It asks the members that may have a later version than this node, and
// returns them. The replica must wait while there are any, and also while the cache may date from
// before any other node joined.
func (g *Gossip) PollMembers() (unsure []uint64, mustWait bool) {
	m := g.Cache.Map()
	for _, member := range m.Members {
		version, heard := g.versions[member.Id]
		if member.Id != g.Self && (version > m.Version() || !heard && !member.Gone) {
			unsure = append(unsure, member.Id)
			g.sendVersion(member.Id, mesh.Batched, true)
		}
	}
	mayHaveMembers := len(m.Members) == 1 && g.Bootstrap.Listening()
	return unsure, len(unsure) > 0 || g.Bootstrap.latestCatalog > m.Catalog.Id || mayHaveMembers
}

// CatalogIsDown reports whether the catalog has been found without a quorum, by a node that is not simply cut off itself.
// The search that finds it out goes on for as long as somebody calls this.
func (g *Gossip) CatalogIsDown() bool {
	if g.missedCatalog && !g.searching {
		g.searching = true
		ping := &router.Request{To: router.Catalog, Kind: wire.Call_PING, FailFast: true}
		g.Router.Send(ping.Regardless(func() { g.searching = false }))
	}
	return g.Router.Down(router.Catalog) && slices.ContainsFunc(g.Router.Neighbours(), func(node uint64) bool { return !g.Mesh.Suspect(node) })
}

// Refresh brings the cache up to the catalog's current version, and tells done whether it could.
func (g *Gossip) Refresh(done func(ok bool)) {
	g.next = append(g.next, done)
	if g.refreshing {
		return
	}
	g.refresh()
}

func (g *Gossip) refresh() {
	waiting := g.next
	g.refreshing = true
	g.next = nil
	finish := func(ok bool) {
		g.missedCatalog = !ok
		for _, done := range waiting {
			done(ok)
		}
		g.refreshing = false
		if len(g.next) > 0 {
			g.refresh()
		}
	}
	m := g.Cache.Map()
	g.Router.Send(&router.Request{
		To: router.Catalog, Kind: wire.Call_READ, Body: binary.AppendUvarint(nil, m.Version()), Deadline: g.Runtime.Now() + catalogTimeout,
		OnFailure: func(router.Failure) { finish(false) },
		OnAnswer: func(reply *wire.Reply) {
			if reply.Response == nil || reply.Response.Code != api.Code_OK {
				finish(false)
				return
			}
			if reply.Ack.GetChangeId() != m.changeID(min(m.Version(), reply.Response.Key)) {
				g.Forked()
				return
			}
			g.await(reply.Response.Key, []uint64{g.Self}, AnnounceFor, func(lacking []uint64) { finish(len(lacking) == 0) })
		},
	})
}
