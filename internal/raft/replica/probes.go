package replica

import (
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
func (rn *raftNode) trimRepeatedProbe(m *raftpb.Message) {
	size := 0
	for _, entry := range m.Entries {
		size += len(entry.Data)
	}
	if size <= smallAppend || !rn.leading {
		return
	}
	first := m.Entries[0].GetIndex()
	if rn.leadership.lastLargeAppend[m.GetTo()] != first {
		rn.leadership.lastLargeAppend[m.GetTo()] = first
		return
	}
	rn.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == m.GetTo() && (p.State == tracker.StateProbe || p.Match >= first) {
			m.Entries = nil
		}
	})
}
