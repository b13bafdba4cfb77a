// Package tcp carries frames between nodes over TCP.
//
// Frames are like datagrams: they may be dropped, and those sent around a
// reconnection may pass each other, but none is corrupted or delivered twice. A node
// dials its own connection to each peer and only sends on it. All that comes back
// is an acknowledgement about twice a second, by whose absence a dead connection is
// noticed long before TCP would give up on it.
package tcp

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

// MaxFrameBytes is the size of the largest frame that Send accepts.
const MaxFrameBytes = 16 << 20

// unusedAfter is the interval at which links are closed that carried nothing during it.
const unusedAfter = 2 * time.Minute

// A Network is one node's end of its links. It is safe on any goroutine.
type Network struct {
	listener net.Listener
	inbound  inbound
	receive  func(frame []byte)
	dialer   net.Dialer
	mutual   func() *tls.Config
	logger   *slog.Logger

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mu    sync.Mutex
	peers map[string]*peer

	framesSent, bytesSent atomic.Uint64
	connected             atomic.Int64
}

// Listen accepts links at address. It calls receive on one goroutine for each
// sender, with a slice that receive may keep. Blocking there slows that sender, and
// after a second or two makes it reconnect.
//
// Unless mutual is nil, it gives the TLS settings for both ends of each new link.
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
		logger:   logger,
		peers:    make(map[string]*peer),
	}
	// Firewalls and fault proxies tell nodes apart by their source address.
	if local := listener.Addr().(*net.TCPAddr); !local.IP.IsUnspecified() {
		n.dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.goroutines.Go(n.serve)
	n.goroutines.Go(n.closeUnusedPeriodically)
	return n, nil
}

// Address is where the network listens, with the port filled in if it was 0.
func (n *Network) Address() string { return n.listener.Addr().String() }

// Send queues a frame for the node at address, and never blocks. The frame must
// not be changed afterwards.
func (n *Network) Send(address string, frame []byte) {
	if len(frame) > MaxFrameBytes {
		n.logger.Error("dropped a frame that is too large", "peer", address, "bytes", len(frame), "limit", MaxFrameBytes)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.peers == nil {
		return
	}
	p := n.peers[address]
	if p == nil {
		p = n.startPeer(address)
		n.peers[address] = p
	}
	p.used = true
	p.queue.push(frame, time.Now())
}

// Stats counts what was handed to connections, and the peers now connected to.
func (n *Network) Stats() (framesSent, bytesSent uint64, peers int) {
	return n.framesSent.Load(), n.bytesSent.Load(), int(n.connected.Load())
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
	for address, p := range n.peers {
		if !p.used {
			p.stop()
			delete(n.peers, address)
		}
		p.used = false
	}
}
