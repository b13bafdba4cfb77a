package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// writeSetTimeout is how long after the latest write set a follower waits for another. It ends
	// before an election begins, so a dead leader's successor has little left to apply.
	writeSetTimeout = 700 * time.Millisecond
	// maxWriteSets bounds those that wait for their entries.
	maxWriteSets = 8
)

// A backlog has the committed entries that the apply loop has not been handed, and the write sets
// for them. Raft bounds the entries, by maxApplyingBytes.
type backlog struct {
	waiting   []waitingEntry
	writeSets []*writeSet
	// expectedBy is when the next write set will have come, if the leader is well.
	expectedBy time.Duration
}

type waitingEntry struct {
	committedEntry
	// until is when it stops waiting for a write set. That has passed already if none has come of late.
	until time.Duration
	// response tells Raft that the entries up to this one are applied. Only the last of a batch has one.
	response *raftpb.Message
}

func (h *Host) receiveWriteSet(from uint64, payload []byte) {
	if p := new(writeSet); p.decode(payload) {
		if r := h.sharedWith(from, p.group); r != nil && r.node != nil && !r.logOnly {
			r.node.receiveWriteSet(p)
		}
	}
}

func (rn *raftNode) receiveWriteSet(p *writeSet) {
	if len(rn.backlog.writeSets) == maxWriteSets {
		rn.backlog.writeSets = slices.Delete(rn.backlog.writeSets, 0, 1)
	}
	rn.backlog.writeSets = append(rn.backlog.writeSets, p)
	rn.backlog.expectedBy = rn.host.Runtime.Now() + writeSetTimeout
	rn.workOffBacklog()
}

// workOffBacklog hands over all entries that have a write set or are not to wait for one.
func (rn *raftNode) workOffBacklog() {
	for len(rn.backlog.writeSets) > 0 && rn.useWriteSet(rn.backlog.writeSets[0]) {
		rn.backlog.writeSets = slices.Delete(rn.backlog.writeSets, 0, 1)
	}
	now := rn.host.Runtime.Now()
	for _, e := range slices.Backward(rn.backlog.waiting) {
		if rn.leading || now >= e.until || !holdsCommands(e.Entry) && !holdsComparison(e.Entry) {
			rn.handThrough(e.GetIndex())
			return
		}
	}
}

// useWriteSet reports whether the follower is done with a write set.
func (rn *raftNode) useWriteSet(p *writeSet) bool {
	rn.handThrough(p.after)
	switch n := p.index - p.after; {
	case rn.handed >= p.index:
	case rn.handed > p.after:
		// Some of its entries did not wait. The next write set begins after the rest.
		rn.handThrough(p.index)
		return rn.handed == p.index
	case rn.handed < p.after || uint64(len(rn.backlog.waiting)) < n:
		return false
	case rn.backlog.waiting[n-1].GetTerm() != p.term:
	case rn.replica.comparer.differs():
		rn.handThrough(p.index) // The leader's rows may be the wrong ones.
	case p.audited(rn.host.AuditOneIn):
		rn.handThrough(p.index)
		rn.replica.applier.audit(p)
	default:
		_, done := rn.takeWaiting(int(n))
		rn.replica.applier.applyWriteSet(p, done)
	}
	return true
}

// handThrough has the commands of the waiting entries up to an index run.
func (rn *raftNode) handThrough(index uint64) {
	if index > rn.handed && len(rn.backlog.waiting) > 0 {
		rn.replica.applier.apply(rn.takeWaiting(int(min(index-rn.handed, uint64(len(rn.backlog.waiting))))))
	}
}

// takeWaiting returns the first entries, and what to call once they are applied.
func (rn *raftNode) takeWaiting(n int) (work []committedEntry, done func()) {
	work = make([]committedEntry, n)
	var responses []*raftpb.Message
	for i, e := range rn.backlog.waiting[:n] {
		work[i] = e.committedEntry
		if e.response != nil {
			responses = append(responses, e.response)
		}
	}
	last := work[n-1].GetIndex()
	rn.handed = last
	rn.backlog.waiting = slices.Delete(rn.backlog.waiting, 0, n)
	return work, func() {
		rn.applied = last
		rn.measureDelay()
		for _, response := range responses {
			_ = rn.raft.Step(response)
		}
		rn.host.wake()
	}
}
