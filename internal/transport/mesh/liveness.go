package mesh

import (
	"slices"
	"time"
)

// This is what the mesh tells others of a node's health. All of it is only a hint; see peer.go.

// wait returns since when a node has owed this lane an echo, if it does. The wait for a distant node begins after its allowance.
func (m *Mesh) wait(r *remote) (since time.Duration, owes bool) {
	if m.id != 0 && !slices.ContainsFunc(r.ends, func(p *peer) bool { return p.nearFor > 0 }) {
		since = r.trunkWaitingSince.get()
		owes = since != 0
		since += r.allowance.get()
	}
	for _, p := range r.ends {
		if began := p.waitingSince + p.extraTime(); p.owesEcho() && (!owes || began < since) {
			since = began
			owes = true
		}
	}
	return since, owes
}

// Suspect reports whether a node has recently failed to acknowledge what it was sent. It may be
// dead, paused, or partitioned in either direction. Calling Suspect keeps the pings going.
func (m *Mesh) Suspect(node uint64) bool {
	r := m.remote(node)
	if r == nil {
		return false
	}
	since, owes := m.wait(r)
	if !owes {
		return false
	}
	now := m.Runtime.Now()
	r.queriedAt.advance(now)
	m.touch(r.contact, now)
	for _, p := range r.ends {
		if p.owesEcho() {
			m.activate(p)
		}
	}
	return r.refused.Load() || now-since > suspectAfter
}

// Refuses reports whether a node has refused the latest connection, so that its process has ended.
func (m *Mesh) Refuses(node uint64) bool {
	r := m.remote(node)
	return r != nil && r.refused.Load()
}

// Unanswered returns for how long a node has owed an acknowledgement.
func (m *Mesh) Unanswered(node uint64) time.Duration {
	if r := m.remote(node); r != nil {
		if since, owes := m.wait(r); owes {
			return max(0, m.Runtime.Now()-since)
		}
	}
	return 0
}

// UnderWay reports whether a message that was sent to a node's replica at time t may still be on its way. Otherwise it has arrived or is lost.
func (m *Mesh) UnderWay(node uint64, t time.Duration) bool {
	r := m.remote(node)
	return r != nil && slices.ContainsFunc(r.ends, func(p *peer) bool { return p.echoed < t && (p.owesEcho() || p.frame != nil) })
}

// SetStuck says whether this lane's log has stopped taking writes. A node is stuck while any of its lanes is.
func (m *Mesh) SetStuck(stuck bool) {
	if bit := uint32(1) << m.id; stuck {
		m.stuckLanes.Or(bit)
	} else {
		m.stuckLanes.And(^bit)
	}
}

// Stuck reports whether a node, which may be this one, last said that it can store nothing.
func (m *Mesh) Stuck(node uint64) bool {
	r := m.remote(node)
	return node == m.Self && m.stuckLanes.Load() != 0 || r != nil && r.stuckSince.get() != 0
}

// Dead reports whether a node is of no use as the holder of a replica, because it is suspect or stuck. One that is
// only stuck still passes requests on, and reports its trouble.
func (m *Mesh) Dead(node uint64) bool { return m.Suspect(node) || m.Stuck(node) }

// Silence returns how long no lane has heard from a node, or how long the mesh has run if that is shorter.
func (m *Mesh) Silence(node uint64) time.Duration {
	since := m.startedAt
	if r := m.remote(node); r != nil {
		since = max(since, r.heardAt.get())
	}
	return m.Runtime.Now() - since
}

// EverHeard reports whether anything has come from a node.
func (m *Mesh) EverHeard(node uint64) bool {
	r := m.remote(node)
	return r != nil && r.heardAt.get() != 0
}

// LostSince reports whether any lane has noticed, after time t, that a node restarted or that a frame to or from it
// was lost. Either can be over too soon for the node to become suspect. The loss of a relayed label goes unnoticed.
func (m *Mesh) LostSince(node uint64, t time.Duration) bool {
	r := m.remote(node)
	return r != nil && r.lossAt.get() > t
}

// HandleGone has f told of each node whose machine begins to refuse connections.
func (m *Mesh) HandleGone(f func(node uint64)) { m.gone = f }

// Refused takes the news that nothing listens at an address.
func (n *Node) Refused(address string) {
	m := n.control()
	m.loop.Post(func() {
		m.attendToWoken()
		for _, p := range m.active {
			if p.isTrunk && m.Address(p.id) == address && !p.refused.Swap(true) {
				m.awaitAsked(p, m.Runtime.Now())
				m.reportUndeliverable(p.contact)
				m.announceGone(p.id)
			}
		}
	})
}

func (n *Node) announceGone(node uint64) {
	for _, m := range n.lanes {
		if m.gone != nil {
			m.loop.Post(func() { m.gone(node) })
		}
	}
}
