package tcp

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// watchFor is how long after its last frame a peer is dialed again even if there is nothing to send.
	watchFor = 500 * time.Millisecond
)

// A peer is the goroutine that sends to one endpoint, over one connection after another.
type peer struct {
	network *Network
	destination
	queue *queue
	stop  context.CancelFunc
	// used is guarded by the network's mutex.
	used bool
	// sentAt is when a connection last took a frame, as the time since started.
	sentAt  atomic.Int64
	started time.Time
	// idleOn is the connection on which the goroutine is waiting for frames, if it is.
	idleOn atomic.Pointer[connection]
}

func (n *Network) startPeer(to endpoint) *peer {
	ctx, stop := context.WithCancel(n.ctx)
	p := &peer{network: n, destination: destination{endpoint: to}, queue: newQueue(&n.freeForQueues), stop: stop, started: time.Now()}
	p.sentAt.Store(int64(-watchFor))
	n.goroutines.Go(func() {
		p.run(ctx)
		p.queue.empty(time.Now().Add(2 * maxWait)) // All its frames expire, and give their memory back.
	})
	return p
}

// run sends until ctx ends. It dials only while frames are queued or have just been sent, so a peer that has
// left the cluster costs nothing.
func (p *peer) run(ctx context.Context) {
	var backoff time.Duration
	for time.Since(p.started)-time.Duration(p.sentAt.Load()) < watchFor || p.queue.wait(ctx, nil) {
		worked, err := p.connectAndSend(ctx)
		if ctx.Err() != nil {
			return
		}
		if worked {
			backoff = 0
		}
		if err == nil {
			continue
		}
		if backoff == 0 {
			p.network.logger.Info("link to a peer is down; redialing", "peer", p.address, "error", err)
		}
		backoff = min(max(2*backoff, minBackoff), maxBackoff)
		nap.For(ctx, backoff)
	}
}

// connectAndSend returns when the connection in use has failed. It says whether the peer ever
// acknowledged anything on it. The error is nil if all that was sent has arrived.
func (p *peer) connectAndSend(ctx context.Context) (worked bool, err error) {
	n := p.network
	c := n.connectionTo(p.endpoint)
	if c == nil {
		c, err = n.dial(ctx, &p.destination)
		if errors.Is(err, syscall.ECONNREFUSED) {
			n.reportRefused(p.address)
		}
		if err != nil {
			return false, err
		}
	}
	for p.awaitFrames(ctx, c) {
		c = cmp.Or(n.connectionTo(p.endpoint), c)
		if c.retire() {
			return true, context.Cause(c.ctx)
		}
		now := time.Now()
		p.sentAt.Store(int64(now.Sub(p.started)))
		if frame, ok := p.queue.pop(now); ok && c.send(frame) {
			n.onSent(frame)
		}
	}
	worked, lostFrames := c.outcome()
	if worked && !lostFrames {
		return true, nil
	}
	return worked, context.Cause(c.ctx)
}

func (p *peer) awaitFrames(ctx context.Context, c *connection) bool {
	p.idleOn.Store(c)
	defer p.idleOn.Store(nil)
	return p.queue.wait(ctx, c.ctx.Done())
}

// send never blocks. If no frame is ahead of this one, it writes it at once, which saves waking the goroutine.
func (p *peer) send(frame []byte) {
	now := time.Now()
	// The goroutine stops being idle before it takes a frame, so these two must be read in this order.
	if p.queue.empty(now) {
		c := p.idleOn.Load()
		if c != nil && c == p.network.connectionTo(p.endpoint) && !c.needsReplacing() && c.sendNow(frame, p.network.onSent) {
			p.sentAt.Store(int64(now.Sub(p.started)))
			return
		}
	}
	p.queue.push(frame, now)
}
