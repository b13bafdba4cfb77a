package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Elections.
//
// The problem: Raft's own election timer draws from a random source that a simulation cannot seed.
// It also knows nothing of slow disks, or of which replica ought to lead.
//
// The invariant: this file only chooses when Raft campaigns or transfers the lead, and withholds
// votes. So it cannot break Raft's safety.
//
// The steps: only a leader's Raft is ticked. A follower counts the ticks since it heard its leader,
// and campaigns after a timeout that depends on its place among the members. A leader that is unfit
// transfers the lead. The preferred replica, which is the first member, asks for the lead once it
// has been healthy for a while.
//
// Over a slow link, each step of an election is given the time of a round trip in addition. On a quick
// network that is less than a tick, and changes nothing. The same goes for the time that a slow disk takes
// to store a vote.
//
// Ticks stop while the process does. So a node that wakes from a pause reads its messages before it
// gives up on its leader.
const (
	// After forgetTicks of silence a follower may vote for others, and after campaignTicks it campaigns.
	forgetTicks, campaignTicks = 9, 10
	// ballotTicks is how long an election that is under way is left undisturbed.
	ballotTicks = 3
	// longestStoreTicks bounds the wait for a voter's disk, because one stall may have made it look far slower than it is.
	longestStoreTicks = 100
	// unfitAttempts is how many turns to campaign an unfit replica leaves to the others.
	unfitAttempts = 3
	// transferTicks spaces an unfit leader's attempts to transfer the lead.
	transferTicks = 15
	// reclaimTicks is how long the preferred replica must have been healthy before it asks for the
	// lead, so that a node that comes and goes does not keep taking it.
	reclaimTicks = 40
	// healthySilence is how many ticks a healthy follower may go without hearing its leader.
	healthySilence = 3
	// longestTick is the most that one tick adds to a leader's silence, so that a single pause of a whole host deposes nobody.
	longestTick = 6 * tick
)

// An election holds a replica's election timers.
type election struct {
	// place is the replica's index among the members. It keeps them from campaigning at the same tick.
	place int
	// silence counts the ticks since the leader was heard. The replica campaigns when it reaches campaignAt.
	silence, campaignAt int
	// attempts counts its turns to campaign since then, and attemptedAt is the silence at the latest.
	attempts, attemptedAt int
	// roundTrip is how many ticks the latest vote for this replica took to fetch, as the mesh has measured it.
	roundTrip int
	// voteTicks adds the time that the voter needs to store it. It is zero once another leader has been heard.
	voteTicks int
	// supporter is that voter.
	supporter uint64
	// fit says that it was fit to lead at the last tick.
	fit bool
	// healthyTicks counts the ticks for which it has been a fit follower that keeps up.
	healthyTicks int
	// transferCooldown counts a leader's ticks down to its next transfer, and then on below zero.
	transferCooldown int

	// These three watch for the slowness that makes a replica unfit; see slowness.go.
	disk      diskComparison
	links     reachComparison
	applyLoop hangDetector
	// loan is explained in relief.go.
	loan loan
}

func (e *election) preferred() bool { return e.place == 0 }

func (e *election) onLeaderHeard() {
	e.silence = 0
	e.attempts = 0
	e.voteTicks = 0
	e.campaignAt = campaignTicks + e.place
}

// onDeposed has a former leader campaign at the next tick. If there is a new leader it will have been
// heard by then, and if not, nobody else is about to campaign. But a candidate that this replica has
// just voted for needs time to win.
func (e *election) onDeposed(votedForOther bool) {
	e.silence = forgetTicks
	e.campaignAt = forgetTicks + 1
	if votedForOther {
		e.campaignAt = forgetTicks + ballotTicks
	}
}

// onBallot puts off a campaign that would disturb an election that is under way.
func (e *election) onBallot() { e.campaignAt = max(e.campaignAt, e.silence+ballotTicks) }

// onSupported gives a candidate the time to fetch the vote of a supporter that is so many ticks away, there and back,
// and needs so many to store it.
func (e *election) onSupported(supporter uint64, roundTrip, store int) {
	e.supporter = supporter
	e.roundTrip = roundTrip
	e.voteTicks = roundTrip + store
	if e.voteTicks > 0 {
		e.awaitVotes()
	}
}

// onVoteLost shortens the wait for a slow supporter's vote to what a peer needs that can store one in so many ticks.
func (e *election) onVoteLost(store int) {
	if quicker := e.roundTrip + store; quicker < e.voteTicks {
		e.voteTicks = quicker
		e.campaignAt = min(e.campaignAt, e.silence+quicker+ballotTicks)
	}
}

