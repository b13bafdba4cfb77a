// Package mesh carries messages between nodes.
//
// A Node is what the lanes of one node share, and each lane has a Mesh. There are two kinds of connection:
//
//   - A trunk joins the control loops of two nodes. All lanes share it for labels, which are the messages that may be relayed.
//   - A lane connection joins two lanes that hold replicas of one group. It also takes along the calls and replies between them.
//
// The mesh has four jobs:
//
//   - It packs messages into few frames, because a packet costs far more than the bytes in it. See send.go and flush.go,
//     and relay.go for large clusters. Large messages are cut up instead; see stream.go.
//   - It detects peers that do not answer or are slow. See peer.go, bypass.go, lag.go and slow_relays.go.
//   - It spreads the numbers of backups ahead of all that follows their barriers. See backups.go.
//   - It carries the notes by which package clock keeps the cluster's time.
//
// Delivery is best effort: a message may be lost, late, repeated or overtaken. A caller that needs an answer must retry.
package mesh

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// A Network delivers frames to addresses, or drops them. Send is safe on any goroutine, never blocks, and takes the frame over.
type Network interface {
	Send(address string, channel lane.Channel, frame []byte)
}

// Config holds the dependencies of a Node. Its functions must be safe on any goroutine, unless they say otherwise.
type Config struct {
	Runtime loop.Runtime
	Network Network
	Logger  *slog.Logger

	Cluster, Self, Boot uint64
	Lanes               lane.Count
	// Stripe returns the stripe of a group.
	Stripe func(group uint64) lane.Stripe
	// Address returns where a node is, or "" if that is not known yet.
	Address func(node uint64) string
	// Overlay returns the graph through which labels are relayed.
	Overlay func() Overlay
	// DirectPeers is how many active peers a node writes to directly. With more, it uses the overlay.
	DirectPeers int
	Time        clock.Options
	// Order is sent with each frame and label, and Hears judges a sender by that before anything of it is used. They keep out
	// nodes that an operator has given up. Challenge is told of each that was not heard, on the control loop.
	Order     func() uint64
	Hears     func(node, order uint64) bool
	Challenge func(node uint64)
}

// A Node is the part of the mesh that all lanes of a node share. It is safe on any goroutine.
type Node struct {
	Config
	Clock *clock.Node
	// lanes is indexed by id.
	lanes []*Mesh
	contacts
	backups
	budget budget
	relaying
	arrivals sync.Pool
	// decodedBytes is what readers have decoded and lanes have not yet taken.
	decodedBytes atomic.Int64
	// stuckLanes has a bit for each lane whose log takes no writes.
	stuckLanes atomic.Uint32
	// heldUp has the bits of a float64; see holdups.go.
	heldUp atomic.Uint64
	// relayDelay is what this node says of itself; see slow_relays.go.
	relayDelay  moment
	nextWarning moment
	startedAt   time.Duration
}

// NewNode returns a node without lanes. All of them must be made, lane 0 first, and given their handlers before it is used.
func NewNode(config Config) *Node {
	config.Lanes = max(1, config.Lanes)
	n := &Node{Config: config, lanes: make([]*Mesh, config.Lanes.Loops()), startedAt: config.Runtime.Now()}
	n.arrivals.New = func() any { return newArrival(n) }
	n.routes.Store(&routes{})
	n.byID.Store(new(byNode[*contact]))
	return n
}

// control returns lane 0. Other goroutines may only post to its loop.
func (n *Node) control() *Mesh { return n.lanes[0] }

func (n *Node) warn(message string, about ...any) {
	if now := n.Runtime.Now(); now >= n.nextWarning.get() {
		n.nextWarning.set(now + time.Minute)
		n.Logger.Warn(message, about...)
	}
}

// A moment is a time by Runtime.Now, or zero, which is safe on any goroutine.
type moment struct{ atomic.Int64 }

func (m *moment) get() time.Duration  { return time.Duration(m.Load()) }
func (m *moment) set(t time.Duration) { m.Store(int64(t)) }

// advance is set for a time that need only be roughly right. Lanes would slow each other down by writing it for each message.
func (m *moment) advance(t time.Duration) {
	if old := m.get(); old == 0 || t-old > tick/10 {
		m.set(t)
	}
}

// setFlag spares the other lanes' caches likewise.
func setFlag(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}
