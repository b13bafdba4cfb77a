package serve

import (
	"cmp"
	"container/list"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// These are the most that a connection takes in buffers and goroutines, and what TLS adds to either kind.
// Its requests and replies are charged apart.
const httpConnectionBytes, grpcConnectionBytes, tlsBytes = 40 << 10, 112 << 10, 96 << 10

const (
	// unauthenticatedGrace has room for the round trips of a handshake and a first request.
	unauthenticatedGrace = time.Second
	// longestWait is no longer than a request may wait for its shard.
	longestWait = 5 * time.Second
	// refusalTime is how long a displaced connection stays open for its refusal.
	refusalTime = 250 * time.Millisecond
	// SpareSockets is how many connections may wait beside a port that is full, unless its Slots say otherwise.
	SpareSockets = 1024
	// acceptPause follows a failure to accept a connection, as when the process is out of file descriptors.
	acceptPause = 50 * time.Millisecond
	// peekEvery is how often the silent connections that wait are checked for input.
	peekEvery = 100 * time.Millisecond
	// untilArrival is the pause of a listener at which nobody waits.
	untilArrival = time.Duration(math.MaxInt64)
)

// Slots say which connections a port serves. A connection is unauthenticated until it shows a valid token.
type Slots struct {
	// All is how many connections are served at once, and Unauthenticated is how many of those may have shown no token.
	All, Unauthenticated int
	// Spare, unless it is zero, takes the place of SpareSockets.
	Spare int
	// Kept, unless it is zero, is how many connections that have shown a token may stay open although some are idle.
	Kept int
	// Grace is how long an unauthenticated client keeps its slot although another connection waits for it.
	Grace time.Duration
	// Wait is how long a connection waits for a slot before it is turned away.
	Wait time.Duration
	// Refusal is sent to a connection that is turned away. It is empty where a handshake would have to come first.
	Refusal string
	// Turns may be nil.
	Turns *Turns
}

// HTTPSlots returns the slots of a port with so many HTTP connections, and with so much memory for those of unauthenticated clients.
func (r Rules) HTTPSlots(all, unauthenticatedBytes int) Slots {
	slots := r.slots(all, unauthenticatedBytes, httpConnectionBytes)
	if r.Identify == nil {
		slots.Unauthenticated = all // Unlike a gRPC client, one of HTTP would notice that its unused connection was closed.
	}
	if r.TLS == nil {
		slots.Refusal = noSlot
	}
	return slots
}

// GRPCSlots is HTTPSlots for gRPC, whose clients report a connection that is turned away as UNAVAILABLE.
func (r Rules) GRPCSlots(all, unauthenticatedBytes int) Slots {
	return r.slots(all, unauthenticatedBytes, grpcConnectionBytes)
}

func (r Rules) slots(all, unauthenticatedBytes, connectionBytes int) Slots {
	if r.TLS != nil {
		connectionBytes += tlsBytes
	}
	fit := unauthenticatedBytes / connectionBytes
	return Slots{All: all, Unauthenticated: fit, Kept: fit, Grace: unauthenticatedGrace, Wait: longestWait}
}

// Listen accepts TCP connections. One that finds no slot waits as a bare socket, which costs next to nothing.
// It does not wait in the kernel's backlog, since nobody there can be refused, or overtake the unauthenticated clients ahead of it.
//
// Those that wait are served in the order that lanes gives. Each takes the slot of the oldest unauthenticated client whose grace is over.
// A connection that has shown a token is closed only if it is idle, and more than Slots.Kept have shown one.
func Listen(address string, slots Slots) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return Bounded(listener, slots), nil
}

// Bounded is Listen for a TCP socket that is listening already.
func Bounded(listener net.Listener, slots Slots) net.Listener {
	closed := make(chan struct{})
	return &boundedListener{
		TCPListener: listener.(*net.TCPListener), slots: slots, known: map[*countedConn]*connLifetime{},
		arrived: make(chan *net.TCPConn), failed: make(chan error), changed: make(chan struct{}, 1),
		emptied: make(chan struct{}, 1), closed: closed, close: sync.OnceFunc(func() { close(closed) }),
	}
}

// A boundedListener differs from x/net's in that its connections keep CloseWrite.
// Without it, a refusal is lost in a reset while the client is still sending.
type boundedListener struct {
	*net.TCPListener
	slots   Slots
	begin   sync.Once
	arrived chan *net.TCPConn
	failed  chan error
	// changed says that a slot may have become free.
	changed chan struct{}
	// backlogTaken belongs to Accept. It says that no more connections come, and emptied that all have been handed to the server.
	backlogTaken bool
	emptied      chan struct{}
	closed       chan struct{}
	close        func()

	mu sync.Mutex
	// waiting has the connections that have no slot, and unauthenticated those whose slot can be taken. The oldest come first.
	waiting, unauthenticated list.List
	// Each connection that waits is also in a lane.
	lanes lanes
	// known has the connections that have shown a token, and shedding says that the idle ones are being looked for.
	known    map[*countedConn]*connLifetime
	shedding bool
	// steady counts those of them that were in steady use at the last look.
	steady   int
	peekedAt time.Time
	// served counts the connections that have a slot, and leaving those of them that have been displaced.
	served, leaving int
}