// awaitVotes puts off the next campaign until a vote that is asked for now can have come.
func (e *election) awaitVotes() { e.campaignAt = max(e.campaignAt, e.silence+e.voteTicks+ballotTicks) }

// onAttempt schedules the next turn to campaign, with a back-off and some ticks of jitter.
func (e *election) onAttempt(jitter int) {
	e.attempts++
	e.attemptedAt = e.silence
	e.campaignAt = e.silence + 1 + min(e.attempts, 8) + jitter
}

// goesBefore reports whether the replica has had its turn to campaign too lately for a rival's answer to have come,
// and has an earlier place than that rival.
func (e *election) goesBefore(rivalPlace, answerTicks int) bool {
	return e.attempts > 0 && e.silence-e.attemptedAt <= 1+answerTicks && e.place < rivalPlace
}

// ticksRaft reports whether a leader's Raft is to be ticked, so many ticks after its election.
//
// Raft deposes a leader that has heard from no quorum within quorumTicks. Answers come steadily over any link,
// but the first takes a round trip. So Raft's time passes more slowly until then, if the link is that slow.
func (e *election) ticksRaft(sinceElected int) bool {
	firstAnswer := e.roundTrip + ballotTicks
	return sinceElected > firstAnswer || sinceElected%(1+firstAnswer/quorumTicks) == 0
}

// A silenceMeter measures how long a leader has heard from no follower. Raft counts ticks for that, but a node that
// stutters has few, and each sends heartbeats that keep its followers from campaigning.
type silenceMeter struct{ silence, tickedAt time.Duration }

func (m *silenceMeter) tick(now, heardAt time.Duration) time.Duration {
	if heardAt >= m.tickedAt {
		m.silence = 0
	}
	m.silence += min(now-max(heardAt, m.tickedAt), longestTick)
	m.tickedAt = now
	return m.silence
}

// tickRaft lets a leader's Raft time pass. If that has fallen behind while no follower was heard, it catches up, and Raft deposes the leader.
func (rn *raftNode) tickRaft() {
	if rn.election.ticksRaft(rn.leadership.ticks) {
		rn.raft.Tick()
	}
	var heardAt time.Duration
	for _, at := range rn.peerHeardAt {
		heardAt = max(heardAt, at)
	}
	silence := rn.leadership.unheard.tick(rn.host.Runtime.Now(), heardAt)
	if heardAt == 0 || int(silence/tick) < 2*(quorumTicks+rn.election.roundTrip) {
		return
	}
	for ticks := 0; ticks < 2*quorumTicks && rn.raft.BasicStatus().RaftState == raft.StateLeader; ticks++ {
		rn.raft.Tick()
	}
}

// tickLeader reports whether the leader is to look for a replica to transfer the lead to.
func (e *election) tickLeader() (transfer bool) {
	e.healthyTicks = 0
	e.transferCooldown--
	return !e.fit && e.transferCooldown <= 0
}

// givingUpLead reports whether a leader behind slow links has lately told another replica to take over.
func (e *election) givingUpLead() bool { return e.links.slow && e.transferCooldown > 0 }

// tickFollower reports whether the follower is to forget its leader, and whether it is its turn to campaign.
func (e *election) tickFollower() (forgetLeader, campaign bool) {
	e.silence++
	return e.silence >= forgetTicks, e.silence >= e.campaignAt
}

// tickReclaim reports whether the follower is to ask for the lead.
func (e *election) tickReclaim(ready bool) (reclaim bool) {
	e.healthyTicks++
	if !e.fit || e.silence > healthySilence || !ready {
		e.healthyTicks = 0
	}
	if !e.preferred() || e.healthyTicks < reclaimTicks {
		return false
	}
	e.healthyTicks = 0
	return true
}

// traits are what a replica says about itself with each Raft message.
type traits byte

const (
	fitToLead traits = 1 << iota
	ableToFastForward
	hasHalted
	// keepsWriteSets says that a leader has write sets for entries that the receiver has yet to store.
	keepsWriteSets
	isLogOnly
	// The remaining three bits hold the shortage of the sender's disk.
	shortageShift = iota
)

func (t traits) shortage() shortage { return shortage(t >> shortageShift) }

