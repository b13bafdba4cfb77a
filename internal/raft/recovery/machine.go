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
// Only a witness knows how much it has acknowledged: a replica that is Verified, or has its floor. A
// replica that knows of a loss takes testimony from witnesses alone. One that has rebooted takes it
// from witnesses, and from others that have rebooted and know of no loss. A replica needs testimony
// from all its peers, or else it is Blocked until a disk is put back or an operator accepts the loss.
// Every answer is judged together with all the earlier ones, because a peer can lose its disk after it
// has answered.
//
// The floor may end in entries that were never committed, and that vanish with a peer's disk. So
// a replica keeps probing while there is no leader, and a later testimony may lower the floor. It
// never does so below an entry that anyone has reported as committed.
//
// fence.go and arbiter.go explain two ways in which a replica recovers while one of its peers is absent, and
// incarnation.go how it learns that its node has run on another machine.
//
// # What cannot be done
//
// A whole machine that is restored, with the log's external commit records, looks like one that has rebooted, and replicas
// that have all lost power must go on unaided. So two machines that are restored at once can lose a write, unless some
// replica knows of a committed entry that both lack, or of one that either has had and now lacks.
package recovery

import "fmt"

// maxPeers keeps a Machine a plain value, which a model checker can copy and compare.
const maxPeers = 2

// Config describes a replica as it starts.
type Config struct {
	// Peers are the group's other replicas.
	Peers   []uint64
	Durable Durable
	// Self is the replica's own id. It is needed only in a group that has an arbiter.
	Self uint64
	// Trusted says that the disk is known not to be an older copy, by the mark or by the operator's word.
	Trusted bool
	// HasFloor says that the mark shows the replica to have been CatchingUp on this disk, towards Floor.
	HasFloor bool
	Floor    Position
	// AwaitsProof says that OnProof is going to tell whether the group is new.
	AwaitsProof bool
	// Mark is the id of the high-water mark, which differs between machines and after a reboot. It is not zero.
	Mark uint32
	// Nonce must differ at each start.
	Nonce uint64
}

// A Machine is the recovery of one replica.
//
// After each call that changes it, the caller must store Durable and any term from TakeTerm.
// Both must be on disk before the caller sends a Probe or a Report, or lets Raft speak.
type Machine struct {
	phase   Phase
	durable Durable
	nonce   uint64
	mark    uint32
	// proven says that the disk is known to hold all that the replica has ever acknowledged.
	proven bool
	// hadFloor says that the replica was CatchingUp towards formerFloor before it restarted, and has not run since.
	// It asks its peers anew, but stays a witness meanwhile.
	hadFloor    bool
	formerFloor Position
	// awaitsProof says that the replica has yet to be told whether its group is new.
	awaitsProof bool

	peers     [maxPeers]peer
	peerCount int
	self      uint64

	consultation consultation

	// highestTerm, committed and common are the greatest that any peer has reported.
	highestTerm uint64
	committed   Position
	common      uint64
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
	moved    bool
	last     Position
	witness  bool
	// knows is the latest incarnation of this replica that the peer has stored.
	knows Incarnation
	// recovering says that the peer was not Verified, and outdated that the floor has risen since it answered.
	// Both serve only to explain a wait.
	recovering, outdated bool

	// testimony is the end of a log that held every committed entry which both this peer
	// and this replica acknowledged. It is valid if testified is set.
	testimony Position
	testified bool
	// unproven says that the testimony holds only if the peer's disk is no older copy.
	unproven bool
	// fenced says that the other peer relies on a fence against this one, and excused that it
	// has also vouched for all that this one could tell.
	fenced, excused bool

	// waived says that the other peer has accepted the loss of whatever this one may have forgotten.
	waived bool

	promise  promise
	question question
}

// New returns the machine of a replica that has just started. The caller then calls Advance.
func New(config Config) Machine {
	if len(config.Peers) > maxPeers {
		panic(fmt.Sprintf("recovery: a group has %d replicas, and at most %d are supported", len(config.Peers)+1, maxPeers+1))
	}
	m := Machine{self: config.Self, durable: config.Durable, nonce: config.Nonce, mark: config.Mark, awaitsProof: config.AwaitsProof, peerCount: len(config.Peers)}
	for i, id := range config.Peers {
		m.peers[i].id = id
	}
	if m.peerCount == 0 {
		m.durable.Fenced = 0 // The group may have had other members.
	}
	m.proven = config.Trusted && (m.durable.Disk == Founding || m.durable.Disk == Founded)
	m.durable.Moved = m.durable.Moved && !m.proven
	if m.proven && m.durable.Own != 0 {
		m.phase = Verified
	}
	if config.HasFloor && !m.proven {
		m.hadFloor = true
		m.formerFloor = config.Floor
	}
	return m
}

// Phase says what the replica may do.
func (m *Machine) Phase() Phase { return m.phase }

