package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Arbiters.
//
// The protocol is in arbiter.go of package recovery. This file has the messages between a replica and its group's
// arbiter, the gate that holds back a replica's votes and acknowledgements, and the arbiters that the node hosts.

// consultAfterTicks is how long a replica that has started waits for both its peers. A third disk may have evidence that the arbiter lacks.
const consultAfterTicks = 3

// hasArbiter is false for a group that an operator has left to one survivor.
func (r *Replica) hasArbiter() bool { return r.Arbiter != 0 && len(r.Replicas) == 3 && !r.isObserver() }

// lacksThirdParty reports whether the replica can reach neither its arbiter nor one of its peers.
func (r *Replica) lacksThirdParty() bool {
	return r.hasArbiter() && slices.ContainsFunc(r.others(), r.host.Mesh.Dead) && r.host.Mesh.Dead(r.Arbiter)
}

func (h *Host) sendArbitration(to uint64, m *wire.Arbitration) {
	h.Mesh.Send(to, mesh.Arbitration, mesh.Immediate, m)
}

func (h *Host) receiveArbitration(from uint64, m *wire.Arbitration) {
	if a := h.arbiterOf(m.Group); a != nil && slices.Contains(a.Replicas, from) {
		a.receive(from, m)
	} else if r := h.byID[m.Group]; r != nil && r.hasArbiter() && from == r.Arbiter && r.lifecycle.logReconciled() {
		r.receiveFromArbiter(m)
	}
}

// poll waits for the log, so that no replica knows of a later incarnation than this disk does.
func (a *arbiter) poll() {
	if a.machine.Verified() {
		return
	}
	var claim recovery.Note
	claim.Incarnations[recovery.ArbitersRank] = a.machine.Incarnation()
	a.host.afterSync(func() {
		for _, id := range a.Replicas {
			a.host.sendArbitration(id, &wire.Arbitration{Group: a.ID, Nonce: a.nonce, Purpose: wire.Arbitration_POLL, Note: encodeNote(claim)})
		}
	})
}

func (a *arbiter) receive(from uint64, m *wire.Arbitration) {
	if m.Purpose == wire.Arbitration_POLL {
		if m.Nonce == a.nonce {
			before := a.machine.Incarnation()
			a.machine.OnTestimony(recovery.Rank(a.Replicas, from), decodeTestimony(m.Answer))
			a.save()
			if a.machine.Incarnation() != before {
				a.poll()
			}
		}
		return
	}
	note := decodeNote(m.Note)
	answer := &wire.Arbitration{Group: a.ID, Nonce: m.Nonce, Purpose: m.Purpose, Note: encodeNote(note), Pipelined: m.Pipelined}
	answer.Accepted = m.Purpose == wire.Arbitration_NOTE && a.machine.Accept(note)
	answer.Answer = encodeTestimony(a.machine.Testify(note.Incarnations))
	a.save()
	a.host.afterSync(func() { a.host.sendArbitration(from, answer) })
}

func (r *Replica) receiveFromArbiter(m *wire.Arbitration) {
	switch {
	case m.Purpose == wire.Arbitration_POLL:
		r.answerPoll(m.Nonce, decodeNote(m.Note).Incarnations[recovery.ArbitersRank])
	case !m.Accepted:
		r.takeArbitersTestimony(m)
	case r.node != nil:
		r.node.gate.onAnswer(m)
	}
}

// answerPoll waits for the log, as answerProbe does.
func (r *Replica) answerPoll(nonce uint64, claim recovery.Incarnation) {
	if r.node != nil {
		r.node.drain()
	}
	r.recovery.HearOfArbiter(claim)
	r.saveRecovery()
	stored := r.recovery.Durable().Arbiter
	r.afterDurable(func() {
		r.promiseLog()
		answer := r.recovery.Testify(r.recoveryLog())
		answer.Note.Incarnations[recovery.ArbitersRank] = stored // A later one may not be durable yet.
		testimony := encodeTestimony(answer)
		r.host.sendArbitration(r.Arbiter, &wire.Arbitration{Group: r.ID, Nonce: nonce, Purpose: wire.Arbitration_POLL, Answer: testimony})
	})
}

