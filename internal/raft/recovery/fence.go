package recovery

// # Recovering beside an absent peer
//
// A replica B that reboots needs an answer from C only because B and C may have formed a quorum
// without A. If C is dead, B would wait for ever. So when C has long been absent, B promises A
// not to form a quorum with C: it fences C off. From then on, whatever B acknowledges is on A
// too, and after a reboot A's answer is enough.
//
// The invariant is that while A holds B's promise, B passes no Raft message to or from C.
//
//  1. A asks B for the fence. B grants it if C is absent for B as well, and stores that first.
//  2. A keeps the promise in memory only, so that no older copy of A's disk can bring it back.
//  3. If B recovers, A tells it of the promise, since B's disk may be from before it.
//  4. When B hears from C again, it asks A to drop the promise. Only then does it lift the fence.
//
// A's requests carry a challenge, which A changes in steps 3 and 4. So a grant that was delayed
// in the network cannot give A a promise that B no longer keeps.
//
// The price is that a long-absent C needs A to be up for a moment before it can form a quorum with B.
// No protocol among the three can avoid that: A cannot tell a B that has only rebooted from one that
// has meanwhile worked with C and then been restored from a copy.
//
// # A planned stop
//
// The mark may not outlive a stop, as when a pod is replaced. So if C does not answer when B is told to stop, B offers
// the fence, and A asks for it. Once B is back and Verified, it asks for its release without waiting for C.

// Contact says how lately a peer has been heard from.
type Contact uint8

const (
	// Quiet is any silence that is too short to count as absence.
	Quiet Contact = iota
	// InTouch says that the peer has just been heard from.
	InTouch
	// Absent says that the peer has been silent for long enough to be fenced off.
	Absent
)

// Contacts tells how lately each peer has been heard from.
type Contacts func(peer uint64) Contact

// A promise is a peer's fence, as the replica that relies on it knows it.
type promise struct {
	held bool
	// log is how far the peer had got when it made the promise.
	log Log
	// challenge is added to the nonce of a request for the fence.
	challenge uint64
}

func (p *promise) drop() { *p = promise{challenge: p.challenge + 1} }

// attest tells a recovering peer of its promise.
func (p *promise) attest(report *Report) {
	p.challenge++
	p.describe(report)
}

func (p *promise) describe(report *Report) {
	if !p.held {
		return
	}
	report.HoldsFence = true
	report.Attests = !report.Log.Last.Before(p.log.Last)
	report.Log.Term = max(report.Log.Term, p.log.Term)
}

// Fences reports whether Raft's messages to and from a peer must be dropped.
func (m *Machine) Fences(peer uint64) bool { return m.durable.Fenced == peer }

// FenceProbes returns the questions about fences to send now. The caller sends them again at each tick.
func (m *Machine) FenceProbes(contacts Contacts) []Probe {
	if m.peerCount != maxPeers || !m.MayRun() {
		return nil
	}
	var probes []Probe
	for _, p := range m.allPeers() {
		third := m.third(p.id).id
		if m.Fences(third) && contacts(third) == InTouch {
			m.releasing = true
		}
		switch {
		case m.Fences(third) && m.releasing:
			probes = append(probes, Probe{To: p.id, Purpose: ReleaseFence, Nonce: m.nonce + m.releases, Own: m.durable.Own})
		case m.phase == Verified && !p.promise.held && (m.Fences(third) || contacts(third) == Absent):
			probes = append(probes, m.FenceRequest(p.id))
		}
	}
	return probes
}

// FenceRequest returns the question that asks a peer for its fence.
func (m *Machine) FenceRequest(peer uint64) Probe {
	return Probe{To: peer, Purpose: RequestFence, Nonce: m.nonce + m.peer(peer).promise.challenge, Own: m.durable.Own}
}

// SeekRelease has the replica ask to be freed of its fence, if it has one, although the third replica is still away.
func (m *Machine) SeekRelease() { m.releasing = m.durable.Fenced != 0 }

func (m *Machine) grantFence(to *peer, contacts Contacts) bool {
	if m.peerCount != maxPeers || m.phase != Verified || m.releasing {
		return false
	}
	third := m.third(to.id).id
	if m.durable.Fenced == 0 && contacts(third) == Absent {
		m.durable.Fenced = third
	}
	return m.Fences(third)
}

func (m *Machine) onFenceGranted(by *peer, report Report) {
	if report.Fences && m.phase == Verified && report.Nonce == m.nonce+by.promise.challenge {
		by.promise.held = true
		by.promise.log = Log{Term: report.Log.Term, Last: report.Log.Last}
	}
}

func (m *Machine) onFenceReleased(by *peer, report Report) {
	if m.releasing && !m.Fences(by.id) && report.Nonce == m.nonce+m.releases {
		m.liftFence()
	}
}

func (m *Machine) liftFence() {
	m.durable.Fenced = 0
	m.releasing = false
	m.releases++
}

// recordFence notes what an answer says about a promise that this replica made before it started.
func (m *Machine) recordFence(from *peer, report Report) {
	if !report.HoldsFence || m.MayRun() || m.peerCount != maxPeers {
		return
	}
	third := m.third(from.id)
	third.fenced = true
	third.excused = third.excused || report.Attests
}

// settleFence keeps exactly the fence that a peer relies on, whatever the disk said.
func (m *Machine) settleFence() {
	m.durable.Fenced = 0
	for _, p := range m.allPeers() {
		if p.fenced {
			m.durable.Fenced = p.id
		}
	}
}

// third returns the peer that is not the given one.
func (m *Machine) third(id uint64) *peer {
	if m.peers[0].id == id {
		return &m.peers[1]
	}
	return &m.peers[0]
}
