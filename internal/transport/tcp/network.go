// Package tcp carries frames between nodes over TCP.
//
// Frames are like datagrams: they may be dropped, and those sent around a
// reconnection may pass each other, but none is corrupted or delivered twice.
//
// Two lanes of two nodes share one connection for both directions, so that TCP's acknowledgements ride on frames
// instead of being packets of their own. Either may dial it. If both have, they use the one that the
// node with the lower address dialed, and the other is closed once it is found unused.
//
// Each end also acknowledges what it has read. By the absence of that, a dead connection is noticed
// long before TCP would give up on it. A process that dies on a live machine is noticed at once: its
// connections are closed, and the next dial is refused.
package tcp

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/nap"
)

const (
	// maxFrameBytes is the most that a protobuf message can have. Any lower bound would be one on what a node may store,
	// and those belong where the input is accepted: a frame that was refused here would be sent again for ever.
	maxFrameBytes = math.MaxInt32
	// LargeFrameBytes is the most that one frame counts against a bound on memory, so that any frame can get through.
	LargeFrameBytes = 16 << 20
)

// Charge returns what a frame counts against a bound on memory.
func Charge(frame []byte) int { return min(cap(frame), LargeFrameBytes) }

// unusedAfter is the interval at which links are closed that carried nothing during it.
const unusedAfter = 2 * time.Minute

// anonymous stands for the address of a node that has not said or proved which it is.
const anonymous = ""

// An endpoint is a lane of another node, as one of this node's lanes reaches it.
type endpoint struct {
	address string
	channel lane.Channel
}

// A Network is one node's end of its links. It is safe on any goroutine.
type Network struct {
	listener net.Listener
	inbound  *inbound
	receive  func(frame []byte)
	dialer   net.Dialer
	lookUp   func(ctx context.Context, host string) ([]net.IPAddr, error)
	mutual   func() *tls.Config
	logger   *slog.Logger

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mu    sync.Mutex
	peers map[endpoint]*peer
	// connections has the open connections by their far ends, oldest first.
	connections map[endpoint][]*connection
	self        string
	refused     func(address string)

	framesSent, bytesSent atomic.Uint64
	freeForQueues         atomic.Int64
}

// Listen accepts links at address. It calls receive on one goroutine for each
// sender, with a slice that receive may keep. Blocking there slows that sender, and
// after a second or two makes it reconnect.
//
// Unless mutual is nil, it gives the TLS settings for both ends of each new link. Open links
// are closed once its VerifyConnection refuses them.
func Listen(address string, mutual func() *tls.Config, receive func(frame []byte), logger *slog.Logger) (*Network, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for peers; choose a free address of this machine: %w", err)
	}
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	n := &Network{
		listener: listener,
		receive:  receive,
		mutual:   mutual,
		dialer:   net.Dialer{Timeout: dialTimeout},
		lookUp:   net.DefaultResolver.LookupIPAddr,
		logger:   logger,
		inbound:  newInbound(),
		peers:    make(map[endpoint]*peer),

		connections: make(map[endpoint][]*connection),
	}
	n.freeForQueues.Store(unlimitedQueues)
	// Firewalls and fault proxies tell nodes apart by their source address.
	if local := listener.Addr().(*net.TCPAddr); !local.IP.IsUnspecified() {
		n.dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.goroutines.Go(n.serve)
	n.goroutines.Go(n.closeUnusedPeriodically)
	if mutual != nil {
		n.goroutines.Go(n.closeRevokedPeriodically)
	}
	return n, nil
}

// Address is where the network listens, with the port filled in if it was 0.
func (n *Network) Address() string { return n.listener.Addr().String() }

const unlimitedQueues = 1 << 50

// LimitQueues bounds the memory of the frames that wait for all peers together. It may be called once.
func (n *Network) LimitQueues(bytes int) { n.freeForQueues.Add(int64(bytes) - unlimitedQueues) }

// Advertise gives the address under which other nodes know this one. Until then, they cannot answer
// on the connections that it dials.
func (n *Network) Advertise(address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self = address
}

// OnRefused has f called, on any goroutine, whenever nothing listens at an address that is dialed.
func (n *Network) OnRefused(f func(address string)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.refused = f
}

func (n *Network) reportRefused(address string) {
	n.mu.Lock()
	refused := n.refused
	n.mu.Unlock()
	if refused != nil {
		refused(address)
	}
}

func (n *Network) advertised() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.self
}

func (n *Network) register(to endpoint, c *connection) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.connections[to] = append(n.connections[to], c)
}

func (n *Network) unregister(to endpoint, c *connection) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.connections[to] = slices.DeleteFunc(n.connections[to], func(other *connection) bool { return other == c })
	if len(n.connections[to]) == 0 {
		delete(n.connections, to)
	}
}

// connectionTo returns the best of the connections to an endpoint, or nil.
func (n *Network) connectionTo(to endpoint) (best *connection) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.connections[to] {
		if to.address != anonymous && c.ctx.Err() == nil && (best == nil || c.rank() >= best.rank()) {
			best = c
		}
	}
	return best
}

// Send sends or queues a frame for the node at address, and never blocks. The caller must not
// use the frame afterwards, because its memory is recycled.
func (n *Network) Send(address string, channel lane.Channel, frame []byte) {
	if len(frame) > maxFrameBytes {
		n.logger.Error("dropped a frame that is too large", "peer", address, "bytes", len(frame), "limit", maxFrameBytes)
		return
	}
	if p := n.peerAt(endpoint{address, channel}); p != nil {
		p.send(frame)
	}
}

// peerAt returns nil once the network has been closed.
func (n *Network) peerAt(to endpoint) *peer {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.peers == nil {
		return nil
	}
	p := n.peers[to]
	if p == nil {
		p = n.startPeer(to)
		n.peers[to] = p
	}
	p.used = true
	return p
}

func (n *Network) onSent(frame []byte) {
	n.framesSent.Add(1)
	n.bytesSent.Add(uint64(len(frame)))
	buffers.Put(frame)
}

// Stats counts what was handed to connections, and the peers now connected to.
func (n *Network) Stats() (framesSent, bytesSent uint64, peers int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	addresses := map[string]bool{}
	for to := range n.connections {
		addresses[to.address] = true
	}
	return n.framesSent.Load(), n.bytesSent.Load(), len(addresses)
}

// Close drops the queued frames, and waits for running calls of receive to return.
func (n *Network) Close() {
	n.mu.Lock()
	n.peers = nil
	n.mu.Unlock()
	n.cancel()
	_ = n.listener.Close()
	n.goroutines.Wait()
}

func (n *Network) closeUnusedPeriodically() {
	for nap.For(n.ctx, unusedAfter) {
		n.closeUnused()
	}
}

func (n *Network) closeUnused() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for to, p := range n.peers {
		if !p.used {
			p.stop()
			delete(n.peers, to)
		}
		p.used = false
	}
	for _, connections := range n.connections {
		for _, c := range connections {
			if !c.used.Swap(false) {
				c.fail(errUnused)
			}
		}
	}
}