// Proven reports whether the disk is known to hold all that the replica has ever acknowledged. That is
// so once it is Verified, and while it is founding its group. The high-water mark is to record it.
func (m *Machine) Proven() bool { return m.proven }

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
	if m.proven {
		return Position{}
	}
	floor := m.committed
	for _, p := range m.allPeers() {
		floor = later(floor, p.testimony)
	}
	return floor
}

// KnownFloor returns the floor by which a replica whose disk is not proven is a witness. The high-water mark is to record it.
func (m *Machine) KnownFloor() (floor Position, known bool) {
	if m.phase == CatchingUp {
		return m.Floor(), true
	}
	return m.formerFloor, m.hadFloor
}

// OnLogLoss starts the recovery again, for a log that has turned out to lack entries. The
// caller must have stopped Raft, and must give a new nonce.
func (m *Machine) OnLogLoss(nonce uint64) {
	fresh := Machine{self: m.self, durable: m.durable, nonce: nonce, mark: m.mark, peerCount: m.peerCount}
	fresh.durable.Disk = Lost
	for i, p := range m.allPeers() {
		fresh.peers[i].id = p.id
	}
	*m = fresh
}

// OnProof tells the replica whether its group is known to have had no writes so far. The caller then calls Advance.
func (m *Machine) OnProof(isNew bool) {
	if m.awaitsProof && isNew && m.durable.Disk == Blank {
		m.durable.Disk = Fresh
	}
	m.awaitsProof = false
}

// Probes returns the questions to send now. The caller sends them again at each tick.
func (m *Machine) Probes(hasLeader bool) []Probe {
	if m.phase == Verified || m.phase == CatchingUp && hasLeader {
		return nil
	}
	var probes []Probe
	for _, p := range m.allPeers() {
		probes = append(probes, Probe{To: p.id, Purpose: Recover, Nonce: m.nonce, Own: m.durable.Own})
	}
	return probes
}

// OnProbe returns the answer to a peer's probe. The caller must sync its log, including any
// entries that Raft has sent and not yet stored, and then send the answer with Report.WithLog.
func (m *Machine) OnProbe(from uint64, probe Probe, log Log, absent Absent) Report {
	p := m.peer(from)
	current := m.Admits(from, probe.Own)
	at := m.indexOf(from)
	report := Report{
		Purpose: probe.Purpose, Nonce: probe.Nonce, Log: log, Disk: m.durable.Disk, Moved: m.durable.Moved,
		Witness: m.isWitness(), Floor: later(m.Floor(), m.formerFloor),
		Own: m.durable.Own, Yours: m.durable.Peers[at], Third: m.durable.Peers[1-at], Arbiter: m.durable.Arbiter,
	}
	report.Log.Committed = later(log.Committed, m.committed)
	switch {
	case probe.Purpose == Recover:
		report.Waives = p.question.ask(probe.Nonce)
		p.promise.attest(&report)
	case probe.Purpose == RequestFence && current:
		report.Fences = m.grantFence(p, absent)
	case probe.Purpose == ReleaseFence && current && m.MayRun():
		p.promise.drop()
	case probe.Purpose == ReleaseFence:
		report.HoldsFence = true
	case probe.Purpose == OfferFence:
		p.promise.describe(&report)
	}
	return report
}

// isWitness is false on a disk with a fence, because the node may have run on another machine since; see fence.go.
func (m *Machine) isWitness() bool {
	return (m.proven || m.MayRun() || m.hadFloor) && m.durable.Fenced == 0
}

// OnReport takes a peer's answer. log is the replica's own.
func (m *Machine) OnReport(from uint64, report Report, log Log) {
	if m.Superseded(report) {
		if m.MayRun() {
			panic(fmt.Sprintf("recovery: incarnation %#x goes on running, although node %d knows of %#x", m.durable.Own, from, report.Yours))
		}
		m.OnSuperseded(m.nonce, report.Yours)
	}
	p := m.peer(from)
	m.HearOfArbiter(report.Arbiter)
	if m.peerCount == maxPeers {
		m.Admits(m.third(from).id, report.Third)
	}
	if !m.Admits(from, report.Own) && (report.Disk == Founded || report.Witness) {
		return // The peer has yet to learn that it is on a disk which it had left behind.
	}
	switch report.Purpose {
	case Observe, OfferFence:
	case Recover:
		if report.Nonce == m.nonce && m.phase != Verified {
			if m.durable.Disk == Founded && !m.proven && !m.MayRun() && log.Last.Index < report.Log.Common {
				m.OnLogLoss(m.nonce) // This disk is an older copy.
			}
			floor := m.Floor()
			m.record(p, report, log)
			m.noteAnswer(p, report, floor)
			m.Advance(log)
		}
	case RequestFence:
		m.onFenceGranted(p, report)
	case ReleaseFence:
		m.onFenceReleased(p, report)
	}
}