func (r *Replica) takeArbitersTestimony(m *wire.Arbitration) {
	testimony := decodeTestimony(m.Answer)
	if latest, superseded := r.recovery.HearOf(testimony.Note.Incarnations); superseded && r.recovery.MayRun() {
		r.onSuperseded(latest)
		return
	}
	before := r.recovery.Durable().Own
	if m.Purpose == wire.Arbitration_CONSULT {
		question := recovery.Question{Nonce: m.Nonce, Incarnations: decodeNote(m.Note).Incarnations, Beside: m.Pipelined}
		r.recovery.OnTestimony(question, testimony, r.recoveryLog())
	}
	r.saveRecovery()
	if r.recovery.Durable().Own != before {
		r.sendProbes(r.recovery.Probes(true))
	}
}

func (r *Replica) tickConsultation() {
	switch {
	case r.recovery.Phase() == recovery.Verified:
		r.ticksUnverified = 0
	case r.hasArbiter():
		r.ticksUnverified++
		r.giveUpFloorOfDeadPeer()
	}
}

// giveUpFloorOfDeadPeer recovers again, with the other peer and the arbiter, if no leader can reach the replica's floor.
func (r *Replica) giveUpFloorOfDeadPeer() {
	isDead := r.host.Mesh.Dead
	if r.node == nil || r.node.leader != 0 || isDead(r.Arbiter) || !r.recovery.FloorIsOutOfReach(r.recoveryLog(), isDead) {
		return
	}
	r.logger.Warn("only a node that is down has the entries that this replica waits for; asking the others again")
	r.open(nil)
	r.recovery = r.newRecovery()
}

// consultArbiter follows each answer of a peer, which is asked at each tick.
func (r *Replica) consultArbiter() {
	if !r.hasArbiter() || r.ticksUnverified < consultAfterTicks {
		return
	}
	if q, ask := r.recovery.Question(r.node != nil && r.node.leader != 0); ask {
		question := &wire.Arbitration{Group: r.ID, Nonce: q.Nonce, Purpose: wire.Arbitration_CONSULT, Pipelined: q.Beside}
		question.Note = encodeNote(recovery.Note{Incarnations: q.Incarnations})
		r.afterDurable(func() { r.host.sendArbitration(r.Arbiter, question) })
	}
}

func encodeNote(n recovery.Note) *wire.Arbitration_Note {
	encoded := &wire.Arbitration_Note{Term: n.Term, CommittedTerm: n.Committed.Term, CommittedIndex: n.Committed.Index}
	for _, incarnation := range n.Incarnations {
		encoded.Incarnations = append(encoded.Incarnations, uint64(incarnation))
	}
	return encoded
}

func decodeNote(encoded *wire.Arbitration_Note) recovery.Note {
	n := recovery.Note{Term: encoded.GetTerm(), Committed: recovery.Position{Index: encoded.GetCommittedIndex(), Term: encoded.GetCommittedTerm()}}
	for i := range min(len(n.Incarnations), len(encoded.GetIncarnations())) {
		n.Incarnations[i] = recovery.Incarnation(encoded.Incarnations[i])
	}
	return n
}

func encodeTestimony(t recovery.Testimony) *wire.Arbitration_Testimony {
	return &wire.Arbitration_Testimony{Note: encodeNote(t.Note), FloorTerm: t.Floor.Term, FloorIndex: t.Floor.Index, Witness: t.Witness, Intact: t.Intact}
}

func decodeTestimony(t *wire.Arbitration_Testimony) recovery.Testimony {
	floor := recovery.Position{Index: t.GetFloorIndex(), Term: t.GetFloorTerm()}
	return recovery.Testimony{Note: decodeNote(t.GetNote()), Floor: floor, Witness: t.GetWitness(), Intact: t.GetIntact()}
}

// awaitThirdFor is how long a commit waits for a third replica that has kept up so far, before the arbiter is asked as well.
const awaitThirdFor = 5 * time.Millisecond

// A gate keeps votes and acknowledgements from Raft until a third party knows of them.
// A nil gate keeps nothing back.
type gate struct {
	node  *raftNode
	nonce uint64
	// ranks has the place of each replica in the tally.
	ranks map[uint64]int
	alarm *loop.Alarm
	gatedTerm
}

