package tcp

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/millrace-io/millrace/internal/platform/origin"
)

const (
	// maxHandshakes bounds the connections in a pool, which have not yet shown that they come from a node.
	maxHandshakes = 1024
	// maxLinks bounds those that have. It leaves room for each node of the largest cluster to reconnect.
	maxLinks = 4096
)

// inbound bounds the connections to the peer port.
//
// A host with which this node has had a link gets a pool apart from all others, so that unauthenticated peers
// elsewhere cannot delay a node that restarts there. It must still prove itself like anybody else.
type inbound struct {
	unknownHosts, knownHosts handshakePool

	mu    sync.Mutex
	known map[netip.Addr]bool
	links int
}

func newInbound() *inbound {
	return &inbound{unknownHosts: handshakePool{turns: newTurns()}, knownHosts: handshakePool{turns: newTurns()}, known: map[netip.Addr]bool{}}
}

func hostOf(socket net.Conn) netip.Addr {
	return socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

// remember notes that a node is at a host. Hosts that have long left are forgotten with all others at the bound.
func (in *inbound) remember(host netip.Addr) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.known[host] && len(in.known) == maxLinks {
		clear(in.known)
	}
	in.known[host] = true
}

func (in *inbound) poolFor(host netip.Addr) *handshakePool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.known[host] {
		return &in.knownHosts
	}
	return &in.unknownHosts
}

// openLink reports false if there are too many links. Otherwise closeLink must follow.
func (in *inbound) openLink() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.links == maxLinks {
		return false
	}
	in.links++
	return true
}

func (in *inbound) closeLink() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.links--
}

// A handshakePool holds unfinished handshakes.
//
// Anybody can open a connection and stay silent. If new connections were refused at the bound, an
// unauthenticated peer could thereby keep nodes out. So the address with the most loses its oldest instead. A
// node finishes its own within a few round trips, and its link is then out of an unauthenticated peer's reach.
type handshakePool struct {
	// turns has an element for each handshake that is at work.
	turns chan struct{}

	mu sync.Mutex
	// handshakes are in order of arrival.
	handshakes []*acceptedConn
	shares     [origin.Lanes]chan struct{}
}

// share returns the semaphore of the handshakes of one lane that have a turn or are in line for one. It keeps
// that line so short that a handshake from elsewhere is soon at its head.
func (r *handshakePool) share(lane int) chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shares[lane] == nil {
		r.shares[lane] = make(chan struct{}, cap(r.turns))
	}
	return r.shares[lane]
}

func (r *handshakePool) beginHandshake(arrived *acceptedConn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.handshakes) == maxHandshakes {
		var counts [origin.Lanes]int
		for _, c := range r.handshakes {
			counts[c.lane]++
		}
		most := slices.Max(counts[:])
		at := slices.IndexFunc(r.handshakes, func(c *acceptedConn) bool { return counts[c.lane] == most })
		_ = r.handshakes[at].Close()
		r.handshakes = slices.Delete(r.handshakes, at, at+1)
	}
	r.handshakes = append(r.handshakes, arrived)
}

func (r *handshakePool) endHandshake(arrived *acceptedConn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handshakes = slices.DeleteFunc(r.handshakes, func(other *acceptedConn) bool { return other == arrived })
}
