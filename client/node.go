package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const probeInterval = 100 * time.Millisecond

// A node is the connection to one address.
type node struct {
	exchange.Line
	attemptTimeout time.Duration

	// down is set from a failure until a probe is answered. Calls avoid the node
	// meanwhile, so that only the probe waits on one that has gone silent.
	down atomic.Bool
}

func newNode(open context.Context, address string, o options) (*node, error) {
	dial := append(exchange.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	conn, err := grpc.NewClient("passthrough:///"+address, append(dial, o.dial...)...)
	return &node{Line: exchange.Line{Address: address, Conn: conn, Open: open, Linger: o.linger}, attemptTimeout: o.attemptTimeout}, err
}

// attempt sends an encoded request once. If the node does not answer, it returns UNAVAILABLE if the
// request was never sent, and UNKNOWN otherwise.
func (n *node) attempt(ctx context.Context, body exchange.Raw, timeout time.Duration) *api.Response {
	resp, answered := n.Exchange(ctx, body, timeout)
	// An expired deadline marks the node as down too. Otherwise callers with short deadlines would
	// never fail over.
	if !answered && ctx.Err() != context.Canceled && n.down.CompareAndSwap(false, true) {
		go n.probe()
	}
	return resp
}

// probe sends empty requests, which cost a node nothing to refuse, until one is answered.
func (n *node) probe() {
	for n.Open.Err() == nil {
		if _, answered := n.Exchange(n.Open, nil, n.attemptTimeout); answered {
			n.down.Store(false)
			return
		}
		time.Sleep(probeInterval)
	}
}
