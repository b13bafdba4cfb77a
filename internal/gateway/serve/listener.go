package serve

import (
	"container/list"
	"net"
	"slices"
	"sync"
	"time"
)

// These are the most that a connection takes in buffers and goroutines, and what TLS adds to either kind.
// Its requests and replies are charged apart.
const httpConnectionBytes, grpcConnectionBytes, tlsBytes = 40 << 10, 112 << 10, 96 << 10

// HTTPConnections returns how many HTTP connections fit into some memory.
func (r Rules) HTTPConnections(bytes int) int { return bytes / r.withTLS(httpConnectionBytes) }

// GRPCConnections returns how many gRPC connections fit into some memory.
func (r Rules) GRPCConnections(bytes int) int { return bytes / r.withTLS(grpcConnectionBytes) }

func (r Rules) withTLS(bytes int) int {
	if r.TLS != nil {
		return bytes + tlsBytes
	}
	return bytes
}

// Listen accepts TCP connections, at most limit at a time. Further clients wait in the kernel's backlog,
// where they cost the node nothing.
//
// A connection is a stranger's until it shows a valid token. Once it has been one for the time that grace gives,
// it is closed if another client waits for its place. No other connection ever is, so strangers can delay a
// new client, but can neither keep it out for good nor have it thrown out.
func Listen(address string, limit int, grace time.Duration) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return &boundedListener{
		TCPListener: listener.(*net.TCPListener), grace: grace, places: make(chan struct{}, limit),
		closed: closed, close: sync.OnceFunc(func() { close(closed) }),
	}, nil
}

// A boundedListener differs from x/net's in that its connections keep CloseWrite.
// Without it, a refusal is lost in a reset while the client is still sending.
type boundedListener struct {
	*net.TCPListener
	grace time.Duration
	// places has an element for each open connection.
	places chan struct{}
	closed chan struct{}
	close  func()

	mu sync.Mutex
	// strangers has the connections that have shown no valid token, oldest first.
	strangers list.List
}

func (l *boundedListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	if !l.takePlace() {
		_ = conn.Close()
		return nil, net.ErrClosed
	}
	c := &countedConn{halfCloser: conn, listener: l, accepted: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	c.asStranger = l.strangers.PushBack(c)
	return c, nil
}

// takePlace waits for room for one more connection. It reports false if the listener is closed first.
func (l *boundedListener) takePlace() bool {
	for {
		select {
		case l.places <- struct{}{}:
			return true
		default:
		}
		select {
		case l.places <- struct{}{}:
			return true
		case <-l.closed:
			return false
		case <-time.After(l.displaceStranger()):
		}
	}
}

// displaceStranger closes the oldest stranger if its grace is over. It returns when to look again.
func (l *boundedListener) displaceStranger() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.strangers.Len() == 0 {
		return l.grace
	}
	oldest := l.strangers.Front().Value.(*countedConn)
	if left := l.grace - time.Since(oldest.accepted); left > 0 {
		return left
	}
	l.strangers.Remove(oldest.asStranger)
	oldest.displaced = true
	// Its place is free only once its server has noticed, and has let go of its buffers.
	_ = oldest.halfCloser.Close()
	const timeToNotice = 100 * time.Millisecond
	return timeToNotice
}

func (l *boundedListener) Close() error {
	l.close()
	return l.TCPListener.Close()
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// A countedConn has one of a boundedListener's places.
type countedConn struct {
	halfCloser
	listener *boundedListener
	accepted time.Time
	leave    sync.Once
	// The listener's mutex guards the rest.
	asStranger *list.Element
	displaced  bool
}

// keepPlace makes sure that the connection is never closed for another's sake. It reports false if it is too late for that.
func (c *countedConn) keepPlace() bool {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.listener.strangers.Remove(c.asStranger)
	return !c.displaced
}

func (c *countedConn) Close() error {
	defer c.leave.Do(func() {
		c.keepPlace()
		<-c.listener.places
	})
	return c.halfCloser.Close()
}

// progressBytes is how much a client must read within each timeout. A deadline for the whole answer
// would cut off long polls and profiles.
const progressBytes = 64 << 10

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
