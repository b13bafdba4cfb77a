package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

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
	// Raft may have had its answer since it made the message. It has then made another, or needs none.
	needless := slices.ContainsFunc(later, func(next *raftpb.Message) bool {
		return next.GetType() == raftpb.MsgApp && next.GetTo() == m.GetTo() && next.GetIndex() == m.GetIndex() && len(next.Entries) > 0
	})
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		needless = needless || id == m.GetTo() && (p.State == tracker.StateProbe || p.Match >= first)
	})
	if needless {
		m.Entries = nil
	}
}
