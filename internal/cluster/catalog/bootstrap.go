package catalog

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// GreetingFrame is the first byte of a frame that holds a greeting. Greetings bypass the mesh,
// which works only between members.
const GreetingFrame = 0x80

const (
	helloEvery = 200 * time.Millisecond
	// blankFor is how long a node counts as blank after it last said so.
	blankFor = 2 * time.Second
	// A node that could found a cluster alone first listens for one that it belonged to before it
	// was wiped. Members send to a silent node several times within aloneAfter, and invite it
	// within invitedWithin.
	aloneAfter, invitedWithin = 600 * time.Millisecond, 3 * gossipEvery
	// orderStandsFor is how long an operator's order to found a cluster holds unless it is repeated.
	orderStandsFor = 2 * time.Second
	// maxUnexpected bounds how many nodes beyond Expect a blank node remembers. Those left out join
	// the cluster once it is founded.
	maxUnexpected = 1024
)

// BootstrapConfig holds the dependencies of a Bootstrap.
type BootstrapConfig struct {
	Runtime loop.Runtime
	Loop    loop.Loop
	Network mesh.Network
	Rand    *rand.Rand
	Logger  *slog.Logger
	Cache   *LocalCache

	// Self describes this node. It has no id yet.
	Self *record.Member
	// Join and Expect are the node's --join and --expect flags.
	Join   []string
	Expect int
	// Isolated says that the node has no network, so that there is no cluster to listen for.
	Isolated bool
	// Former has the addresses of members of a cluster that the node was in before it was wiped.
	Former []string
	// NeedsOrder says that the node's empty disk is no proof of a new cluster, so that it takes part in
	// founding one only by an operator's order.
	NeedsOrder bool
	// DataOf has the clusters whose data the node holds. If there are any, it is not blank even if its
	// cache is empty, and it joins no other.
	DataOf []uint64
	// Found makes the first change of a cluster, and passes it to done on the loop. After an error the node is blank again.
	Found func(cluster uint64, founders []*record.Member, done func(*record.Change, error))
	// IsStandby says that the node may wait for long, and wants to know the founders meanwhile; see waiting.go.
	IsStandby bool
	// Admit asks the catalog to add a node. It is called only on a member.
	Admit func(*record.Member)
	// Verified reports whether the node has verified its replica of a group, and so may have served
	// from it.
	Verified func(group uint64) bool
	// SplitBrain stops a node that has served alone, now that a member of its true cluster has
	// reached it.
	SplitBrain func(member string)
	// GivenUp stops a node whose cluster has gone on without its disk, by an operator's order.
	GivenUp func()
}

// A Bootstrap brings a node into its cluster, and later welcomes other nodes.
//
// A node with an empty disk is blank. It cannot tell whether the cluster is new or whether it has
// been wiped, and the catalog cannot decide that, because there may be no catalog yet. The
// invariant is that a node founds a cluster only if every address on its list has recently answered
// as blank, and, if any of the founders needs one, an operator has just given the order. The first
// condition alone would not do, because a cluster that has grown outlives the nodes on its list.
//
//  1. A node that is not a member in its local cache sends HELLO to each address in Join and
//     Former, again and again.
//  2. A member answers WELCOME with a page of the catalog, and asks the catalog to admit the node.
//     The node has joined once its local cache lists it.
//  3. A blank node answers BLANK, and remembers the sender as a possible founder.
//  4. When all addresses of Join have answered BLANK, the node with the lowest address among them
//     founds the cluster, as soon as it has met Expect nodes. It writes the first change to its own
//     cache, and welcomes the others when they next say HELLO.
//
// A node whose list names only itself has nobody to ask, and listens for a while before it founds
// a cluster. split_brain.go describes what happens to founders that were wrong.
type Bootstrap struct {
	BootstrapConfig
	// On a blank node, met has the nodes that said HELLO, and answered has the node that answered
	// BLANK at each address.
	met, answered map[string]sighting
	// host is the address of a member that has welcomed this node.
	host     string
	founding bool
	nextLog  time.Duration
	// listensUntil is the earliest time at which the node may conclude that it is alone.
	listensUntil time.Duration
	// orderedUntil is when the operator's latest order to found a cluster lapses.
	orderedUntil time.Duration
	// latestCatalog is the latest group that a member has said holds the catalog.
	latestCatalog uint64
	// rollCalled says that an only member has heard from all the nodes that its flags name; see roll_call.go.
	rollCalled   bool
	nextRollCall time.Duration
	// nextChallenge is when each node whose frames are dropped may be invited again; see given_up.go.
	nextChallenge map[uint64]time.Duration
	waiting
}

