package mesh

import (
	"cmp"
	"slices"
	"time"
)

// An Overlay is the undirected graph through which frames are relayed. It never changes, and can be
// compared with ==. Nodes may briefly disagree about it, because a frame carries its own path.
type Overlay interface {
	// Links returns a node's neighbours in the graph.
	Links(node uint64) []uint64
}

// A peerState says whether a peer may be trusted with other nodes' frames.
type peerState byte

const (
	answering peerState = iota
	// A slow peer counts as two hops on this node's own paths. Paths that others chose are not changed for
	// it, because two relays with slow neighbours would pass a frame back and forth.
	slow
	// A late peer has not answered in time. It is avoided where there is another way.
	late
	// A silent peer is not used at all.
	silent
)

const lateAfter, silentAfter = 250 * time.Millisecond, 2 * time.Second

// A pathTable has the shortest paths from this node. It is rebuilt when the overlay or the state of a link changes.
type pathTable struct {
	overlay Overlay
	// previous maps each node that can be reached to the one before it on its path. It is nil while the table is out of date.
	previous map[uint64]uint64
	// path is reused for each result.
	path []uint64
	// meanHops is a moving average of the length of the paths that were asked for.
	meanHops float64
	// usedAt is when a path was last asked for.
	usedAt time.Duration
}

func (m *Mesh) isLink(node uint64) bool { return slices.Contains(m.Overlay().Links(m.Self), node) }

// pathTo returns the nodes that a frame visits, the last of which is the destination. It is empty
// if there is no way, and is valid until the next call.
func (m *Mesh) pathTo(node uint64) []uint64 {
	t := &m.paths
	if overlay := m.Overlay(); t.previous == nil || t.overlay != overlay {
		t.overlay = overlay
		m.findPaths()
	}
	t.usedAt = m.Runtime.Now()
	t.path = t.path[:0]
	for ; node != m.Self && node != 0; node = t.previous[node] {
		t.path = append(t.path, node)
	}
	if node == 0 || len(t.path) > maxHops {
		return nil
	}
	t.meanHops = cmp.Or(t.meanHops, float64(len(t.path)))
	t.meanHops += (float64(len(t.path)) - t.meanHops) / 256
	slices.Reverse(t.path)
	return t.path
}

// findPaths searches breadth first, through the links that answer and then through those that are late.
// All links look late when it is this node that has been held up.
func (m *Mesh) findPaths() {
	t := &m.paths
	links := t.overlay.Links(m.Self)
	t.previous = map[uint64]uint64{m.Self: m.Self}
	for _, link := range links {
		t.previous[link] = m.Self
	}
	in := func(state peerState) []uint64 {
		return slices.DeleteFunc(slices.Clone(links), func(link uint64) bool { return m.stateOf(link) != state })
	}
	reached := append(t.extend(in(answering)), in(slow)...)
	for len(reached) > 0 {
		reached = t.extend(reached)
	}
	for reached = in(late); len(reached) > 0; {
		reached = t.extend(reached)
	}
}

// extend adds the paths that are one hop longer than those to some nodes, and returns the nodes that they reach.
func (t *pathTable) extend(from []uint64) (reached []uint64) {
	for _, node := range from {
		for _, next := range t.overlay.Links(node) {
			if t.previous[next] == 0 {
				t.previous[next] = node
				reached = append(reached, next)
			}
		}
	}
	return reached
}

func (m *Mesh) stateOf(node uint64) peerState {
	if p := m.peers[node]; p != nil {
		return p.state
	}
	return answering
}

// reviewState updates the state of a peer, and has the paths found again if that affects them.
func (m *Mesh) reviewState(p *peer, now time.Duration) {
	before := p.state
	switch {
	case p.overdue(now, silentAfter):
		p.state = silent
	case p.overdue(now, lateAfter):
		p.state = late
	case now < p.slowUntil:
		p.state = slow
	default:
		p.state = answering
	}
	if p.state != before && m.isLink(p.id) {
		m.paths.previous = nil
	}
}

// pingSilentLinks finds out when a link that is being avoided has come back.
func (m *Mesh) pingSilentLinks(now time.Duration) {
	if m.paths.overlay == nil || now-m.paths.usedAt > activeFor {
		return
	}
	for _, link := range m.paths.overlay.Links(m.Self) {
		if m.stateOf(link) >= late {
			m.Suspect(link)
		}
	}
}

// A Link describes one of this node's links in the overlay, for its metrics.
type Link struct {
	Node          uint64
	RoundTrips    uint64
	RoundTripTime time.Duration
}

// Links describes the links that have been used. A last one, whose Node is zero, adds up all other peers.
func (m *Mesh) Links() (links []Link) {
	var others Link
	for id, p := range m.peers {
		if m.isLink(id) {
			links = append(links, Link{id, p.roundTrips.count, p.roundTrips.total})
		} else {
			others.RoundTrips += p.roundTrips.count
			others.RoundTripTime += p.roundTrips.total
		}
	}
	return append(links, others)
}
