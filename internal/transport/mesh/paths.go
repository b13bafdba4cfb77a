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

// stalePathsFor bounds how often the paths are found again for distant nodes, of which there may be hundreds.
const stalePathsFor = time.Second

// A pathTable has up to two paths from this node to each other. The first is a shortest one, and the second
// shares no relay with it. The table is rebuilt when the overlay or the state of a link changes.
type pathTable struct {
	overlay Overlay
	// to is nil while the table is out of date.
	to map[uint64]pathPair
	// meanHops is a moving average of the length of the first paths that were asked for.
	meanHops float64
	// usedAt is when a path was last asked for.
	usedAt time.Duration
	// isStale says that a distant node has become slow since foundAt, or has ceased to be.
	isStale bool
	foundAt time.Duration
}

// A path has the nodes that a frame visits, the last of which is its destination.
type path []uint64

func (p path) destination() uint64 { return p[len(p)-1] }
func (p path) relays() []uint64    { return p[:len(p)-1] }

// A pathPair has the paths to one node. One that does not exist is empty.
type pathPair struct{ first, second path }

func (m *Mesh) isLink(node uint64) bool { return slices.Contains(m.Overlay().Links(m.Self), node) }

// pathsTo returns the paths to a node, which must not be changed.
func (m *Mesh) pathsTo(node uint64) pathPair {
	t := &m.paths
	if overlay := m.Overlay(); t.to == nil || t.overlay != overlay {
		t.overlay = overlay
		m.findPaths()
	}
	t.usedAt = m.Runtime.Now()
	paths := t.to[node]
	if hops := float64(len(paths.first)); hops > 0 {
		t.meanHops = cmp.Or(t.meanHops, hops)
		t.meanHops += (hops - t.meanHops) / 256
	}
	return paths
}

// findPaths searches breadth first, through the links that answer and then through those that are late.
// All links look late when it is this node that has been held up.
func (m *Mesh) findPaths() {
	t := &m.paths
	t.to = map[uint64]pathPair{}
	t.foundAt = m.Runtime.Now()
	t.isStale = false
	byState := map[peerState][]path{}
	for _, link := range t.overlay.Links(m.Self) {
		direct := path{link}
		t.to[link] = pathPair{first: direct}
		byState[m.stateOf(link)] = append(byState[m.stateOf(link)], direct)
	}
	m.search(append(byState[answering], byState[slow]...))
	m.search(byState[late])
}

// search extends some paths as far as they go. One that has reached a slow node misses a turn.
func (m *Mesh) search(reached []path) {
	var waiting []path
	for len(reached)+len(waiting) > 0 {
		var ready, slowed []path
		for _, way := range reached {
			if m.stateOf(way.destination()) == slow {
				slowed = append(slowed, way)
			} else {
				ready = append(ready, way)
			}
		}
		reached = m.extend(append(ready, waiting...))
		waiting = slowed
	}
}

// extend makes some paths one hop longer, and returns the results that the table has a use for.
func (m *Mesh) extend(from []path) (added []path) {
	t := &m.paths
	for _, relays := range from {
		if len(relays) == maxHops {
			continue
		}
		for _, next := range t.overlay.Links(relays.destination()) {
			known := t.to[next]
			if next == m.Self || slices.Contains(relays, next) || !known.hasUseFor(relays) {
				continue
			}
			longer := append(slices.Clip(relays), next)
			t.to[next] = known.with(longer)
			added = append(added, longer)
		}
	}
	return added
}

// hasUseFor reports whether a path through some relays would add to the pair. A link needs no second path.
func (p pathPair) hasUseFor(relays []uint64) bool {
	if p.first == nil {
		return true
	}
	shared := func(relay uint64) bool { return slices.Contains(relays, relay) }
	return len(p.first) > 1 && p.second == nil && !slices.ContainsFunc(p.first.relays(), shared)
}

func (p pathPair) with(another path) pathPair {
	if p.first == nil {
		return pathPair{first: another}
	}
	return pathPair{p.first, another}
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
	t := &m.paths
	t.isStale = t.isStale || (p.state == slow) != (before == slow)
	if p.state != before && m.isLink(p.id) || t.isStale && now-t.foundAt >= stalePathsFor {
		t.to = nil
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
