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
	forgetTicks, standTicks = 9, 10
	// ballotTicks is how long an election is left alone.
	ballotTicks = 3
	// handOverTicks spaces an unfit leader's attempts to pass the lead on.
	handOverTicks = 15
	// reclaimTicks is how long the preferred leader must have been well before it
	// asks for the lead, so that a node that comes and goes does not keep taking it.
	reclaimTicks = 40
)

type election struct {
	// silence counts the ticks since the leader was heard. At standAt the replica stands.
	silence, standAt, attempts int
	// fitTicks counts the ticks for which this replica has been fit to lead, and
	// wellTicks those of them in which it was a follower in step with its leader.
	fitTicks, wellTicks int
	handOverIn          int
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
	ableToSkip
	hasHalted
)

func (r *run) ownTraits() (t traits) {
	if r.fitTicks > 0 {
		t |= fitToLead
	}
	if r.maySkip() {
		t |= ableToSkip
	}
	if r.breaker.state == halted {
		t |= hasHalted
	}
	return t
}

func (r *run) preferred() bool { return r.Replicas[0] == r.host.Self }

func (r *run) beginElections() {
	r.traits = map[uint64]traits{}
	r.hearLeader()
	if r.preferred() {
		r.stand()
	}
}

func (r *run) hearLeader() {
	r.silence = 0
	r.attempts = 0
	r.standAt = standTicks + slices.Index(r.Replicas, r.host.Self)
}

// deposed stands again at the next tick. If there is a new leader it will have
// been heard by then, and if not, nobody else is about to stand. But a successor
// that this replica has just voted for needs time to win.
func (r *run) deposed() {
	r.silence = forgetTicks
	r.standAt = forgetTicks + 1
	if vote := r.raft.BasicStatus().GetVote(); vote != 0 && vote != r.host.Self {
		r.standAt = r.silence + ballotTicks
	}
}

func (r *run) stand() {
	r.attempts++
	r.standAt = r.silence + 1 + min(r.attempts, 8) + r.host.Rand.IntN(3)
	// The unfit give the others a few rounds' start.
	if r.recovery.MayStand() && !r.unborn() && (r.fit() || r.attempts > 3) {
		_ = r.raft.Campaign()
	}
}

func (r *run) tick() {
	r.workOffBacklog()
	r.notePace()
	r.applier.rank.Store(r.rank())
	r.fitTicks++
	if !r.fit() {
		r.fitTicks = 0
	}
	if r.leading {
		r.wellTicks = 0
		r.noteReplicated()
		r.raft.Tick()
		r.tickIntake()
		r.watchStall()
		r.handOverIn--
		if r.fitTicks == 0 && r.handOverIn <= 0 {
			r.handOver()
		}
		return
	}

	r.silence++
	if r.silence >= forgetTicks && r.leader != 0 {
		_ = r.raft.ForgetLeader()
	}
	if r.silence >= r.standAt {
		r.stand()
	}
	r.wellTicks++
	if r.fitTicks == 0 || r.silence > 3 || r.trouble() != "" {
		r.wellTicks = 0
	}
	if r.preferred() && r.wellTicks >= reclaimTicks {
		r.wellTicks = 0
		r.raft.TransferLeader(r.host.Self)
	}
}

// handOver passes the lead to the fit follower that has most of the log, if that
// is no less than this replica has on disk itself.
func (r *run) handOver() {
	best := uint64(0)
	most := r.last().Index
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if r.traits[id]&fitToLead != 0 && p.Match >= most && !r.host.Mesh.Suspect(id) {
			best = id
			most = p.Match
		}
	})
	if best != 0 {
		r.logger.Warn("unfit to lead; handing over", "to", best, "because", r.unfitness())
		r.handOverIn = handOverTicks
		r.raft.TransferLeader(best)
	}
}

// admitRaft notes what a message says about its sender, and reports whether Raft
// should see it.
func (r *run) admitRaft(m *raftpb.Message, sender traits) bool {
	from := m.GetFrom()
	if r.recovery.Fences(from) {
		return false
	}
	r.traits[from] = sender

	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetTerm() < r.term {
			break
		}
		// A heartbeat commits only what this replica has acknowledged.
		if m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > r.appended {
			r.distrust()
			return false
		}
		r.hearLeader()
		r.transfers.reportInstalled(r.group, m)
	case raftpb.MsgSnap:
		if m.GetSnapshot().GetMetadata().GetIndex() > r.raft.BasicStatus().GetCommit() {
			if !r.skip(m) {
				r.transfers.answerOffer(r.group, m)
			}
			return false
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if from == r.leader && m.GetTerm() > r.term {
			_ = r.raft.ForgetLeader()
		}
		if m.GetType() == raftpb.MsgVote {
			r.standAt = max(r.standAt, r.silence+ballotTicks)
		}
		return r.recovery.MayVoteFor(recovery.Position{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgTimeoutNow:
		r.standAt = max(r.standAt, r.silence+ballotTicks)
		return r.recovery.MayStand() && !r.unborn()
	}
	return true
}
