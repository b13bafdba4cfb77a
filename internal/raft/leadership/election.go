package leadership

import "time"

// Elections.
//
// The problem: a short timeout deposes a leader for a hiccup, and a long one leaves its group without service. And
// no timeout notices a leader whose heartbeats go on arriving although it is deaf, or far behind.
//
// The invariant: one follower alone deposes nobody, and does not leave a leader that it hears.
//
// The steps:
//
//  1. A follower counts the ticks since it heard its leader, and campaigns when its election timeout ends. If the leader's
//     machine refuses connections, it does so at once. Raft's pre-vote fails unless the other follower agrees.
//  2. While answers from the leader are slow, the followers send each other beacons, and so time their own link.
//  3. A follower suspects a leader whose answers take far longer than the other follower's, and says so in its beacons.
//  4. While both suspect it, they ignore it, and campaign.
//
// Over a slow link, each step of an election is given the time of a round trip in addition. On a quick
// network that is less than a tick, and changes nothing. The same goes for the time that a slow disk takes
// to store a vote.
const (
	// ballotTicks is how long an election that is under way is left undisturbed.
	ballotTicks = 3
	// longestStoreTicks bounds the wait for a voter's disk, because one stall may have made it look far slower than it is.
	longestStoreTicks = 100
	// impairedAttempts is how many turns to campaign a replica with an impairment leaves to the others.
	impairedAttempts = 3
	// Beacons are sent for beaconTicks after the leader's link was longer than beaconLink.
	beaconTicks, beaconLink = 30, 10 * time.Millisecond
	// suspicionTicks is how long a leader must lag before it is suspected, and peerSuspicionTicks how long the other follower's suspicion counts.
	suspicionTicks, peerSuspicionTicks = 2, 10
)

// An election holds a replica's timers.
type election struct {
	// former is the latest leader that it has followed, or zero. It was first heard at knownSince, and last at heardAt.
	former, formerTerm  uint64
	knownSince, heardAt time.Duration
	// predecessor is that leader too, but is not forgotten when the replica leads.
	predecessor uint64
	// silence counts the ticks since then. The replica campaigns when it reaches campaignAt.
	silence, campaignAt int
	// attempts counts its turns to campaign since then, and attemptedAt is the silence at the latest.
	attempts, attemptedAt int
	// balloted says that an election has begun since then, and outbidden that it has taken a turn early, to answer a rival.
	balloted, campaignedEarly bool
	// roundTrip is how many ticks the latest vote for this replica took to fetch.
	roundTrip int
	// voteTicks adds the time that the voter needs to store it. It is zero once another leader has been heard.
	voteTicks int
	supporter uint64
	// supported says that the supporter has answered since the latest attempt.
	supported bool

	// lagging counts the ticks in a row at which the leader was far behind. The other two count down.
	lagging, beacons, peerSuspicion int
	// bothSuspect says that both followers suspect the leader.
	bothSuspect bool
}

// A Voter is a peer whose vote the replica may need.
type Voter struct {
	ID              uint64
	RoundTrip, Sync time.Duration
}

func ticksIn(d time.Duration) int { return int(d / Tick) }

// ticksToStore returns how many whole ticks a replica may need to store a vote. That takes the write that is under way
// and one more, and a third is allowed for because they vary.
func ticksToStore(sync time.Duration) int { return min(ticksIn(3*sync), longestStoreTicks) }

// Silence returns the ticks since the replica heard its leader.
func (s *Elector) Silence() int { return s.silence }

// Supporter returns the peer whose vote the replica has lately been promised, or zero.
func (s *Elector) Supporter() uint64 { return s.supporter }

// Supported reports whether a peer has backed the replica's latest campaign.
func (s *Elector) Supported() bool { return s.supported }

// Ignores reports whether the entries and heartbeats of a term are to be dropped.
func (s *Elector) Ignores(term uint64) bool { return s.bothSuspect && term == s.formerTerm }

// OnLeaderHeard is called for each entry and heartbeat that is not dropped.
func (s *Elector) OnLeaderHeard(leader, term uint64, now time.Duration) {
	if leader != s.former || term != s.formerTerm {
		s.clearSuspicion()
		s.former = leader
		s.predecessor = leader
		s.formerTerm = term
		s.knownSince = now
	} else if gap := now - s.heardAt; gap < maxElectionTimeout*Tick {
		s.machine.lateLeader.note(gap - Tick)
		s.longestGap.note(gap)
	}
	s.heardAt = now
	s.silence = 0
	s.attempts = 0
	s.balloted = false
	s.campaignedEarly = false
	s.voteTicks = 0
	s.checks = 0
	s.campaignAt = s.machine.electionTimeout() + s.turnAfter(leader)
}

