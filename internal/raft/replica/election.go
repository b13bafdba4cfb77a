package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/raft/recovery"
)

// Only a leader's Raft is ticked. A follower decides here when to stand, because
// Raft would draw its timeout from a source that a simulation cannot seed, and
// knows nothing of slow disks or of who ought to lead.
//
// Time is counted in ticks, which stop while the process does. So a node that
// wakes from a pause reads its mail before it gives up on its leader.
const (
	// A follower stops defending a silent leader, and a little later stands itself.
	forgetTicks, campaignTicks = 9, 10
	// ballotTicks is how long an election is left alone.
	ballotTicks = 3
	// transferTicks spaces an unfit leader's attempts to pass the lead on.
	transferTicks = 15
	// reclaimTicks is how long the preferred leader must have been well before it
	// asks for the lead, so that a node that comes and goes does not keep taking it.
	reclaimTicks = 40
)

type election struct {
	// silence counts the ticks since the leader was heard. At campaignAt the replica stands.
	silence, campaignAt, attempts int
	// fitTicks counts the ticks for which this replica has been fit to lead, and
	// wellTicks those of them in which it was a follower in step with its leader.
	fitTicks, wellTicks int
	transferCooldown    int
	// traits has what each of the others last said of itself.
	traits map[uint64]traits
	// stalled counts a leader's ticks with entries that wait, since lastCommit was committed.
	stalled    int
	lastCommit uint64
}

// traits go with each of Raft's messages.
type traits byte

const (
	fitToLead traits = 1 << iota
	ableToFastForward
	hasHalted
)

func (rn *raftNode) ownTraits() (t traits) {
	if rn.election.fitTicks > 0 {
		t |= fitToLead
	}
	if rn.replica.mayFastForward() {
		t |= ableToFastForward
	}
	if rn.replica.breaker.state == halted {
		t |= hasHalted
	}
	return t
}

func (rn *raftNode) preferred() bool { return rn.replica.Replicas[0] == rn.host.Self }

func (rn *raftNode) beginElections() {
	rn.election.traits = map[uint64]traits{}
	rn.hearLeader()
	if rn.preferred() {
		rn.campaign()
	}
}

func (rn *raftNode) hearLeader() {
	rn.election.silence = 0
	rn.election.attempts = 0
	rn.election.campaignAt = campaignTicks + slices.Index(rn.replica.Replicas, rn.host.Self)
}

// deposed stands again at the next tick. If there is a new leader it will have
// been heard by then, and if not, nobody else is about to stand. But a successor
// that this replica has just voted for needs time to win.
func (rn *raftNode) deposed() {
	rn.election.silence = forgetTicks
	rn.election.campaignAt = forgetTicks + 1
	if vote := rn.raft.BasicStatus().GetVote(); vote != 0 && vote != rn.host.Self {
		rn.election.campaignAt = rn.election.silence + ballotTicks
	}
}

func (rn *raftNode) campaign() {
	rn.election.attempts++
	rn.election.campaignAt = rn.election.silence + 1 + min(rn.election.attempts, 8) + rn.host.Rand.IntN(3)
	// The unfit give the others a few rounds' start.
	if rn.replica.recovery.MayStand() && !rn.replica.uninitialized() && (rn.fit() || rn.election.attempts > 3) {
		_ = rn.raft.Campaign()
	}
}

func (rn *raftNode) tick() {
	rn.workOffBacklog()
	rn.measureDelay()
	rn.replica.applier.applyPriority.Store(rn.applyPriority())
	rn.election.fitTicks++
	if !rn.fit() {
		rn.election.fitTicks = 0
	}
	if rn.leading {
		rn.election.wellTicks = 0
		rn.updateReplicated()
		rn.raft.Tick()
		rn.tickIntake()
		rn.watchStall()
		rn.election.transferCooldown--
		if rn.election.fitTicks == 0 && rn.election.transferCooldown <= 0 {
			rn.transferLeadership()
		}
		return
	}

	rn.election.silence++
	if rn.election.silence >= forgetTicks && rn.leader != 0 {
		_ = rn.raft.ForgetLeader()
	}
	if rn.election.silence >= rn.election.campaignAt {
		rn.campaign()
	}
	rn.election.wellTicks++
	if rn.election.fitTicks == 0 || rn.election.silence > 3 || rn.replica.whyNotReady() != "" {
		rn.election.wellTicks = 0
	}
	if rn.preferred() && rn.election.wellTicks >= reclaimTicks {
		rn.election.wellTicks = 0
		rn.raft.TransferLeader(rn.host.Self)
	}
}

// transferLeadership passes the lead to the fit follower that has most of the log, if that
// is no less than this replica has on disk itself.
func (rn *raftNode) transferLeadership() {
	best := uint64(0)
	most := rn.replica.last().Index
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if rn.election.traits[id]&fitToLead != 0 && p.Match >= most && !rn.host.Mesh.Suspect(id) {
			best = id
			most = p.Match
		}
	})
	if best != 0 {
		rn.logger.Warn("unfit to lead; handing over", "to", best, "because", rn.unfitness())
		rn.election.transferCooldown = transferTicks
		rn.raft.TransferLeader(best)
	}
}

// admitRaft notes what a message says about its sender, and reports whether Raft
// should see it.
func (rn *raftNode) admitRaft(m *raftpb.Message, sender traits) bool {
	from := m.GetFrom()
	if rn.replica.recovery.Fences(from) {
		return false
	}
	rn.election.traits[from] = sender

	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetTerm() < rn.term {
			break
		}
		// A heartbeat commits only what this replica has acknowledged.
		if m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > rn.appended {
			rn.replica.onLogFoundShort()
			return false
		}
		rn.hearLeader()
		rn.replica.transfers.reportInstalled(rn.replica, m)
	case raftpb.MsgSnap:
		if m.GetSnapshot().GetMetadata().GetIndex() > rn.raft.BasicStatus().GetCommit() {
			if !rn.fastForward(m) {
				rn.replica.transfers.answerOffer(rn.replica, m)
			}
			return false
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if from == rn.leader && m.GetTerm() > rn.term {
			_ = rn.raft.ForgetLeader()
		}
		if m.GetType() == raftpb.MsgVote {
			rn.election.campaignAt = max(rn.election.campaignAt, rn.election.silence+ballotTicks)
		}
		return rn.replica.recovery.MayVoteFor(recovery.Position{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgTimeoutNow:
		rn.election.campaignAt = max(rn.election.campaignAt, rn.election.silence+ballotTicks)
		return rn.replica.recovery.MayStand() && !rn.replica.uninitialized()
	}
	return true
}
