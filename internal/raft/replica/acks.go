package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Acknowledgements.
//
// The problem: after a reboot, a damaged batch without a receipt passes for a torn one, and is dropped in silence.
//
// The invariant: a replica acknowledges an entry, casts a vote or answers a probe only once that has its receipts. So
// whatever passes for torn was never promised to anybody.

// A recordedLog is the part of a group's log that has its receipts. An election relies on no more.
type recordedLog struct {
	term uint64
	last store.Position
}

// onStored is called when the batch that has an append is durable, so that Raft can read its entries from the log.
func (rn *raftNode) onStored(m *raftpb.Message) {
	for _, response := range m.Responses {
		if !rn.stopped && response.GetType() == raftpb.MsgStorageAppendResp {
			_ = rn.raft.Step(response)
		}
	}
}

// respond is called when that batch has its receipts too.
func (rn *raftNode) respond(m *raftpb.Message) {
	rn.recorded.term = max(rn.recorded.term, m.GetTerm())
	if n := len(m.Entries); n > 0 {
		rn.recorded.last = store.Position{Index: m.Entries[n-1].GetIndex(), Term: m.Entries[n-1].GetTerm()}
	}
	for _, response := range m.Responses {
		switch {
		case rn.stopped, response.GetType() == raftpb.MsgStorageAppendResp:
		case response.GetTo() == rn.host.Self:
			rn.awaitsOwnPreVote = rn.awaitsOwnPreVote && response.GetType() != raftpb.MsgPreVoteResp
			_ = rn.raft.Step(response)
			rn.gate.take(response, rn.replica.recovery.Durable().Own, 0)
			rn.gate.advance()
			rn.countEarlyVote()
		case response.GetType() == raftpb.MsgAppResp && !response.GetReject() && len(m.Entries) == 0:
			rn.send(response, mesh.Piggyback)
		default:
			rn.send(response, mesh.Immediate)
		}
	}
}
