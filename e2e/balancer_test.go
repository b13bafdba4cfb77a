//go:build clients

package e2e

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// A balancer is the one address that a stock client knows. It passes each
// connection to the first node that accepts it, and can lose what comes back.
type balancer struct {
	address string
	nodes   []string
	// greets says that the server speaks first, as gRPC's does.
	greets bool
	muted  atomic.Bool
	open   sync.Map
}

func balance(t *testing.T, nodes []string, greets bool) *balancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	b := &balancer{address: listener.Addr().String(), nodes: nodes, greets: greets}
	t.Cleanup(func() {
		_ = listener.Close()
		b.hangUp()
	})
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go b.pass(client)
		}
	}()
	return b
}

func (b *balancer) pass(client net.Conn) {
	b.open.Store(client, true)
	defer b.open.Delete(client)
	defer client.Close()
	for _, address := range b.nodes {
		if node, err := net.Dial("tcp", address); err == nil {
			b.join(client, node)
			return
		}
	}
}

func (b *balancer) join(client, node net.Conn) {
	buffer := make([]byte, 32<<10)
	if b.greets { // Without the greeting, a new connection would not get to send its call.
		n, _ := node.Read(buffer)
		_, _ = client.Write(buffer[:n])
	}
	go func() {
		_, _ = io.Copy(node, client)
		_ = node.Close()
	}()
	for n, err := node.Read(buffer); err == nil; n, err = node.Read(buffer) {
		if !b.muted.Load() {
			_, _ = client.Write(buffer[:n])
		}
	}
}

// hangUp breaks every connection, and lets new ones be heard.
func (b *balancer) hangUp() {
	for client := range b.open.Range {
		_ = client.(net.Conn).Close()
	}
	b.muted.Store(false)
}
