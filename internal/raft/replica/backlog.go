package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// patchPatience is how long after the latest patch a follower waits for another. It ends
	// before an election begins, so a dead leader's successor has little left to apply.
	patchPatience = 700 * time.Millisecond
	// maxPatches bounds those that wait for their entries.
	maxPatches = 8
)

// A backlog has the committed entries that the apply loop has not been handed, and the patches
// for them. Raft bounds the entries, by maxApplyingBytes.
type backlog struct {
	waiting []waitingEntry
	patches []*patch
	// expectedBy is when the next patch will have come, if the leader is well.
	expectedBy time.Duration
}

type waitingEntry struct {
	committedEntry
	// until is when it stops waiting for a patch. That has passed already if none has come of late.
	until time.Duration
	// response tells Raft that the entries up to this one are applied. Only the last of a batch has one.
	response *raftpb.Message
}

func (h *Host) receivePatch(from uint64, payload []byte) {
	if p := new(patch); p.decode(payload) {
		if g := h.sharedWith(from, p.group); g != nil && g.run != nil && !g.hollow {
			g.run.receivePatch(p)
		}
	}
}

func (r *run) receivePatch(p *patch) {
	if len(r.patches) == maxPatches {
		r.patches = slices.Delete(r.patches, 0, 1)
	}
	r.patches = append(r.patches, p)
	r.expectedBy = r.host.Runtime.Now() + patchPatience
	r.workOffBacklog()
}

// workOffBacklog hands over all entries that have a patch or are not to wait for one.
func (r *run) workOffBacklog() {
	for len(r.patches) > 0 && r.usePatch(r.patches[0]) {
		r.patches = slices.Delete(r.patches, 0, 1)
	}
	now := r.host.Runtime.Now()
	for _, e := range slices.Backward(r.waiting) {
		if r.leading || now >= e.until || !holdsCommands(e.Entry) && !holdsComparison(e.Entry) {
			r.handThrough(e.GetIndex())
			return
		}
	}
}

// usePatch reports whether the follower is done with a patch.
func (r *run) usePatch(p *patch) bool {
	r.handThrough(p.after)
	switch n := p.index - p.after; {
	case r.handed >= p.index:
	case r.handed > p.after:
		// Some of its entries did not wait. The next patch begins after the rest.
		r.handThrough(p.index)
		return r.handed == p.index
	case r.handed < p.after || uint64(len(r.waiting)) < n:
		return false
	case r.waiting[n-1].GetTerm() != p.term:
	case r.comparer.differs():
		r.handThrough(p.index) // The leader's rows may be the wrong ones.
	case p.audited(r.host.AuditOneIn):
		r.handThrough(p.index)
		r.applier.audit(p)
	default:
		_, done := r.takeWaiting(int(n))
		r.applier.patch(p, done)
	}
	return true
}

// handThrough has the commands of the waiting entries up to an index run.
func (r *run) handThrough(index uint64) {
	if index > r.handed && len(r.waiting) > 0 {
		r.applier.apply(r.takeWaiting(int(min(index-r.handed, uint64(len(r.waiting))))))
	}
}

// takeWaiting returns the first entries, and what to call once they are applied.
func (r *run) takeWaiting(n int) (work []committedEntry, done func()) {
	work = make([]committedEntry, n)
	var responses []*raftpb.Message
	for i, e := range r.waiting[:n] {
		work[i] = e.committedEntry
		if e.response != nil {
			responses = append(responses, e.response)
		}
	}
	last := work[n-1].GetIndex()
	r.handed = last
	r.waiting = slices.Delete(r.waiting, 0, n)
	return work, func() {
		r.applied = last
		r.notePace()
		for _, response := range responses {
			_ = r.raft.Step(response)
		}
		r.host.wake()
	}
}
