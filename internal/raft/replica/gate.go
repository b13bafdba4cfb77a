package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// awaitThirdFor is how long a commit waits for a third replica that has kept up so far, before the arbiter is asked as well.
const awaitThirdFor = 5 * time.Millisecond

// A gate keeps votes and acknowledgements from Raft until a third party knows of them; see arbiter.go in package recovery.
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

// tick repeats a note that may have been lost or refused.
func (g *gate) tick() {
	if g != nil && (g.vote != nil || g.asked > g.limit()) {
		g.ask()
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
	r.host.sendArbitration(r.Arbiter, &wire.Arbitration{Group: r.ID, Nonce: g.nonce, Purpose: wire.Arbitration_NOTE, Note: encodeNote(note)})
}

func (g *gate) onAnswer(m *wire.Arbitration) {
	if m.Accepted && m.Nonce == g.nonce {
		g.tally.OnAccepted(decodeNote(m.Note))
		g.advance()
		g.node.host.wake()
	}
}
