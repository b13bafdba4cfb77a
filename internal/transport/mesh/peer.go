package mesh

import "time"

const (
	// suspectAfter allows for a tick before the peer acknowledges, and for a busy core.
	suspectAfter = 600 * time.Millisecond
	// A suspect is pinged for as long as somebody keeps asking after it.
	pingEvery, pingFor = 250 * time.Millisecond, 10 * time.Second
	// staleAfter is how late an overtaken frame may be. A trickle of old heartbeats
	// would keep followers from replacing a dead leader.
	staleAfter = 500 * time.Millisecond
)

type peer struct {
	id uint64

	frame             []byte
	lastFlush         time.Duration
	isUrgent, lingers bool
	// carries says that the frame holds frames of others, and so must not be relayed itself.
	carries               bool
	urgentAt, directUntil time.Duration

	// Its latest frame, to be echoed.
	boot          uint64
	sent, heardAt time.Duration
	owedEcho      bool
	// The gaps that we have seen in its frames and it in ours, and when the last came to light.
	gaps, itsGaps uint64
	lossAt        time.Duration

	// The latest of our frames that needs an echo, the latest that got one, and
	// since when we have waited without the second moving.
	asked, echoed, waitingSince time.Duration
	wantedAt                    time.Duration
	// echoedBy is the boot that sent that echo.
	echoedBy uint64

	clock clock
}

// peer returns nil for a node without an address, so that ids from the network
// cannot take up memory. One that has just joined is soon known, and asks again.
func (m *Mesh) peer(id uint64) *peer {
	p := m.peers[id]
	if p == nil && m.Address(id) != "" {
		p = &peer{id: id}
		m.peers[id] = p
		m.all = append(m.all, p)
	}
	return p
}

// hear learns what a frame's header says of its sender, and reports whether the
// frame is fresh enough to be read.
func (m *Mesh) hear(p *peer, h *header, now time.Duration) bool {
	if h.boot == p.boot && h.sent <= p.sent {
		return now-p.heardAt+p.sent-h.sent <= staleAfter
	}
	// The run that has heard from us last is the one alive. Late heartbeats of an earlier
	// one would keep followers from replacing it. A new run that has only heard something
	// old is sent something new.
	if h.boot != p.echoedBy && h.echoBoot == m.Boot && h.echo <= p.echoed {
		p.owedEcho = true
		return false
	}
	p.noteLoss(h, now)
	p.boot = h.boot
	p.sent = h.sent
	p.heardAt = now
	if h.echoBoot == m.Boot && h.echo <= p.lastFlush {
		p.clock.sample(h.wall, h.echo+h.held, now)
		if h.echo > p.echoed {
			p.echoed = h.echo
			p.echoedBy = h.boot
			p.waitingSince = now
		}
	}
	return true
}

// Suspect reports whether a node has lately failed to acknowledge what it was
// sent. It may be dead, paused or cut off in either direction.
func (m *Mesh) Suspect(node uint64) bool {
	p := m.peers[node]
	if p == nil {
		return false
	}
	p.wantedAt = m.Runtime.Now()
	return p.suspect(p.wantedAt)
}

// Silence returns how long nothing has been heard from a node, or how long the mesh has run if that is shorter.
func (m *Mesh) Silence(node uint64) time.Duration {
	since := m.startedAt
	if p := m.peers[node]; p != nil {
		since = max(since, p.heardAt)
	}
	return m.Runtime.Now() - since
}

// EverHeard reports whether any frame has come from a node.
func (m *Mesh) EverHeard(node uint64) bool {
	p := m.peers[node]
	return p != nil && p.heardAt != 0
}

// LostSince reports whether it came to light after some time that a node had restarted,
// or that a frame to or from it was missing. Either can be over too soon for suspicion.
func (m *Mesh) LostSince(node uint64, t time.Duration) bool {
	p := m.peers[node]
	return p != nil && p.lossAt > t
}

// noteLoss compares a peer's newest frame with the one before.
func (p *peer) noteLoss(h *header, now time.Duration) {
	if h.previous > p.sent {
		p.gaps++
	}
	missing := h.previous > p.sent || h.gaps != p.itsGaps
	if missing {
		p.directUntil = now + directFor // It may be a relay that cannot reach one of the two.
	}
	if missing || h.boot != p.boot {
		p.itsGaps = h.gaps
		p.lossAt = now
	}
}

func (p *peer) suspect(now time.Duration) bool {
	return p.asked > p.echoed && now-p.waitingSince > suspectAfter
}
