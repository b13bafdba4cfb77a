package catalog

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// GreetingFrame is the first byte of a frame that holds a greeting.
const GreetingFrame = 0x80

const (
	helloEvery = 200 * time.Millisecond
	// A node counts as blank for this long after it last said so.
	blankFor = 2 * time.Second
	// A node that needs no other to found a cluster first listens for one that it may have
	// been wiped out of. Members speak to a silent one several times in aloneAfter, and
	// invite it within invitedWithin.
	aloneAfter, invitedWithin = 600 * time.Millisecond, 3 * gossipEvery
	// maxUnexpected bounds the nodes that a blank one keeps in mind beyond Expect.
	// Those left out join the cluster once it is founded.
	maxUnexpected = 1024
)

// BootstrapConfig is what a Greeter is handed.
type BootstrapConfig struct {
	Runtime loop.Runtime
	Loop    loop.Loop
	Network mesh.Network
	Rand    *rand.Rand
	Logger  *slog.Logger
	Cache   *LocalCache

	// Self lacks an id.
	Self *record.Member
	// Join and Expect are the node's flags of those names.
	Join   []string
	Expect int
	// Former has members of a cluster that the node was in before it was wiped. Like
	// those of Join, all must answer as blank before it founds another.
	Former []string
	// Found returns the first change of a cluster.
	Found func(cluster uint64, founders []*record.Member) *record.Change
	// Admit asks the catalog to take a node in. It is only called on a member.
	Admit func(*record.Member)
	// WentOn reports whether the node has taken its replica of a group for sound.
	WentOn func(group uint64) bool
	// SplitBrain stops a node that went on alone, now that a member of its true cluster has reached it.
	SplitBrain func(member string)
}

// A Bootstrap brings a node into its cluster, and later welcomes others.
//
// A node that is not in its own copy of the catalog says hello to the addresses
// that it was given. A member answers with the catalog. If all of them answer as
// blank, the first of them founds a cluster once it has met enough nodes. So a
// wiped node can never found a second cluster beside the one that it belongs to, unless
// its list names only itself. That one goes by Former, and by what it overhears.
type Bootstrap struct {
	BootstrapConfig
	// On a blank node: who has said hello, and who answered at each address.
	met, answered map[string]sighting
	// host is a member that has been heard from.
	host     string
	founding bool
	nextLog  time.Duration
	// listensUntil is the earliest that it takes itself to be alone.
	listensUntil time.Duration
	// latestCatalog is the latest group that a member has said holds the catalog.
	latestCatalog uint64
}

type sighting struct {
	member *record.Member
	at     time.Duration
}

// NewBootstrap returns a greeter that says hello until the node is a member.
func NewBootstrap(config BootstrapConfig) *Bootstrap {
	g := &Bootstrap{BootstrapConfig: config, met: map[string]sighting{}, answered: map[string]sighting{}}
	g.Join = slices.Compact(slices.Sorted(slices.Values(g.Join)))
	if len(g.Join) == 0 {
		g.Join = []string{g.Self.PeerAddress}
	}
	g.nextLog = g.Runtime.Now() + 3*time.Second
	g.Loop.Post(g.sayHello)
	g.listensUntil = g.Runtime.Now() + aloneAfter
	return g
}

func (g *Bootstrap) needsNoOther() bool { return g.Expect == 1 && len(g.Join) == 1 }

func (g *Bootstrap) dialed() []string { return slices.Concat(g.Join, g.Former) }

// Overhear is told of a frame that only the members of a cluster send each other, while
// the node knows of no other member.
func (g *Bootstrap) Overhear() { g.listensUntil = g.Runtime.Now() + invitedWithin }

// Listening reports whether it is too early for such a node to conclude that there is none.
func (g *Bootstrap) Listening() bool { return g.Runtime.Now() < g.listensUntil }

func (g *Bootstrap) member() bool { return g.Cache.Map().Admitted(g.Self.PeerAddress) != nil }

func (g *Bootstrap) send(to string, kind wire.Greeting_Kind, dialed string, news *wire.Gossip) {
	body, _ := (&wire.Greeting{Kind: kind, From: g.Self, Dialed: dialed, Gossip: news}).MarshalVT()
	frame := append([]byte{GreetingFrame}, body...)
	if to == g.Self.PeerAddress {
		g.Loop.Post(func() { g.Receive(frame) })
	} else {
		g.Network.Send(to, frame)
	}
}

func (g *Bootstrap) sayHello() {
	if g.member() {
		return
	}
	maps.DeleteFunc(g.met, func(_ string, s sighting) bool { return !g.recent(s) })
	m := g.Cache.Map()
	for _, address := range append(g.dialed(), g.host) {
		if address != "" {
			g.send(address, wire.Greeting_HELLO, address, &wire.Gossip{Version: m.Version(), Cluster: m.Cluster})
		}
	}
	if now := g.Runtime.Now(); now >= g.nextLog {
		g.nextLog = now + 10*time.Second
		g.Logger.Info("waiting for a cluster", "silent addresses", g.silent(), "nodes met", len(g.fresh()), "expected", g.Expect)
	}
	g.Loop.After(helloEvery, g.sayHello)
}

