package serve

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"
)

// handshakeTime is how long a port that takes no new connections waits for TCP handshakes that have begun.
const handshakeTime = 100 * time.Millisecond

// RefuseNew has the kernel refuse new connections to a listener from Listen. It returns once the server has all those that
// were opened before, or ctx ends. Closing the listener would reset them, and their clients could not tell that nothing was read.
// It does nothing on a system that cannot do this, and it affects every copy of the socket.
func RefuseNew(ctx context.Context, listener net.Listener) {
	l := listener.(*boundedListener)
	if !unplug(l.TCPListener) {
		return
	}
	_ = l.SetDeadline(time.Now().Add(handshakeTime)) // It fails only if the listener is closed.
	select {
	case <-l.emptied:
	case <-l.closed:
	case <-ctx.Done():
	}
}

// acceptRemaining returns io.EOF once the kernel's backlog is empty for good.
func (l *boundedListener) acceptRemaining() (*net.TCPConn, error) {
	for {
		socket, err := l.AcceptTCP()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return socket, err
		} else if !hasBacklog(l.TCPListener) {
			return nil, io.EOF
		}
		_ = l.SetDeadline(time.Now().Add(handshakeTime))
	}
}