func (rn *raftNode) ownTraits(receiver uint64) (t traits) {
	if !rn.leadership.keptWriteSets[receiver].empty() {
		t |= keepsWriteSets
	}
	if rn.election.fit {
		t |= fitToLead
	}
	if rn.replica.mayFastForward() {
		t |= ableToFastForward
	}
	if rn.replica.breaker.state == halted {
		t |= hasHalted
	}
	if rn.replica.logOnly {
		t |= isLogOnly
	}
	return t | traits(rn.host.disk.shortage())<<shortageShift
}

func (rn *raftNode) beginElections() {
	rn.election = election{place: slices.Index(rn.replica.Replicas, rn.host.Self)}
	rn.election.onLeaderHeard()
	if rn.election.preferred() {
		rn.campaign()
	}
}

// mayLead reports whether it is safe for the replica to lead, however slow it would be.
func (rn *raftNode) mayLead() bool {
	return rn.replica.recovery.MayStand() && !rn.replica.uninitialized()
}

func (rn *raftNode) campaign() {
	rn.election.onAttempt(rn.host.Rand.IntN(3))
	if rn.mayLead() && (rn.fit() || rn.election.attempts > unfitAttempts) {
		rn.campaigning = true
		_ = rn.raft.Campaign()
		rn.campaigning = false
	}
}

func (rn *raftNode) tickFollower() {
	if rn.leader == 0 && rn.receipted.term < rn.term {
		rn.election.awaitVotes() // Its own vote counts, for itself or for another, only once it is durable.
	}
	forgetLeader, campaign := rn.election.tickFollower()
	if forgetLeader && rn.leader != 0 {
		_ = rn.raft.ForgetLeader()
	}
	if campaign {
		rn.campaign()
	}
	own := rn.condition()
	leader := rn.peerConditions[rn.leader]
	loanIsOver := rn.election.loan.tickFollower(own, leader, rn.host.Runtime.Now())
	quickEnough := nearlyAsQuick(own.syncTime, leader.syncTime)
	if !quickEnough && rn.leader != 0 && rn.election.preferred() {
		rn.host.keepSyncTimeFresh()
	}
	// Raft gives a transfer up after quorumTicks. Over a slower link, it would only depose the leader again and again.
	nearEnough := rn.ticksTo(rn.leader)+ballotTicks < quorumTicks
	if rn.election.tickReclaim(loanIsOver && rn.replica.whyNotReady() == "" && quickEnough && nearEnough) {
		rn.raft.TransferLeader(rn.host.Self)
	}
}

// judgeFitness runs at each tick.
func (rn *raftNode) judgeFitness() {
	if other, known := rn.rivalSyncTime(); known {
		rn.election.disk.tick(rn.host.provenSyncTime(), rn.host.reportedSyncTime(), other)
	} else if rn.leading {
		rn.election.disk = diskComparison{}
	}
	rn.measureReach()
	if other := rn.rivalReach(); rn.reach != unknownReach && (rn.leading || other != unknownReach) {
		rn.election.links.tick(rn.reach, other, rn.host.Runtime.Now())
	}
	rn.election.applyLoop.tick(rn.applying(), max(rn.applied, rn.replica.applier.lastRun.Load()))
	rn.election.fit = rn.fit()
}

// rivalSyncTime returns the sync time of the replica that would lead if this one did not: a follower's
// leader, or a leader's quickest follower that is fit.
func (rn *raftNode) rivalSyncTime() (quickest time.Duration, known bool) {
	if !rn.leading {
		return rn.peerConditions[rn.leader].syncTime, rn.leader != 0
	}
	for _, id := range rn.replica.Replicas {
		if rn.canTakeOver(id) && (!known || rn.peerConditions[id].syncTime < quickest) {
			quickest = rn.peerConditions[id].syncTime
			known = true
		}
	}
	return quickest, known
}

// rivalReach is rivalSyncTime for the reach. A follower that is heard counts even while it is suspect,
// which it is for a round trip after the links have become slow.
func (rn *raftNode) rivalReach() time.Duration {
	if !rn.leading && rn.leader != 0 {
		return rn.peerConditions[rn.leader].reach
	}
	nearest := unknownReach
	for _, id := range rn.replica.Replicas {
		if _, heard := rn.host.Mesh.RoundTrip(id); rn.leading && heard && rn.peerTraits[id]&fitToLead != 0 {
			nearest = min(nearest, rn.peerConditions[id].reach)
		}
	}
	return nearest
}

func (rn *raftNode) canTakeOver(follower uint64) bool {
	return rn.peerTraits[follower]&fitToLead != 0 && !rn.host.Mesh.Suspect(follower)
}

