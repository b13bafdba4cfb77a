package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// How much of the log is kept.
//
// The problem: a replica whose next entry has been deleted must copy the whole store. If the log that gathers during the
// copy is deleted too, it copies again, and never finishes.
//
// The rule: the log is kept for a replica that is being sent a snapshot, that makes progress, or that has been away for less than
// KeepLogFor, until it would take more than half of the disk's room. All the others keep it, because any may come to lead.
// More is kept beside a log-only replica; see logonly.go.

// stalledAfter is how long a replica that is in touch may store nothing before the log is no longer kept for it.
const stalledAfter = 15 * time.Minute

// A logClaim is how far some replicas have the log, and since when.
type logClaim struct {
	index uint64
	since time.Duration
}

// follow returns for how long the replicas have stood still, while they lacked entries that could be released.
func (c *logClaim) follow(index, releasable uint64, now time.Duration) time.Duration {
	if c.since == 0 || index != c.index || index >= releasable {
		*c = logClaim{index, now}
	}
	return now - c.since
}

// releaseLog lets the log drop the entries that nobody needs. It reports whether those are all the
// entries up to the last checkpoint.
func (r *Replica) releaseLog() (all bool) {
	h := r.host
	index := r.durable.Index
	if !h.disk.nearlyFull.Load() && !h.Log.HasDamagedSegment() {
		index = r.retainUnshared(index)
		if lagging := r.retainForLagging(index); h.roomBesideLog() > 0 {
			index = lagging
		}
	}
	index = r.sender.retain(index, transferTimeout)
	r.log.Release(index)
	return index == r.durable.Index
}

// retainForLagging lowers the index up to which the log may be released to what slow replicas and observers need.
func (r *Replica) retainForLagging(index uint64) uint64 {
	h := r.host
	now := h.Runtime.Now()
	index = r.sender.retain(index, stalledAfter)
	if len(r.sender.uploads) > 0 {
		r.slow.since = now // A copy is progress too, however long it takes.
	}
	if r.slow.follow(r.replicated, r.durable.Index, now) < stalledAfter {
		index = min(index, r.replicated)
	}
	return r.observers.retain(index, now)
}

// roomBesideLog returns by how much the disk's room exceeds the log.
func (h *Host) roomBesideLog() int64 {
	return h.disk.room.Load() - h.disk.unwritten.Load() - h.Log.Bytes()
}

func (h *Host) hasRoomToKeepWriteSets() bool { return h.roomBesideLog() > h.disk.keptWriteSets.Load() }

// updateReplicated works out, on the leader, how much of the log the replicas have for which it is kept, and how much all have had.
func (rn *raftNode) updateReplicated() {
	rn.replica.replicated = rn.appended
	common := rn.raft.BasicStatus().GetCommit()
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		common = min(common, p.Match)
		if !rn.givenUpOn(id, p) {
			rn.replica.replicated = min(rn.replica.replicated, p.Match)
		}
	})
	rn.log.RaiseCommon(common)
}

// givenUpOn reports whether nothing is kept for a follower. One whose link is full seems to be dead now and then.
func (rn *raftNode) givenUpOn(follower uint64, p tracker.Progress) bool {
	h := rn.host
	timeout := transferTimeout / 2
	if !rn.needsSnapshot(p) || rn.replica.sender.serves(follower) {
		timeout = max(timeout, h.KeepLogFor)
	}
	return h.Mesh.Stuck(follower) || h.Mesh.Dead(follower) && h.Mesh.Silence(follower) >= timeout
}
