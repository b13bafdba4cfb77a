package mesh

import (
	"slices"
	"time"
)

// What is not urgent leaves in rounds, a beat apart. A round to more than
// peersPerBeat peers makes the next beat longer, up to maxBeat.
const peersPerBeat, maxBeat = 7, 20 * time.Millisecond

type rounds struct {
	// lingering has the peers with messages that wait for the next round.
	lingering []*peer
	// The last round, the last that was prompted, and how many peers a round has been going to.
	lastRound, lastPrompt time.Duration
	breadth               float64
	roundPosted           bool
}

// BatchInterval is how long work should gather before packets are spent on it.
func (m *Mesh) BatchInterval() time.Duration {
	beat := m.Runtime.BatchInterval()
	return max(beat, min(time.Duration(float64(beat)*m.breadth/peersPerBeat), maxBeat))
}

// FlushHint says that now is a good time for a round. A leader's replies come all at once,
// once a beat, and a round that kept its own time would hold them for half a beat more.
func (m *Mesh) FlushHint() {
	if now := m.Runtime.Now(); now-m.lastPrompt >= m.BatchInterval()/2 {
		m.lastPrompt = now
		m.round()
	}
}

func (m *Mesh) joinRound(p *peer) {
	m.lingering = append(m.lingering, p)
	p.lingers = true
	m.awaitRound()
}

func (m *Mesh) awaitRound() {
	if m.roundPosted || len(m.lingering) == 0 {
		return
	}
	m.roundPosted = true
	m.Loop.After(m.untilRound(), func() {
		m.roundPosted = false
		if m.untilRound() <= 0 {
			m.round()
		}
		m.awaitRound()
	})
}

// untilRound allows a prompt that is expected to be a little late. What is relayed waits
// for two rounds, so there is then one more between the prompts.
func (m *Mesh) untilRound() time.Duration {
	now := m.Runtime.Now()
	beat := m.BatchInterval()
	if m.usesRelays {
		beat = beat * 3 / 5
	} else if m.lastRound == m.lastPrompt {
		beat += beat / 2
	}
	return m.lastRound + beat - now
}

func (m *Mesh) round() {
	if len(m.lingering) == 0 {
		return
	}
	m.lastRound = m.Runtime.Now()
	m.breadth += (float64(len(m.lingering)) - m.breadth) / 4
	m.sendByRelays()
	m.lingering = slices.DeleteFunc(m.lingering, func(p *peer) bool {
		// Raft's next packet to it will come soon enough.
		p.lingers = m.usesRelays && !p.carries && p.frame != nil && m.lastRound-p.urgentAt < m.BatchInterval()
		if !p.lingers {
			m.flushIfAny(p)
		}
		return !p.lingers
	})
}
