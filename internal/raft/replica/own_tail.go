package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The problem: a leader that is cut off logs entries which it cannot commit, and the next leader puts others in their place.
// If an operator later lets the group go on from the first, those entries would be committed after all. They would take the keys,
// commit numbers and catalog versions of the lost writes, ahead of the entry that records the loss.
//
// The rule: a replica that has stopped leading, and is cut off, removes the entries that it has proposed and not committed. What is left of its log is a
// prefix of every later leader's, which is what the repair after a loss relies on.
//
// Raft allows that, since a leader need not have stored an entry that it sends. Only the leader itself has counted its copy, and
// it never commits in that term again. A follower that has such an entry may still come to lead, and commit it.
// An entry stays once another party relies on this copy: a later leader, a voter, the arbiter, one that takes it for its floor,
// or one that has left its fence here.
//
// A leader that crashes does not know afterwards which of its last entries it had committed, so it keeps them all.
// Nor does a follower know that its leader has removed an entry. So the log of either may differ from a later leader's.

// An ownTail is the end of a replica's log on which nobody else relies.
type ownTail struct {
	// exists says that the replica has led since it last had no such entries.
	exists bool
	// promised is the last entry on which another party relies.
	promised uint64
	// storing counts the appends whose entries Raft still holds in memory.
	storing int
}

func (t *ownTail) promise(index uint64) { t.promised = max(t.promised, index) }

// promiseLog is for a replica that testifies to the end of its log. Parties that recover pass their floors on to each other, so
// one that nobody can reach any more could keep them all waiting.
func (r *Replica) promiseLog() {
	if r.node != nil {
		r.node.tail.promise(r.last().Index)
	}
}

// onAppend takes what Raft has given the log.
func (t *ownTail) onAppend(m *raftpb.Message) {
	if len(m.Entries) > 0 {
		t.promised = min(t.promised, m.Entries[0].GetIndex()-1)
	}
	for _, response := range m.Responses {
		switch {
		case response.GetType() == raftpb.MsgStorageAppendResp:
			t.storing++
		case response.GetType() == raftpb.MsgAppResp && !response.GetReject() && response.GetTo() != response.GetFrom():
			t.promise(response.GetIndex())
		}
	}
}

func (rn *raftNode) lastBeforeOwnTail() uint64 {
	return max(rn.tail.promised, rn.raft.BasicStatus().GetCommit(), rn.replica.recovery.AttestedIndex())
}

// cutOffAfter is longer than the silence of a link that only slows down. There the entries may have reached a peer, and a replica
// that had removed them could not be elected again.
const cutOffAfter = 2 * time.Second

func (rn *raftNode) isCutOff() bool {
	return !slices.ContainsFunc(rn.replica.others(), func(id uint64) bool { return rn.host.Mesh.Silence(id) < cutOffAfter })
}

// dropOwnTail is called when Raft has nothing ready. Raft keeps no copy of a stored log's end, and so sees the new one.
func (rn *raftNode) dropOwnTail() {
	if !rn.tail.exists || rn.leading || rn.stopped {
		return
	}
	switch last := rn.lastBeforeOwnTail(); {
	case last >= rn.appended:
		rn.tail.exists = false
	case rn.tail.storing == 0 && rn.isCutOff() && rn.replica.truncateLog(last):
		rn.tail.exists = false
		rn.appended = last
		rn.recorded.last = rn.replica.last()
	}
}

// dropOwnTailAfterStop is for a replica that is reopened, as it is when an operator leaves the group to it.
func (rn *raftNode) dropOwnTailAfterStop() {
	r := rn.replica
	last := rn.lastBeforeOwnTail()
	if rn.tail.exists && last < rn.appended && !r.truncateLog(last) {
		// This comes before the log is reconciled with the reopened store.
		rn.host.afterSync(func() {
			if r.node == nil && rn.host.byID[r.ID] == r {
				r.truncateLog(last)
			}
		})
	}
}

func (r *Replica) truncateLog(last uint64) bool {
	before := r.last().Index
	if !r.log.Truncate(last) {
		return false
	}
	r.logger.Info("removed the entries that this replica proposed and could not commit", "from", last+1, "through", before)
	r.host.wake()
	return true
}
