package recovery

// # A planned stop beside an absent peer
//
// A replica B that reboots needs an answer from C only because B and C may have formed a quorum
// without A. So if C does not answer when B is told to stop, B promises A not to form a quorum with C:
// it fences C off. From then on, whatever B acknowledges is on A too, and after a reboot A's answer is enough.
//
// The invariant is that while A holds B's promise, B passes no Raft message to or from C.
//
//  1. B offers the fence, and A asks for it. B stores it before it answers.
//  2. A keeps the promise in memory only, so that no older copy of A's disk can bring it back.
//  3. If B recovers, A tells it of the promise, since B's disk may be from before it.
//  4. As soon as B runs again, it asks A to drop the promise. Only then does it lift the fence.
//
// A's requests carry a challenge, which A changes in steps 3 and 4. So a grant that was delayed
// in the network cannot give A a promise that B no longer keeps.
//
// The promise also lets B run on another machine under an incarnation that only A knows. The disk that it leaves behind
// still matches its mark, but has the fence. So a replica with a fence is no witness, and only a holder that has
// recovered, and so knows B's latest incarnation, can release it.
//
// The price is that B needs A to be up for a moment, with its disk, before it can form a quorum with C.
// No protocol among the three can avoid that; see journal/bugs/2027-01-02-fence-blocks-majority.md.

// Absent tells whether a peer is to be fenced off, if the other one asks for that.
type Absent func(peer uint64) bool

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

// AttestedIndex returns how far the replica's log must reach to attest to the promises that it holds.
func (m *Machine) AttestedIndex() (index uint64) {
	for _, p := range m.allPeers() {
		index = max(index, p.promise.log.Last.Index)
	}
	return index
}

// Fences reports whether Raft's messages to and from a peer must be dropped.
func (m *Machine) Fences(peer uint64) bool { return m.durable.Fenced == peer }

// SeekRelease has a replica that runs ask to be freed of its fence, if it has one. The caller sends the question again at each tick.
func (m *Machine) SeekRelease() []Probe {
	if m.durable.Fenced == 0 || !m.MayRun() {
		return nil
	}
	m.releasing = true
	return []Probe{{To: m.third(m.durable.Fenced).id, Purpose: ReleaseFence, Nonce: m.nonce + m.releases, Own: m.durable.Own}}
}

// FenceRequest returns the question that asks a peer for its fence.
func (m *Machine) FenceRequest(peer uint64) Probe {
	return Probe{To: peer, Purpose: RequestFence, Nonce: m.nonce + m.peer(peer).promise.challenge, Own: m.durable.Own}
}

func (m *Machine) grantFence(to *peer, absent Absent) bool {
	if m.peerCount != maxPeers || m.phase != Verified || m.releasing {
		return false
	}
	third := m.third(to.id).id
	if m.durable.Fenced == 0 && absent(third) {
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
	if m.releasing && !report.HoldsFence && !m.Fences(by.id) && report.Nonce == m.nonce+m.releases {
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
