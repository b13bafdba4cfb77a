// Package recovery decides when a replica whose disk may have forgotten something can take part
// in its Raft group again. It is a pure state machine, with no clock, file or network.
//
// # The problem
//
// Raft assumes that a disk never forgets. If A and B acknowledge a write while C is away, and
// B returns with an empty disk or with last night's backup, then B and C can elect a leader
// that lacks the write. An older copy looks sound from within. After a mere restart of the
// process, the log's high-water mark shows that the disk is the same. After a reboot nothing does.
//
// # The invariant
//
// A replica never votes for a log, its own included, that lacks a committed entry which the
// replica once acknowledged, and never votes twice in a term.
//
// # The steps
//
//		Polling ──→ CatchingUp ──→ Verified
//		   ↓ ↑                        ↑
//		 Blocked      (mark matches) ─┘
//
//	 1. The replica stays out of Raft and probes its peers for their terms and the ends of their
//	    logs. Whatever it promised before, it promised to one of them.
//	 2. When all have answered, it moves to a term above all of theirs. That voids the votes it has
//	    forgotten, and makes the next leader forget how much of the log it once had.
//	 3. The longest of their logs is its floor. It votes for no log that ends before the floor.
//	 4. When its own log has reached the floor, it is Verified.
//
// A peer's answer is a testimony only if that peer knows of no loss of its own. A replica that
// knows of a loss needs testimonies from enough peers to meet every quorum, or else it is Blocked
// until a disk is put back or an operator accepts the loss. Every answer is judged together
// with all the earlier ones, because a peer can lose its disk after it has answered.
//
// The floor may end in entries that were never committed, and that vanish with a peer's disk. So
// a replica keeps probing while there is no leader, and a later answer may lower the floor. It
// never does so below an entry that anyone has reported as committed, and a replica that knows
// of a loss lets only a Verified peer lower it.
//
// fence.go explains how a replica recovers while one of its peers has long been absent.
//
// # What cannot be done
//
// A copy that is restored during a reboot looks like a plain reboot to everyone. That is safe
// while it is the only bad disk. Together with a second bad disk it can lose a write, because
// the same answers could come from a group with one bad disk, which must go on unaided.
package recovery

import "fmt"

// maxPeers keeps a Machine a plain value, which a model checker can copy and compare.
const maxPeers = 2

// Config describes a replica as it starts.
type Config struct {
	// Peers are the group's other replicas.
	Peers   []uint64
	Durable Durable
	// Trusted says that the disk is known not to be an older copy, by the mark or by the operator's word.
	Trusted bool
	// Nonce must differ at each start.
	Nonce uint64
}

// A Machine is the recovery of one replica.
//
// After each call that changes it, the caller must store Durable and any term from TakeTerm.
// Both must be on disk before the caller sends a Report or lets Raft speak.
type Machine struct {
	phase   Phase
	durable Durable
	nonce   uint64

	peers     [maxPeers]peer
	peerCount int

	// highestTerm and committed are the greatest that any peer has reported.
	highestTerm uint64
	committed   Position
	// newTerm is the term that the caller has yet to move to, or zero.
	newTerm uint64
	// lossAccepted says that an operator has told the replica to make do with the answers at hand.
	lossAccepted bool

	// releasing says that the replica has asked to be freed of its fence, and releases counts
	// the times that it has been.
	releasing bool
	releases  uint64
}

type peer struct {
	id uint64

	// These come from its latest answer to a Recover probe.
	answered bool
	disk     Disk
	last     Position

	// testimony is the end of a log that held every committed entry which both this peer
	// and this replica acknowledged. It is valid if testified is set.
	testimony Position
	testified bool
	// fenced says that the other peer relies on a fence against this one, and excused that it
	// has also vouched for all that this one could tell.
	fenced, excused bool

	promise promise
}

