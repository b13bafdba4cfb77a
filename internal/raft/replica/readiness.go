package replica

import "time"

// Readiness tells an operator that the next node may be restarted, and a load balancer that this
// one may have traffic. So a replica that has just started is ready only once it has caught up and
// votes. But a replica that is healthy must not fail the probe over routine events, which all of
// a group's replicas see at the same moment. There are three of those:
//
//   - An election. A replica that was healthy still has all its data and votes.
//   - The founding of a move's successors. They hold nothing, and the parent is still in charge.
//   - The hand-over. A successor forks a parent that was up to date a moment ago, and elects a leader.
//
// The first and the last are excused only for a few seconds after the replica, or its parent, was
// last seen healthy. Doubt about a disk is never excused.
const (
	electionGrace = 2 * time.Second
	handOverGrace = 5 * time.Second
)

// readiness is what a replica remembers in order to tell routine events from faults.
type readiness struct {
	// founding says that the replica is a successor which has never trusted its disk, and has never had
	// one to lose. Its parent cannot be sealed meanwhile, since that takes this node's consent.
	founding bool
	// sawParent says that its parent has been up to date on this node since the node started.
	sawParent bool
	// sawSeal says that its parent has been sealed on this node.
	sawSeal bool
	// An election and a hand-over are excused until these times.
	electionUntil, handOverUntil time.Duration
}

// observe is told in each tick how the replica is.
func (s *readiness) observe(now time.Duration, diskTrusted, healthy bool) {
	if diskTrusted {
		s.founding = false
	}
	if healthy {
		s.electionUntil = now + electionGrace
		s.handOverUntil = 0
	}
}

// observeParent is told in each tick in which a successor's parent is up to date on this node, and not sealed.
func (s *readiness) observeParent(now time.Duration) {
	s.sawParent = true
	s.handOverUntil = now + handOverGrace
}

// excuses reports whether a replica that trusts its disk counts as ready although it is not healthy.
func (s *readiness) excuses(now time.Duration, electing bool) bool {
	return now < s.handOverUntil || electing && now < s.electionUntil
}

// readinessProblem says why the replica keeps its node from being ready, or is empty.
func (r *Replica) readinessProblem() string {
	if r.node != nil && r.node.forkedAt > 0 {
		return "it holds confirmed writes that the other replicas have lost"
	}
	// A new leader's first entry is part of the election.
	electing := r.node != nil && (r.node.leader == 0 || r.node.leading && !r.node.serving)
	if r.verified() && !r.logOnly && !r.breaker.stopped() && r.readiness.excuses(r.host.Runtime.Now(), electing) {
		return ""
	}
	problem := r.whyNotReady()
	if problem == "" {
		// The replica has now been seen healthy, and its leader may die before the next tick.
		r.readiness.electionUntil = r.host.Runtime.Now() + electionGrace
	}
	return problem
}
