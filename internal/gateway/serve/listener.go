package serve

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Listen accepts TCP connections, at most limit at a time. Further clients wait in
// the kernel's backlog, where they cost the node nothing.
func Listen(address string, limit int) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	l := &boundedListener{TCPListener: listener.(*net.TCPListener), room: semaphore.NewWeighted(int64(limit))}
	l.open, l.close = context.WithCancel(context.Background())
	return l, nil
}

// A boundedListener differs from x/net's in that its connections keep CloseWrite.
// Without it, a refusal is lost in a reset while the client is still sending.
type boundedListener struct {
	*net.TCPListener
	room  *semaphore.Weighted
	open  context.Context
	close func()
}

func (l *boundedListener) Accept() (net.Conn, error) {
	if l.room.Acquire(l.open, 1) != nil {
		return nil, net.ErrClosed
	}
	conn, err := l.AcceptTCP()
	if err != nil {
		l.room.Release(1)
		return nil, err
	}
	return &countedConn{conn, sync.OnceFunc(func() { l.room.Release(1) })}, nil
}

func (l *boundedListener) Close() error {
	l.close()
	return l.TCPListener.Close()
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

type countedConn struct {
	halfCloser
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.halfCloser.Close()
}

// progressBytes is how much a client must read within each timeout. A deadline for the whole answer
// would cut off long polls and profiles.
const progressBytes = 64 << 10

type timeoutListener struct {
	net.Listener
	timeout time.Duration
}

func (l timeoutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &timeoutConn{conn.(halfCloser), l.timeout}, nil
}

type timeoutConn struct {
	halfCloser
	timeout time.Duration
}

func (c *timeoutConn) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, progressBytes) {
		_ = c.SetWriteDeadline(time.Now().Add(c.timeout)) // On a closed connection the write fails too.
		n, err := c.halfCloser.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