// New returns the machine of a replica that has just started. The caller then calls Advance.
func New(config Config) Machine {
	if len(config.Peers) > maxPeers {
		panic(fmt.Sprintf("recovery: a group has %d replicas, and at most %d are supported", len(config.Peers)+1, maxPeers+1))
	}
	m := Machine{durable: config.Durable, nonce: config.Nonce, peerCount: len(config.Peers)}
	for i, id := range config.Peers {
		m.peers[i].id = id
	}
	if config.Trusted && config.Durable.Disk == Founded {
		m.phase = Verified
	}
	return m
}

// Phase says what the replica may do.
func (m *Machine) Phase() Phase { return m.phase }

// Durable returns what the caller must store.
func (m *Machine) Durable() Durable { return m.durable }

// TakeTerm returns, once, a term to which the replica must move with its vote in it spent.
// Otherwise it returns zero.
func (m *Machine) TakeTerm() uint64 {
	term := m.newTerm
	m.newTerm = 0
	return term
}

// MayRun reports whether the replica may take part in Raft.
func (m *Machine) MayRun() bool { return m.phase == CatchingUp || m.phase == Verified }

// MayStand reports whether the replica may stand for election.
func (m *Machine) MayStand() bool { return m.phase == Verified }

// MayVoteFor reports whether the replica may consider a candidate whose log ends at last.
func (m *Machine) MayVoteFor(last Position) bool {
	return m.phase == Verified || m.phase == CatchingUp && !last.Before(m.Floor())
}

// Floor returns how far a log must reach to hold all that the replica may have acknowledged.
func (m *Machine) Floor() Position {
	floor := m.committed
	for _, p := range m.allPeers() {
		floor = later(floor, p.testimony)
	}
	return floor
}

// OnLogLoss starts the recovery again, for a log that has turned out to lack entries. The
// caller must have stopped Raft, and must give a new nonce.
func (m *Machine) OnLogLoss(nonce uint64) {
	fresh := Machine{durable: Durable{Disk: Lost, Fenced: m.durable.Fenced}, nonce: nonce, peerCount: m.peerCount}
	for i, p := range m.allPeers() {
		fresh.peers[i].id = p.id
	}
	*m = fresh
}

// Probes returns the questions to send now. The caller sends them again at each tick.
func (m *Machine) Probes(hasLeader bool) []Probe {
	if m.phase == Verified || m.phase == CatchingUp && hasLeader {
		return nil
	}
	var probes []Probe
	for _, p := range m.allPeers() {
		probes = append(probes, Probe{To: p.id, Purpose: Recover, Nonce: m.nonce})
	}
	return probes
}

// OnProbe returns the answer to a peer's probe. The caller must sync its log, including any
// entries that Raft has sent and not yet stored, and then send the answer with Report.WithLog.
func (m *Machine) OnProbe(from uint64, purpose Purpose, nonce uint64, log Log, contacts Contacts) Report {
	p := m.peer(from)
	report := Report{Purpose: purpose, Nonce: nonce, Log: log, Disk: m.durable.Disk, Verified: m.phase == Verified}
	report.Log.Committed = later(log.Committed, m.committed)
	switch purpose {
	case Observe:
	case Recover:
		p.promise.vouch(&report)
	case RequestFence:
		report.Fences = m.grantFence(p, contacts)
	case ReleaseFence:
		p.promise.drop()
	}
	return report
}

// OnReport takes a peer's answer. log is the replica's own.
func (m *Machine) OnReport(from uint64, report Report, log Log) {
	p := m.peer(from)
	switch report.Purpose {
	case Observe:
	case Recover:
		if report.Nonce == m.nonce && m.phase != Verified {
			m.record(p, report)
			m.Advance(log)
		}
	case RequestFence:
		m.onFenceGranted(p, report)
	case ReleaseFence:
		m.onFenceReleased(p, report)
	}
}

