package serve

import (
	"errors"
	"net"
)

// crypto/tls buffers a handshake message of up to 256 KiB, also after the handshake, and a parsed one can take ten
// times its length. These allowances keep a connection within tlsBytes.
const (
	// handshakeAllowance is about four times the greeting of a client that offers post-quantum keys.
	handshakeAllowance = 8 << 10
	// recordAllowance has room for the longest record.
	recordAllowance = 20 << 10
)

var errNoPlainText = errors.New("the client sent too much that belongs to no request")

// A rationedConn lies below TLS, and bounds what that reads before it has plain text to pass on.
type rationedConn struct {
	halfCloser
	// allowance belongs to the goroutine that reads.
	allowance int
	// unfinished says that the last read found too little in an event loop, so that the next goes on with its allowance.
	unfinished bool
}

func ration(socket halfCloser) *rationedConn {
	return &rationedConn{halfCloser: socket, allowance: handshakeAllowance}
}

func (c *rationedConn) Read(p []byte) (int, error) {
	if c.allowance == 0 {
		return 0, errNoPlainText
	}
	n, err := c.halfCloser.Read(p[:min(len(p), c.allowance)])
	c.allowance -= n
	return n, err
}

// A plainTextConn lies above TLS, and renews the allowance for each read. It must not be read before the handshake is over.
type plainTextConn struct {
	net.Conn
	below *rationedConn
}

func (c plainTextConn) Read(p []byte) (int, error) {
	if !c.below.unfinished {
		c.below.allowance = recordAllowance
	}
	n, err := c.Conn.Read(p)
	c.below.unfinished = n == 0 && err == errWouldWait
	return n, err
}

func (c plainTextConn) CloseWrite() error { return c.Conn.(halfCloser).CloseWrite() }