type sighting struct {
	member *record.Member
	at     time.Duration
	// These are what its greeting said of an operator's order.
	needsOrder, hasOrder bool
}

// NewBootstrap returns a Bootstrap that sends HELLO until the node is a member.
func NewBootstrap(config BootstrapConfig) *Bootstrap {
	b := &Bootstrap{BootstrapConfig: config, met: map[string]sighting{}, answered: map[string]sighting{}, nextChallenge: map[uint64]time.Duration{}}
	b.Cache.owner.address = b.Self.PeerAddress
	b.Cache.owner.stop = b.GivenUp
	b.Join = slices.Compact(slices.Sorted(slices.Values(b.Join)))
	if len(b.Join) == 0 {
		b.Join = []string{b.Self.PeerAddress}
	}
	b.nextLog = b.Runtime.Now() + 3*time.Second
	b.Loop.Post(b.sayHello)
	if !b.Isolated {
		b.listensUntil = b.Runtime.Now() + aloneAfter
	}
	return b
}

func (b *Bootstrap) needsNoOther() bool { return b.Expect == 1 && len(b.Join) == 1 }

// Overhear must be called when a frame of the mesh arrives while the node knows of no other member.
// Only members send those, so the node waits longer for an invitation.
func (b *Bootstrap) Overhear() { b.listensUntil = b.Runtime.Now() + invitedWithin }

// Listening reports whether it is too early for a node that knows of no other member to conclude
// that there is none.
func (b *Bootstrap) Listening() bool { return b.Runtime.Now() < b.listensUntil }

func (b *Bootstrap) isMember() bool { return b.Cache.Map().Admitted(b.Self.PeerAddress) != nil }

func (b *Bootstrap) send(to string, kind wire.Greeting_Kind, dialed string, gossip *wire.Gossip) {
	b.sendGreeting(to, &wire.Greeting{Kind: kind, Dialed: dialed, Gossip: gossip, WantsFounders: kind == wire.Greeting_HELLO && b.wantsFounders()})
}

func (b *Bootstrap) sendGreeting(to string, g *wire.Greeting) {
	g.From = b.Self
	g.NeedsOrder = b.NeedsOrder
	g.HasOrder = b.Runtime.Now() < b.orderedUntil
	g.ClusterVersion = record.ClusterVersion
	body, _ := g.MarshalVT()
	frame := append([]byte{GreetingFrame}, body...)
	if to == b.Self.PeerAddress {
		b.Loop.Post(func() { b.Receive(frame) })
	} else {
		b.Network.Send(to, lane.Trunk, frame)
	}
}

func (b *Bootstrap) greet(address string) {
	m := b.Cache.Map()
	b.send(address, wire.Greeting_HELLO, address, &wire.Gossip{Version: m.Version(), Cluster: m.Cluster, ChangeId: m.changeID(m.Version()), Order: b.Cache.Order()})
}

func (b *Bootstrap) sayHello() {
	if b.isMember() {
		return
	}
	maps.DeleteFunc(b.met, func(_ string, s sighting) bool { return !b.recent(s) })
	for _, address := range slices.Concat(b.Join, b.Former, []string{b.host}) {
		if address != "" {
			b.greet(address)
		}
	}
	if now := b.Runtime.Now(); now >= b.nextLog && (!b.IsStandby || b.WhyNotFoundable() != "") {
		b.nextLog = now + 10*time.Second
		b.Logger.Info("waiting for a cluster", "silent addresses", b.silent(), "nodes met", len(b.recentlyMet()), "expected", b.Expect, "reason", b.WhyWaiting())
	}
	b.Loop.After(helloEvery, b.sayHello)
}