// A gatedTerm is what a gate forgets when the term changes.
type gatedTerm struct {
	tally recovery.Tally
	// vote is a peer's, which waits for the term to be confirmed. voter is the incarnation that cast it.
	vote  *raftpb.Message
	voter recovery.Incarnation
	// inherited is the last entry from before the term. Raft commits none of those by counting replicas.
	inherited uint64
	// passed is how far Raft has been told that each replica has the log.
	passed [3]uint64
	// asked is the last index of which the arbiter has been sent a note. The alarm is set for the entry awaited.
	asked, awaited uint64
	// compared says that the leader has compared its log with the arbiter's position.
	compared bool
}

func newGate(rn *raftNode) *gate {
	r := rn.replica
	if !r.hasArbiter() {
		return nil
	}
	g := &gate{node: rn, nonce: r.host.Rand.Uint64(), ranks: map[uint64]int{}}
	g.alarm = loop.NewAlarm(r.host.Runtime, r.host.Loop, g.onThirdLate)
	for _, id := range r.Replicas {
		g.ranks[id] = recovery.Rank(r.Replicas, id)
	}
	return g
}

func isAnswer(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgAppResp && !m.GetReject()
}

func (g *gate) known() recovery.Incarnations { return g.node.replica.recovery.Incarnations() }

// third returns the replica that is neither this one nor the given peer.
func (g *gate) third(peer uint64) uint64 {
	ids := g.node.replica.Replicas
	return ids[0] + ids[1] + ids[2] - g.node.host.Self - peer
}

// thirdFor returns the third replica's incarnation for the messages that carry it, and otherwise zero.
func (g *gate) thirdFor(m *raftpb.Message) recovery.Incarnation {
	if g == nil || !isAnswer(m) {
		return 0
	}
	return g.known()[g.ranks[g.third(m.GetTo())]]
}

// role returns Raft's, and begins the tally anew if the term has changed.
func (g *gate) role() raft.StateType {
	status := g.node.raft.BasicStatus()
	if status.GetTerm() != g.tally.Term {
		g.gatedTerm = gatedTerm{tally: recovery.Tally{Term: status.GetTerm()}}
	}
	return status.RaftState
}

// take counts a message, and cuts a peer's acknowledgement down to what Raft may see.
func (g *gate) take(m *raftpb.Message, sender, third recovery.Incarnation) {
	if g == nil || !isAnswer(m) {
		return
	}
	r := g.node.replica
	from := m.GetFrom()
	isOwn := from == r.host.Self
	if !isOwn && third > g.known()[g.ranks[g.third(from)]] {
		r.recovery.Admits(g.third(from), third)
		r.saveRecovery()
	}
	if role := g.role(); m.GetTerm() != g.tally.Term || role != raft.StateCandidate && role != raft.StateLeader {
		return
	}
	rank := g.ranks[from]
	if m.GetType() == raftpb.MsgVoteResp {
		g.tally.Count(rank, sender, 0)
		return
	}
	g.tally.Count(rank, sender, m.GetIndex())
	if !isOwn {
		g.tally.Review(g.known())
		m.Index = new(min(m.GetIndex(), g.limit()))
		g.passed[rank] = max(g.passed[rank], m.GetIndex())
	}
}

func (g *gate) limit() uint64 { return max(g.inherited, g.tally.Settled()) }

// acknowledged returns how far a follower has the log, which may be further than Raft has been told.
func (g *gate) acknowledged(id uint64) (index uint64) {
	if g != nil && g.tally.Term == g.node.term {
		index, _ = g.tally.Acknowledged(g.ranks[id], g.known())
	}
	return index
}

// holdsBack keeps a vote that a peer has granted, which advance passes on.
func (g *gate) holdsBack(m *raftpb.Message) bool {
	if g == nil || m.GetType() != raftpb.MsgVoteResp || m.GetTerm() != g.tally.Term {
		return false
	}
	g.vote = m
	g.voter = g.known()[g.ranks[m.GetFrom()]]
	g.confirm(true)
	return true
}

// advance passes on to Raft whatever has come to count, and asks the arbiter about the rest.
func (g *gate) advance() {
	if g == nil || g.node.stopped {
		return
	}
	switch g.role() {
	case raft.StateCandidate:
		g.confirm(false)
	case raft.StateLeader:
		g.settle()
	default:
	}
}

