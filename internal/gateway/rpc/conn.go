package rpc

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/platform/memory"
)

const (
	// maxCalls bounds the calls of one connection. A client queues the rest by itself, in no fair order, and where the node
	// cannot refuse starts in favour of other calls. So this has room for what a core is sent while a request waits its longest in a queue.
	maxCalls = 16384
	// grace is how long an evicted client has to take its answers, and how long any client has to hang up after the server.
	grace = 2 * time.Second
	// drainTimeout is how long a draining connection waits to hear that its client makes no more calls.
	drainTimeout = 5 * time.Second
)

// The server's pings ask whether the client is alive, or whether it has read the notice that the connection is draining.
var alivePing, drainPing = [8]byte{}, [8]byte{1}

// A phase is a part of a connection's life. It only ever goes to a later one.
type phase int

const (
	greeting phase = iota
	serving
	// draining has asked the client to make no more calls, and still takes those that were on their way.
	draining
	// closing takes no calls, and hangs up after its last answer.
	closing
	// over writes nothing more.
	over
)

// A conn is one client's connection.
type conn struct {
	*Server
	socket net.Conn
	// account is in the clients' pool, and asUnauthenticated in that of the unauthenticated ones.
	account, asUnauthenticated *memory.Account
	// wake tells the writer that there is work.
	wake chan struct{}

	// mu guards the rest, and the state of the calls. It is never held while a socket or a handler is waited for.
	mu    sync.Mutex
	phase phase
	// calls has the calls whose streams are open, and lastStream is the latest that was not ignored.
	calls      map[uint32]*call
	lastStream uint32
	// seenStream is lastStream as StayedIdle last saw it.
	seenStream uint32
	// drainIsDue says that the connection is to drain as soon as it has been greeted.
	drainIsDue bool
	// tookCalls says that some call has reached its handler.
	tookCalls, evicted bool
	// awaited counts the translated calls that the backend has yet to answer.
	awaited  int
	presence presenceChecks
	output
	// expiry fires at expiresAt, which is no later than any translated call must be given up. That is zero if none must.
	expiry    *time.Timer
	expiresAt time.Time
	// keepalive fires several times in each timeout. It counts how long the client has sent nothing, and how long it has made no call.
	keepalive    *time.Timer
	silentChecks int
	idle         time.Duration
}

func newConn(s *Server, socket net.Conn) *conn {
	c := &conn{Server: s, socket: socket, wake: make(chan struct{}, 1), calls: map[uint32]*call{}}
	c.output = output{window: initialWindow, streamWindow: initialWindow, hasRoom: sync.NewCond(&c.mu)}
	c.account = s.config.Memory.Open(func() { go c.evict() })
	c.asUnauthenticated = s.config.Unauthenticated.Open(func() { go c.evict() })
	return c
}

// serve runs the connection to its end.
func (c *conn) serve() {
	defer c.abort()
	_ = c.socket.SetDeadline(time.Now().Add(c.config.Greeting)) // On a closed socket, all that follows fails too.
	link := c.socket
	if c.config.Secure != nil {
		var err error
		link, err = c.config.Secure(c.socket)
		if err != nil {
			return
		}
	}
	// These come first, so that even a client of another protocol learns what it has reached.
	if c.flush(link, appendGreeting(nil)) != nil {
		return
	}
	go c.write(link)
	if code, ok := errors.AsType[http2.ConnectionError](newReader(c, link).run()); ok {
		c.dismiss(http2.ErrCode(code))
		// Closing a socket with unread data resets it, and the client could then lose the reason.
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

// greeted notes that the client has sent its settings.
func (c *conn) greeted() {
	if c.phase == greeting {
		c.phase = serving
		_ = c.socket.SetReadDeadline(time.Time{})
		c.keepalive = time.AfterFunc(c.config.Timeout/checksPerTimeout, c.checkKeepalive)
		if c.drainIsDue {
			c.beginDrain()
		}
	}
}

// StayedIdle implements Retirable.
func (c *conn) StayedIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := len(c.calls) == 0 && c.seenStream == c.lastStream
	c.seenStream = c.lastStream
	return idle
}

// Retire implements Retirable.
func (c *conn) Retire() { c.drain() }

// drain ends the connection without failing a call. The first notice names no last stream, because calls may be on their way.
func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.phase {
	case greeting:
		c.drainIsDue = true
		time.AfterFunc(grace, c.abortIfUngreeted)
	case serving:
		c.beginDrain()
	}
}

func (c *conn) beginDrain() {
	c.phase = draining
	c.goAway(lastPossibleStream, http2.ErrCodeNo)
	c.ping(0, drainPing)
	time.AfterFunc(drainTimeout, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.takeNoMoreCalls(http2.ErrCodeNo)
	})
}

func (c *conn) abortIfUngreeted() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase == greeting {
		c.phase = closing // No call may be taken before the socket is closed.
		go c.abort()
	}
}

func (c *conn) takeNoMoreCalls(reason http2.ErrCode) {
	if c.phase < closing {
		c.phase = closing
		c.goAway(c.lastStream, reason)
	}
}

// evict closes a connection that holds too much memory.
func (c *conn) evict() {
	c.mu.Lock()
	c.evicted = true
	tookCalls := c.tookCalls
	c.mu.Unlock()
	if tookCalls {
		c.dismiss(http2.ErrCodeNo)
	} else {
		c.abort()
	}
}

// dismiss closes the connection soon. The calls that have been taken are ended, which answers a write with
// ABORTED, and the others are refused.
func (c *conn) dismiss(reason http2.ErrCode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.takeNoMoreCalls(reason)
	for _, call := range c.calls {
		if call.taken {
			call.interrupt(nil)
		} else {
			call.reset(http2.ErrCodeRefusedStream)
		}
	}
	time.AfterFunc(grace, c.hangUp)
}

// hangUp ends the server's half of the connection. The reader goes on, since a socket that is closed
// with unread data is reset, and the client could then lose its last answers.
func (c *conn) hangUp() {
	if !c.end() {
		return
	}
	if half, ok := c.socket.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
		_ = c.socket.SetReadDeadline(time.Now().Add(grace))
	} else {
		_ = c.socket.Close()
	}
}

func (c *conn) abort() {
	c.end()
	_ = c.socket.Close()
}

// end lets go of all that the connection holds, and reports whether it is the first to do so.
func (c *conn) end() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase == over {
		return false
	}
	c.phase = over
	for _, call := range c.calls {
		call.close()
	}
	c.answered = nil
	c.ready = nil
	for _, timer := range []*time.Timer{c.expiry, c.keepalive} {
		if timer != nil {
			timer.Stop()
		}
	}
	c.account.Close()
	c.asUnauthenticated.Close()
	c.hasRoom.Broadcast()
	notify(c.wake)
	return true
}

// notify wakes the goroutine that waits on a channel with room for one, or has it look again before it waits.
func notify(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
