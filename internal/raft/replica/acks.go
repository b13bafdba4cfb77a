package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Acknowledgements.
//
// The problem: after a reboot, a damaged batch without a receipt passes for a torn one. If only two replicas have an
// entry, two such disks could forget it unnoticed. So Raft counts a replica's entries only once their receipts are
// written, which takes two more syncs.
//
// The invariant: a committed entry has its receipts on two replicas, or is durable on all three. Two bad disks cannot
// erase the latter, because a replica that has rebooted votes for no log that is shorter than its peers'.
//
// The steps:
//
//  1. When a batch is durable, a follower sends an early acknowledgement. The leader does not show that to Raft.
//  2. Once all three replicas have acknowledged an entry in any way, the leader tells Raft so.
//  3. When the receipts are written, each replica acknowledges as Raft intends. Two of those commit the entry too.
//     While step 2 does all the committing, this one is done for several batches at once (deferral.go).
//
// Step 2 is only for an entry that is newer than a reboot takes. Otherwise a replica could have lost it since, and have
// heard from the third before that had it, so that its floor would lack it.
//
// So a reply waits for one sync on the slowest replica, or for three on the second slowest, whichever ends first. The
// search in package recovery checks the rule. Votes and probes always wait for the receipts.

// A receiptedLog is the part of a group's log that has its receipts. An election relies on no more.
type receiptedLog struct {
	term uint64
	last store.Position
}

// newEntryFor is less than a machine needs to lose power, start again and question a peer.
const newEntryFor = 200 * time.Millisecond

// entryAges knows roughly when a leader made its latest entries.
type entryAges [2]struct {
	// No entry from this index on was made before at. It is zero while there has been none.
	index uint64
	at    time.Duration
}

func (a *entryAges) onAppend(first uint64, now time.Duration) {
	if a[1].index == 0 || now-a[1].at >= newEntryFor/2 {
		a[0] = a[1]
		a[1].index = first
		a[1].at = now
	}
}

func (a *entryAges) isNew(index uint64, now time.Duration) bool {
	for _, since := range a {
		if since.index != 0 && since.index <= index && now-since.at < newEntryFor {
			return true
		}
	}
	return false
}

// earlyContext marks an early acknowledgement. Raft's own have no context.
var earlyContext = []byte{1}

// acknowledgesEarly is false for trusted disks, which vote after a reboot without asking their peers. Nor could a log-only
// replica lead if it were left with the only copy.
func (rn *raftNode) acknowledgesEarly() bool {
	return len(rn.replica.Replicas) == len(rn.leadership.stored) && !rn.host.rebootsAlone() && !rn.replica.logOnly
}

func isAck(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

// respondEarly is called when the batch that has an append is durable.
func (rn *raftNode) respondEarly(m *raftpb.Message) {
	h := rn.host
	for _, response := range m.Responses {
		switch {
		case rn.stopped:
		case response.GetType() == raftpb.MsgStorageAppendResp:
			_ = rn.raft.Step(response)
		case !isAck(response) || len(m.Entries) == 0 || !rn.acknowledgesEarly():
		case response.GetTo() == h.Self:
			rn.countStored(response)
		default:
			rn.send(&raftpb.Message{
				Type: response.Type, From: response.From, To: response.To, Term: response.Term, Index: response.Index, Context: earlyContext,
			}, mesh.Immediate)
		}
	}
}

// respond is called when that batch has its receipts too.
func (rn *raftNode) respond(m *raftpb.Message, deferred bool) {
	rn.receipted.term = max(rn.receipted.term, m.GetTerm())
	if n := len(m.Entries); n > 0 {
		rn.receipted.last = store.Position{Index: m.Entries[n-1].GetIndex(), Term: m.Entries[n-1].GetTerm()}
	}
	for _, response := range m.Responses {
		switch {
		case rn.stopped, response.GetType() == raftpb.MsgStorageAppendResp:
		case response.GetTo() == rn.host.Self:
			rn.awaitsOwnPreVote = rn.awaitsOwnPreVote && response.GetType() != raftpb.MsgPreVoteResp
			rn.step(response)
			rn.countEarlyVote()
		case deferred:
			rn.deferredAck = response
		case isAck(response) && len(m.Entries) == 0:
			rn.send(response, mesh.Piggyback)
		default:
			rn.send(response, mesh.Immediate)
		}
	}
}

// step gives Raft a message from any replica, unless it is an early acknowledgement.
func (rn *raftNode) step(m *raftpb.Message) {
	if !isAck(m) || len(m.Context) == 0 {
		_ = rn.raft.Step(m)
	}
	if isAck(m) && rn.acknowledgesEarly() && rn.peerTraits[m.GetFrom()]&isLogOnly == 0 {
		rn.countStored(m)
	}
}

// countStored notes an acknowledgement of either kind, and commits what all the replicas have now stored.
func (rn *raftNode) countStored(ack *raftpb.Message) {
	if !rn.leading || ack.GetTerm() != rn.term {
		return
	}
	stored := rn.leadership.stored[:]
	at := slices.Index(rn.replica.Replicas, ack.GetFrom())
	stored[at] = max(stored[at], ack.GetIndex())
	now := rn.host.Runtime.Now()
	rn.leadership.third.onStored(rn.leadership.stored, now, rn.host.Mesh.BatchInterval())
	index := slices.Min(stored)
	if index <= rn.raft.BasicStatus().GetCommit() {
		return
	}
	if !rn.leadership.ages.isNew(index, now) {
		rn.demandReceipts()
		return
	}
	for _, id := range rn.replica.Replicas {
		_ = rn.raft.Step(&raftpb.Message{Type: ack.Type, From: &id, To: ack.To, Term: ack.Term, Index: &index})
	}
}