// fellBehindAsLeader reports whether any backlog of entries is of the replica's own term as leader. That comes
// from the load, and would only move with the lead.
func (rn *raftNode) fellBehindAsLeader() bool {
	return rn.serving && rn.replica.applier.lastRun.Load() >= rn.leadership.firstIndex
}

func (rn *raftNode) fit() bool { return rn.whyUnfit() == "" }

// whyUnfit says why another replica had better lead, or is empty.
func (rn *raftNode) whyUnfit() string {
	switch {
	case rn.replica.logOnly:
		return "it is receiving a snapshot"
	case rn.replica.breaker.stopped():
		return "it has stopped after a panic"
	case rn.host.resigned:
		return "its node is stopping"
	case rn.election.disk.slow:
		return "its disk is much slower than another replica's"
	case rn.election.links.slow:
		return "its links are much slower than another replica's"
	case rn.election.applyLoop.hung():
		return "it has stopped applying the log"
	case rn.flow.tooFarBehindToLead() && !rn.fellBehindAsLeader():
		return "it is behind in applying the log"
	case rn.leadership.ticksWithoutTime > stuckTicks:
		return "it cannot find a quorum of clocks that agree"
	default:
		return ""
	}
}

// transferLeadership passes the lead to the fit follower that has most of the log, if that
// is no less than this replica has on disk itself.
func (rn *raftNode) transferLeadership() {
	if rn.election.links.slow {
		rn.abdicate()
		return
	}
	best := uint64(0)
	most := rn.replica.last().Index
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		noQuicker := rn.election.disk.slow && nearlyAsQuick(rn.host.reportedSyncTime(), rn.peerConditions[id].syncTime)
		if rn.canTakeOver(id) && !noQuicker && p.Match >= most {
			best = id
			most = p.Match
		}
	})
	if best != 0 {
		rn.logger.Warn("unfit to lead; transferring the lead", "to", best, "because", rn.whyUnfit(),
			"syncTime", rn.host.reportedSyncTime(), "theirSyncTime", rn.peerConditions[best].syncTime)
		rn.election.transferCooldown = transferTicks
		rn.raft.TransferLeader(best)
	}
}

// abdicate has a follower campaign as soon as it has received what is on its way to it. Raft would first
// wait for the follower to confirm the whole log, which behind slow links takes longer than it keeps a transfer up.
// A follower that turns out to lack entries loses the election, and the other one wins the next.
func (rn *raftNode) abdicate() {
	best := uint64(0)
	mostSent := uint64(0)
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if rn.canTakeOver(id) && !nearlyAsNear(rn.reach, rn.peerConditions[id].reach) && p.Next > mostSent {
			best = id
			mostSent = p.Next
		}
	})
	if best == 0 {
		return
	}
	rn.logger.Warn("unfit to lead; giving up the lead", "to", best, "because", rn.whyUnfit(),
		"roundTrip", rn.reach, "theirRoundTrip", rn.peerConditions[best].reach)
	rn.election.transferCooldown = transferTicks
	rn.raft.TransferLeader(best) // This keeps new entries from putting the other follower ahead.
	rn.drain()
	if rn.leading {
		rn.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(rn.host.Self), To: new(best), Term: new(rn.term)}, mesh.Immediate)
	}
}

// winsTieWith reports whether a pre-vote is to be withheld. Two replicas with equal logs that campaign at the
// same moment would each grant the other's, and then each vote for itself. Raft answers even a pre-vote only
// after the next sync, so a slow disk on either side makes that moment longer.
func (rn *raftNode) winsTieWith(preVote *raftpb.Message) bool {
	last := rn.replica.last()
	rival := preVote.GetFrom()
	answerTicks := rn.ticksTo(rival) + ticksToStore(max(rn.host.reportedSyncTime(), rn.peerConditions[rival].syncTime))
	return preVote.GetIndex() == last.Index && preVote.GetLogTerm() == last.Term &&
		rn.raft.BasicStatus().RaftState == raft.StatePreCandidate &&
		rn.election.goesBefore(slices.Index(rn.replica.Replicas, rival), answerTicks)
}

// showsVoteLost reports whether a peer's pre-vote means that the supporter's vote will not come. The supporter's own does, for it has
// restarted or missed the request. Another peer may just hear nobody, so its pre-vote counts only if the supporter is silent.
func (rn *raftNode) showsVoteLost(sender uint64) bool {
	supporter := rn.election.supporter
	return sender == supporter || supporter != 0 && rn.host.Mesh.Suspect(supporter)
}

