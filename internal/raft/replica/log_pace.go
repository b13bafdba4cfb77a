package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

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
