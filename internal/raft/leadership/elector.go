// Package leadership decides when a replica campaigns, and when it passes the lead on or asks for it. It is a
// pure state machine: facts go in, and decisions come out.
//
// # The problem
//
// Raft replaces only a leader that is silent. But one that stutters, is deaf, or has a slow disk, slow links or a
// slow processor holds its group up just as well, and every client's requests go to every group. Raft's own
// timer also draws from a random source that a simulation cannot seed.
//
// # The invariant
//
// This package only chooses the moments at which Raft campaigns or transfers the lead, and withholds messages, as the
// network might. So no decision can break Raft's safety. Nothing else depends on a timer here either: a read
// is confirmed by a quorum, and a job's lease ends with its leader's term.
//
// # The steps
//
//  1. Each replica measures one thing, its delay: how long a write would wait if it led (delay.go).
//  2. A leader whose delay stays much longer than a follower's passes the lead to it (transfer.go). The preferred
//     replica, which is the first member, asks for the lead once it has been about as quick for a while.
//  3. Leads also flow from busy nodes to those with time to spare (balance.go).
//  4. A leader may be too far gone to pass the lead on. So followers elect another if it is silent, if its process has
//     ended, or if both get answers from each other far sooner than from it (election.go). A busy one has
//     less time to be silent (silence.go).
//
// Ticks stop while the process does. So a node that wakes from a pause reads its messages before it gives up on its leader.
package leadership

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// Tick is the interval at which Machine.Tick and then Elector.Tick are called.
	Tick = 100 * time.Millisecond
	// QuorumTicks is how long Raft is to let a leader go on without hearing from a quorum, or try a transfer.
	QuorumTicks = 8
)

// A Peer is another replica of the group.
type Peer struct {
	ID uint64
	Condition
	// Link is how long it now takes to get an answer from its node.
	Link time.Duration
	// RoundTrip is the shortest that it has lately taken.
	RoundTrip time.Duration
	// Able says that it is in touch, and has no impairment.
	Able bool
	// HasLog says that it has all that the leader has stored, and Streamed that it is sent each new entry at once.
	HasLog, Streamed bool
}

// Facts describe a replica at a tick.
type Facts struct {
	Leading bool
	// Leader is the one that Raft follows, or zero.
	Leader uint64
	// MayLead says that it is safe for it to lead, and Ready that it has caught up.
	MayLead, Ready bool
	// Impairment says why another replica had better lead, however quick this one is, or is empty.
	Impairment string
	// StoringVote says that its vote is not durable yet.
	StoringVote bool
	// BestSync is a time that its disk has not beaten lately. A node that is short of processor time notices many syncs
	// late, but not all. So that is held against the replica itself, and UsualSync only speaks for its rivals.
	BestSync, UsualSync time.Duration
	// Pinned says that an operator has asked for the preferred replica, so it leads however busy it is.
	Pinned bool
	// Bursting says that its node is working off a burst, which a new leader would begin again with cold caches.
	Bursting bool
	// HeldUp is as in Standing.
	HeldUp float64
	Peers  []Peer
}

func (f *Facts) peer(id uint64) (_ Peer, found bool) {
	if at := slices.IndexFunc(f.Peers, func(p Peer) bool { return p.ID == id }); at >= 0 {
		return f.Peers[at], true
	}
	return Peer{}, false
}

// A Decision is what the replica is to do now, in this order.
type Decision struct {
	// Forget has Raft forget its leader, so that it may vote for another. Campaign begins a pre-vote.
	Forget, Campaign bool
	// Beacon sends the peers a message that says whether the replica Suspects its leader.
	Beacon, Suspects bool
	// TimeDisk has an idle log write something, since only that shows that a disk has recovered.
	TimeDisk bool
	// PassTo, unless it is zero, is the replica that Raft is to transfer the lead to. It may be this one.
	PassTo uint64
	// Reason is empty unless a leader has just decided that.
	Reason string
	// Abruptly has that replica campaign as soon as it has received what is on its way to it. Raft would first wait for
	// it to confirm the whole log, which behind slow links takes longer than it keeps a transfer up.
	Abruptly bool
}

// An Elector is one replica's part in choosing its group's leader.
type Elector struct {
	machine *Machine
	self    uint64
	// members are in the order in which they are to lead.
	members []uint64
	intN    func(n int) int

	// These are as of the last tick.
	able   bool
	heldUp float64

	election
	silenceWatch
	gauge
	transferState
}

// NewElector returns the elector of one of a group's members. intN draws a number below n.
func NewElector(machine *Machine, group, self uint64, members []uint64, intN func(n int) int) *Elector {
	s := &Elector{machine: machine, self: self, intN: intN, able: true}
	s.LineUp(group, members)
	s.campaignAt = maxElectionTimeout + s.rank(self)
	return s
}

// LineUp puts the same members in another order.
func (s *Elector) LineUp(group uint64, members []uint64) {
	// Half of a node's groups pass to each of its peers, whether their ids are consecutive or evenly spaced.
	if bits.OnesCount64(group-1)%2 == 1 {
		members = slices.Clone(members)
		slices.Reverse(members[1:])
	}
	s.members = members
}

// Begin is called once, before the first tick.
func (s *Elector) Begin() (d Decision) {
	if s.preferred() {
		d.Campaign = s.attempt()
	}
	return d
}

func (s *Elector) rank(member uint64) int { return slices.Index(s.members, member) }

func (s *Elector) preferred() bool { return s.rank(s.self) == 0 }

// Able reports whether the replica had no impairment at the last tick.
func (s *Elector) Able() bool { return s.able }

// Condition returns what the replica is to say about itself.
func (s *Elector) Condition(sync time.Duration) Condition {
	return Condition{
		Sync: sync, Delay: max(s.worst, diskDelay(sync), s.rest.delay),
		Work: s.machine.work / max(1, s.machine.cores), Standing: s.standing(), Lead: s.lead(),
	}
}

// Tick takes the facts of the moment.
func (s *Elector) Tick(f Facts) (d Decision) {
	s.able = f.Impairment == ""
	s.heldUp = f.HeldUp
	now := s.measure(&f)
	if f.Leading {
		s.election.onLeading()
		s.checkLimit = 0
		s.tickAsLeader(&f, now, &d)
	} else {
		s.tickElection(&f, &d)
		s.tickAsFollower(&f, now, &d)
	}
	return d
}
