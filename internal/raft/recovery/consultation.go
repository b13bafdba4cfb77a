package recovery

// This is a replica's part in recovering with one peer and the arbiter; see arbiter.go.
//
//  1. The first answers of the two show the latest incarnation under which the replica has run. It claims the next.
//  2. The peer testifies again, once it has stored that.
//  3. Then the arbiter does. Its answer counts unless it shows that the peer has recovered meanwhile, and so may have forgotten the claim.

type consultation struct {
	// claim is the incarnation that voids the replica's earlier promises, or zero. No testimony from before it counts.
	claim Incarnation
	// excused is the peer in whose place the arbiter has testified, or zero.
	excused uint64
}

// A Question is a replica's to its arbiter.
type Question struct {
	Nonce        uint64
	Incarnations Incarnations
	// Beside is the peer that has testified.
	Beside uint64
}

// Incarnations returns the latest that the replica knows.
func (m *Machine) Incarnations() (all Incarnations) {
	all[m.rank(m.self)] = m.durable.Own
	all[ArbitersRank] = m.durable.Arbiter
	for i, p := range m.allPeers() {
		all[m.rank(p.id)] = m.durable.Peers[i]
	}
	return all
}

// HearOfArbiter notes an incarnation of the arbiter, such as the one that a poll names.
func (m *Machine) HearOfArbiter(latest Incarnation) {
	m.durable.Arbiter = max(m.durable.Arbiter, latest)
}

// HearOf notes the incarnations of the other parties that the arbiter knows. It returns the arbiter's of this replica, and reports whether
// that supersedes the replica's own. If it is running, the caller must then call OnSuperseded.
func (m *Machine) HearOf(all Incarnations) (latest Incarnation, superseded bool) {
	m.HearOfArbiter(all[ArbitersRank])
	for _, p := range m.allPeers() {
		m.Admits(p.id, all[m.rank(p.id)])
	}
	latest = all[m.rank(m.self)]
	return latest, m.Superseded(Report{Yours: latest})
}

func (m *Machine) rank(id uint64) (rank int) {
	for _, other := range [...]uint64{m.self, m.peers[0].id, m.peers[1].id} {
		if other < id {
			rank++
		}
	}
	return rank
}

// Testify answers an arbiter that has started. The caller must sync its log first, as for a probe.
func (m *Machine) Testify(log Log) Testimony {
	note := Note{Term: log.Term, Committed: log.Committed, Incarnations: m.Incarnations()}
	return Testimony{Note: note, Floor: later(log.Last, later(m.Floor(), m.formerFloor)), Witness: m.isWitness()}
}

// Question returns what to ask the arbiter now, if anything. Like a probe, it may be sent only once Durable is stored.
func (m *Machine) Question(hasLeader bool) (q Question, ask bool) {
	testified := m.peersWhere(func(p peer) bool { return p.testified })
	// The arbiter's floor may end in entries that are never committed, so a replica goes on asking as it does its peers.
	waits := !m.MayRun() || m.phase == CatchingUp && !hasLeader && m.consultation.excused != 0 && len(testified) == 1
	if !waits || m.proven || len(testified) == 0 {
		return Question{}, false
	}
	return Question{Nonce: m.nonce, Incarnations: m.Incarnations(), Beside: testified[0]}, true
}

// OnTestimony takes the arbiter's answer. log is the replica's own.
func (m *Machine) OnTestimony(q Question, t Testimony, log Log) {
	if latest, superseded := m.HearOf(t.Note.Incarnations); superseded {
		m.OnSuperseded(m.nonce, latest)
	}
	current, asks := m.Question(false)
	if !asks || q != current || !t.Witness && (!t.Intact || m.durable.Disk == Lost) {
		return
	}
	absent := m.third(q.Beside)
	if m.MayRun() {
		if t.Floor.Before(absent.testimony) {
			absent.testimony = t.Floor
		}
		m.Advance(log)
		return
	}
	latest := max(m.durable.Own, t.Note.Incarnations[m.rank(m.self)], m.peers[0].knows, m.peers[1].knows)
	if m.consultation.claim == 0 || latest != m.consultation.claim {
		m.claim(latest.next(m.mark))
		return
	}
	m.highestTerm = max(m.highestTerm, t.Note.Term)
	m.committed = later(m.committed, t.Note.Committed)
	absent.testimony = t.Floor
	absent.excused = true
	m.consultation.excused = absent.id
	m.Advance(log)
	if !m.MayRun() {
		absent.testimony = Position{}
		absent.excused = false
		m.consultation.excused = 0
	}
}

func (m *Machine) claim(next Incarnation) {
	m.durable.Own = next
	m.consultation.claim = next
	for i := range m.allPeers() {
		m.peers[i].testified = false
		m.peers[i].testimony = Position{}
		m.peers[i].disk = Blank
	}
	m.enter(Polling)
}

// awaitsExcusedPeer reports whether the arbiter knows of entries that only the absent peer can have.
func (m *Machine) awaitsExcusedPeer() bool {
	id := m.consultation.excused
	return id != 0 && !m.peer(id).answered && m.third(id).last.Before(m.Floor())
}

// FloorIsOutOfReach reports whether the floor ends in entries that only an absent peer has, and that nobody has reported as committed.
// The other peer and the arbiter can tell whether they were, but only to a new incarnation. So the caller may begin the recovery again, as at a restart.
//
// A replica that knows of a loss must remain a witness, and none may forget evidence against the logs at hand.
func (m *Machine) FloorIsOutOfReach(log Log, absent Absent) bool {
	holders := m.AbsentHolders(log, absent)
	if m.phase != CatchingUp || m.durable.Disk != Founded || m.lossAccepted || len(holders) != 1 {
		return false
	}
	other := m.third(holders[0])
	return !absent(other.id) && other.disk == Founded && !m.discredits(other.last, log) && log.Last.Index >= m.common
}
