package tcp

import (
	"net"
	"slices"
	"sync"
)

const (
	// maxHandshakes bounds the connections that have not yet shown that they come from a node.
	maxHandshakes = 1024
	// maxLinks bounds those that have. It leaves room for each node of the largest cluster to reconnect.
	maxLinks = 4096
)

// inbound bounds the connections to the peer port.
//
// Anybody can open a connection and stay silent. If new connections were refused at the bound, a
// stranger could thereby keep nodes out. So the oldest unfinished handshake is closed instead. A
// node finishes its own within a few round trips, and its link is then out of a stranger's reach.
type inbound struct {
	mu sync.Mutex
	// handshakes are in order of arrival.
	handshakes []net.Conn
	links      int
}

func (in *inbound) beginHandshake(socket net.Conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.handshakes) == maxHandshakes {
		_ = in.handshakes[0].Close()
		in.handshakes = slices.Delete(in.handshakes, 0, 1)
	}
	in.handshakes = append(in.handshakes, socket)
}

func (in *inbound) endHandshake(socket net.Conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.handshakes = slices.DeleteFunc(in.handshakes, func(other net.Conn) bool { return other == socket })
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