// awaits reports whether the replica is campaigning, and is at the step that an answer belongs to.
func (rn *raftNode) awaits(answer raftpb.MessageType) bool {
	state := rn.raft.BasicStatus().RaftState
	return answer == raftpb.MsgPreVoteResp && state == raft.StatePreCandidate || answer == raftpb.MsgVoteResp && state == raft.StateCandidate
}

// ticksTo returns the round trip to a peer in whole ticks, or zero if that is not known.
func (rn *raftNode) ticksTo(peer uint64) int {
	roundTrip, _ := rn.host.Mesh.RoundTrip(peer)
	return int(roundTrip / tick)
}

// ticksToStore returns how many whole ticks a replica may need to store a vote. That takes the write that is under way
// and one more, and a third is allowed for because they vary.
func ticksToStore(syncTime time.Duration) int { return min(int(3*syncTime/tick), longestStoreTicks) }

// admitRaft records what a message says about its sender, and reports whether Raft should see it.
func (rn *raftNode) admitRaft(m *raftpb.Message, sender traits) bool {
	from := m.GetFrom()
	if rn.replica.recovery.Fences(from) {
		return false
	}
	rn.peerTraits[from] = sender
	rn.peerHeardAt[from] = rn.host.Runtime.Now()
	rn.replica.noteShared(m, sender)

	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetTerm() < rn.term {
			break
		}
		// A heartbeat commits only what this replica has acknowledged. If the log lacks that, the disk has lost writes.
		if m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > rn.appended {
			rn.replica.onLogFoundShort()
			return false
		}
		if rn.noticesFork(m) {
			return false
		}
		rn.election.onLeaderHeard()
		if sender&keepsWriteSets != 0 {
			rn.backlog.expectWriteSet(rn.host.Runtime.Now())
		}
		rn.replica.fetcher.reportPosition(m)
	case raftpb.MsgSnap:
		if m.GetSnapshot().GetMetadata().GetIndex() > rn.raft.BasicStatus().GetCommit() {
			if !rn.fastForward(m) {
				rn.replica.fetcher.onOffer(m)
			}
			return false
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if from == rn.leader && m.GetTerm() > rn.term {
			_ = rn.raft.ForgetLeader()
		}
		if m.GetType() == raftpb.MsgVote {
			rn.election.onBallot()
		} else {
			if rn.showsVoteLost(from) {
				rn.election.onVoteLost(ticksToStore(rn.peerConditions[from].syncTime))
			}
			if rn.winsTieWith(m) {
				return false
			}
		}
		return rn.replica.recovery.MayVoteFor(recovery.Position{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !m.GetReject() && rn.awaits(m.GetType()) {
			rn.election.onSupported(from, rn.ticksTo(from), ticksToStore(rn.peerConditions[from].syncTime))
			return !rn.holdsBackVote(m)
		}
	case raftpb.MsgTimeoutNow:
		rn.election.onBallot()
		rn.election.onSupported(from, rn.ticksTo(from), 0) // The leader's disk may have stalled, and its vote is seldom needed.
		return rn.mayLead()
	}
	return true
}

// holdsBackVote keeps a peer's vote from Raft until the candidate's own vote is durable, and with it all of its log.
//
// Raft would let it lead on the votes of the two others. After a crash it could then forget the term, and lead in it again with
// other entries. A new leader also counts its whole log as stored; see updateReplicated. One vote and its own are a majority.
func (rn *raftNode) holdsBackVote(m *raftpb.Message) bool {
	isEarly := m.GetType() == raftpb.MsgVoteResp && m.GetTerm() == rn.term && rn.receipted.term < rn.term
	if isEarly {
		rn.earlyVote = m
	}
	return isEarly
}

// countEarlyVote is called when the log has made something durable.
func (rn *raftNode) countEarlyVote() {
	if m := rn.earlyVote; m != nil && m.GetTerm() <= rn.receipted.term {
		rn.earlyVote = nil
		_ = rn.raft.Step(m)
	}
}

// requestVote sends a candidate's request once the log that it describes is durable. Otherwise the candidate could crash, lose that
// log's end together with the term, campaign in the same term again, and count a vote that was given for entries which it lacks.
func (rn *raftNode) requestVote(m *raftpb.Message) {
	if last := rn.receipted.last; m.GetIndex() == last.Index && m.GetLogTerm() == last.Term {
		rn.send(m, mesh.Immediate)
		return
	}
	// The last entries may follow this message in Raft's output, and have yet to be given to the log.
	rn.host.Loop.Post(func() {
		rn.host.afterSync(func() {
			if !rn.stopped {
				rn.send(m, mesh.Immediate)
			}
		})
	})
}