// Accept fails only once the listener is closed.
func (l *boundedListener) Accept() (net.Conn, error) {
	l.begin.Do(func() { go l.receive() })
	for {
		conn, pause := l.next()
		if conn != nil {
			return conn, nil
		} else if l.backlogTaken && pause == untilArrival {
			notify(l.emptied)
		}
		select {
		case socket := <-l.arrived:
			l.enqueue(socket)
		case <-l.changed:
		case <-time.After(pause):
		case err := <-l.failed:
			if errors.Is(err, net.ErrClosed) {
				return nil, err
			} else if err == io.EOF {
				l.backlogTaken = true
			} else {
				time.Sleep(acceptPause)
			}
		case <-l.closed:
			l.turnAwayAll()
			return nil, net.ErrClosed
		}
	}
}

// receive empties the kernel's backlog until the listener is closed.
func (l *boundedListener) receive() {
	for {
		socket, err := l.acceptRemaining()
		arrived := l.arrived
		failed := l.failed
		if err == nil {
			failed = nil
		} else {
			arrived = nil
		}
		select {
		case arrived <- socket:
		case failed <- err:
			if err == io.EOF {
				return
			}
		case <-l.closed:
			if err == nil {
				_ = socket.Close()
			}
			return
		}
	}
}

func (l *boundedListener) enqueue(socket *net.TCPConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &countedConn{halfCloser: socket, socket: socket, listener: l, since: time.Now()}
	c.asWaiting = l.waiting.PushBack(c)
	l.lanes.add(c)
	if l.served+l.waiting.Len() > l.slots.All+cmp.Or(l.slots.Spare, SpareSockets) {
		l.turnAway(l.lanes.leastPromising())
	}
}

// peekAtAll looks for input if that is due, and returns when it is due next. A goroutine for each socket would cost too much memory.
func (l *boundedListener) peekAtAll() time.Duration {
	if time.Since(l.peekedAt) >= peekEvery {
		l.lanes.peekAtAll()
		l.peekedAt = time.Now()
	}
	return peekEvery - time.Since(l.peekedAt)
}

func (l *boundedListener) stopWaiting(c *countedConn) {
	l.waiting.Remove(c.asWaiting)
	c.lane.remove(c)
}

func (l *boundedListener) notify() { notify(l.changed) }

// next returns a connection that has been given a slot, or else when to look again.
func (l *boundedListener) next() (*countedConn, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.waiting.Len() > 0 && timeLeft(&l.waiting, l.slots.Wait) <= 0 {
		l.turnAway(oldest(&l.waiting))
	}
	if l.waiting.Len() == 0 {
		return nil, untilArrival
	}
	if pause := l.pauseForShedding(); pause > 0 {
		return nil, pause
	}
	if l.served < l.slots.All && l.unauthenticated.Len()+l.leaving < l.slots.Unauthenticated {
		c := l.lanes.next()
		l.stopWaiting(c)
		c.since = time.Now()
		c.asUnauthenticated = l.unauthenticated.PushBack(c)
		l.served++
		return c, 0
	}
	pause := min(l.peekAtAll(), timeLeft(&l.waiting, l.slots.Wait))
	for l.leaving < l.waiting.Len() && l.unauthenticated.Len() > 0 {
		if grace := timeLeft(&l.unauthenticated, l.slots.Grace); grace > 0 {
			return nil, min(pause, grace)
		}
		l.displaceOldest()
	}
	return nil, pause
}

// timeLeft returns what the oldest of some connections has left of a span of time.
func timeLeft(conns *list.List, span time.Duration) time.Duration {
	return span - time.Since(oldest(conns).since)
}

func oldest(conns *list.List) *countedConn { return conns.Front().Value.(*countedConn) }

func (l *boundedListener) turnAwayAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.waiting.Len() > 0 {
		l.turnAway(oldest(&l.waiting))
	}
}

// turnAway refuses a connection that waits. It does not block, since nothing else has been written to the socket.
func (l *boundedListener) turnAway(c *countedConn) {
	l.stopWaiting(c)
	_, _ = c.socket.Write([]byte(l.slots.Refusal))
	_ = c.socket.CloseWrite()
	_ = c.socket.Close()
}

// displaceOldest ends the input of the oldest unauthenticated client. Its slot is free only once its server has let go of its buffers.
func (l *boundedListener) displaceOldest() {
	c := l.unauthenticated.Remove(l.unauthenticated.Front()).(*countedConn)
	c.displaced = true
	l.leaving++
	_ = c.socket.CloseRead()
	time.AfterFunc(refusalTime, func() { _ = c.halfCloser.Close() })
}

func (l *boundedListener) Close() error {
	l.close()
	l.turnAwayAll()
	return l.TCPListener.Close()
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// A countedConn has one of a boundedListener's slots, or waits for one.
type countedConn struct {
	halfCloser
	socket   *net.TCPConn
	listener *boundedListener
	leave    sync.Once
	// hasTurn says that nothing has been written since it last took one of the Turns.
	hasTurn     atomic.Bool
	nonblocking nonblockingSocket
	// The listener's mutex guards the rest. since is when the connection arrived, and then when it got its slot.
	since                                time.Time
	asWaiting, inLine, asUnauthenticated *list.Element
	lane                                 *lane
	displaced, gone                      bool
}

func (c *countedConn) isDisplaced() bool {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	return c.displaced
}

func (c *countedConn) Close() error {
	defer c.leave.Do(c.freeSlot)
	return c.halfCloser.Close()
}

func (c *countedConn) freeSlot() {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unauthenticated.Remove(c.asUnauthenticated)
	delete(l.known, c)
	c.gone = true
	l.served--
	if c.displaced {
		l.leaving--
	}
	l.notify()
}
