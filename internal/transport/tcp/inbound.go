package tcp

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

const (
	// maxHandshakes bounds the connections in a room, which have not yet shown that they come from a node.
	maxHandshakes = 1024
	// maxLinks bounds those that have. It leaves room for each node of the largest cluster to reconnect.
	maxLinks = 4096
)

// inbound bounds the connections to the peer port.
//
// A host with which this node has had a link gets a room apart from all others, so that strangers
// elsewhere cannot delay a node that restarts there. It must still prove itself like anybody else.
type inbound struct {
	strangers, acquaintances room

	mu    sync.Mutex
	known map[netip.Addr]bool
	links int
}

func newInbound() *inbound {
	return &inbound{strangers: room{turns: newTurns()}, acquaintances: room{turns: newTurns()}, known: map[netip.Addr]bool{}}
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

func (in *inbound) roomFor(host netip.Addr) *room {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.known[host] {
		return &in.acquaintances
	}
	return &in.strangers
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

// A room holds unfinished handshakes.
//
// Anybody can open a connection and stay silent. If new connections were refused at the bound, a
// stranger could thereby keep nodes out. So the oldest unfinished handshake is closed instead. A
// node finishes its own within a few round trips, and its link is then out of a stranger's reach.
type room struct {
	// turns has an element for each handshake that is at work.
	turns chan struct{}

	mu sync.Mutex
	// handshakes are in order of arrival.
	handshakes []net.Conn
}

func (r *room) beginHandshake(socket net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.handshakes) == maxHandshakes {
		_ = r.handshakes[0].Close()
		r.handshakes = slices.Delete(r.handshakes, 0, 1)
	}
	r.handshakes = append(r.handshakes, socket)
}

func (r *room) endHandshake(socket net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handshakes = slices.DeleteFunc(r.handshakes, func(other net.Conn) bool { return other == socket })
}
