package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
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
	return r.retainForObservers(index, now)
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

// The pace at which a follower is sent an old log.
//
// The problem: Raft keeps maxInflightBytes under way for each group. On a modest link that is many seconds, for which the
// heartbeats wait, and so would a quorum that comes to need that follower.
//
// The rule: of the entries that are applied already, a follower is sent only what it has lately acknowledged in a few
// round trips. That grows as long as its link has room. No commit waits for such entries.

// leastAckedWindow is what may be under way before anything has been acknowledged.
const leastAckedWindow = 128 << 10

// An ackedPace bounds the bytes that are under way to a peer by those that it has lately got through.
type ackedPace struct {
	// acked is for this tick, and perTick its average.
	acked, perTick int
}

func (p *ackedPace) tick() {
	p.perTick += (p.acked - p.perTick) / 4
	p.acked = 0
}

// window allows for twice the time in which word of the bytes can be expected.
func (p *ackedPace) window(round time.Duration) int {
	return max(leastAckedWindow, int(2*float64(p.perTick)*float64(round+2*tick)/float64(tick)))
}

// roundTo returns how long a follower's acknowledgement takes, apart from any queue on its link.
func (rn *raftNode) roundTo(follower uint64) time.Duration {
	distance, _ := rn.host.Mesh.Distance(follower)
	return distance + 2*rn.peerConditions[follower].Sync
}

// isStarved reports whether a follower is short of CPU time. Its acknowledgements then say nothing about its link.
func (rn *raftNode) isStarved(follower uint64) bool { return rn.peerConditions[follower].HeldUp > 0.5 }

// A logPace belongs to one term of a leader. It counts the bytes of the node's whole log.
type logPace struct {
	// matched has how far each follower had the log at the last tick.
	matched map[uint64]uint64
	acks    ackedPace
	// excess is by how much the old entries that have been sent exceed what may be until the next tick.
	excess int
}

// tickLogPace goes by the follower that is furthest behind. The other has all that is committed.
func (rn *raftNode) tickLogPace() {
	l := &rn.leadership.logPace
	var underWay int
	var round time.Duration
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if before := l.matched[id]; before > 0 && p.Match < rn.applied && p.State == tracker.StateReplicate {
			l.acks.acked += max(0, rn.bytesBetween(before+1, p.Match+1))
			if !rn.isStarved(id) {
				underWay += max(0, rn.bytesBetween(p.Match+1, min(p.Next, rn.applied+1)))
			}
			round = rn.roundTo(id)
		}
		l.matched[id] = p.Match
	})
	l.acks.tick()
	l.excess = underWay - l.acks.window(round)
}

func (rn *raftNode) bytesBetween(first, next uint64) int {
	return int(rn.log.BytesSince(first) - rn.log.BytesSince(next))
}

// oldEntries is storage.Entries for a follower that is behind.
func (rn *raftNode) oldEntries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	l := &rn.leadership.logPace
	if l.excess >= 0 {
		return nil, nil
	}
	entries, err := rn.log.Entries(lo, hi, min(maxSize, uint64(-l.excess)))
	if n := uint64(len(entries)); n > 0 {
		l.excess += rn.bytesBetween(lo, min(lo+n, rn.applied)) + len(entries[n-1].Data)
	}
	return entries, err
}

// smallAppend is the most bytes of entries that are sent again without proof of their loss.
const smallAppend = 4 << 10

// trimRepeatedProbe takes the entries out of a message if they may be on their way already.
//
// While Raft looks for the end of a follower's log, it repeats its entries at each answer to a heartbeat. On a narrow link those
// copies would queue up behind the first. Without entries the message asks the same question, and its answer has Raft send what is missing.
func (rn *raftNode) trimRepeatedProbe(m *raftpb.Message, later []*raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || !rn.leading {
		return
	}
	first := m.GetIndex() + 1
	isRepeat := rn.leadership.lastAppend[m.GetTo()] == first
	rn.leadership.lastAppend[m.GetTo()] = first
	size := 0
	for _, entry := range m.Entries {
		size += len(entry.Data)
	}
	if !isRepeat || size <= smallAppend {
		return
	}
	// Raft may have had its answer since it made the message. It has then made another, or needs none, or still
	// counts these entries as unsent because the pace has held them back, and will send them after the next tick.
	needless := slices.ContainsFunc(later, func(next *raftpb.Message) bool {
		return next.GetType() == raftpb.MsgApp && next.GetTo() == m.GetTo() && next.GetIndex() == m.GetIndex() && len(next.Entries) > 0
	})
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		needless = needless || id == m.GetTo() && (p.State == tracker.StateProbe || p.Match >= first || p.Next <= first)
	})
	if needless {
		m.Entries = nil
	}
}
