package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// writeSetTimeout is how long after the latest write set a follower waits for another. It ends
// before an election begins, so that a new leader has little left to apply.
const writeSetTimeout = 700 * time.Millisecond

// A backlog has the committed entries that have not been handed to the apply loop, and the write
// sets that may replace them; see writeset.go. Raft bounds the entries by maxApplyingBytes.
type backlog struct {
	// handed is the last index handed to the apply loop. The waiting entries follow it without a gap.
	handed    uint64
	waiting   []waitingEntry
	writeSets writeSetQueue
	// expectedBy is when the next write set will have come, if the leader is healthy.
	expectedBy time.Duration
	// covered is the last entry of the latest write set.
	covered uint64
	// Until promisedUntil, the leader is known to keep write sets for this replica. It last had one to deal with at movedAt.
	promisedUntil, movedAt time.Duration
}

// maxQueuedWriteSets bounds a writeSetQueue in bytes, well beyond what a leader sends. Each write set counts for writeSetOverhead more.
const maxQueuedWriteSets, writeSetOverhead = 3 * maxUnappliedWriteSets, 128

// A writeSetQueue has write sets in the order of their entries. When it is full, it drops the oldest.
type writeSetQueue struct {
	queued []queuedWriteSet
	bytes  int
}

// A queuedWriteSet remembers its size, because the contents may be recycled before it leaves the queue.
type queuedWriteSet struct {
	*writeSet
	bytes int
}

func (q *writeSetQueue) empty() bool { return len(q.queued) == 0 }

func (q *writeSetQueue) oldest() *writeSet { return q.queued[0].writeSet }

func (q *writeSetQueue) add(ws *writeSet) {
	bytes := cap(ws.contents) + writeSetOverhead
	for !q.empty() && q.bytes+bytes > maxQueuedWriteSets {
		q.dropOldest()
	}
	q.queued = append(q.queued, queuedWriteSet{ws, bytes})
	q.bytes += bytes
}

func (q *writeSetQueue) dropOldest() {
	q.bytes -= q.queued[0].bytes
	q.queued[0] = queuedWriteSet{}
	q.queued = q.queued[1:]
}

type waitingEntry struct {
	committedEntry
	// until is when it stops waiting for a write set. That has passed already if none has come recently.
	until time.Duration
	// response tells Raft that the entries up to this one are applied. Only the last of a batch has one.
	response *raftpb.Message
}

func (b *backlog) add(e committedEntry, now time.Duration) {
	if next := b.handed + uint64(len(b.waiting)) + 1; e.GetIndex() != next {
		panic(fmt.Sprintf("replica: entry %d is committed where entry %d should be; %d is handed to the apply loop", e.GetIndex(), next, b.handed))
	}
	if b.covered != 0 && b.covered+1 == e.GetIndex() {
		// No write set is overdue, however long ago the last one came. The leader has only been idle.
		b.expectWriteSet(now)
	}
	if len(b.waiting) == 0 && (b.covered == 0 || e.GetIndex() <= b.covered+1) {
		b.movedAt = now
	}
	b.waiting = append(b.waiting, waitingEntry{committedEntry: e, until: b.expectedBy})
}

func (b *backlog) endBatch(response *raftpb.Message) { b.waiting[len(b.waiting)-1].response = response }

func (b *backlog) addWriteSet(ws *writeSet, now time.Duration) {
	b.writeSets.add(ws)
	b.covered = ws.index
	b.movedAt = now
	b.expectWriteSet(now)
}

func (b *backlog) expectWriteSet(now time.Duration) { b.expectedBy = now + writeSetTimeout }

// lastWithoutWriteSet returns the entry up to which the commands have to be run, as far as is known.
func (b *backlog) lastWithoutWriteSet(now time.Duration) uint64 {
	switch {
	case !b.writeSets.empty():
		return b.writeSets.oldest().after
	case now < b.promisedUntil:
		return b.handed
	default:
		return math.MaxUint64
	}
}

// A writeSetMatch says how a write set relates to the waiting entries.
type writeSetMatch int

const (
	// writeSetUseless: its entries have been handed over, or other entries were committed in their place.
	writeSetUseless writeSetMatch = iota
	// writeSetLate: some of its entries did not wait for it, so the others must be run too.
	writeSetLate
	// writeSetEarly: its entries are not all next in the backlog yet.
	writeSetEarly
	// writeSetUsable: it can replace the first waiting entries.
	writeSetUsable
)

// match relies on Raft's log matching: if the last entry has the leader's term, all are the leader's.
func (b *backlog) match(ws *writeSet) writeSetMatch {
	switch n := ws.index - ws.after; {
	case b.handed >= ws.index:
		return writeSetUseless
	case b.handed > ws.after:
		return writeSetLate
	case b.handed < ws.after || uint64(len(b.waiting)) < n:
		return writeSetEarly
	case b.waiting[n-1].GetTerm() != ws.term:
		return writeSetUseless
	default:
		return writeSetUsable
	}
}

// due returns the last entry that is not to wait for a write set, or zero. All before it go with it.
func (b *backlog) due(now time.Duration, leading bool) uint64 {
	for _, e := range slices.Backward(b.waiting) {
		if leading || now >= e.until || !holdsCommands(e.Entry) && !holdsComparison(e.Entry) {
			return e.GetIndex()
		}
	}
	return 0
}