func (m *Machine) record(p *peer, report Report, log Log) {
	p.answered = true
	p.disk = report.Disk
	p.moved = report.Moved
	p.last = report.Log.Last
	p.witness = report.Witness
	p.knows = report.Yours
	m.highestTerm = max(m.highestTerm, report.Log.Term)
	if !m.lossAccepted {
		m.committed = later(m.committed, report.Log.Committed)
		m.common = max(m.common, report.Log.Common, log.Common)
	}
	if m.durable.Disk < Founding && report.Disk >= Founded {
		m.durable.Disk = Lost
	}
	if report.Waives && m.peerCount == maxPeers {
		m.third(p.id).waived = true
	}
	m.recordFence(p, report)

	testimony, valid := m.testimonyIn(p, report)
	mayHaveLeft := m.durable.Moved || m.durable.Disk == Lost || m.durable.Arbiter != 0
	if !valid && (report.Disk != Founded || report.Moved) && mayHaveLeft && !m.MayRun() && !m.proven {
		// The disk that testified must store the claim too. Otherwise it may return, and go on with this replica's former one.
		p.testified = false
		p.testimony = Position{}
	}
	valid = valid && report.Yours >= m.consultation.claim
	unproven := !report.Witness && !m.proven && !m.lossAccepted && !p.waived
	if valid && !(unproven && m.discredits(testimony, log)) && (!p.testified || testimony.Before(p.testimony)) {
		p.testified = true
		p.testimony = testimony
		p.unproven = unproven
	}
	// The evidence against a testimony may also come after it. A replica that runs has had all the evidence.
	for i, p := range m.allPeers() {
		if p.testified && p.unproven && !m.MayRun() && m.discredits(p.testimony, log) {
			m.peers[i].testified = false
			m.peers[i].testimony = Position{}
		}
	}
}

// discredits reports whether there is evidence that a peer's log, which ends at last, may be an older copy. Either it lacks an
// entry that it once had. Or else both it and this replica's log lack a committed entry, so that one of them has forgotten that.
//
// The first state of a successor or of a restored group counts as committed, however few replicas have it. So the second
// proves nothing while this replica's log is still empty.
func (m *Machine) discredits(last Position, log Log) bool {
	return last.Index < m.common || log.Last.Index > 0 && log.Last.Before(m.committed) && last.Before(m.committed)
}

// testimonyIn returns what an answer proves about the entries that the peer and this replica both acknowledged.
func (m *Machine) testimonyIn(p *peer, report Report) (testimony Position, valid bool) {
	noLossKnown := m.durable.Disk != Lost && report.Disk == Founded && !(m.durable.Moved && report.Moved)
	// An operator's order does not cover what a peer has lost since.
	accepted := m.lossAccepted && !report.Log.Last.Before(p.testimony)
	switch {
	case report.Disk < Founded:
		return Position{}, false
	case noLossKnown || m.proven || accepted || p.waived:
		return report.Log.Last, true
	default:
		return later(report.Log.Last, report.Floor), report.Witness
	}
}

// Advance moves to the phase that the answers so far allow. log is the replica's own. The caller
// calls it at the start, and whenever the log may have grown.
func (m *Machine) Advance(log Log) {
	if m.phase == Polling || m.phase == Blocked {
		m.advanceFounding()
		next := m.judge()
		if next == CatchingUp && !m.claimIncarnation() {
			next = Polling
		}
		m.enter(next)
		if m.phase == CatchingUp {
			m.conclude(log)
		}
	}
	if m.phase == CatchingUp && !log.Last.Before(m.Floor()) {
		m.enter(Verified)
		m.durable.Disk = Founded
		m.proven = true
		m.forgetAnswers()
	}
}

func (m *Machine) advanceFounding() {
	if m.durable.Disk < Founding && m.allPeersReached(Blank) {
		m.proven = m.durable.Disk == Fresh || len(m.peersWhere(func(p peer) bool { return p.disk > Blank })) > 0
		if m.proven {
			m.durable.Disk = Founding
		} else if !m.awaitsProof {
			m.durable.Disk = Lost
		}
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
	case m.durable.Disk == Lost && m.peerCount == 0, len(m.peersWithoutTestimony()) > 0:
		return Blocked
	default:
		return CatchingUp
	}
}

// conclude ends the replica's silence.
func (m *Machine) conclude(log Log) {
	// In a group that has never had a term, nobody has voted. Nor has a replica that is only founding it.
	if term := max(m.highestTerm, log.Term); term > 0 && !m.proven {
		m.newTerm = term + 1
	}
	m.durable.Moved = false
	m.hadFloor = false
	m.formerFloor = Position{}
	m.settleFence()
}

func (m *Machine) forgetAnswers() {
	m.highestTerm = 0
	m.committed = Position{}
	m.common = 0
	m.lossAccepted = false
	m.consultation = consultation{}
	for i := range m.allPeers() {
		m.peers[i] = peer{id: m.peers[i].id, promise: m.peers[i].promise, question: m.peers[i].question}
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

func (m *Machine) peer(id uint64) *peer { return &m.peers[m.indexOf(id)] }

func (m *Machine) indexOf(id uint64) int {
	for i := range m.peerCount {
		if m.peers[i].id == id {
			return i
		}
	}
	panic(fmt.Sprintf("recovery: node %d is not among the peers %+v", id, m.allPeers()))
}
