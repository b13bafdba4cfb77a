package mesh

import "time"

// A node that has something for very many peers in each flush sends those frames through a few
// relays, inside its frames to them. A relay passes them on unchanged, so the two ends notice a
// loss or a dead peer just as they would on a direct link. After a loss they use the direct link
// for a while.
const (
	// A frame larger than largestRelayed is worth a packet of its own.
	largestRelayed = 32 << 10
	// relayTimeout is how long an echo may take before the direct link is used. It is well below
	// suspectAfter, so that a dead relay does not make the peer suspect.
	relayTimeout = 300 * time.Millisecond
	// directFor is how long a peer is then reached directly. Frames may overtake each other when
	// their route changes, so it should not change often.
	directFor = 2 * time.Second
)

type relaying struct {
	usesRelays bool
	passedOn   uint64
}

// Relayed counts the frames that this node has passed on for others.
func (m *Mesh) Relayed() uint64 { return m.passedOn }

// sendByRelays moves the frames that await the flush into the frames for their relays.
func (m *Mesh) sendByRelays() {
	m.usesRelays = m.peersPerFlush >= m.RelayFrom || m.usesRelays && m.peersPerFlush >= m.RelayFrom*2/3
	if !m.usesRelays {
		return
	}
	now := m.Runtime.Now()
	for _, p := range m.batched {
		if relay := m.relayFor(p, now); relay != nil {
			m.enclose(relay, m.finishFrame(p))
		}
	}
}

func (m *Mesh) relayFor(p *peer, now time.Duration) *peer {
	if p.awaited > p.echoed && now-p.waitingSince > relayTimeout || len(p.frame) > largestRelayed {
		p.directUntil = now + directFor
	}
	if p.frame == nil || p.carriesRelayed || now < p.directUntil {
		return nil
	}
	if relay := m.peer(m.Relay(p.id)); relay != nil && relay != p && !m.Suspect(relay.id) {
		return relay
	}
	return nil
}

func (m *Mesh) receiveRelayed(from uint64, frame []byte) {
	h, ok := parseHeader(frame)
	if ok && h.to == m.Self {
		m.receive(frame, false)
		return
	}
	// A frame passes through one relay at most, even if the nodes disagree about the routes.
	p := m.peer(h.to)
	if p == nil || h.from != from {
		return
	}
	m.passedOn++
	m.enclose(p, frame)
}

// enclose puts a whole frame inside the next one to p.
func (m *Mesh) enclose(p *peer, frame []byte) {
	p.carriesRelayed = true
	m.SendBytes(p.id, relayed, Batched, func(outer []byte) []byte { return append(outer, frame...) })
}
