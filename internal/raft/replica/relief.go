package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Relieving a slow machine.
//
// The problem: every client's requests go to every shard, so the slowest leader decides the tail of
// the whole cluster. Among dozens of machines, one is nearly always much slower than the rest, and
// which one changes within minutes.
//
// The invariant: the lead moves for this reason only from a node that lags although it does no more
// work than the other. A lag that comes from the load would only move with the lead.
//
// The steps:
//
//  1. Each Raft message carries its sender's lag (see mesh.Lag) and the work of the shards that it leads.
//  2. A preferred leader whose lag has been much longer than a follower's for a while lends it the lead.
//  3. It takes the lead back after a period, which doubles with each loan, if it is then as quick as
//     the follower. Since it has less to do meanwhile, anything less would mean that it is still slow.
//  4. It takes it back early if the follower has become much slower instead, and then lends nothing for a period.
const (
	// laggingTicks is how long a difference in lag must last.
	laggingTicks = 20
	// A period is between these two, and starts again from the shortest after the longest has passed without a loan.
	shortestLoan, longestLoan = 2 * time.Minute, 16 * time.Minute
	// workTicks is the time over which a node's work is averaged.
	workTicks = 10
)

// A condition is what a replica says about itself and its node with each Raft message.
type condition struct {
	syncTime, lag, reach time.Duration
	// work is that of the shards which the node leads, in each tick and for each of its cores.
	work flow.Work
}

func (rn *raftNode) condition() condition {
	h := rn.host
	return condition{h.reportedSyncTime(), h.Mesh.Lag(), rn.reach, h.ledWork.average / flow.Work(max(1, h.Cores))}
}

// needsReliefBy reports whether a node lags behind another for a reason other than its load.
func (c condition) needsReliefBy(other condition) bool {
	return other.lag > 0 && mesh.MuchSlower(c.lag, other.lag) && c.work > 0 && c.work <= other.work*3/2
}

// A workMeter averages the work of the shards that a node leads.
type workMeter struct{ thisTick, average flow.Work }

func (m *workMeter) tick() {
	m.average = (m.average*(workTicks-1) + m.thisTick) / workTicks
	m.thisTick = 0
}

// A loan is a preferred replica's record of lending the lead.
type loan struct {
	// lagging counts the ticks in a row at which the leader was much slower than its rival.
	lagging int
	period  time.Duration
	// outstanding says that the replica has lent the lead, and has not had it back since that was due.
	outstanding bool
	// The lead is left with the follower until dueAt, and is not lent again before blockedUntil.
	dueAt, blockedUntil time.Duration
}

// lasts takes a tick's comparison, and reports whether the difference has lasted long enough to act on.
func (l *loan) lasts(leaderIsSlower bool) bool {
	l.lagging++
	if !leaderIsSlower {
		l.lagging = 0
	}
	if l.lagging < laggingTicks {
		return false
	}
	l.lagging = 0
	return true
}

// tickLeader reports whether to lend the lead now.
func (l *loan) tickLeader(needsRelief bool, now time.Duration) bool {
	if now >= l.dueAt {
		l.outstanding = false
	}
	if !l.lasts(needsRelief && now >= l.blockedUntil) {
		return false
	}
	l.period = min(2*l.period, longestLoan)
	if l.period == 0 || now > l.dueAt+longestLoan {
		l.period = shortestLoan
	}
	l.dueAt = now + l.period
	l.outstanding = true
	return true
}

// tickFollower reports whether the loan, if there is one, is over.
func (l *loan) tickFollower(own, leader condition, now time.Duration) (over bool) {
	if now < l.dueAt && l.lasts(own.lag > 0 && mesh.MuchSlower(leader.lag, own.lag)) {
		l.dueAt = now
		l.blockedUntil = now + l.period
	}
	return now >= l.dueAt && (!l.outstanding || own.lag <= leader.lag+time.Millisecond)
}

// considerLoan runs at each tick of a leader.
func (rn *raftNode) considerLoan() {
	h := rn.host
	if !rn.election.preferred() || !rn.serving || rn.election.links.slow {
		return
	}
	own := rn.condition()
	best := uint64(0)
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		other := rn.peerConditions[id]
		suitable := rn.canTakeOver(id) && p.State == tracker.StateReplicate && nearlyAsQuick(other.syncTime, own.syncTime)
		if suitable && own.needsReliefBy(other) && (best == 0 || other.lag < rn.peerConditions[best].lag) {
			best = id
		}
	})
	// A new leader would begin a burst again with cold caches.
	if rn.election.loan.tickLeader(best != 0 && !h.load.bursting(), h.Runtime.Now()) {
		// A node with several shards lends one at a time, since that may be enough.
		for _, r := range h.replicas {
			if r.node != nil {
				r.node.election.loan.lagging = 0
			}
		}
		rn.logger.Info("this machine is slow; lending the lead", "to", best, "lag", own.lag, "theirLag", rn.peerConditions[best].lag, "for", rn.election.loan.period)
		rn.raft.TransferLeader(best)
	}
}
