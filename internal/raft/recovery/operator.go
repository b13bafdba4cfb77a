package recovery

// A Cause is a reason for which a replica cannot go on by itself.
type Cause uint8

const (
	// NotWaiting is the cause for a replica that waits for nobody.
	NotWaiting Cause = iota
	// AwaitsFounding says that the group is new, and some of its members have yet to join it.
	AwaitsFounding
	// AwaitsAnswers says that some peers have not answered.
	AwaitsAnswers
	// TooManyLost says that this replica and some peers have all lost their disks.
	TooManyLost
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
	switch {
	case m.phase == Polling && m.durable.Disk < Founded:
		return Wait{AwaitsFounding, m.peersWhere(func(p peer) bool { return !p.answered || p.disk < m.durable.Disk })}
	case m.phase == Polling && len(m.peersWhere(func(p peer) bool { return p.answered && p.disk == Founding })) > 0:
		return Wait{AwaitsFounding, m.unheardPeers()}
	case m.phase == Polling:
		return Wait{AwaitsAnswers, m.unheardPeers()}
	case m.phase == Blocked:
		return Wait{TooManyLost, m.peersWithoutTestimony()}
	case m.phase == CatchingUp && len(m.peersWhere(func(p peer) bool { return !p.last.Before(m.Floor()) })) == 0:
		return m.waitForEntries()
	case m.releasing:
		return Wait{AwaitsRelease, []uint64{m.third(m.durable.Fenced).id}}
	default:
		return Wait{}
	}
}

// waitForEntries explains a floor that no peer's latest answer reaches. Unless some disk is known
// to be bad, the answers are merely older than the news of a commit, which is no cause for alarm.
func (m *Machine) waitForEntries() Wait {
	suspects := m.peersWhere(func(p peer) bool { return p.answered && p.disk != Founded })
	if len(suspects) == 0 {
		return Wait{AwaitsAnswers, m.peersWhere(func(p peer) bool { return !p.excused })}
	}
	return Wait{EntriesMissing, suspects}
}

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
	}
	m.Advance(log)
}
