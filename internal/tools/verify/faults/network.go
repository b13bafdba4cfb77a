package faults

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A link is the way from one node to another, by their indexes. A connection carries
// frames both ways, so it belongs to two links, one for each direction of its bytes.
type link struct{ from, to int }

func (l link) reversed() link { return link{l.to, l.from} }

// An obstacle is one fault's hold on some links.
type obstacle struct {
	links []link
	// delay holds each frame that long. Without it, the links carry nothing.
	delay time.Duration
	// reset breaks the connections, losing what is in flight. Otherwise they
	// stall, and deliver their stale frames when the obstacle is gone. A connection that was dialed
	// against a one-way reset loses that direction only, and is broken when the obstacle is gone.
	reset bool
	// hits counts the reads and connections that it held up or broke.
	hits atomic.Int64
}

// A network is a TCP proxy in front of each node's peer port. It tells who
// dialed by the source address.
type network struct {
	mu        sync.Mutex
	changed   *sync.Cond
	hosts     map[string]int
	listeners []net.Listener
	obstacles []*obstacle
	// open maps each connection, incoming or outgoing, to its link.
	open map[net.Conn]link
}

func newNetwork() *network {
	n := &network{hosts: map[string]int{}, open: map[net.Conn]link{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// front puts a proxy before a node's peer port, and returns the proxy's address.
func (n *network) front(index int, host, peer string) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, shared := n.hosts[host]; shared {
		return "", errors.New("partitions need an IP address for each node, which only Linux gives: use --address and inject faults from outside")
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return "", err
	}
	n.hosts[host] = index
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				go n.proxy(conn, index, peer)
			}
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) proxy(in net.Conn, to int, peer string) {
	n.mu.Lock()
	from, known := n.hosts[in.RemoteAddr().(*net.TCPAddr).IP.String()]
	n.mu.Unlock()
	if !known {
		from = to
	}
	l := link{from, to}
	defer n.track(in, l)()
	if _, ok := n.pass(l); !ok {
		return
	}
	out, err := net.Dial("tcp", peer)
	if err != nil {
		return
	}
	defer n.track(out, l)()
	go func() {
		n.carry(in, out, l.reversed())
		n.awaitEndOfReset(l.reversed()) // To close the connection sooner would cut the other direction too.
		in.Close()
	}()
	n.carry(out, in, l)
}

// track makes conn known to obstacles, until the returned function closes it.
func (n *network) track(conn net.Conn, l link) func() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[conn] = l
	return func() {
		conn.Close()
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.open, conn)
	}
}

// chunksInFlight bounds what a delayed connection holds.
const chunksInFlight = 4096

// carry copies src to dst until either fails.
func (n *network) carry(dst io.Writer, src io.ReadCloser, l link) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 32<<10)
		for {
			size, err := src.Read(buffer)
			delay, ok := n.pass(l)
			if err != nil || !ok {
				return
			}
			chunks <- chunk{slices.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if _, err := dst.Write(c.data); err != nil {
			src.Close()
		}
	}
}

// pass waits while l is stalled. It returns l's delay, and false if it is reset.
func (n *network) pass(l link) (delay time.Duration, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		stalled := false
		for _, o := range n.obstacles {
			if slices.Contains(o.links, l) {
				o.hits.Add(1)
				if o.reset {
					return 0, false
				}
				delay = max(delay, o.delay)
				stalled = stalled || o.delay == 0
			}
		}
		if !stalled {
			return delay, true
		}
		n.changed.Wait()
	}
}

// awaitEndOfReset waits while an obstacle resets l.
func (n *network) awaitEndOfReset(l link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for slices.ContainsFunc(n.obstacles, func(o *obstacle) bool { return o.reset && slices.Contains(o.links, l) }) {
		n.changed.Wait()
	}
}

// obstruct puts o in force until the returned function is called.
func (n *network) obstruct(o *obstacle) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.obstacles = append(n.obstacles, o)
	for conn, l := range n.open {
		if o.reset && slices.Contains(o.links, l) {
			o.hits.Add(1)
			conn.Close()
		}
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.obstacles = slices.DeleteFunc(n.obstacles, func(other *obstacle) bool { return other == o })
		n.changed.Broadcast()
	}
}

func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, listener := range n.listeners {
		listener.Close()
	}
}