// turnAfter has a leader's followers take their turns in the order of the members, except that a slow one lets the other go first.
func (s *Elector) turnAfter(leader uint64) int {
	turn := s.rank(s.self)
	if s.rank(leader) < turn {
		turn--
	}
	if s.slow {
		turn += 2
	}
	return turn
}

func (e *election) clearSuspicion() {
	e.lagging = 0
	e.peerSuspicion = 0
	e.bothSuspect = false
}

func (e *election) onLeading() {
	e.former = 0
	e.beacons = 0
	e.attempts = 0
	e.balloted = false
	e.campaignedEarly = false
	e.clearSuspicion()
}

// OnDeposed has a former leader campaign at the next tick. If there is a new leader it will have been
// heard by then, and if not, nobody else is about to campaign. But a candidate that this replica has
// just voted for needs time to win.
func (s *Elector) OnDeposed(votedForOther bool) {
	s.onLeading()
	s.silence = maxElectionTimeout
	s.campaignAt = s.silence + 1
	if votedForOther {
		s.OnBallot()
	}
}

// OnGone takes the news that a node's machine refuses connections.
func (s *Elector) OnGone(node uint64) (d Decision) {
	if node == s.former {
		s.giveUpLeader(&d)
	}
	return d
}

// giveUpLeader ends the follower's election timeout, unless an election is under way.
func (s *Elector) giveUpLeader(d *Decision) {
	if s.attempts > 0 || s.balloted {
		return
	}
	d.Forget = true
	s.silence = max(s.silence, maxElectionTimeout)
	s.campaignAt = s.silence + 2
	if !s.slow {
		d.Campaign = s.attempt()
	}
}

// OnBeacon takes the other follower's word on whether it suspects the leader.
func (s *Elector) OnBeacon(from uint64, suspects bool) (d Decision) {
	if from == s.former {
		return d
	}
	s.peerSuspicion = 0
	if suspects {
		s.peerSuspicion = peerSuspicionTicks
	}
	s.reviewSuspicion(&d)
	return d
}

func (s *Elector) reviewSuspicion(d *Decision) {
	before := s.bothSuspect
	s.bothSuspect = s.lagging >= suspicionTicks && s.peerSuspicion > 0
	if s.bothSuspect && !before {
		s.giveUpLeader(d)
	}
}

// OnRivalRejected is called when a replica without a leader has turned a rival down, or has been deposed by a peer that only
// has a later term. The other will support it now, even if it has ignored an earlier request, so there is no reason to wait.
func (s *Elector) OnRivalRejected() (d Decision) {
	if !s.campaignedEarly && !s.balloted && s.voteTicks == 0 && s.able && s.transferee == 0 {
		s.campaignedEarly = true
		d.Campaign = s.attempt()
	}
	return d
}

// attempt schedules the next turn to campaign, with a back-off and some ticks of jitter, and reports whether to take this one.
func (s *Elector) attempt() bool {
	s.supported = false
	s.attempts++
	s.attemptedAt = s.silence
	s.campaignAt = s.silence + 1 + min(s.attempts, 8) + s.intN(3)
	return s.able || s.attempts > impairedAttempts
}

// OnBallot puts off a campaign that would disturb an election that is under way.
func (s *Elector) OnBallot() {
	s.balloted = true
	s.campaignAt = max(s.campaignAt, s.silence+ballotTicks)
}

// OnVoted gives a candidate the time to get the replica's vote, and to be heard as the leader.
func (s *Elector) OnVoted(candidate Voter) {
	s.campaignAt = max(s.campaignAt, s.silence+ticksIn(candidate.RoundTrip)+ballotTicks)
}

// OnSupported gives a candidate the time to fetch its supporter's vote.
func (s *Elector) OnSupported(by Voter) {
	s.supporter = by.ID
	s.supported = true
	s.roundTrip = ticksIn(by.RoundTrip)
	s.voteTicks = s.roundTrip + ticksToStore(by.Sync)
	if s.voteTicks > 0 {
		s.awaitVotes()
	}
}

