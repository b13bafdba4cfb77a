package client

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const probeInterval = 100 * time.Millisecond

// A node is the connection to one address. It outlives the streams that it opens.
type node struct {
	options
	address string
	conn    *grpc.ClientConn
	open    context.Context

	// down is set from a failure until a probe is answered. Calls avoid the node
	// meanwhile, so that only the probe waits on one that has gone silent.
	down atomic.Bool

	// current is replaced only under mu.
	mu      sync.Mutex
	current atomic.Pointer[stream]
}

func newNode(open context.Context, address string, o options) (*node, error) {
	conn, err := grpc.NewClient("passthrough:///"+address, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(exchange.Codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(exchange.Window),
		grpc.WithStaticConnWindowSize(exchange.Window),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 15 * time.Second, Timeout: 10 * time.Second}),
		// gRPC's own back-off grows to two minutes, long after a node has come back.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
	}, o.dial...)...)
	return &node{options: o, address: address, conn: conn, open: open}, err
}

// attempt sends an encoded request once. If the node does not answer, it returns UNAVAILABLE if the
// request was never sent, and UNKNOWN otherwise.
func (n *node) attempt(ctx context.Context, body exchange.Raw, timeout time.Duration) *api.Response {
	resp, answered := n.stream().exchange(ctx, body, timeout)
	// An expired deadline marks the node as down too. Otherwise callers with short deadlines would
	// never fail over.
	if !answered && ctx.Err() != context.Canceled && n.down.CompareAndSwap(false, true) {
		go n.probe()
	}
	return resp
}

// probe sends empty requests, which cost a node nothing to refuse, until one is answered.
func (n *node) probe() {
	for n.open.Err() == nil {
		if _, answered := n.stream().exchange(n.open, nil, n.attemptTimeout); answered {
			n.down.Store(false)
			return
		}
		time.Sleep(probeInterval)
	}
}

// stream returns the current stream, and opens another if that has broken.
func (n *node) stream() *stream {
	seen := n.current.Load()
	if seen != nil && seen.alive.Err() == nil {
		return seen
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.current.Load() == seen {
		n.current.Store(openStream(n))
	}
	return n.current.Load()
}