// Invite sends an unrequested WELCOME to a member that does not answer. That node may have been
// wiped, and have only its own address to join.
func (b *Bootstrap) Invite(address string) {
	m := b.Cache.Map()
	b.send(address, wire.Greeting_WELCOME, "", &wire.Gossip{Cluster: m.Cluster, Catalog: m.Catalog.GetId(), FoundedAt: m.Changes[0].FoundedAt, Order: b.Cache.Order()})
}

// Order passes on an operator's word that there is no cluster yet. It may be given to any of the
// founders, and lapses unless it is repeated.
func (b *Bootstrap) Order() { b.orderedUntil = b.Runtime.Now() + orderStandsFor }

// WhyWaiting says what a node that is not a member waits for.
func (b *Bootstrap) WhyWaiting() string {
	switch silent := b.silent(); {
	case b.host != "" || b.founding || b.Cache.accepted.cluster != 0:
		return "it is waiting for its cluster to list it"
	case len(b.DataOf) > 0:
		return "its folder holds data, but its copy of the catalog is missing or damaged, so it waits for a member of its cluster; " +
			"to begin anew and lose that data, empty the folder"
	case b.IsStandby:
		return cmp.Or(b.WhyNotFoundable(), "it waits for millrace promote")
	case b.lacksOrder():
		return "it waits for a member of its cluster; if there is no cluster yet, run millrace init"
	case len(silent) > 0:
		return fmt.Sprintf("it waits for an answer from %v", silent)
	default:
		return fmt.Sprintf("it has met %d of the %d nodes that are to found a cluster", len(b.recentlyMet()), b.Expect)
	}
}

// lacksOrder reports whether one of the possible founders needs an operator's order, and none has one.
func (b *Bootstrap) lacksOrder() bool {
	needed := b.NeedsOrder
	given := b.Runtime.Now() < b.orderedUntil
	for _, sightings := range []map[string]sighting{b.met, b.answered} {
		for _, s := range sightings {
			needed = needed || s.needsOrder && b.recent(s)
			given = given || s.hasOrder && b.recent(s)
		}
	}
	return needed && !given
}

// Receive handles a frame that begins with GreetingFrame.
func (b *Bootstrap) Receive(frame []byte) {
	var greeting wire.Greeting
	if greeting.UnmarshalVT(frame[1:]) != nil || greeting.From.GetPeerAddress() == "" {
		return
	}
	from := greeting.From
	gossip := greeting.Gossip
	ours := b.Cache.accepted.cluster
	if theirs := gossip.GetCluster(); theirs != 0 && ours != 0 && theirs != ours {
		if greeting.Kind == wire.Greeting_WELCOME && b.invitedElsewhere(from.PeerAddress, gossip) {
			b.SplitBrain(from.PeerAddress)
		}
		return
	}
	if ours == 0 && len(b.DataOf) > 0 && !slices.Contains(b.DataOf, gossip.GetCluster()) {
		return
	}
	if b.settlesByOrder(&greeting) || !b.mayAccept(from.PeerAddress, gossip) {
		return
	}
	seen := sighting{from, b.Runtime.Now(), greeting.NeedsOrder, greeting.HasOrder}
	b.attendRollCall(&greeting, seen)
	switch {
	case greeting.Kind == wire.Greeting_HELLO && b.isMember():
		b.welcome(from, gossip.GetVersion())
	case greeting.Kind == wire.Greeting_WELCOME && b.isMember():
		b.catchUp(from.PeerAddress, gossip)
	case b.isMember() || b.founding:
	case greeting.Kind == wire.Greeting_WELCOME:
		b.host = from.PeerAddress
		b.Cache.joinAfter(gossip.GetOrder())
		b.Cache.addGossip(gossip)
	case b.host != "" || ours != 0 || len(b.DataOf) > 0 || gossip.GetVersion() > 0:
		// A cluster exists, so this node is not blank, but it cannot welcome others yet.
	case greeting.Kind == wire.Greeting_HELLO:
		b.meet(seen)
		b.sendGreeting(from.PeerAddress, b.blankAnswer(&greeting))
		b.maybeFound()
	default:
		b.noteAnswer(greeting.Dialed, seen)
		b.hearFounder(&greeting)
		b.maybeFound()
	}
}