func (g *gate) confirm(mayAsk bool) {
	rn := g.node
	known := g.known()
	g.tally.Review(known)
	switch vote := g.vote; {
	case vote == nil || g.voter != known[g.ranks[vote.GetFrom()]]:
	case g.tally.Confirmed():
		g.vote = nil
		g.inherited = rn.candidacy.requests[0].GetIndex()
		if !rn.holdsBackVote(vote) {
			_ = rn.raft.Step(vote)
		}
	case mayAsk:
		g.sendNote(recovery.Position{})
	}
}

func (g *gate) settle() {
	rn := g.node
	known := g.known()
	onTwo, thirdLags := g.tally.Review(known)
	for _, id := range rn.replica.Replicas {
		rank := g.ranks[id]
		acknowledged, _ := g.tally.Acknowledged(rank, known)
		if index := min(acknowledged, g.limit()); id != rn.host.Self && index > g.passed[rank] {
			g.passed[rank] = index
			_ = rn.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(id), To: new(rn.host.Self), Term: new(g.tally.Term), Index: new(index)})
		}
	}
	switch {
	case onTwo <= max(g.limit(), g.asked):
	case thirdLags || g.asked > g.limit():
		g.asked = onTwo
		g.sendNote(recovery.Position{Index: onTwo, Term: g.tally.Term})
	case g.awaited == 0:
		g.awaited = onTwo
		g.alarm.Within(awaitThirdFor)
	}
}

func (g *gate) onThirdLate() {
	isLate := g.awaited > g.limit()
	g.awaited = 0
	if isLate {
		g.ask()
	} else {
		g.advance()
	}
}

// tick repeats a note that may have been lost or refused, and sends one in each term.
func (g *gate) tick() {
	switch {
	case g == nil:
	case g.vote != nil || g.asked > g.limit():
		g.ask()
	case g.role() == raft.StateLeader && !g.compared && !g.node.host.Mesh.Dead(g.node.replica.Arbiter):
		g.sendNote(recovery.Position{})
	}
}

// ask sends the arbiter a note of all that has yet to count.
func (g *gate) ask() {
	if g.node.stopped {
		return
	}
	role := g.role()
	if onTwo, _ := g.tally.Review(g.known()); role == raft.StateCandidate {
		g.confirm(true)
	} else if role == raft.StateLeader && onTwo > g.limit() {
		g.asked = onTwo
		g.sendNote(recovery.Position{Index: onTwo, Term: g.tally.Term})
	}
}

func (g *gate) sendNote(committed recovery.Position) {
	note := recovery.Note{Term: g.tally.Term, Committed: committed, Incarnations: g.known()}
	r := g.node.replica
	g.node.tail.promise(committed.Index)
	r.host.sendArbitration(r.Arbiter, &wire.Arbitration{Group: r.ID, Nonce: g.nonce, Purpose: wire.Arbitration_NOTE, Note: encodeNote(note)})
}

func (g *gate) onAnswer(m *wire.Arbitration) {
	if m.Nonce != g.nonce || g.node.stopped {
		return
	}
	note := decodeNote(m.Note)
	g.tally.OnAccepted(note)
	if g.role() == raft.StateLeader && note.Term == g.tally.Term {
		g.outgrow(decodeTestimony(m.Answer).Note.Committed)
	}
	g.advance()
	g.node.host.wake()
}

// outgrow ends the term of a leader whose log ends before the arbiter's position. Either the leader has been replaced, or
// an operator has given those entries up. They would be the floor of every replica that recovers, until a later term has an entry.
func (g *gate) outgrow(position recovery.Position) {
	rn := g.node
	g.compared = true
	if (recovery.Position{Index: rn.appended, Term: g.tally.Term}).Before(position) {
		_ = rn.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(rn.replica.others()[0]), To: new(rn.host.Self), Term: new(max(position.Term, g.tally.Term+1))})
	}
}

// A node hosts the arbiters of groups of which it has no replica.
//
// An arbiter's note is a group of the node's log that has an end and no entries. So it shares the syncs of the node's
// replicas, and whatever exposes an older copy of their logs exposes it too.

// arbitersLog is set in the id of that group, because the node may also observe the group itself.
const arbitersLog = 1 << 62

// GroupOfLog returns the group that a part of the node's log belongs to.
func GroupOfLog(id uint64) uint64 { return id &^ arbitersLog }