// OnChosen is called when the leader tells the replica to take over. One vote is enough, so the leader's disk, which
// may have stalled, is allowed for only as far as the other follower is as slow.
func (s *Elector) OnChosen(leader Voter, otherVoteTakes time.Duration) {
	s.OnBallot()
	leader.Sync = min(leader.Sync, otherVoteTakes)
	s.OnSupported(leader)
}

// OnPreVote shortens the wait for a slow supporter's vote, if a rival's pre-vote means that it will not come. The supporter's own
// does, for it has restarted or missed the request. Another peer may just hear nobody, so its pre-vote counts only if the supporter is silent.
func (s *Elector) OnPreVote(rival Voter, supporterIsSilent bool) {
	quicker := s.roundTrip + ticksToStore(rival.Sync)
	if (rival.ID == s.supporter || supporterIsSilent) && quicker < s.voteTicks {
		s.voteTicks = quicker
		s.campaignAt = min(s.campaignAt, s.silence+quicker+ballotTicks)
	}
}

// WinsTie reports whether the pre-vote of a rival with an equal log is to be withheld. Two replicas that campaign at the
// same moment would each grant the other's, and then each vote for itself. Raft answers even a pre-vote only
// after the next sync, so a slow disk on either side makes that moment longer.
func (s *Elector) WinsTie(rival Voter, ownSync time.Duration) bool {
	answerTicks := ticksIn(rival.RoundTrip) + ticksToStore(max(ownSync, rival.Sync))
	return s.attempts > 0 && s.silence-s.attemptedAt <= 1+answerTicks && s.rank(s.self) < s.rank(rival.ID)
}

// awaitVotes puts off the next campaign until a vote that is asked for now can have come.
func (e *election) awaitVotes() { e.campaignAt = max(e.campaignAt, e.silence+e.voteTicks+ballotTicks) }

// TicksRaft reports whether a leader's Raft is to be ticked, before the elector's own tick.
//
// Raft deposes a leader that has heard from no quorum within QuorumTicks. Answers come steadily over any link,
// but the first takes a round trip. So Raft's time passes more slowly until then, if the link is that slow.
func (s *Elector) TicksRaft() bool {
	firstAnswer := s.roundTrip + ballotTicks
	return s.ledTicks >= firstAnswer || (1+s.ledTicks)%(1+firstAnswer/QuorumTicks) == 0
}

func (s *Elector) tickElection(f *Facts, d *Decision) {
	if f.Leader == 0 && f.StoringVote {
		// Its own vote counts, for itself or for another, only once it is durable.
		s.campaignAt = max(s.campaignAt, s.silence+ballotTicks)
		if s.supported {
			s.awaitVotes()
		}
	}
	s.silence++
	// Both followers have forgotten a silent leader by the time that the first campaigns.
	d.Forget = s.silence >= s.machine.electionTimeout()-1
	s.watchLeader(f, d)
	s.setCheckLimit(f)
	if s.silence >= s.campaignAt {
		d.Campaign = s.attempt()
	}
}

// watchLeader is steps 2 to 4.
func (s *Elector) watchLeader(f *Facts, d *Decision) {
	leader, found := f.peer(s.former)
	if !found || len(f.Peers) < 2 {
		s.clearSuspicion()
		return
	}
	other := f.Peers[0]
	if other.ID == s.former {
		other = f.Peers[1]
	}
	// The replica may have sent the leader nothing before it knew it as that.
	link := min(leader.Link, s.machine.now-s.knownSince)
	withoutLeader := other.Link + 2*max(f.UsualSync, other.Sync)
	s.lagging++
	if link < time.Duration(s.machine.lateTick.electionTimeout()-2)*Tick+withoutLeader*3/2 {
		s.lagging = 0
	}
	s.peerSuspicion = max(0, s.peerSuspicion-1)
	s.beacons = max(0, s.beacons-1)
	if link > beaconLink {
		s.beacons = beaconTicks
	}
	d.Beacon = s.beacons > 0
	// A replica that may not lead may not vote for every log either, so the two might end up without any leader.
	d.Suspects = f.MayLead && (s.lagging >= suspicionTicks || d.Forget)
	if !f.MayLead {
		s.lagging = 0
	}
	s.reviewSuspicion(d)
}