func (m *Machine) record(p *peer, report Report) {
	p.answered = true
	p.disk = report.Disk
	p.last = report.Log.Last
	m.highestTerm = max(m.highestTerm, report.Log.Term)
	if !m.lossAccepted {
		m.committed = later(m.committed, report.Log.Committed)
	}
	if m.durable.Disk == Blank && report.Disk >= Founded {
		m.durable.Disk = Lost
	}
	m.recordFence(p, report)

	// A replica that knows of no loss of its own takes a peer's for the only one, and so needs nothing from that peer.
	lenient := m.durable.Disk != Lost || m.lossAccepted
	switch {
	case report.Disk < Founded:
	case !p.testified && (report.Disk == Founded || lenient):
		p.testified = true
		p.testimony = report.Log.Last
	case report.Log.Last.Before(p.testimony) && (report.Verified || lenient):
		p.testimony = report.Log.Last
	}
}

// Advance moves to the phase that the answers so far allow. log is the replica's own. The caller
// calls it at the start, and whenever the log may have grown.
func (m *Machine) Advance(log Log) {
	if m.phase == Polling || m.phase == Blocked {
		m.advanceFounding()
		m.enter(m.judge())
		if m.phase == CatchingUp {
			m.conclude(log)
		}
	}
	if m.phase == CatchingUp && !log.Last.Before(m.Floor()) {
		m.enter(Verified)
		m.durable.Disk = Founded
		m.forgetAnswers()
	}
}

func (m *Machine) advanceFounding() {
	if m.durable.Disk == Blank && m.allPeersReached(Blank) {
		m.durable.Disk = Founding
	}
	if m.durable.Disk == Founding && m.allPeersReached(Founding) {
		m.durable.Disk = Founded
	}
}

func (m *Machine) allPeersReached(disk Disk) bool {
	for _, p := range m.allPeers() {
		if !p.answered || p.disk < disk {
			return false
		}
	}
	return true
}

// judge says whether the answers so far let the replica run.
func (m *Machine) judge() Phase {
	switch {
	case m.lossAccepted:
		return CatchingUp
	case m.durable.Disk < Founded || len(m.unheardPeers()) > 0:
		return Polling
	case m.durable.Disk == Lost && 1+len(m.peersWithoutTestimony()) >= m.quorum():
		return Blocked
	default:
		return CatchingUp
	}
}

// conclude ends the replica's silence.
func (m *Machine) conclude(log Log) {
	// In a group that has never had a term, nobody has voted.
	if term := max(m.highestTerm, log.Term); term > 0 {
		m.newTerm = term + 1
	}
	m.settleFence()
}

func (m *Machine) forgetAnswers() {
	m.highestTerm = 0
	m.committed = Position{}
	m.lossAccepted = false
	for i := range m.allPeers() {
		m.peers[i] = peer{id: m.peers[i].id, promise: m.peers[i].promise}
	}
}

// enter changes the phase. Only OnLogLoss ever takes a replica out of Raft again.
func (m *Machine) enter(next Phase) {
	legal := next == Verified && m.phase == CatchingUp || next != Verified && !m.MayRun()
	if !legal {
		panic(fmt.Sprintf("recovery: going from %s to %s, with disk %s and floor %+v", m.phase, next, m.durable.Disk, m.Floor()))
	}
	m.phase = next
}

// unheardPeers returns those that have yet to answer as members of the founded group.
func (m *Machine) unheardPeers() []uint64 {
	return m.peersWhere(func(p peer) bool { return !p.excused && !p.testified && p.disk < Founded })
}

func (m *Machine) peersWithoutTestimony() []uint64 {
	return m.peersWhere(func(p peer) bool { return !p.excused && !p.testified })
}

func (m *Machine) quorum() int { return (m.peerCount+1)/2 + 1 }

func (m *Machine) allPeers() []peer { return m.peers[:m.peerCount] }

func (m *Machine) peersWhere(test func(peer) bool) []uint64 {
	var ids []uint64
	for _, p := range m.allPeers() {
		if test(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (m *Machine) peer(id uint64) *peer {
	for i, p := range m.allPeers() {
		if p.id == id {
			return &m.peers[i]
		}
	}
	panic(fmt.Sprintf("recovery: node %d is not among the peers %+v", id, m.allPeers()))
}
