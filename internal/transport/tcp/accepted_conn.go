package tcp

import (
	"context"
	"errors"
	"net"
	"runtime"

	"github.com/millrace-io/millrace/internal/platform/origin"
)

// handshakeAllowance bounds what the far end may send until it has shown that it is a node. crypto/tls would
// buffer and parse 256 KiB of certificates for each unauthenticated peer. This has room for a long chain with hundreds of names.
const handshakeAllowance = 32 << 10

var errLongHandshake = errors.New("the handshake is too long")

// newTurns returns the semaphore that keeps a pool's handshakes to half of the processors.
func newTurns() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) }

// An acceptedConn lies below TLS, and bounds the memory and the time of its handshake.
//
// Anybody can send certificates that take many milliseconds to refuse. A thousand such handshakes at once would
// leave the node's loops a thousandth of the processors. So a handshake works only while it has a turn. It takes
// one when it has read something, and gives it back whenever it may have to wait for the far end.
type acceptedConn struct {
	net.Conn
	handshakePool *handshakePool
	lane          int
	// handshake ends when the connection is closed or its time is up.
	handshake context.Context
	cancel    context.CancelFunc

	// These belong to the goroutine of the handshake, and do not change after it.
	allowance     int
	hasTurn, over bool
}

func (n *Network) newAcceptedConn(socket net.Conn) *acceptedConn {
	c := &acceptedConn{Conn: socket, handshakePool: n.inbound.poolFor(hostOf(socket)), lane: origin.Lane(socket), allowance: handshakeAllowance}
	c.handshake, c.cancel = context.WithTimeout(n.ctx, ackTimeout)
	return c
}

func (c *acceptedConn) Read(p []byte) (int, error) {
	if c.over {
		return c.Conn.Read(p)
	}
	c.endTurn()
	if c.allowance == 0 {
		return 0, errLongHandshake
	}
	n, err := c.Conn.Read(p[:min(len(p), c.allowance)])
	if err != nil {
		return 0, err
	}
	c.allowance -= n
	if err := c.takeTurn(); err != nil {
		return 0, err
	}
	return n, nil
}

// Write takes its turn again, because TLS may already have read its next message, and would work on that at once.
func (c *acceptedConn) Write(p []byte) (int, error) {
	if !c.hasTurn {
		return c.Conn.Write(p)
	}
	c.endTurn()
	n, err := c.Conn.Write(p)
	if err == nil {
		err = c.takeTurn()
	}
	return n, err
}

func (c *acceptedConn) takeTurn() error {
	share := c.handshakePool.share(c.lane)
	select {
	case share <- struct{}{}:
	case <-c.handshake.Done():
		return c.handshake.Err()
	}
	select {
	case c.handshakePool.turns <- struct{}{}:
		c.hasTurn = true
		return nil
	case <-c.handshake.Done():
		<-share
		return c.handshake.Err()
	}
}

func (c *acceptedConn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.handshakePool.turns
		<-c.handshakePool.share(c.lane)
	}
}

// endHandshake lifts the bounds. The caller closes the connection unless it is a node's.
func (c *acceptedConn) endHandshake() {
	c.endTurn()
	c.over = true
	c.cancel()
}

// Close is safe on any goroutine.
func (c *acceptedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