// IsArbitersLog reports whether a part of the node's log is an arbiter's. Such a part counts as lost if --state-dir has no record of it,
// because the node may be on a copy of its data folder, and return to the original.
func IsArbitersLog(id uint64) bool { return id&arbitersLog != 0 }

// An ArbitratedGroup is one whose arbiter the node is.
type ArbitratedGroup struct {
	ID       uint64
	Replicas []uint64
}

type arbiter struct {
	ArbitratedGroup
	host    *Host
	log     *wal.Group
	machine recovery.Arbiter
	nonce   uint64
	// staged is the note that the log has been given.
	staged recovery.Note
}

func (h *Host) arbiterOf(group uint64) *arbiter {
	if at := slices.IndexFunc(h.arbiters, func(a *arbiter) bool { return a.ID == group }); at >= 0 {
		return h.arbiters[at]
	}
	return nil
}

func (h *Host) verifiedArbiters() (groups []uint64) {
	for _, a := range h.arbiters {
		if a.machine.Verified() {
			groups = append(groups, a.ID)
		}
	}
	return groups
}

// UnverifiedArbiters returns the groups whose arbiters on this node still need their replicas' testimony.
func (hs *Hosts) UnverifiedArbiters() (groups []uint64) {
	hs.reports[0].verifiedArbiters = hs.Control().verifiedArbiters()
	for _, g := range hs.wanted.Arbitrated {
		if !slices.Contains(hs.reports[hs.of(g.ID).lane].verifiedArbiters, g.ID) {
			groups = append(groups, g.ID)
		}
	}
	return groups
}

func (h *Host) arrangeArbiters() {
	wanted := h.holdings.wanted
	for _, group := range wanted.Arbitrated {
		if h.arbiterOf(group.ID) == nil {
			h.arbiters = append(h.arbiters, h.openArbiter(group))
		}
	}
	h.arbiters = slices.DeleteFunc(h.arbiters, func(a *arbiter) bool {
		hasEnded := a.ID <= wanted.LastGroup && !slices.ContainsFunc(wanted.Arbitrated, func(g ArbitratedGroup) bool { return g.ID == a.ID })
		if hasEnded {
			h.dropArbitersLog(a.ID)
		}
		return hasEnded
	})
}

func (h *Host) openArbiter(group ArbitratedGroup) *arbiter {
	a := &arbiter{ArbitratedGroup: group, host: h, log: h.Log.Group(group.ID | arbitersLog), nonce: h.Rand.Uint64()}
	stored := recovery.Decode(a.log.Recovery())
	if stored.Disk == recovery.Blank {
		return a // The log may still show a note that is about to be dropped.
	}
	index, _ := a.log.LastIndex()
	term, _ := a.log.Term(index)
	a.staged = recovery.Note{
		Term: a.log.HardState().GetTerm(), Committed: recovery.Position{Index: index, Term: term},
		Incarnations: recovery.Incarnations{stored.Own, stored.Peers[0], stored.Peers[1], stored.Arbiter},
	}
	a.machine = recovery.NewArbiter(a.staged, stored.Disk == recovery.Founded)
	return a
}

func (h *Host) dropArbitersLog(group uint64) {
	h.Log.Group(group | arbitersLog).Blank()
	h.afterSync(func() {
		if h.arbiterOf(group) == nil {
			h.Log.Forget(group | arbitersLog)
		}
	})
}

// save stages what the machine wants stored. The words have the form of a replica's, so that a rollback marks them as lost.
func (a *arbiter) save() {
	if a.machine.Abstains() {
		return
	}
	note := a.machine.Note()
	if note.Committed != a.staged.Committed {
		a.log.Reset(note.Committed.Index, note.Committed.Term)
	}
	a.log.SetHardState(note.Term, 0, note.Committed.Index)
	stored := recovery.Durable{Disk: recovery.Lost, Own: note.Incarnations[0], Peers: [2]recovery.Incarnation(note.Incarnations[1:]), Arbiter: a.machine.Incarnation()}
	if a.machine.Intact() {
		stored.Disk = recovery.Founded
	}
	if words := stored.Encode(); words != a.log.Recovery() {
		a.log.SetRecovery(words)
		a.log.Promise()
	}
	a.staged = note
	if a.host.Log.Pending() {
		a.host.wake()
	}
}