// endBatchAfter divides a batch so that the first n waiting entries end one. Raft must hear of them as soon as they
// are applied, because a checkpoint may then release them, and a candidate reads all that it takes for unapplied.
func (b *backlog) endBatchAfter(n int) {
	if n == 0 || b.waiting[n-1].response != nil {
		return
	}
	later := 1 + slices.IndexFunc(b.waiting[n:], func(e waitingEntry) bool { return e.response != nil })
	rest := b.waiting[n-1+later].response
	at := len(rest.Entries) - later
	b.waiting[n-1].response = &raftpb.Message{Type: rest.Type, To: rest.To, From: rest.From, Term: rest.Term, Entries: rest.Entries[:at:at]}
	rest.Entries = rest.Entries[at:]
}

// take removes the waiting entries up to an index. It returns them, and what to tell Raft once they are applied.
func (b *backlog) take(index uint64) (entries []committedEntry, responses []*raftpb.Message) {
	n := int(min(index-b.handed, uint64(len(b.waiting))))
	b.endBatchAfter(n)
	entries = make([]committedEntry, n)
	for i, e := range b.waiting[:n] {
		entries[i] = e.committedEntry
		if e.response != nil {
			responses = append(responses, e.response)
		}
	}
	b.handed += uint64(n)
	b.waiting = slices.Delete(b.waiting, 0, n)
	return entries, responses
}

func (h *Host) receiveWriteSet(from uint64, payload []byte) {
	ws := new(writeSet)
	if !ws.decode(payload) {
		return
	}
	if r := h.sharedWith(from, ws.group); r != nil && r.node != nil && !r.logOnly {
		r.node.backlog.addWriteSet(ws, h.Runtime.Now())
		r.node.workOffBacklog()
	}
}

// workOffBacklog hands the apply loop all entries that have a write set, or are not to wait for one.
func (rn *raftNode) workOffBacklog() {
	b := &rn.backlog
	for !b.writeSets.empty() && rn.useWriteSet(b.writeSets.oldest()) {
		b.writeSets.dropOldest()
	}
	if now := rn.host.Runtime.Now(); !rn.awaitsKeptWriteSets(now) {
		rn.handThrough(rn.withinReach(b.due(now, rn.leading)))
	}
}

// awaitsKeptWriteSets reports whether a follower that is behind lets its entries wait beyond their time. It does
// while its apply loop has other work, and then for one more timeout.
func (rn *raftNode) awaitsKeptWriteSets(now time.Duration) bool {
	b := &rn.backlog
	return !rn.leading && (now < b.promisedUntil || !b.writeSets.empty()) && (rn.applying() || now < b.movedAt+writeSetTimeout)
}

func (rn *raftNode) isCatchingUp() bool {
	return !rn.flow.caughtUp || rn.host.Runtime.Now() < rn.backlog.promisedUntil
}

// withinReach keeps the apply loop's queue short while a follower is catching up, so that a snapshot which has won its
// race against the log need not wait behind that, and nor need a write set that comes late.
func (rn *raftNode) withinReach(index uint64) uint64 {
	const leastAhead, smallWindow, workAhead = 2, 10, 500 * time.Millisecond
	if rn.leading || !rn.isCatchingUp() {
		return index
	}
	measured := rn.applied - rn.flow.appliedThen
	atItsPace := measured * uint64(workAhead) / uint64(max(tick, rn.flow.delay()))
	// A few cheap entries say little about the next, so beyond a small window a batch at most doubles.
	return min(index, rn.applied+max(leastAhead, min(atItsPace, max(smallWindow, measured))))
}

// useWriteSet reports whether the follower is done with a write set.
func (rn *raftNode) useWriteSet(ws *writeSet) bool {
	rn.handThrough(rn.withinReach(ws.after))
	switch match := rn.backlog.match(ws); {
	case match == writeSetUseless:
	case match == writeSetEarly:
		return false
	case match == writeSetLate:
		rn.handThrough(ws.index)
		return rn.backlog.handed == ws.index
	case rn.replica.comparer.differs():
		rn.handThrough(ws.index) // The leader's rows may be the wrong ones.
	case ws.audited(rn.host.AuditOneIn):
		entries, done := rn.takeFromBacklog(ws.index)
		rn.replica.applier.apply(entries, done)
		rn.replica.applier.audit(ws, entries)
	default:
		entries, done := rn.takeFromBacklog(ws.index)
		rn.replica.applier.applyWriteSet(ws, entries, done)
	}
	return true
}

// handThrough has the apply loop run the commands of the waiting entries up to an index.
func (rn *raftNode) handThrough(index uint64) {
	if index > rn.backlog.handed && len(rn.backlog.waiting) > 0 {
		rn.replica.applier.apply(rn.takeFromBacklog(index))
	}
}

// takeFromBacklog returns the waiting entries up to an index, and what to call once they are applied.
func (rn *raftNode) takeFromBacklog(index uint64) (_ []committedEntry, done func()) {
	entries, responses := rn.backlog.take(index)
	last := rn.backlog.handed
	if last > rn.committed {
		panic(fmt.Sprintf("replica: group %d hands entry %d to its apply loop, but only %d is committed", rn.replica.ID, last, rn.committed))
	}
	return entries, func() {
		if last <= rn.applied {
			panic(fmt.Sprintf("replica: group %d has applied entry %d after entry %d", rn.replica.ID, last, rn.applied))
		}
		rn.applied = last
		if last <= rn.backlog.covered {
			rn.backlog.movedAt = rn.host.Runtime.Now()
		}
		rn.flow.measureDelay()
		for _, response := range responses {
			_ = rn.raft.Step(response)
		}
		if rn.isCatchingUp() && !rn.stopped {
			rn.workOffBacklog()
		}
		rn.host.wake()
	}
}
