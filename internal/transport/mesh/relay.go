package mesh

import "time"

// A node that has something for very many peers in each round sends those frames by way of
// a few, inside its frames to them. A relay passes them on as they are, so the two ends
// notice a loss, or a dead peer, just as they would on a link of their own. They then use
// one for a while.
const (
	// A frame larger than this is worth its packet.
	largestRelayed = 32 << 10
	// relayPatience is how long an echo may take, and is well below suspectAfter.
	relayPatience = 300 * time.Millisecond
	// directFor keeps a peer's frames from changing their way often, since they may then pass each other.
	directFor = 2 * time.Second
)

type relaying struct {
	usesRelays bool
	passedOn   uint64
}

// Relayed counts the frames that this node has passed on for others.
func (m *Mesh) Relayed() uint64 { return m.passedOn }

// sendByRelays empties the frames of the lingering peers into those of their relays.
func (m *Mesh) sendByRelays() {
	m.usesRelays = m.breadth >= m.RelayFrom || m.usesRelays && m.breadth >= m.RelayFrom*2/3
	if !m.usesRelays {
		return
	}
	now := m.Runtime.Now()
	for _, p := range m.lingering {
		if relay := m.relayFor(p, now); relay != nil {
			m.enclose(relay, m.seal(p))
		}
	}
}

func (m *Mesh) relayFor(p *peer, now time.Duration) *peer {
	if p.asked > p.echoed && now-p.waitingSince > relayPatience || len(p.frame) > largestRelayed {
		p.directUntil = now + directFor
	}
	if p.frame == nil || p.carries || now < p.directUntil {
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
	// A frame has one relay at most, whatever the nodes believe of each other.
	p := m.peer(h.to)
	if p == nil || h.from != from {
		return
	}
	m.passedOn++
	m.enclose(p, frame)
}

// enclose puts a whole frame inside the next one to p.
func (m *Mesh) enclose(p *peer, frame []byte) {
	p.carries = true
	m.SendBytes(p.id, relayed, Batched, func(outer []byte) []byte { return append(outer, frame...) })
}
