package mesh

import (
	"encoding/binary"
	"slices"
	"time"
)

// Watching distant nodes.
//
// The problem: labels have no echoes, yet callers must know soon that a node is dead, and a node that the overlay does
// not reach must not be taken for dead.
//
// The invariant is that of peer.go: a node is suspect only while it owes an echo. A reply that is held for long causes only pings.
//
// The steps, which the control loop takes for all lanes:
//
//  1. A label that asks for something is noted, and any reply from its receiver clears the note. Under load that is all.
//  2. If a note is a tick older than the relays explain, the node is pinged: a bare header is relayed, and echoed in the same way.
//     The wait for that echo counts from the note.
//  3. If it takes too long, the overlay is bypassed for a while.
//  4. The last relay tells the sender if the receiver's machine refuses connections. The sender then tries for
//     itself, and so learns of a dead process nearly as soon as its neighbours do.
const (
	// bypassAfter is how long an echo may take before the overlay is bypassed. It is well below
	// suspectAfter, so that a dead relay does not make the peer suspect.
	bypassAfter = 300 * time.Millisecond
	// directFor is how long a peer is then reached directly.
	directFor = 2 * time.Second
	// No more than maxBypasses nodes are bypassed to within bypassKeptFor. Echoes are also late under overload,
	// when connections to all peers would make it worse.
	maxBypasses, bypassKeptFor = 16, 20 * time.Second
)

// A bypassSlot is taken by one node until some time.
type bypassSlot struct {
	node  uint64
	until time.Duration
}

// reviewDistant takes steps 2 and 3 for a trunk.
func (m *Mesh) reviewDistant(p *peer, now time.Duration) {
	if asked := p.askedAt.get(); asked != 0 && now-asked >= tick+p.extraTime() {
		m.awaitAsked(p, now)
	}
	// A node that crawls would be no quicker to answer directly, and has the least time for more packets.
	mayBypass := now >= max(p.crowdedUntil, p.crawlingUntil) && (p.lastAnsweredDirectly(now) || !p.overlayHasTurn(now))
	if m.usesRelays.Load() && p.overdue(now, bypassAfter) && p.needsPings(now) && mayBypass {
		m.bypass(p, now)
	}
}

// awaitAsked turns the note of step 1, if there is one, into a ping.
func (m *Mesh) awaitAsked(p *peer, now time.Duration) {
	if asked := time.Duration(p.askedAt.Swap(0)); asked != 0 && !p.owesEcho() {
		p.await(asked, now)
		p.pings = true
	}
}

// sendOrRelay sends p's frame. One that is only a header goes the way of labels, so that it tests that way.
func (m *Mesh) sendOrRelay(p *peer) {
	var way path
	if p.isTrunk && !p.hasMessages() {
		way = m.pathFor(p.contact)
	}
	if way == nil {
		m.sendFrame(p)
		return
	}
	h := m.headerFor(p, m.Runtime.Now(), false)
	m.payload = h.append(m.payload[:0])
	m.sendLabel(p.contact, way, label{kind: relayedHeader, target: ToLane(0), payload: m.payload})
}

func (m *Mesh) receiveRelayedHeader(from uint64, payload []byte, _ any) {
	if h, _, ok := parseHeader(payload); ok && h.from == from && h.to == m.Self {
		m.acceptHeader(m.trunkTo(from), &h, false)
	}
}

// overlayHasTurn reports whether p has lately been reached directly. The overlay then gets an equal
// turn, since it may be the direct connection that is broken.
func (p *peer) overlayHasTurn(now time.Duration) bool {
	until := p.directUntil.get()
	return until != 0 && now < until+directFor
}

// lastAnsweredDirectly reports whether the latest frame that p has echoed was sent directly, and
// those since then through the overlay. It is then the overlay that is broken.
func (p *peer) lastAnsweredDirectly(now time.Duration) bool {
	began := p.directUntil.get() - directFor
	ended := max(p.directUntil.get(), p.asksDirectUntil.get())
	return began <= p.echoed && p.echoed < ended && ended <= now
}

// bypass has p pinged and reached directly for a while, if a bypass is free.
func (m *Mesh) bypass(p *peer, now time.Duration) {
	slot := slices.IndexFunc(m.bypasses[:], func(s bypassSlot) bool { return s.node == p.id })
	if slot < 0 {
		slot = slices.IndexFunc(m.bypasses[:], func(s bypassSlot) bool { return now >= s.until })
	}
	if slot < 0 || m.isLink(p.id) {
		return
	}
	p.directUntil.set(now + directFor)
	p.pings = true
	m.bypasses[slot] = bypassSlot{p.id, now + bypassKeptFor}
}

// recentSenders are those whose latest labels this node has passed to their receiver. A busy sender may drop
// out, but soon sends another.
type recentSenders struct {
	nodes [8]uint64
	next  int
}

func (s *recentSenders) add(node uint64) {
	s.nodes[s.next] = node
	s.next = (s.next + 1) % len(s.nodes)
}

// reportUndeliverable is step 4.
func (m *Mesh) reportUndeliverable(receiver *contact) {
	t := &receiver.trunk
	t.mu.Lock()
	senders := t.senders.nodes
	t.senders = recentSenders{}
	t.mu.Unlock()
	report := label{kind: undeliverable, target: ToLane(0), payload: binary.AppendUvarint(nil, receiver.id)}
	for _, sender := range senders {
		if r := m.remote(sender); r != nil {
			m.sendLabel(r.contact, m.pathFor(r.contact), report)
		}
	}
}

// receiveUndeliverable does not take the relay's word, because a firewall may refuse only that one.
func (m *Mesh) receiveUndeliverable(_ uint64, payload []byte, _ any) {
	receiver, _ := binary.Uvarint(payload)
	if m.remote(receiver) == nil {
		return
	}
	p := m.trunkTo(receiver)
	now := m.Runtime.Now()
	m.awaitAsked(p, now)
	if p.owesEcho() && !p.overlayHasTurn(now) {
		m.bypass(p, now)
	}
	if p.pings {
		m.activate(p)
		m.addToFlush(p)
	}
}