func (b *Bootstrap) meet(seen sighting) {
	if _, known := b.met[seen.member.PeerAddress]; known || len(b.met) < b.Expect+maxUnexpected {
		b.met[seen.member.PeerAddress] = seen
	}
}

func (b *Bootstrap) noteAnswer(dialed string, seen sighting) {
	if slices.Contains(b.Join, dialed) {
		b.answered[dialed] = seen
	}
}

// catchUp handles a WELCOME on a node that is a member already. It may have been away for so long
// that all the nodes it knows have left, and the mesh drops frames from unknown nodes.
func (b *Bootstrap) catchUp(host string, gossip *wire.Gossip) {
	if m := b.Cache.Map(); gossip.GetVersion() == 0 {
		b.greet(host)
	} else if gossip.Cluster == m.Cluster {
		b.Cache.addGossip(gossip)
	}
}

func (b *Bootstrap) welcome(newcomer *record.Member, has uint64) {
	if b.Cache.Map().MemberAt(newcomer.PeerAddress) == nil {
		if len(b.Cache.Map().Members) == 1 && b.needsNoOther() {
			b.Logger.Warn("a node asks to join, but this one must first be restarted with a --join that names another", "newcomer", newcomer.PeerAddress)
			return
		}
		b.Admit(newcomer)
	}
	b.Cache.pageAfter(has, func(gossip *wire.Gossip) {
		gossip.Cluster = b.Cache.Map().Cluster
		gossip.LoneRun = newcomer.LoneRun
		gossip.LoneRunListed = b.Cache.Map().everListed(newcomer.LoneRun)
		b.send(newcomer.PeerAddress, wire.Greeting_WELCOME, "", gossip)
	})
}

func (b *Bootstrap) recent(s sighting) bool {
	return s.member != nil && b.Runtime.Now()-s.at < blankFor
}

func (b *Bootstrap) silent() []string {
	return slices.DeleteFunc(slices.Clone(b.Join), func(address string) bool { return b.recent(b.answered[address]) })
}

func (b *Bootstrap) recentlyMet() (members []*record.Member) {
	for _, address := range slices.Sorted(maps.Keys(b.met)) {
		if b.recent(b.met[address]) {
			members = append(members, b.met[address].member)
		}
	}
	return members
}

// founders returns nil unless this node is the one to found a cluster, and has met enough nodes for that.
func (b *Bootstrap) founders() []*record.Member {
	if len(b.met) < b.Expect || len(b.silent()) > 0 {
		return nil
	}
	// Nodes may spell the same address differently, so they compare the addresses by which the
	// answering nodes call themselves.
	for _, address := range b.Join {
		if b.answered[address].member.PeerAddress < b.Self.PeerAddress {
			return nil
		}
	}
	if !slices.ContainsFunc(b.Join, func(a string) bool { return b.answered[a].member.PeerAddress == b.Self.PeerAddress }) {
		return nil
	}
	if founders := b.recentlyMet(); len(founders) >= b.Expect {
		return founders
	}
	return nil
}

// maybeFound founds a cluster if this node is the one to do so and all conditions are met.
func (b *Bootstrap) maybeFound() {
	if len(b.met) < b.Expect || b.needsNoOther() && b.Listening() || b.lacksOrder() || b.Runtime.Now() < b.failedUntil {
		return
	}
	if founders := b.founders(); founders != nil {
		b.founding = true
		b.Logger.Info("founding a cluster", "nodes", len(founders))
		b.Found(b.Rand.Uint64()|1, founders, func(first *record.Change, err error) {
			if err != nil {
				b.onFoundingFailed(err)
				return
			}
			first.FoundedAt = b.Runtime.Wall().UnixMilli()
			b.Cache.Add(0, []*record.Change{first})
		})
	}
}
