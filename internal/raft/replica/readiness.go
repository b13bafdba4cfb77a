package replica

import "time"

// Readiness tells an operator that the next node may be restarted, and a load balancer that this
// one may have traffic. So a replica that has just started is ready only once it has caught up and
// votes. But a replica that is healthy must not fail the probe over routine events, which all of
// a group's replicas see at the same moment. There are three of those:
//
//   - An election. A replica that was healthy still has all its data and votes.
//   - The founding of a move's heirs. They hold nothing, and the parent is still in charge.
//   - The hand-over. An heir forks a parent that was up to date a moment ago, and elects a leader.
//
// The first and the last are excused only for a few seconds after the replica, or its parent, was
// last seen healthy. Doubt about a disk is never excused.
const (
	electionGrace = 2 * time.Second
	handOverGrace = 5 * time.Second
)

// readiness is what a replica remembers in order to tell routine events from trouble.
type readiness struct {
	// founding says that the replica is an heir which has never trusted its disk, and has never had
	// one to lose. Its parent cannot be sealed meanwhile, since that takes this node's consent.
	founding bool
	// An election and a hand-over are excused until these times.
	electionUntil, handOverUntil time.Duration
}

// observe is told in each tick how the replica is.
func (r *readiness) observe(now time.Duration, diskTrusted, healthy bool) {
	if diskTrusted {
		r.founding = false
	}
	if healthy {
		r.electionUntil = now + electionGrace
		r.handOverUntil = 0
	}
}

// observeParent is told in each tick in which an heir's parent is up to date on this node, and not sealed.
func (r *readiness) observeParent(now time.Duration) { r.handOverUntil = now + handOverGrace }

// excuses reports whether a replica that trusts its disk counts as ready although it is not healthy.
func (r *readiness) excuses(now time.Duration, electing bool) bool {
	return now < r.handOverUntil || electing && now < r.electionUntil
}

// unreadiness says why the replica keeps its node from being ready, or is empty.
func (g *group) unreadiness() string {
	// A new leader's first entry is part of the election.
	electing := g.run != nil && (g.run.leader == 0 || g.run.leading && !g.run.serving)
	if g.log.Verified() && !g.hollow && !g.breaker.stopped() && g.readiness.excuses(g.host.Runtime.Now(), electing) {
		return ""
	}
	return g.trouble()
}