// Invite tells a member that does not answer where its cluster is. It may have
// been wiped, and have only its own address to join.
func (g *Bootstrap) Invite(address string) {
	m := g.Cache.Map()
	g.send(address, wire.Greeting_WELCOME, "", &wire.Gossip{Cluster: m.Cluster, Catalog: m.Catalog.GetId()})
}

// Receive takes a frame that begins with GreetingFrame.
func (g *Bootstrap) Receive(frame []byte) {
	var greeting wire.Greeting
	if greeting.UnmarshalVT(frame[1:]) != nil || greeting.From.GetPeerAddress() == "" {
		return
	}
	from := greeting.From
	news := greeting.Gossip
	ours := g.Cache.ahead.cluster
	if theirs := news.GetCluster(); theirs != 0 && ours != 0 && theirs != ours {
		if greeting.Kind == wire.Greeting_WELCOME && g.invitedElsewhere(news) {
			g.SplitBrain(from.PeerAddress)
		}
		return
	}
	if !g.mayTake(from.PeerAddress, news) {
		return
	}
	switch seen := (sighting{from, g.Runtime.Now()}); {
	case greeting.Kind == wire.Greeting_HELLO && g.member():
		g.welcome(from, news.GetVersion())
	case greeting.Kind == wire.Greeting_WELCOME && g.member():
		g.catchUp(from.PeerAddress, news)
	case g.member() || g.founding:
	case greeting.Kind == wire.Greeting_WELCOME:
		g.host = from.PeerAddress
		g.Cache.take(news)
	case g.host != "" || ours != 0 || news.GetVersion() > 0:
		// There is a cluster, and this node has nothing to say of it yet.
	case greeting.Kind == wire.Greeting_HELLO:
		if _, known := g.met[from.PeerAddress]; known || len(g.met) < g.Expect+maxUnexpected {
			g.met[from.PeerAddress] = seen
		}
		g.send(from.PeerAddress, wire.Greeting_BLANK, greeting.Dialed, nil)
		g.maybeFound()
	case slices.Contains(g.dialed(), greeting.Dialed):
		g.answered[greeting.Dialed] = seen
		g.maybeFound()
	}
}

// catchUp is for a member that is invited. It may have been away for so long that all the
// nodes it knows have left, and the mesh hears none that it does not know.
func (g *Bootstrap) catchUp(host string, news *wire.Gossip) {
	if m := g.Cache.Map(); news.GetVersion() == 0 {
		g.send(host, wire.Greeting_HELLO, host, &wire.Gossip{Version: m.Version(), Cluster: m.Cluster})
	} else if news.Cluster == m.Cluster {
		g.Cache.take(news)
	}
}

func (g *Bootstrap) welcome(newcomer *record.Member, has uint64) {
	if g.Cache.Map().MemberAt(newcomer.PeerAddress) == nil {
		g.Admit(newcomer)
	}
	news := g.Cache.news(has)
	news.Cluster = g.Cache.Map().Cluster
	news.LoneRun = newcomer.LoneRun
	news.LoneRunListed = g.Cache.Map().everListed(newcomer.LoneRun)
	g.send(newcomer.PeerAddress, wire.Greeting_WELCOME, "", news)
}

func (g *Bootstrap) recent(s sighting) bool {
	return s.member != nil && g.Runtime.Now()-s.at < blankFor
}

func (g *Bootstrap) silent() []string {
	return slices.DeleteFunc(g.dialed(), func(address string) bool { return g.recent(g.answered[address]) })
}

func (g *Bootstrap) fresh() (members []*record.Member) {
	for _, address := range slices.Sorted(maps.Keys(g.met)) {
		if g.recent(g.met[address]) {
			members = append(members, g.met[address].member)
		}
	}
	return members
}

func (g *Bootstrap) maybeFound() {
	if len(g.met) < g.Expect || len(g.silent()) > 0 || g.needsNoOther() && g.Listening() {
		return
	}
	// Nodes may spell the same addresses differently, so they go by who answered.
	for _, address := range g.Join {
		if g.answered[address].member.PeerAddress < g.Self.PeerAddress {
			return
		}
	}
	onList := slices.ContainsFunc(g.Join, func(a string) bool { return g.answered[a].member.PeerAddress == g.Self.PeerAddress })
	if founders := g.fresh(); onList && len(founders) >= g.Expect {
		g.founding = true
		g.Logger.Info("founding a cluster", "nodes", len(founders))
		g.Cache.Add(0, []*record.Change{g.Found(g.Rand.Uint64()|1, founders)})
	}
}
