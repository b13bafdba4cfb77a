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
//  3. If it takes too long, the overlay is bypassed in both directions. That holds for a node that does not relay too,
//     since its peer may. Probes then go through the overlay, and the first that returns ends the bypass.
//  4. Echoes are also late under overload, when connections to all peers would make it worse. So there are only a few
//     bypasses for late echoes. But where nothing returns at all, the overlay is broken, and the node insists on one.
//     Any two nodes that can reach each other therefore do.
//  5. The last relay tells the sender if the receiver's machine refuses connections. The sender then tries for
//     itself, and so learns of a dead process nearly as soon as its neighbours do.
const (
	// bypassAfter is how long an echo may take before the overlay is bypassed. It is well below
	// suspectAfter, so that a dead relay does not make the peer suspect.
	bypassAfter = 300 * time.Millisecond
	// insistAfter is how much longer it takes until the overlay counts as broken.
	insistAfter = 700 * time.Millisecond
	probeEvery  = 500 * time.Millisecond
	// directFor is how long a peer is reached directly after a bypass or an Immediate message, and the overlay is trusted after a proof that it works.
	directFor = 2 * time.Second
	// No more than maxBypasses nodes are bypassed to for late echoes within bypassKeptFor.
	maxBypasses, bypassKeptFor = 16, 20 * time.Second
)

// A bypassSlot is taken by one node until some time.
type bypassSlot struct {
	node  uint64
	until time.Duration
}

// A relayedWay is what the control loop knows of the way to one node and back through the overlay.
type relayedWay struct {
	// lateFor is how long it has been overdue or bypassed. It is counted in ticks, which stop while the process does.
	lateFor time.Duration
	// No bypass begins before trustedUntil, because the way has just worked.
	trustedUntil time.Duration
	probedAt     time.Duration
}

// reviewDistant takes steps 2 to 4 for a trunk.
func (m *Mesh) reviewDistant(p *peer, now time.Duration) {
	if asked := p.askedAt.get(); asked != 0 && now-asked >= tick+p.extraTime() {
		m.awaitAsked(p, now)
	}
	isLate := p.overdue(now, bypassAfter) && p.needsPings(now)
	if !isLate && !p.bypassed.Load() && p.nearFor == 0 || m.isLink(p.id) {
		p.lateFor = 0
		setFlag(&p.bypassed, false)
		return
	}
	if p.nearFor > 0 { // Raft's frames are echoed, which would hide the loss of other lanes' labels.
		p.directUntil.advance(now + directFor/2)
		return
	}
	p.lateFor += tick
	switch {
	case p.bypassed.Load():
		m.probe(p, now)
	case p.isUnreached(now):
		m.bypass(p, now)
	case now >= p.crawlingUntil: // A node that crawls would be no quicker to answer directly, and has the least time for more packets.
		m.bypassIfFree(p, now)
	}
}

// isUnreached reports whether the overlay to p is broken, rather than slow.
func (p *peer) isUnreached(now time.Duration) bool {
	if now < p.crawlingUntil || now < p.trustedUntil {
		return p.lateFor > silentAfter
	}
	return p.lateFor > insistAfter+p.extraTime()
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

// bypassIfFree begins a bypass for a late echo, unless there have been too many.
func (m *Mesh) bypassIfFree(p *peer, now time.Duration) {
	slot := slices.IndexFunc(m.bypasses[:], func(s bypassSlot) bool { return s.node == p.id })
	if slot < 0 {
		slot = slices.IndexFunc(m.bypasses[:], func(s bypassSlot) bool { return now >= s.until })
	}
	if slot >= 0 && now >= p.trustedUntil && m.bypass(p, now) {
		m.bypasses[slot] = bypassSlot{p.id, now + bypassKeptFor}
	}
}

// bypass has p pinged, and reached directly for a while and until a probe returns. It reports whether that is new.
func (m *Mesh) bypass(p *peer, now time.Duration) bool {
	if m.isLink(p.id) || p.bypassed.Swap(true) {
		return false
	}
	p.directUntil.set(now + directFor)
	p.pings = true
	m.probe(p, now)
	return true
}

// The payloads of a pathProbe.
const probeOut, probeBack = "o", "b"

func (m *Mesh) probe(p *peer, now time.Duration) {
	if isWanted := p.needsPings(now) || !p.owesEcho(); isWanted && now-p.probedAt >= probeEvery+p.extraTime() {
		p.probedAt = now
		m.sendProbe(p.contact, probeOut)
	}
}

// sendProbe takes the way that labels would without a bypass. It keeps no contact active, so nobody probes a node for good.
func (m *Mesh) sendProbe(to *contact, payload string) {
	way := path{to.id}
	if m.usesRelays.Load() {
		if relayed := m.relayedPath(to, m.Runtime.Now()); relayed != nil {
			way = relayed
		}
	}
	m.putLabel(way, &label{kind: pathProbe, target: ToLane(0), payload: []byte(payload)})
}

func (m *Mesh) receiveProbe(from uint64, payload []byte, _ any) {
	p := m.trunkTo(from)
	if string(payload) == probeOut {
		m.sendProbe(p.contact, probeBack)
		return
	}
	if now := m.Runtime.Now(); p.bypassed.Swap(false) {
		p.lateFor = 0
		p.trustedUntil = now + directFor
		if p.overdue(now, bypassAfter) { // The direct connection is no better, and may be the one that is broken.
			p.directUntil.set(now)
		}
	}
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

// reportUndeliverable is step 5.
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
	if p.owesEcho() {
		p.trustedUntil = 0
		m.bypassIfFree(p, now)
	}
	if p.pings {
		m.activate(p)
		m.addToFlush(p)
	}
}
