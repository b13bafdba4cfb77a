package recovery

import "slices"

// A Cause is a reason for which a replica cannot go on by itself.
type Cause uint8

const (
	// NotWaiting is the cause for a replica that waits for nobody.
	NotWaiting Cause = iota
	// AwaitsFounding says that the group is new, and some of its members have yet to join it.
	AwaitsFounding
	// AwaitsProof says that all the replicas are blank, and have yet to be told whether the group is new.
	AwaitsProof
	// AwaitsAnswers says that some peers have not answered.
	AwaitsAnswers
	// TooManyLost says that this replica and some peers have all lost their disks.
	TooManyLost
	// NoWitness says that one disk has lost something, and that another cannot be told from an older copy.
	NoWitness
	// TooManyMoved says that this replica and some peers have all come to other machines at once.
	TooManyMoved
	// EntriesMissing says that no replica now has entries that one was known to have.
	EntriesMissing
	// AwaitsRelease says that a peer has returned, and the holder of the fence against it does not answer.
	AwaitsRelease
)

// A Wait says why a replica cannot go on, and because of which peers.
type Wait struct {
	Cause Cause
	Peers []uint64
}

// Wait explains the replica's state to an operator. It speaks of a group that has no leader.
func (m *Machine) Wait() Wait {
	lost := m.peersWhere(func(p peer) bool { return !p.excused && !p.testified && p.disk == Lost })
	moved := m.peersWhere(func(p peer) bool { return !p.excused && !p.testified && p.moved })
	silent := m.peersWhere(func(p peer) bool { return !p.excused && !p.answered })
	switch {
	case m.phase == Polling && m.durable.Disk == Blank && m.awaitsProof && len(silent) == 0:
		return Wait{Cause: AwaitsProof}
	case m.phase == Polling && m.durable.Disk < Founded:
		return Wait{AwaitsFounding, m.peersWhere(func(p peer) bool { return !p.answered || p.disk < Founding && m.durable.Disk == Founding })}
	case m.phase == Polling && len(m.peersWhere(func(p peer) bool { return p.answered && p.disk == Founding })) > 0:
		return Wait{AwaitsFounding, m.unheardPeers()}
	case m.phase == Polling && len(silent) > 0:
		// A peer that only has to answer again is not worth naming beside one that never has.
		return Wait{AwaitsAnswers, silent}
	case m.phase == Polling && len(m.unheardPeers()) > 0:
		return Wait{AwaitsAnswers, m.unheardPeers()}
	case m.phase == Polling:
		return Wait{AwaitsAnswers, m.uninformedPeers()}
	case m.phase == Blocked && m.durable.Disk == Lost && (len(lost) > 0 || m.peerCount == 0):
		return Wait{TooManyLost, lost}
	case m.phase == Blocked && m.durable.Moved && m.durable.Disk == Founded && len(moved) > 0:
		return Wait{TooManyMoved, moved}
	case m.phase == Blocked:
		return Wait{NoWitness, m.peersWithoutTestimony()}
	case m.phase == CatchingUp && m.awaitsExcusedPeer():
		return Wait{AwaitsAnswers, []uint64{m.consultation.excused}}
	case m.phase == CatchingUp && len(m.peersWhere(func(p peer) bool { return !p.last.Before(m.Floor()) })) == 0:
		return m.waitForEntries()
	case m.releasing:
		return Wait{AwaitsRelease, []uint64{m.third(m.durable.Fenced).id}}
	default:
		return Wait{}
	}
}

// waitForEntries explains a floor that no peer's latest answer reaches. There is no cause for alarm if an answer
// is merely older than the news of a commit, and that must be so if all the peers are Verified.
func (m *Machine) waitForEntries() Wait {
	suspects := m.peersWhere(func(p peer) bool { return p.answered && (p.disk != Founded || p.recovering) })
	outdated := m.peersWhere(func(p peer) bool { return !p.excused && p.outdated })
	switch {
	case len(suspects) == 0:
		return Wait{AwaitsAnswers, m.peersWhere(func(p peer) bool { return !p.excused })}
	case len(outdated) > 0:
		return Wait{AwaitsAnswers, outdated}
	default:
		return Wait{EntriesMissing, suspects}
	}
}

// noteAnswer keeps what waitForEntries needs of an answer that has just been recorded.
func (m *Machine) noteAnswer(from *peer, report Report, formerFloor Position) {
	for i := range m.allPeers() {
		m.peers[i].outdated = m.peers[i].outdated || formerFloor.Before(m.Floor())
	}
	from.outdated = false
	from.recovering = !report.Witness || report.Log.Last.Before(report.Floor)
}

// PeerLog returns the end of a peer's log, according to its latest answer in this recovery.
func (m *Machine) PeerLog(id uint64) Position { return m.peer(id).last }

// AbsentHolders returns the peers that have answered with entries which the replica would wait for, and that have since
// gone out of reach. It returns none if those entries are also at hand. log is the replica's own.
//
// An order to accept a loss keeps what such a peer has reported, so the group could elect no leader until it is back.
func (m *Machine) AbsentHolders(log Log, absent func(peer uint64) bool) []uint64 {
	atHand := log.Last
	holders := m.peersWhere(func(p peer) bool { return log.Last.Before(p.last) && absent(p.id) })
	for _, p := range m.allPeers() {
		if !slices.Contains(holders, p.id) {
			atHand = later(atHand, p.last)
		}
	}
	if m.MayRun() && !atHand.Before(m.Floor()) {
		return nil
	}
	return slices.DeleteFunc(holders, func(id uint64) bool { return !atHand.Before(m.PeerLog(id)) })
}

// GiveUpLog is an operator's word that a peer's log is gone, whatever it has reported. The caller then calls AcceptLoss.
func (m *Machine) GiveUpLog(id uint64) { m.peer(id).last = Position{} }

// AcceptLoss is an operator's order to stop waiting. The replica makes do with the logs
// that its peers have now, and writes that are in none of them are lost.
func (m *Machine) AcceptLoss(log Log) {
	if m.releasing {
		m.liftFence()
	}
	if m.phase == Verified {
		return
	}
	m.lossAccepted = true
	m.committed = Position{}
	for i, p := range m.allPeers() {
		m.peers[i].testimony = p.last
		m.peers[i].question.waived = p.question.asked
	}
	m.Advance(log)
}

// A question is a peer's latest Recover probe. If the peer was asking already when an operator had this replica
// accept a loss, then it has acknowledged nothing since, and so the order covers its doubts too.
type question struct {
	asked, waived bool
	nonce         uint64
}

// ask notes a probe, and reports whether an operator's order covers it.
func (q *question) ask(nonce uint64) (waived bool) {
	*q = question{asked: true, waived: q.waived && q.nonce == nonce, nonce: nonce}
	return q.waived
}
