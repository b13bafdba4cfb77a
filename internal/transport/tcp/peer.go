package tcp

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

const (
	dialTimeout = time.Second
	minBackoff  = 10 * time.Millisecond
	maxBackoff  = 250 * time.Millisecond
)

// A peer is the goroutine that sends to one address, over one connection after another.
type peer struct {
	network *Network
	address string
	queue   *queue
	stop    context.CancelFunc
	// used is guarded by the network's mutex.
	used bool
}

func (n *Network) startPeer(address string) *peer {
	ctx, stop := context.WithCancel(n.ctx)
	p := &peer{network: n, address: address, queue: newQueue(), stop: stop}
	n.goroutines.Go(func() { p.run(ctx) })
	return p
}

// run sends until ctx ends. It dials only while frames are queued, so a peer that has left the
// cluster costs nothing.
func (p *peer) run(ctx context.Context) {
	var backoff time.Duration
	for p.queue.wait(ctx) {
		worked, err := p.connectAndSend(ctx)
		if ctx.Err() != nil {
			return
		}
		if worked {
			backoff = 0
		}
		if backoff == 0 {
			p.network.logger.Info("link to a peer is down; redialing", "peer", p.address, "error", err)
		}
		backoff = min(max(2*backoff, minBackoff), maxBackoff)
		nap.For(ctx, backoff)
	}
}

// connectAndSend returns when the connection has failed, and says whether the peer
// ever acknowledged anything on it.
func (p *peer) connectAndSend(ctx context.Context) (worked bool, err error) {
	n := p.network
	socket, err := n.dialer.DialContext(ctx, "tcp", p.address)
	if err != nil {
		return false, err
	}
	c := newConnection(ctx, socket)
	if err := c.open(p.address, n.mutual); err != nil {
		c.fail(err)
		return c.close()
	}
	n.connected.Add(1)
	defer n.connected.Add(-1)
	for p.queue.wait(c.ctx) {
		if frame, ok := p.queue.pop(time.Now()); ok && c.send(frame) {
			n.framesSent.Add(1)
			n.bytesSent.Add(uint64(len(frame)))
		}
	}
	return c.close()
}
